# The feed path

## Problem

The goal is twice the best peer's full pages per core-second, or 70% of the bare socket's when
unbatched. The first comparison put Zimra ahead of Valkey with ids and MGET, but behind Valkey with
the posts copied into each feed. The first profile had 21% in `memmove` and 16% in the post cache's
index, against 3% in AES-GCM: the time went to cache misses, not to instructions.

## Measurements

The method and its noise are as in [send-path.md](send-path.md), with `--operation page`.

| Version | Round 1 | Round 2 | Round 3 | Own gain, median of the rounds |
|---|--:|--:|--:|---|
| Start, 88daae0 | 14.2 us | 14.3 | 12.8 | |
| One buffer for a page, and early writes, 27ed324 and ddbd298 | 12.0 | 9.2 | 8.4 | 34% together; not built apart |
| Prefetch accounts and feeds with loads, 2b7537a | 11.8 | 10.0 | 7.1 | none |
| Prefetch instruction, also for the cache's index, 2c9c3cb | 9.5 | 9.2 | 6.9 | 8% |

From start to end the cost fell by 1.5, 1.6 and 1.9 times. **Both goals are missed** against inline
Valkey and the bare socket; docs/performance.md has the final ratios.

## What changed, and why

- **One buffer.** A page was 20 reference-counted slices, each copied into the output. It is now one
  encoded list, which a forwarding satellite also copies whole.
- **Early writes.** A turn could read 1,000 requests and buffer 4 MB of pages in new allocations before
  it encrypted any. Beyond 128 KiB in a turn, each client's output is now written when the next
  client's begins, and the warm buffer is passed on. Below that nothing changes, so a lightly loaded
  satellite sends no extra packet.
- **Prefetching.** Requests are inspected 32 at a time for their accounts and feeds. Within a page, all
  20 index entries are prefetched, and then all 20 bodies.

## What failed, or was rejected

- **Loads as prefetches** gained nothing here. Over half of `get_page` stayed on the one instruction that
  compares a key.
- **Huge pages**: 10.2 to 8.3 us in one pair, before the prefetch instruction. Not adopted for the whole
  heap (see send-path.md). Using them for the post cache alone is the next thing to try.
- **Another TLS provider** was not tried: AES-GCM is 10% of a batched page, and already uses VAES.
- **Caching each reader's assembled page** would win this benchmark, whose readers are Zipf-distributed
  and whose feeds never change. A real reader rarely loads the same page twice, so I did not build it.

## What is left

Batched: the kernel 26%, loading bodies and index entries about 24%, AES-GCM 10%, copies 6%, selecting
entries 6%. That is within about 1.5 times the floor in [roofline.md](roofline.md).

Unbatched, a page costs about 16 us more than the bare socket, although batched it costs under 6 us
more. The profile is flat and half of it is in the kernel. My guess is that a turn reads up to 300
sockets before it writes any, so each connection's kernel and TLS state is loaded twice, whereas the
bare server writes right after it reads. A test did not support the guess: with a turn's read budget
cut from 96 to 12 KiB, a page cost 26.2, 25.2 and 30.4 us, against 17.2, 20.8 and 29.0 us. The gap is
unexplained.
