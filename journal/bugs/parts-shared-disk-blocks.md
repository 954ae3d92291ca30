# Parts of an upload shared disk blocks

Found by a model that compared the code with its specifications.

**Symptom.** By the disk model, a power loss during one part could garble the end of the acknowledged part before it, on both of its holders. It was not seen on a real disk.

**Cause.** Blocks of 1,028 bytes were written in place, so neighbours shared a disk block of 4,096 bytes.

**Fix.** A partial file gives each block a disk block of its own, and does not write a block that the disk already has. Rewriting the file for each part was not chosen: with the parts of 1 KiB of a slow link, that writes a file 500 times.

**Cost.** An incomplete upload takes four times its size on disk, and each part one direct read. The layout starts with the finalization of release 7.

**Tests.** `write_of_a_part_changes_no_disk_block_of_an_acknowledged_one` fails without the fix.
