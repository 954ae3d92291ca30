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
