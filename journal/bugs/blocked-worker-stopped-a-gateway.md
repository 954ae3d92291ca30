# One blocked worker of a divided zone failed all reads of its gateway

Found by a model tester of divided zones, before their release.

**Symptom.** With one worker's thread stopped for 6 s, the gateway never left the satellite. After 3 s it refused the reads of all cells, also after the thread had resumed.

**Cause.** The pong waited for every worker, so that the client would time it out. But the other workers' replies reset that timeout.
The client instead took the missing pong for congestion of its link. The inbox dropped the overdue ping, so that never ended.

**Fix.** The first worker's pong is sent, and an overdue ping counts as answered. On a routed connection, each overdue request or ping causes `SlowLink`, at which clients use another satellite.

**Limit.** The failover starts only after 1 s, when the first frame is overdue. A probe that a healthy worker answers lets the gateway return early.

**Tests.** `blocked_worker_causes_a_failover_and_loses_no_pong`, `each_ping_gets_only_its_first_pong`.
