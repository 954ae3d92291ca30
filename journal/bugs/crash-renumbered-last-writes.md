# A recovery from a crashed holder renumbered its last writes (K7)

**Found by** a model review of the guarantees that release 0.6.0 had weakened.

**Symptom.** A holder acknowledged a message, and its process was killed. A recovery from its disk gave the message the number 1,000,000,001.

**Cause.** The commit index reached the disk up to 2 s after the acknowledgement, and an entry that is not known to be committed [must get a new id](uncommitted-writes-reused-ids.md).

**Fix.** Before it acknowledges a commit, a holder copies that position into its group's slot of `wal.unsynced`, which is mapped into memory. The next start appends the slots to the log's records.
A commit stays true for ever, so an old, damaged or missing slot only gives the former result. So does a power loss, or a disk that is nearly full.

| Rejected | Reason |
|---|---|
| `pwrite` before the acknowledgement | A system call in each commit round |
| A write by the log's thread | The acknowledgement would wait behind the running sync. |

**Cost.** For each commit round of a group: an event, two small encodings, a checksum and a lock. A page fault after each writeback of the page, which can wait for the file system's journal.
128 KiB of disk for each satellite. The time was not measured.

**Tests.** `recovery_from_a_killed_holder_keeps_the_number_of_its_last_message` failed without the fix. `recovery_keeps_the_id_of_the_last_write_of_a_holder_whose_process_crashed` covers the engine.
The audit's outage probe again copies the holder's directory right after its message.
