# Offline accounts travel with their cell

## Problem

Only 7.5% of accounts are online at the peak, yet every account is copied to a new satellite every 80 s and receives
every post on three replicas. An offline account could stay in the archive instead, until its next session.

## The alternative

Commit c9e92c7 has both designs; `ZIMRA_ARCHIVE_FEEDS=1` selects the alternative, and the next commit removes it. It
archives an account's follows and feed, which are about 610 of its 820 bytes and all of its entries in the follower
index. Sessions and inboxes stay, because authentication and incoming messages need them at once.

- At import, and 60-80 s after an account's last feed load, its feed becomes a record that the ordinary archiver removes.
- The next request reads that record, commits it to the cell, and then reads the heads of all followed authors. In that
  order no post can be missed. It commits the heads that changed, and only then fetches the page's bodies.

The prototype is not correct: follower counts omit archived followers, a block does not end an archived follow, and old
copies of a feed stay in the archive. Fixing those would add to its cost. It also still receives the notices of authors
whose local followers are all archived; telling the authors' cells would save some, for 50 notices a session.

## Measurements

The machine was shared, with a load average of 70 to 340.

**A busy worker**, in the harness of [busy-worker.md](busy-worker.md): 462,500 accounts, 35,000 sessions, 84 s with one
handoff of every cell. Both designs ran at the same time on one core, three times.

| | Carry | Archive |
|---|---|---|
| CPU for an operation, all replicas, us | 32.5, 31.3, 35.5 | 28.4, 27.1, 31.1 |
| The same while all sessions start within 8 s | 168, 162, 176 | 227, 231, 255 |
| Memory of all satellites, with the archive in memory, GiB | 9.1 | 6.8 |

The gain of 13% is an upper bound. The run is so short that few feeds were archived again, all authors were on the
reader's satellite or its successor, and the harness has no sockets, which are over half of a real operation's cost.

**The whole constellation**, `scenarios/peak.toml` at scale 0.0004 without faults and with a quarter of its feed loads
and sends, for 170 s on 4 cores. Each design ran once, with 712 first loads.

| | Carry | Archive | Target |
|---|--:|--:|--:|
| First load: median, p99; ms | 138, 332 | 197, **658** | p99 of 400 |
| Bytes of a handoff for each account | 1,109 | 766 | 4,096 |
| Satellite cores | 2.5 | 2.6 | |
| Violations that the checker reported | 0 | **122** | 0 |

These cells have three accounts on average, so a cell's fixed size inflates both byte counts. In a large cell the
alternative would move an estimated 300 bytes instead of 820.

## Decision

Accounts keep travelling. A first load already needs one far call and one archive read for its bodies. The alternative
puts an archive read, two commits and a call to the farthest followed author before that, which misses the target even
in this lightly loaded cluster.

It also loses information. Missed posts enter the feed author by author, because a head has no times. The checker
reported 62 entries out of order and 60 missing from a page, the latter probably for the same reason. Restoring the order
would need the times of the missed posts, many of them archived.

What the alternative saves, the bytes and memory, is within its targets without it. A threshold of weeks instead of a
minute would affect few first loads, and would be worth building for a network with mostly dormant accounts.
