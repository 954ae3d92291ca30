# The work that a shortage of CPU time creates

**Open.** `starved_machine` still breaks P5. This entry has the counts, four small changes, and what stands in the way. [A later change](sleeping-light-satellites.md) removed most of that work.

## Where the time goes

Temporary counters, in one run of `starved_machine` that was shortened to 46 s, on a quiet 32-core machine. The satellites have 8 cores during the shortage. Rates are thousands a second.

| | Before the shortage | During it |
|---|--:|--:|
| Cores of the worker threads; for reading and handshakes; for the cores' turns | 17; 3.9; 9.2 | 6.6; 2.3; 2.9 |
| Requests received; feed loads served from the cache; writes served | 50; 40; 9.1 | 70; 11; 0.9 |
| TCP connections; those of clients that completed | 0.24; 0.14 | **4.8**; 1.7 |
| Pings; probes of clients | 4.3; 0.04 | 20; 11 |
| Calls to holders; forwarded; repeated | 4.3; 0; 0.6 | **34**; 15; 12 |
| Reads that timed out after their admission | 0 | **25** |
| Queries and reports of searches | 0 | 16 |
| Subscriptions; remote polls of event streams | 0.8; 0.4 | 6.1; 5.8 |
| Post notices; failed notices of both classes | 28; 0 | 11; **11** |

Of the satellites with clients, half had turns that were at most 71 ms late, and a tenth over 1.4 s. The scheduler gives each thread the same share, and the busiest need ten times the median's.
Their clients cannot tell that from a failure. They move to neighbours, which forward to the same holder, time out, repeat, and search for it.

The reproduction below has 200 satellites, 1,712 cells and 9,800 operations a second, confined to one core for 20 s. Its busiest satellite needs 150-190 ms of CPU time a second, and gets 17-20.
Only refusing its 2,000 requests a second would take about twice that. The simulator's `cpu-shortage` has nine busy satellites of equal size, and keeps 80% of its goodput even at 110% load, so it shows none of this.

## What I tried

Each figure is one run of the reproduction, on a machine with a load average of 60-210. Runs of one build differ by a factor of two, so only the counts of work mean much.

| Build | Reads served | Failed notices | Clients' connections | Late writes | Kept |
|---|--:|--:|--:|--:|---|
| Before; two runs | 2,500; 3,309 | 1,600; 1,108 | 290; 239 | 4,237; 6,988 | |
| Notices' timeouts grow with the queue delay, audits wait for admission, and a slow satellite's reads are probed and hedged later; two runs | 4,146; 3,519 | 450; 481 | 123; 215 | 3,122; 7,211 | Yes |
| And a thread splits when its turns wait 100 ms for a core | 2,129 | 448 | 257 | 9,244 | No |
| Instead, polls are up to 120 ms apart, not 50; up to 250 ms | 2,663; 3,577 | 457; 438 | 252; 208 | 10,963; 4,565 | No |

- The three kept changes were measured only together. In one profile of the first row, archive threads had 30% of the core while audits ran.
- **Splitting** was meant to give busy satellites more shares. It made every satellite slow: the median turn was 200-400 ms late instead of 75, and one was 16 s late.
- **Longer polls** were meant to make light satellites yield. Their cost is mostly that of frames and requests, not of wake-ups, and the recovery was slower.

On the quiet machine, the kept changes ran together with a fourth, which shed forwarded feed loads like cache misses. **That run was worse**, so the fourth was dropped:

| One run each | Goodput | Late writes | Late events and feed entries | Elections | Failed notices; searches' messages, thousands a second |
|---|--:|--:|--:|--:|--:|
| Before | 11,780 | 24,761 | 705 | 112 | 11; 16 |
| All four | 6,933 | 39,596 | 257 | 744 | 4.6; 26 |

## The streams of an impaired satellite

In the simulator's `cpu-throttle`, the late writes had moved to the successor at 1.4-1.7 s, which then took 500 ms to refuse them. The starved owner had just woken all 1,008 event streams, and each polled
the successor, although its client was about to move it. They now wait as in a planned handoff. In the 16 heavy seeds, late writes fell from 47 in six seeds to 4 in two, and failed seeds from eight to five.

## What stands in the way

- **A busy satellite needs a larger share than a light one.** Priorities would give it that, but a thread cannot raise its own again without a privilege.
- **A client needs evidence that its silent satellite is alive,** as peers have from [liveness probes](liveness-probes.md). Without it, P5 makes it hedge every write, and each hedge costs a handshake.
- **Credit does not bind a small terminal.** With six sessions it sends one write a second, and its reserve or its retry delay pays for that.
- **Every budget is for one worker.** Two thousand workers repeated 12,000 calls a second within theirs.

For `at_70_percent` and the heavy seeds of `owner-power-loss`, the obstacle is the owner's return. A worker that is 75-98% busy then gets 1,000 subscriptions and 400 polls a second, which triples the median latency.
