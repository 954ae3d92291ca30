# The node core: async handlers without I/O, and routing without a directory

## The problem

A satellite's logic has to run unchanged in a seeded simulator, so it can own no socket, thread or
clock. But a request is a sequence of waits. A far send authenticates at home, appends in another
cell, and commits at home again, and any step can lose its lease. There are about thirty routes.

## Handlers: continuation enums or futures

| Option | For | Against |
|---|---|---|
| One enum of pending steps per route, as in `quinn-proto` | No executor; no allocation per request | Each wait needs a variant, a table entry and a resume function. Scatter-gather (a conversation list, a feed with misses) needs counters by hand. |
| `async fn` on a private single-threaded executor | A route reads from top to bottom; cancellation is a drop | Allocations per request; a `RefCell` borrow across an await would panic |

Futures were chosen; the enum form was not built. From outside, the core is still `handle_input`,
`advance` and `poll_timeout`. Timers are a `BTreeMap` driven by the time argument. Clippy's
`await_holding_refcell_ref` rules out the panic. Feed loads, which are four operations in five,
never become a task: a synchronous path answers them when all bodies are cached.

One trap: a sleep whose deadline has passed must still yield. Time stands still within a turn, so a
retry loop around a sleep that returns at once would never end.

## One retry loop

Handlers do not handle lease changes. They return `NotHolder`, and the core runs the whole request
again wherever the lease now is. That makes idempotence a rule for every handler, which clients'
retries demand anyway, and it puts all routing in `caller.rs` and `callee.rs`. Event streams use the
same loop: the access satellite long-polls the home cell, so a stream survives a handoff and serves
a roaming user with no code of its own. The first sketch instead had the holder push to remote
subscribers. It needed sequence numbers against lost frames, probes against a dead holder and expiry
against a dead access satellite, and was dropped on paper.

A refusal (`overloaded`) promises that nothing was written. After a lost or abandoned attempt the
core cannot know that, so it reports `outcome_unknown` instead.

## Routing needs no directory

The starting design has a recovered cell announce its location to the directory. That turned out to
be unnecessary. A holder always stages the scheduled owner, so the scheduled owner learns the holder
within one hop, wherever the cell was recovered. Callers try the scheduled owner, then the next two,
then the previous one. The directory is off the main job's path entirely.

## Cell creation needs one compare-and-set, not two

The starting design goes from absent to `Creating(attempt)` to `Active`. The middle state needs a
timeout, because its creator may die, and the timeout needs a clock. Instead the attempt number is
part of the group id. Any number of attempts may grow to three voters side by side, the first to
reach the directory wins, and the others delete themselves. A loser never served, so nothing is
merged or lost. The cost is a wasted empty group when two satellites race.

## Clock offsets and the lease

With offsets of ±50 ms, the old holder can transfer while the new holder's clock still names the old
one as owner. A planner that followed only the schedule would hand the lease straight back. The rule
is that a holder which received the lease by transfer, and is next in the schedule, keeps it. A
holder that was elected does return it, so a cell is back on schedule as soon as its owner is.

## Threads: shared-nothing workers

| Option | Why or why not |
|---|---|
| One logic thread, with I/O threads around it | Two thread hops per feed load, and the busiest satellite's checkpoints alone (3.7 million accounts every 80 s) would fill that thread. |
| Place each arriving replica on the least loaded thread | Best packing, and natural since replicas live for minutes. But heartbeats and connections would span threads, and the simulator would have to model that. |
| A fixed hash from cell to worker, the same on every satellite (chosen) | Each worker is a complete node, and replication never crosses threads. The price is less batching at low load, and that one cell cannot use two cores. |

These three were compared by estimate, not by measurement.
