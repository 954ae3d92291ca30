# The start of a starved cluster fed on itself

## Problem

A preloaded `full` cluster that lacked CPU time never became healthy. The reproduction is `peak.toml` at scale 0.001 (9,218 cells, 1,584 processes) on 8 cores.
About 7,100 groups stayed unavailable, and 200 satellites answered no status request. The machine opened 10,000 TCP connections a second without end, and the profile was one of handshakes.

I first suspected the elections' retries. The connections had two other sources, both found by reading:

- Every recovery election reads its cell's progress from the directory, whose shards are electing too. One failed call started a search among 16 candidates for each of
  16 shards, and among 64 more whenever those had not answered within 440 ms.
- A handshake that waited 5 s in the queue of an arbiter or a directory voter was discarded and started again.

## Changes

| Change | Why not otherwise |
|---|---|
| A search asks only the expected voters while a majority of them reports | One report could come from a replaced voter, and end the search for good. |
| Its rounds, and the retries of restarted voters, follow the machine's slowdown | A window of concurrent handshakes would let a paused host block a failover. |
| A handshake does not time out while its input waits for a read. One that the peer's kernel has accepted gets 20 s | An unanswered SYN keeps its 5 s, because the kernel's own retries back off. |

They were measured only together, in one run each, on otherwise idle cores of a busy machine. The connections include those of other programs.

| Build | Cores | Result | Connections opened |
|---|--:|---|--:|
| Before | 8 | 7,138 groups unavailable after 80 s, and not falling | 809,000 |
| After | 8 | All available after 37 s, and healthy after 43 s | 106,000 |
| After | 4 | 6,643 unavailable after 120 s | 218,000 |
| Not kept: the pause after a vote, the expiry of witnesses' answers and repeated claims follow the slowdown too | 4 | 6,147 unavailable after 116 s | 194,000 |

## Open

On 4 cores, 50-60 satellites answer no status request. That is about the number of arbiters and directory voters, which every cell asks, and which get only one thread's share of the machine.
The requests to them should wait for their answers instead of a timer: one request to a silent peer, and the others once it has answered. By reading, a candidate whose round trips
exceed a second also starts a new vote on old pre-votes, before its last one is answered.

A second attempt made a restarted replica wait eight queue delays longer after each vote that it requested or granted. No cell of the simulator's eight starved starts got a holder with it, so it was not kept.

The simulator shows such a limit with one cell. If every turn waits 400 ms for a core, the cell has a holder after 11 s; with 600 or 800 ms after about 60 s; and with 1.2 s not within 2 minutes.
`cell_gets_a_holder_after_a_starved_start` is expected to fail. The simulator has no handshakes between satellites.
