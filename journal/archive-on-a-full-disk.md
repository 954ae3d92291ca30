# Two leads about an archive store on a full disk

**Open.** Found by a model tester reading the code. Neither was reproduced, no fix was tried, and neither has a test.

**A short write gives an intact table a wrong checksum.** In lsm-tree 3.1.14, `ChecksummedWriter::write` hashes its whole buffer, however much of it is written.
That matters if a block of 64 KiB or more is cut short by a full disk, and the rest succeeds because space has just been freed. The verification then discards the store,
and its holder copies it from the others. The reserve and the [reservations of purges](concurrent-purges.md) make a completely full disk unlikely, unless another program
fills it. The fix belongs in lsm-tree.

**A full holder refuses an erasure before its purge timer starts.** It keeps the text, and counts in `unwritable_archive_stores` but not in `overdue_purges`.
It could not purge without space anyway. Once it has space and the batch, its purge starts up to half of `deleted_text_retention_s` later.
