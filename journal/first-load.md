# The tail of a first load

## Problem

A session's first load had a p99 of 361 ms at 1 ms a hop, and 450 ms at the 2 ms of the fan-out scenario. The
target is 400 ms. A miss asks the author's cell, which asks its archive: two round trips in series, and a page
waits for the slowest of several.

## Options

I computed the routes of 100,000 random pairs of cells, weighted by population, before building anything.

| Path of one read | Extra reads at 1 ms, 2 ms a hop | p99 at 1 ms | p99 at 2 ms |
|---|---|--:|--:|
| Two round trips | | 342 ms | 424 ms |
| The nearest holder by true routes, not by the estimate | | 340 ms | 424 ms |
| A triangle whenever it is shorter | 89%, 89% | 266 ms | 341 ms |
| **A triangle if the round trips are estimated above 350 ms** | 3%, 16% | 304 ms | 341 ms |
| The same above 400 ms | 1%, 7% | 332 ms | 360 ms |

I had expected the rough estimate to choose wrong holders. It does not.

In the triangle, the reader asks an archive holder to push the records to the cell, while it calls the cell as
before. The cell checks a push exactly like a reply, so versions and deletions need no new rule, and one mechanism
serves posts, conversation lists and history pages. Two variants were not built: the holder replies to the reader,
or the reader queries the holder itself. Both would move those checks to the reader, for each kind of read.

## Measurement

60 new sessions and 60 history pages a second worldwide, at 2 ms a hop, for 30 s on 4 cores of a shared machine.
There is one run of each, and the builds also differ by unrelated commits.

| p99 | Two round trips | With pushes |
|---|--:|--:|
| First load, whole run | 476 ms | 475 ms |
| First load, without the 2 s around each poll of the benchmark's monitor | 458 ms | 394 ms |
| History page, likewise | 361 ms | 318 ms |

The first row showed no gain because the monitor woke all 1,584 processes at once every 10 s, which delayed workers
by up to 280 ms. It now spreads its polls. Pushes completed 288 of 5,581 archive reads.

A push needs a connection from the reader's satellite to the holder. Emulation does not delay handshakes, so in
orbit the gain applies only while that connection is open.
