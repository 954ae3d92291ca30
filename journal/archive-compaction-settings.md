# Other settings for the archive's compaction gain little

## Problem

A profile of an overloaded satellite gave the archive 13 us an operation, 8 of them for compaction. A larger memtable or more level-0 tables were expected to save 5-6.

## Measurement

A throwaway program inserted entries of 170 bytes for 100,000 streams into an `lsm_tree` with the store's configuration, and scanned 200 streams after each flush.
These are CPU times in us on a loaded machine, one run each: of flushes and compactions for an entry, and of one scan.

| Level-0 tables, table size, level ratio | Up to 32 MB: entry, scan | Up to 160 MB: entry, scan |
|---|--:|--:|
| 4, 8 MiB, 10 (kept) | 5.7, 28 | 11.5, 45 |
| The same, with a memtable of 8 MiB (its inserts cost 1 us more) | 2.4, 76 | 6.4, 81 |
| 8, 4 MiB, 10 | 3.4, 40 | 9.5, 63 |
| 8, 2 MiB, 4 | 3.2, 47 | 8.7, 74 |
| 12, 2 MiB, 4 | 3.1, 54 | 7.1, 88 |
| 16, 2 MiB, 4 | 2.3, 71 | 8.2, 100 |

A history page is a range scan, which no filter shortens, so it pays for each further table. The peak has an estimated 0.06 scans for each entry, and with those the best row gains
10-20%. The archive's threads are 1-2% of a fleet that is not overloaded, so that is about 0.3% of all, for slower pages. Nothing was changed.

Tiered merges would write about a third as much, but `lsm_tree` [accepts no strategy of ours](bugs/purge-without-space.md).
