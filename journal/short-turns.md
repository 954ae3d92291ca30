# Short turns

## Problem

A turn ran all tasks and reads before its frames and log batches left, so a commit took about five turns of the holder and its follower. In `hot_zone.toml` on one worker, turns were late by
37 ms at the 99th percentile, and the median commit took 90 ms. Its limit is 9. The fleet's busiest satellites had [80-270 ms](where-the-time-goes.md).

A review also predicted that goodput falls as turns grow, because batches shrink with the lag. **It does not:** that worker served 40,000-43,000 operations a second at every load up to
seven times the peak. A worker with queued work starts its next turn at once, so a smaller batch leaves no CPU time idle.

## Method

One worker holds 175 cells, with 150,000 accounts and 15,000 sessions, in the `dev` profile. The load rises every 10 s, to 23,000, 28,000, 34,000 and 46,000 operations a second. Three variants of one
build, without LTO, ran **at the same time** as three clusters on a 32-core virtual machine. The reference is that build with turns that never yield. Each row is one run, and the rows of a group
ran together. The machine's speed varied by a third between groups, so compare only within one.

A temporary patch timed each turn's parts. A saturated worker spends 25% on input, which includes applying commits, 60% on tasks and reads, and 10% on the engine and output.

## Options

| Group | Variant | Goodput at 34,000; at 46,000 | Commit: median; p99, ms |
|---|---|---|---|
| 1 | Reference | 27,900; 30,800 | 74; 148 |
| | A: tasks get 2 ms a turn, and admission starts a quarter of a batch whenever earlier tasks have run | **21,800; 24,600** | 21; 41 |
| | A with 5 ms | 26,000; 29,800 | 33; 66 |
| 2 | Reference | 28,800; 27,500 | 66; 148 |
| | A | **23,200; 23,500** | 23; 45 |
| | A with 5 ms | 26,900; 26,200 | 37; 74 |
| 3 | Reference | 26,200; 24,300 | 66; 164 |
| | B: A, but tasks get half of their lag, and a backlog keeps rounds 25 ms apart | 30,500; 30,800 | 45; 107 |
| 4 | Reference | 31,000; 24,900 | 53; 164 |
| | B with 40 ms | 34,100; 33,000 | 37; 107 |
| 5 | Reference | 31,800; 33,000 | 61; 360 |
| | **C:** whole batches, the next only after the backlog. Tasks get a quarter of its age, and rounds are 25 ms apart. | 34,300; 32,400 | 29; 164 |
| | C with a tenth of the age | 33,700; 33,300 | 23; 90 |
| 6 | Reference, on a disturbed machine | 25,500; 28,300 | 90; 426 |
| | C | 24,800; 26,900 | 53; 426 |
| | C with a tenth of the age, and 16 ms | 23,000; 26,400 | 41; 426 |

C is chosen. It halves a saturated worker's commits at about the same goodput. Below saturation it gains nothing: at 23,000 a second, the median send took 58 ms with it and 56 without.
What landed also runs expired timers first, and refuses overdue work in every turn. Those two were not timed.

## The hot zone

`hot_zone.toml` with divided zones ran once without C and once with it, 45 minutes apart. The later build also has the archive's and the huge pages' changes, and the hypervisor took about 1.6 of its cores.

| | Without | With C |
|---|---|---|
| Commit over all steps: median; p99, ms | 29; 148 | 21; 49 |
| Local send at the peak: median; p99, ms | 34; 64 | 35; 66 |
| Errors a second at 1; 2; 3 times the peak | 0; 0; 0 | 0; 0; **5,758** |
| Goodput at 3; 4.5; 7 times | 137,400; 164,800; 141,500 | 131,000; 144,900; 155,600 |
| Writes without an answer for 2 s | 5 | 0 |

So the zone's capacity may be lower, which two such runs cannot tell from noise. The commit's p99 at the peak alone was not measured, and in an overload it is twice the target of 25 ms.
The only run of `hot_cell.toml` lost 10 cores to the hypervisor, refused requests from twice the peak on, and did not finish.

## What failed

- **Short turns alone cost a fifth of the goodput.** Long turns had been the batching of a busy worker: it made 30-50 commit rounds a second with them, and 160 without. With 175 cells, a round has
  about one command in each, so its cost is hardly shared. So a backlog postpones the rounds and confirmations that the worker starts, and only its answers to peers leave at once.
- **A fixed time for tasks starved them.** In `zimra-sim --load cpu-throttle --seed 1`, a throttled holder spent its turns on input, whose calls each start a task. The tasks that transfer
  leases waited behind those, and it served nothing for 12 s. The time now grows with the backlog's age, so every backlog ends.
- **Admission by small portions (A and B) gave no feedback.** A feed load or a stream costs little until its confirmation returns, so short turns admitted a whole queue within one round trip. That is my reading of
  B's turns of 15-25 ms, and of the 327 errors around a handoff in the same seed, which C does not have.
- **A write's deadline waited behind the backlog.** Two writes of that seed had no answer for 2.00 and 2.06 s. The seed passes with timers first.

## Not changed

Checkpoints and warming keep their pacers. Both were slow only because turns and round trips were long. Their rates on a saturated worker were not measured.

A turn's input is not bounded in time. After a stall of the disk, one turn applied 4 s of commits in 250 ms.

## The bursts of `busiest_satellite.toml`

The scenario did not fit this machine's disk, so two traced runs had half of its accounts and 90,000 sessions: 75,000 operations a second, which is near this machine's limit. The first ran A, and the second C
while the hypervisor took 10 of the 32 cores. They show two causes, and **no periodic one**.

| Burst | Measurement |
|---|---|
| While a satellite holds nearly all cells | One worker is saturated, while the machine has idle cores. The hash gave it 214 cells and another 207, and it also relays all post notices. It used 97% of its core when the others used 80-85%. When the sweep began, all four rose by about a tenth. |
| Once, 98 s into the warm-up of the first run | No commit ended for 4 s, and a light satellite reported a sync of 4.2 s, so the shared disk had stalled. The refusals lasted another 20 s, on a successor that was near its limit. |

The stall came when the old holder had lost two thirds of its replicas, so I suspected the deletion of its log segments on a disk with `discard`. But unlinking 1 GiB there delayed a sync by only 12 ms, and the second
run had no stall. Its cause is unknown. The first cause needs more workers or cheaper ones; short turns add no capacity.
