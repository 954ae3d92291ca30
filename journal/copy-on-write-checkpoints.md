# Copy-on-write checkpoints

## Problem

Every cell is checkpointed for a new replica about every 80 s, on the worker thread that also serves it and
hundreds of other cells. The largest cell has 500,000 accounts, and the handoff penalty may be 15 ms. Most
cells are tiny, and there are about 50,000 replicas, so the fixed cost of a table matters too.

## Options

One throwaway program, release build, 16-byte stream ids as keys and 40-byte values, inserted in random
order. It ran twice on the shared 32-core machine at a load average of 55 to 88, so times are inflated and
only large differences mean anything. Bytes come from a counting allocator and are exact.

| Map | Snapshot of 2 million entries | Lookup, 2 million | Bytes per entry: 5 / 2,000 / 2 million entries |
|---|---|---|---|
| `BTreeMap`, cloned | 267, 273 ms | 1.3, 1.5 us | 126 / 82 / 85 |
| `FxHashMap`, cloned | 147, 168 ms | 0.67, 0.63 us | 94 / 116 / 119 |
| `imbl::HashMap` | under 1 us | 1.2, 1.0 us | 416 / 355 / 349 |
| `imbl::OrdMap` | under 1 us | 2.7, 2.4 us | 723 / 76 / 81 |
| `Table`: sorted pages of 64 behind `Arc` | 1.9, 2.8 ms | 2.5 us (one run) | 108 / 76 / 81 |

Cloning is out by an order of magnitude. `FxHashMap` also paused for 232 and 309 ms on the insert that
doubled it. The persistent hash map takes four times the memory.

`imbl::OrdMap` is a close call, closer than I expected when I wrote `Table` before measuring. It is as fast
and as compact at size, and its snapshot is free. It loses on small cells: 3.6 KB for five entries against
0.5 KB. At an estimated ten non-empty tables in each of 50,000 replicas, that is 1.5 GB on a machine that
runs the whole constellation. `Table` stays for that reason, and because a checkpoint releases each page as
it encodes it, which ends the copying for that page. If small cells stop mattering, use the library.

An ordered map was chosen over a paged hash map, which was not built, for three uses that need no further
index: range scans (a stream's tail, a partition, a destination's backlog), an iteration order that
replicated state may depend on, and keys chosen by users. The price is a cold lookup about four times that
of a hash map in the largest cell. With 2,000 entries it is 86 ns against 32 ns.

While a snapshot was held, 5,000 random writes copied 2.5 KB each. Values that own allocations are wrapped
in `Shared`, so that copying their page copies pointers.

## A wrong guess

A binary search within a page takes its cache misses one after another, so I expected a strided linear scan
to win (commit 9bbcb6e). One run suggested 25%. Alternating runs, on a machine that was by then heavily
overloaded, did not confirm it:

| Lookup, ns | Binary | Linear |
|---|---|---|
| 2,000 entries | 109, 119, 123 | 126, 134, 125 |
| 2 million entries | 2,241, 2,096, 3,175 | 3,574, 1,871, 2,396 |

The binary search is back. This is worth repeating on a quiet machine.

## Streams

A tail inside each stream's value would make a hot group one value of many megabytes, copied whole by the
first write after a checkpoint and too large for a chunk. So all tails share one table keyed by stream and
sequence number. The index of idempotency keys is rebuilt on loading and never sent.

A cell of 2 million direct conversations with 350,000 recent messages, in the same two runs (the second had
the linear scan):

| | Run 1 | Run 2 |
|---|---|---|
| Take the checkpoint | 1.6 ms | 2.2 ms |
| Encode its 1,505 chunks, each on demand | 398 ms | 381 ms |
| Load them | 884 ms | 716 ms |
| Append to a random stream | 6.6 us | 5.6 us |
| Append to one stream, up to 300,000 records | 3.0 us | 2.0 us |
| Checkpoint bytes of an archived conversation's stream | 30.7 | 30.7 |

Of those 30.7 bytes, 16 are the two senders' key watermarks.
