# Replies that nobody awaited kept a downlink full

clients12-4. Found by a model tester of the clients, with real TCP through a kernel shaper.

**Symptom.** Feed loads used 52% of a terminal's downlink of 512 kbit/s. After one burst of 100 more, no load succeeded again, and events lagged 157 s. An outage of 15 s did the same at 2 and 10 Mbit/s.

**Cause.** Once the queue of replies was longer than the read timeout, every reply arrived after its request had ended, and each repeat queued another. The satellite bounds that queue in bytes, not in time.

**Fix.** A result that takes over 2 s starts a window on the reads in flight, which each reply resizes for a latency of 500 ms. Other reads wait in the client for half of their timeout, and then get `overloaded`.
A read that has timed out counts until its reply arrives. One that waits for an unreachable cell stops counting at the next reply. Hedges, and reads of accounts, are exempt.
This [caused a regression](read-window-sustained-itself.md), so a ping now confirms the queue.

| The tester's run | Before, 170 s after the trigger | Now |
|---|---|---|
| 512 kbit/s, a burst of 100 | 0 of 1,112 loads succeed | All succeed from 30 s after the burst. |
| 2 Mbit/s, an outage | 0 of 4,030 | All from 15 s after its end |
| 10 Mbit/s, an outage | 801 of 10,549 | All from 35 s after its end |

**Tests.** `burst_of_reads_ends_on_a_half_used_link_although_failed_ones_are_repeated` fails without the fix. `one_late_reply_delays_neither_a_burst_of_reads_nor_their_failover` guards against a window that starts by mistake.

**Cost.** Three hash table entries for each read. The first burst is still sent whole, so events wait until the link has carried it.
