# A terminal's link has one scheduler

## Problem

Five mechanisms guessed at one link: a window for files in each direction, credit for reads after slow pongs, a ban on hedges of large writes, and 8 MiB of events.
None knew of the others, and writes had none. Testers found [twelve ways](bugs/link-had-no-scheduler.md) in which they failed each other or never recovered.
The credit also took a stalled client for a slow link: in the last large runs, most errors were its refusals on fast links.

The rule: bytes that have entered a connection cannot be passed or recalled, so only what the link carries in a moment may enter.

## Options

| Option | Judgement, by reasoning |
|---|---|
| The client admits requests by the expected size of their replies | It knows no reply's size, and one frame of 16 KB takes 2 s at 64 kbit/s. Events have no request. |
| The kernel's `TCP_NOTSENT_LOWAT` | It sees neither a proxy's buffer nor a modem's. |
| A window from the round trip of acknowledgements | A stalled process at either end looks like a queue. That was the old fault. |
| Give a repeat the late reply of the earlier attempt | It may lack a write that was acknowledged in between. |
| **Each sender queues and fragments, within a window that its receiver measures from arrivals** | Chosen |

## Design

- **The window** is twice the most bytes that arrived within 200 ms, less one packet. A full link spreads bytes evenly, and every other delay bunches them, which doubles the window.
  The scheduler refuses nothing, so a wrong window costs only delay. TLS records are an eighth of the window, or they would bunch the bytes of a slow link too.
- **The id** of a request holds its class and flow. So a satellite keeps nothing for a request, and a frame that fits the window is encoded once, as before.
- **A repeat** has the key of the transfer that it joins, and is executed again. The sender compares the new frame with the old, and sends it from the first difference. That needs no hash, and is never outdated.
- **Accounts.** A session is its own flow until it competes for the link. Then the client asks its satellite for the account's.
- **Shorter pages** after a timeout stay, since a busy feed changes faster than a slow link carries it.

## Measurements

In virtual time, with packets of 1,400 bytes and a round trip of 20 ms (`scheduled_links.rs`). Another account posts twice a second, and none of its posts fails.
The link's time counts only the content, so the ratios include all overhead and those posts.

| Backlog | Time, divided by that of its bytes | The other account's slowest post |
|---|--:|--:|
| Parts of files in one direction, 64 kbit/s to 100 Mbit/s | 1.00-1.13 | 0.7 s |
| Both directions full, 25 pairs of rates | 1.27 on average and at most 1.72 of one direction's | Under 1.8 s |
| Reads that are repeated after 1-2 s | 1.14-1.30 | 1.0 s |
| Writes that are repeated after 1-2 s | 1.10-1.48 | 1.3 s |

On a fast link, no request fails while the terminal, the satellite or both run only every 150 to 700 ms.

## What failed

| Attempt | Result |
|---|---|
| A least window of 6 KiB | At 64 kbit/s in both directions, short posts missed 1.8 s. It is 3 KiB, and one frame of 6 KiB may pass. |
| Credit carries a clock, and the window grows by the credit's delay in the opposite queue | I expected a full direction to starve the other. Instead, the correction amplified the bunching of credit: posts failed at 1 Mbit/s. |
| The window grows while the opposite one is small and full | Both directions took up to 1.86 times as long, and posts failed. Without any correction, the same runs had 1.47. |
| Other gains, thresholds of credit and allowances for a packet, in 11 combinations | The mean with both directions full stayed at 1.26 to 1.38, and the worst pair at 1.52 to 1.82. Credit waits behind the opposite direction's frames; pacing would need timers at the satellite. |
| The size of a part follows the rate at which parts succeed, and 16 are unanswered | With a handoff every 5 s, 100 KB took 96 s at 64 kbit/s, probably as one part of a stale size. Parts now follow the link's window, and four are unanswered. |

## Costs and limits

- A connection that has measured nothing needs about five round trips to reach 1 MB. A terminal's next connection starts with the last estimate.
- After a sudden fall of the rate, one old window is already on the link: 40 s of it after a fall from 100 to 1 Mbit/s.
- The first subscriptions of one account's sessions are separate flows.
- With a satellite of 0.6.0, nothing limits a burst of reads or hedges of large writes any more.
- The simulator's ground links have no rate, and run without the scheduler.
