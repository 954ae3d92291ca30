# Large sends with random keys ruined their cell's goodput

T7. A known issue of 0.6.0, shown in the simulator.

**Symptom.** 1,500 sends of 16 KiB a second with UUIDv4 keys cut their cell's goodput to a fraction, and another account's sends failed.

**Cause.** Each send was proposed, only to learn that it needed a search of the archive, and then proposed again. Both copies counted toward the cell's limit of uncommitted log, which refuses every account.

**Fix.** Large writes [take turns](../costly-work.md) within two thirds of that limit. A write whose key has no time searches before its first proposal, unless the tail has its result.
While it waits for its turn, it extends the search over the new records of the tail, which would otherwise be archived first.

| Successes in 10 s, one simulated run each | Large sends, of 15,000 | The other account's, of 1,000 |
|---|--:|--:|
| Before: UUIDv7; UUIDv4 | 13,520; 5,974 | 903; 429 |
| The turns alone, with a window of 1 MiB | 10,348; 1,316 | 988; 990 |
| With both changes of the search, and 1.3 MiB | 10,917; 7,021 | 989; 977 |

**Cost.** A saturated cell commits a fifth fewer large writes, and each waiting write with such a key has a timer every 50 ms.

**Open.** The account with random keys gets two thirds of the goodput. By the simulator's costs, three searches take over half as much CPU time as a send, and those of refused sends are wasted.

**Test.** `large_sends_with_random_keys_keep_the_goodput_of_their_cell` requires the other account's successes, and is expected to fail at the large sends' goodput.
