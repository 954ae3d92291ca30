# One deletion made the purges of a host fill its disk (core3-1)

**Found by** a model tester of the core.

**Symptom.** Three stores of 99 MiB shared a file system with 245 MiB free. After one deletion the free space fell to 0, and every cell refused writes
from then on, because a full disk recovers only at 256 MiB.

**Cause.** One batch starts the three holders' timers together, and each compared only its own size with the free space. The estimate for a stepwise copy was also below the 64 MiB that the tester measured.

**Fix.** A purge publishes its need in a locked file, and then counts those of the sibling satellites on the same file system. Retries have a random delay.
A copy's estimate now includes a compaction of four tables. One lock for the whole host was not chosen, because a paused satellite would then stop the purges of all others.

**Not changed.** If something else fills the disk during a rewrite, its partial tables stay until the next opening, at most 10 s later.

**Cost.** A copy needs 24 MiB more. On a tight disk, a host's purges run one after another, up to 10 s apart.

**Test.** `concurrent_purges_of_one_host_stay_within_its_free_space` fails without the reservations.
