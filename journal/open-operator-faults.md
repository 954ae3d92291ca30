# Open faults of the operator's commands

**Open,** and without a test. A model tester of the operator's tools showed each at least twice on real processes, and not without its trigger. The causes are from reading.

| Id | Trigger and symptom | Cause |
|---|---|---|
| operator3-7 | A directory voter is down while a cell is created, and the shard is later recovered from it. A sign-up while the cell's scheduled owner restarts then creates the cell again, empty. Account ids are reused, and the status is healthy. | The shard lost the cell's entry, and an active cell never claims it again. The status merges both groups by name. |
| operator3-2 | A recovered shard has two substitute voters, and its own satellite pauses. Sign-ins fail although the shard is served. | The router tries only the shard's own satellites. |
| operator3-8 | After `replace --host A --with A`, the new machine stops and the old one starts. It holds leases again. | Only the acceptor of a connection checks the host generation. |
| operator3-6 | Two of three hosts are drained at once. All voters move to the third. | A drain checks its precondition once. |
| operator3-4 | One satellite is paused during `drain` or `drain --undo`, which still succeeds. | `set_draining` needs one success. |
| operator3-9 | A new host that started once with a wrong fixed key refuses the right one, with false advice. | It records the keys before any peer has accepted them. |
| operator3-10 | A rolling restart of three hosts without pauses gave 503 at 1 to 8 of 60 restarts. With 2.5 s between hosts it gave none. | Unknown. Callers may still mark the restarted satellites as unresponsive. |
