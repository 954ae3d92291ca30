# A starved worker left requests in its sockets

K34. Found by `saturation.toml` on the `dev` profile with two cores, where 12,826 writes were late.

**Symptom.** Refusals arrived after up to 4.5 s. A trace of the busiest worker showed 3-9 turns a second, and input that had waited 12 s in its socket.

**Cause.** A turn read at most 128 KiB from clients, and 16 handshakes. With so few turns, that is less than the clients sent.

**Fix.** While input is left over, each 50 ms between two turns earns a budget, up to 16. With 20 ms, and for requests only, that left 1,250 late writes;
[the rest](answer-waited-for-long-turns.md) had another cause.

**Cost.** Such a worker's turns are longer. In simulation, a host that is short of CPU time has less goodput; see [the load seeds](../missed-time-limits.md).

**Test.** `worker_with_few_turns_reads_more_of_a_backlog_in_each` fails without the fix.
