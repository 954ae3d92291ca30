# Light satellites sleep on a saturated machine

## Problem

The scheduler gives every runnable thread the same share. In `starved_machine`, 230 threads were runnable on 8 cores, so the busiest satellites got 1-10% of a core, and their turns were up to 16 s late.
Their clients then [left](bugs/clients-left-a-slow-satellite.md). The poll interval grew with the slowdown, but each timer and message still started a turn.

## Options

The reproduction has 396 satellites, 3,600 cells and 8,600 operations a second on 8 cores, and is confined to 2 for 20 s. Four variants ran at a time on one virtual machine, which lost 0-30% of its time to steal.
Each figure is one run, and only those of one group ran together. All but the first row have the new client.

| Group | Variant | Late writes | Runnable threads | Kept |
|---|---|--:|--:|---|
| 1 | Before; two runs | 1,707; not counted | 90 | |
| 2 | A thread splits whenever it is in a turn for 60% of the time | 3,700 | 950 | No |
| | The same, but it gives only its terminals away | 1,236 | 185 | No |
| 3 | No such splits; polls at most 50, 120 and 250 ms apart | 3,500; 5,800; 4,100 | 100; 92; 75 | No |
| 4 | Light threads raise their niceness by up to 9 | 115 | 100 | No |
| | **Threads without a backlog sleep between turns, up to 200 ms** | 1 | 31 | Yes |
| 5 | The same, while the machine was slower; with at most 100 ms | 999; 1,538 | 50; 57 | |
| | One sample raises the slowdown | 1,800 | 43 | No |
| | That, and writes are shed without a second's burst | 67 | 36 | Only the latter |
| 6 | The kept variants, with four settings | 0; 2; 0; 0 | 25-31 | |

Counts in hundreds are sums of the clients' traces, and the others are the checker's. Niceness would also need a new thread for each return to the normal priority.

## Threads

Splitting by wall time failed again, as [before](work-that-a-shortage-creates.md): light threads are preempted within their turns too, so 260 threads became 1,600. Requiring 2 ms of CPU time a turn still collapsed in two of three runs.
So waits count only up to a slowdown of 4. A thread that splits then uses at least 15% of a core, and few can. The terminals alone also leave a thread whose turn is 0.5 s late.

## The threshold

The sleep starts at a slowdown of 3, with 12 ms. Starting at 2 helps a busy satellite more, but a machine with half of its cores idle reaches that too:

| Sleep from a slowdown of | None | 4 | 2.5 | 2 |
|---|--:|--:|--:|--:|
| Local send at half load: median; p99, ms | 36; 90 | 40; 106 | 53; 163 | 53; 163 |
| The same, while 30-65% of the time was stolen | 98; 294 | 147; 917 | 229; 1,048 | 212; 983 |

So the sleep **costs latency where it frees nothing**, as under steal time or beside other programs. With that steal, two of the three sleeping variants also had about 200 errors, and the old code none.

## The whole fleet

Each row is one run of a shortened scenario, on a virtual machine with 32 slow cores. Its kernel left a fifth of them idle while threads waited, and balanced the 8 of a shortage badly.
Steal was 0-30% and differed between the rows, so only large differences count. All but the first and the last `starved_machine` had scale 0.015, because 0.02 saturated this machine without a fault.

| Scenario | Build | Late writes | Late events and feed entries | Other |
|---|---|--:|--:|---|
| `starved_machine` | Before | 34,551 | 267 | Goodput 4,000-6,000 of 50,000; 2,700-4,800 connections a second |
| | Sleep from 4, without the terminals' split | 7,056 | 219 | Goodput 24,000 of 37,000 |
| | Sleep from 3, with it | 3,521 | 17 | Goodput 14,000, rising to 34,000; no late write after 10 s |
| | That, and two steps of handshakes in a turn | 1,117 | 328 | Not kept; see below |
| `reconnect_in_a_busy_fleet` | Before | Over 100,000 | Many | 158,467 queued writes were never stored; about 20% steal |
| | Sleep from 4 | 523 | 0 | 79,445 were never stored; about 8% steal |
| | Sleep from 2 | 70 | 0 | All were stored within 23 s, and no error outlasted the reconnect; no steal |
| | Sleep from 3, merged with the [link scheduler](link-scheduler.md) and other changes | **96,208** | 0 | All were stored, but only within 72 s; 2-22% steal |

**The merged code is worse than the old in a reconnect.** A small one, with 8,000 sessions and 54,000 queued writes, ran in three builds at a time. The old code had 1,346 late writes, this change alone none,
and the merged code 2,852 and 4,122. It is not bisected. By reading, a burst waits for the link's first window of 3 KiB after its `elapsed_ms` has been encoded, so no timeout allows for that wait.

`overload.toml` kept P1-P5 and missed 17 criteria, with a stall of the disk of 1 s, and before the [terminals waited for a prompt worker](bugs/starved-worker-answered-late.md).

With `saturation.toml` on one core, two runs had at most 3 late writes, but 21 and 55 violations in all, mostly late events. Two runs of the old code did not finish their read-back.

## What is left

- **The first seconds of a shortage.** The slowdown takes half a second to rise, and by then every terminal with a request hedges. That is one handshake each: 3,400 a second, and half of the remaining cores.
  Limiting handshakes cut the late writes to a third, but added up to 44 to `saturation.toml`, whose new sessions need them. A terminal could instead keep its connection to the next owner for the whole tenure.
- **A terminal thread on an overloaded core** is as late as its worker.
- **A turn's input is still bounded only in bytes.** The busiest starved workers have turns of 2-5 s.
- **The simulator has no sleep and no terminal thread.** A failover on a saturated machine was run only in the reconnect.
- A far satellite that is silent for 220 ms, relay routes and log retransmission are [as before](evidence-of-loss.md#not-solved).
