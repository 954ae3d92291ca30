# An event stream stopped at 4.5 MB a second

Found by a test of [the fix for busy conversations](bugs/busy-conversation-delayed-a-stream.md).

**Symptom.** With 800 texts of 16 KiB a second in a far group, a member's stream fell 20 s behind in 12 s.

**Cause.** A client discarded what overflowed its 64 KiB, and subscribed again. To keep that waste small, a satellite paced each stream at 6.5 MB/s.

**Roofline.** The rate limits permit 0.8 MB/s for each sender, and 840 MB/s for a full group. One cell accepted 1,100 such texts a second here, which is 18 MB/s.
A stream fetches 4 MiB or 1,023 events in each round trip to the conversation's cell: 56 MB/s at the 75 ms that its rate implies in the `dev` profile, and 14 MB/s at 300 ms.

| Option | Verdict |
|---|---|
| A faster pace and a larger buffer | By reasoning: a slow reader waits longer behind it, and each pause discards more. |
| Withhold the connection's acknowledgements | By reasoning: one unread stream would stop every account of a terminal. |
| Credit for each stream, with a fixed window | By reasoning: 64 KiB gives 3 MB/s at 20 ms, and 2 MiB delays a reader of 0.2 MB/s by 10 s. |
| Credit, with a window of what the reader takes in 125 ms | Chosen. It replaces the pace, the pauses and their timer. |

## Measurements

Release builds without LTO, on 32 cores at a load average of 35 to 55. The first two rows have three alternating runs, with a window of 500 ms; one run at 125 ms gave 36.6 and 26.9 MB/s.
The others have one run each unless they give a range.

| Test | Before | After |
|---|--:|--:|
| Catching up on 3,000 texts of 16 KiB, at home | 4.8-4.9 MB/s | 38.7-43.6 MB/s |
| The same, away from home | 4.6 MB/s | 28.0-29.8 MB/s |
| Longest delay at 800 such texts a second | 20.3 s | 0.4 s |
| Reader of 0.2 MB/s with `SO_RCVBUF` of 64 KiB: longest delay of a direct message | 2.5-2.6 s | 3.3 s |
| The same with the kernel's default | 6.3-6.5 s | 10.7 s |
| The bytes that this reader's own socket and library held | 1.0 MB | 1.9 MB |
| 500 members on one terminal, far beyond its rate: the largest satellite | 701 MB | 170-231 MB |

**The slow reader got slower.** Most of its delay is in its own receive buffer, which Linux enlarges when data arrives quickly, and which a sender cannot observe.
The terminal, the client and the turn add 1.5 to 2 s at that rate, or about 400 KB.

## What each step gained, and what failed

| Step | Result |
|---|---|
| Credit alone, with a window of 500 ms | The whole gain of the rate. The slow reader's direct messages took 4.4 s, and 10 to 24 s with the default buffer. |
| One frame follows a batch that was cut short, and a slow reader's conversations yield at a smaller backlog | 4.0 s and 8.7 to 10.8 s. A socket makes a steady reader take bursts, so most batches were cut short, and each lost the turn that follows it. |
| A window of 125 ms | 3.3 s, and the terminal of the 500 members had 91 MB instead of 390 MB, in one short run each. |
| A bound of 64 MiB for a worker's batches | 844 MB became 231 MB. Giving each batch an eighth of the free part left most of 500 streams with one frame, in a model, so they get equal shares. |
| A bound of 128 MiB for a client's windows | The terminal had 390 MB instead of 557 MB, in a shorter run. |

**Open.** A stream has one fetch in flight, so at 300 ms it carries less than one cell accepts. The members of a group each fetch their own copy.

**Tests.** `messaging/tests/busy_streams.rs` and `batch_limit.rs` of `zimra-service`; `dispatcher/tests/streams.rs` of `zimra-client`.
