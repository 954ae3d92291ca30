# The memory of a replica

## The problem

The fleet took 25 KB of memory for an account whose checkpoint was 1 KB, with three replicas and at times a learner.

## Method

`cargo bench -p zimra-social --bench memory` builds a cell of 2,000 accounts, each with 75 follows on average, five direct
conversations with other cells and 100 sends. It loads the checkpoint, applies two more sends an account, and drops one part
at a time while it reads jemalloc's count of freed bytes. So the figures include size classes, but not fragmentation.

## Results

Bytes for an account, on one replica. The checkpoint is 1,602 before and 1,592 after.

| Part | Before | After | Change |
|---|--:|--:|---|
| Feeds and the follower index | 2,084 | 1,756 | A bucket grew by a quarter plus 48 edges. It now grows to the next size class. |
| Inboxes | 1,206 | 991 | A loaded change log has no spare capacity, so its next event doubled it. It now grows by an eighth. |
| Previews | 908 | 908 | |
| Peers' names | 487 | 247 | Two allocations each became 24 inline bytes. |
| Accounts | 213 | 213 | |
| Streams and the rest | 201 | 201 | |
| Authors | 113 | 113 | |
| All | 5,212 | 4,429 | |

Each change was measured alone, and moved only its own row. Previews and names are new in this version
([conversation-previews.md](conversation-previews.md)). Without them the other parts took 3,817 before, so a replica is
still 612 bytes larger than it was. I did not measure what the smaller growth steps add to the time of loading a checkpoint.

Three replicas of those 3,817 bytes are 11 KB, so the cell state was about half of the 25 KB. This benchmark does not see the
rest: post caches, logs, the archive store, connections and the allocator's free pages.

## Not tried

| Idea | Estimate |
|---|---|
| Edges of 8 bytes with a hash of the author, verified in the follower's feed | 300 bytes, but counting followers would read every feed |
| Change log entries packed as in the checkpoint | 400 bytes for an active account |
| No follower index on followers | 900 bytes on two replicas, but every replica applies fan-out with it |
