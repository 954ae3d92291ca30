# What the design family teaches

## The problem

The requirements fix the family: Earth-fixed cells, a numbered lease, replicas on the following
satellites. They leave open what makes such a system fail in practice. No production system of this
exact kind exists to copy, so the question was split in two: what does orbital computing know about
moving state, and what do multi-Raft databases know about moving leases?

## Sources

Opened for this entry (as search excerpts, except the raft-engine README, read whole):

| Source | What it says | What it changed here |
|---|---|---|
| CockroachDB issues 68539 and 81561, pull request 82758 | A lease handed to a replica that still needed a snapshot left a range without a holder for minutes. The old and new holders redirected requests to each other. The fix was attempted several times between 2021 and 2022. | The planner only names a goal (`Placement`). The engine alone decides when a transfer is safe, so no caller can get it wrong. A forwarded call carries a hop limit and the highest lease number seen, so two replicas cannot pass it back and forth. |
| CockroachDB issue 80713 | A holder with a stalled disk kept its lease, and leases moved only if clients happened to try another node. | Heartbeats depend on a working disk, and an idle group fails over without client traffic. |
| CockroachDB pull request 123789, issue 125258 | Liveness is tracked per pair of stores, and every Raft group consults it. | One heartbeat per pair of workers, not per cell. |
| raft-engine README | All groups share one log; the engine reports the groups that pin old files. | The same, including the feedback (`Input::CheckpointRequested`). |
| Komet, arXiv 2410.05973 (abstract) | Choosing the best satellite at every instant trades against the number of migrations. | The schedule keeps a cell on one direction of travel instead of taking the nearest satellite. |

Known only from the project's starting notes, and not opened again: virtual node routing, virtual
stationary automata, Krios, SpaceCore, the Jepsen reports on NATS and Redpanda, TigerBeetle's and
FoundationDB's simulators, and the timeline designs of Twitter and Bluesky. The ideas taken from
them are that position says who *should* own a cell while only the log says who *does*; that data
moves early and only authority moves at the handoff; that sessions must not be records that move;
that a restarted replica cannot trust its disk; and that fan-out goes to cells, not to followers.

## What is different here

1. **The planned path is the hot path.** A database moves a lease now and then. Zimra moves 200 a
   second and replaces a replica each time, so snapshot transfer and joint consensus, the least
   exercised code of a Raft library, run continuously.
2. **State costs bandwidth for ever.** With 40 million accounts copied every 80 s, one byte per
   account is 4 Mbit/s (arithmetic). That one figure decided most data layouts: inbox rows hold
   numbers only, feeds hold references, and history leaves the cell.
3. **A replica lives for four minutes.** It needs no database and rarely needs compaction: its log
   records become garbage when it retires.
4. **Nine satellites in ten are idle**, and their CPU counts. A timer that fires every 10 ms in
   1,584 processes would cost about 7 cores at 45 µs a wake-up (arithmetic), so an idle process has
   no timers at all.

## Options rejected before any code

| Option | Why not |
|---|---|
| Let the schedule grant the lease, with a guard interval for clock error | Every handoff would pause for at least 100 ms, twice the clock bound, against a target of 15 ms, and one clock step would split a conversation. |
| A published Raft crate | The restart rule changes who may vote, and the one-hop transfer changes how a vote travels. Neither is exposed. |
| A placement service | It would be a master, 40-100 ms from most cells, for a decision that is a pure function of time. |
| Protocol Buffers, as the starting design suggested | Every message would need a second, validated Rust type and conversions. With serde and postcard the Rust enum is the schema. The price is a positional format: only appending a variant is compatible, so formats carry versions. |
