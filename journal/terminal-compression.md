# Compression in the terminal

## Problem

`zimra-bench routes` shows HTTP a few milliseconds behind the Rust client, which says little about throughput. So I measured the
CPU time of `zimra up`, without its satellites, under `wrk` with 128 connections on 4 cores. The page has 20 posts
of English words, and 7,714 bytes of JSON. Each range is three alternating runs on a shared machine.

| us a request | Version 0.1.0 | Now | Bytes: before, now |
|---|--:|--:|---|
| Empty refresh | 51-68 | 47-49 | 88 |
| Page, uncompressed | 82-100 | 83-86 | 7,714 |
| Page, `Accept-Encoding: gzip` | 1,051-1,216 | 143-156 | 2,720, 2,730 |
| Page, a browser's `Accept-Encoding` | 3,473-4,826 | 148-164 | 2,650, 2,730 |

The Rust client needs 7-9 us for the refresh and 17-18 us for the page.

## Cause and changes

About 40% of a compressed reply's time was page faults and TLB shootdowns. Each reply allocates a new compressor, and
I infer that jemalloc zeroes its large tables with `madvise`.

- **zlib-rs at level 2** replaces miniz_oxide at level 6. That is the third row, and the shootdowns are gone. The
  backend and the level were not measured separately.
- **gzip has precedence over Brotli**, which saved 3% of the bytes. That is the rest of the fourth row. A client that
  accepts only Brotli still gets it, at the old cost.
- **The middleware is one layer instead of six.** The first two rows show no gain beyond the noise.

The remaining profile is flat, apart from compression and JSON escaping.
