# Files follow the archive's partitions

**Problem.** Messages and posts had only text. A file needs what archived text has: three copies, repair after any loss, replacement of holders, a truthful status, and erasure also
on a former holder. It must not have what text has: a place in the cell, which is copied at every handoff, or in the store, whose purge rewrites everything twice a day.

## Who knows the files

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Media shards with their own holders | A second membership, healing, reconciliation and drop: about 1,500 lines of the archive again, with the same traps. |
| Bytes as values of the archive store | Each purge and compaction copies them. At 30 KB in 2% of the peak's messages, that is 864 GB an hour. |
| A table of files in the cell, compared with the holders' directories | About 50 bytes a file in every handoff, for as long as the file lives. |
| **A record in the owner's stream, and the bytes beside the holder's store** | A batch is accepted only with its files, so a version implies its files. No code of healing, draining or the status changed, except for two conditions. |

## Declaration first

An upload could write its bytes first and commit once. That saves a proposal, but the holders then have files that no state names. Removing those by age races with a late commit, and
only a clock could order the two. With the declaration first, a file is garbage exactly when its record is a tombstone. The quota also refuses before any byte is sent. The second proposal adds
2% to the sends' proposals at 2% of files.

An id is issued only after the completion, and contains the owner, purpose, type and size. So a send at first checked an attachment only by decrypting it, which [accepted deleted files](bugs/deleted-file-was-attached.md).

## The gap before the batch

Between the acknowledgement and the batch, no version covers a file. Records of files are therefore archived at the next inspection, at any age. That still leaves 15 s in which three holders can
restart empty in turn, each with a healthy status. So a holder also lists these pending files to a peer that compares its store. The list is volatile: a durable one would cost a third sync.

Tying a batch to its files has a risk: a file that is lost everywhere would stop the partition's text. A holder skips a file once every member has said that it lacks it.

## Deleting a message

The message and its file can be in two cells. An outbox entry would need a new topic, and the names of the files would have to outlive the erased payload. The handler instead deletes the files first
and then the message. A failure between the two gives `outcome_unknown`, and the repeat finds the message intact. That was wrong: 0.7.0 [reversed the order](bugs/files-were-deleted-before-their-record.md).

## One file on disk for each

Packed segments would share syncs, but need an index, and a compaction or holes for erasure. A file of its own costs two syncs on each holder, is erased by one `unlink`, and can be hard-linked by a backup.
Blocks have their own checksums at fixed offsets, so parts are idempotent in any order, a range is read alone, and two damaged copies repair each other.

## A slow link

Fixed parts of 8 KiB, one at a time, take 1 s at 64 kbit/s plus a round trip of 0.3 s to the holders: 77% of the link at best, and 128 round trips on a fast one. The client instead keeps what the link carries
in 0.8 s in flight, for all its sessions together.

- My first window admitted a part only if half of it fitted. With a round trip of 450 ms it stayed at two parts and 70% of the link, because two parts never measured enough for a third. It now admits a part whenever any room is left.
- A part that waits for a failed satellite looks like a slow link. A connection delivers in order, so the result of a later part proves that it is not, and frees its room.
- A part is hedged only after 2 s. At 400 ms every part would have been sent twice.

Measured with real processes, the `dev` profile (a handoff every 10 s), and one queue of 64 kbit/s each way that counts 52 bytes of headers a packet, while the same account sent a text every 2 s:

| 1 MiB | Time | Share of the link | Texts | Median | Slowest |
|---|--:|--:|--:|--:|--:|
| Upload | 155 s | 84% | 62 | 0.51 s | 1.26 s |
| Download | 146 s | 90% | 54 | 0.78 s | 1.01 s |
| Upload, second run | 148 s | 88% | 57 | 0.63 s | 1.08 s |
| Download, second run | 153 s | 86% | 60 | 0.54 s | 1.30 s |

The first run was a debug build, and the second an optimized one.

## What went wrong

- Making `text` optional in the OpenAPI document moved `attachments` to the first position of a generated constructor, so `MessageBody("Hello")` broke. The document keeps `text` required, and the terminal accepts its absence.
- The web client was at its limit of 100 KB. Its scripts are now served without their comment lines.
