# Event streams stayed on a blocked worker

audit3-2. **Found by** a model tester of faults, before the release of divided zones. It is a remainder of [an earlier fix](blocked-worker-stopped-a-gateway.md).

**Symptom.** With one worker's thread stopped for 25 s, its cells failed over. A gateway that sent no requests got their events 24 s late, and no error.

**Cause.** Only an overdue request or ping caused `SlowLink`, and the other workers' events kept the gateway from pinging. Where it did cause one, a probe that a healthy worker answered cancelled the streams' move.

**Fix.** The terminals' thread records which worker has each stream of a routed connection. While it has turns, it gives each worker an empty batch of input every second.
If a batch is overdue, it sends `SlowLink`, closes that worker's streams with `unavailable`, and queues their ends for the worker. Clients resume a closed stream from its cursor, whatever their probes show.

**Rejected.** Pings on busy connections too. They cost every client a frame a second, and the move would still be cancelled.

**Cost.** One id for each routed stream, and at most one turn a second for each pair of a worker and a share of the terminals.

**Test.** `blocked_worker_loses_its_open_streams_although_the_terminal_sends_nothing` covers the routes. No test in CI blocks a real thread. In one run of the tester's script, the longest delay was 1.2 s.
