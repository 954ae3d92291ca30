# Two leads about an archive store on a full disk

**Found by** a model tester reading the code.

## A late erasure started a new time limit

**Symptom.** A holder whose disk was full, or that was down, received a deletion late. It then kept the text for another half of `deleted_text_retention_s`, and did not count in `overdue_purges`.

**Cause.** The purge timer started with the write.

**Fix.** If a batch erases text, the timer and its marker file start at the time of the batch's sealing. A repair from an empty store replays old erasures too, but those find tombstones, so they
cause no series of purges.

**Cost.** One more read of each erased record. A holder that catches up after half of the retention can purge several times in a row.

**Test.** `erasure_that_arrives_after_its_limit_is_purged_at_once` failed without the fix. It covers the store; no test checks which time the holder passes.

## A short write gives an intact table a wrong checksum

Not reproduced. In lsm-tree 3.1.14, the latest compatible release, `ChecksummedWriter::write` hashes its whole buffer, however much of it is written. That matters only if a block of 64 KiB or more is
cut short by a full disk, and the very next system call succeeds because another program has just freed space.

It cannot lose data by itself or give a wrong answer. The blocks are intact and have their own checksums. The verification takes the table for a bad disk, which is a fault that the archive tolerates:
the status is unhealthy until the holder has copied its store from the others (`corrupt_store_is_reset_and_repaired_without_a_call`). lsm-tree creates the writer itself, so only a fork could avoid that copy.
