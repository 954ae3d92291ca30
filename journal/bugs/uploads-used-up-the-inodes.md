# Small uploads used up the inodes, and the status hid refused uploads

host-3 and files-10. Found by model testers of full disks and of files.

**Symptom.** After 1,431 uploads of 1 byte, three hosts with 2 GiB free had no inode, and no message could be sent. With 480 MiB free, every upload failed while `zimra status` was healthy.
On a full disk, deletions were refused like other writes, so no user could free space.

**Cause.** The reserves counted only blocks, and no gauge reported that of uploads.

**Fix.** The rule: writers stop in the order uploads, copies, other writes, deletions, whatever runs out. `free_space.rs` has all reserves and the one measurement, in which scarce inodes count as the bytes of
the reserve that they have reached. So the log, the archive, snapshots and files needed no second check. The gauge `nearly_full_disks` reports refused uploads. Deletions and sign-outs may use the log's reserve.

**Not chosen.** Counting each inode as 16 KiB everywhere would limit a purge of gigabytes by inodes that it does not need. Replacing a holder that refuses uploads would, when all disks fill together, copy partitions onto disks that are as full.

**Cost.** Up to 32,768 inodes stay unused by uploads. A cluster with under 512 MiB free is unhealthy. Deletions can use up the last 128 MiB, and the log then waits for space.

**Tests.** `shortage_of_inodes_ends_uploads_then_copies_then_other_writes` and `deletions_and_sign_outs_pass_while_all_disks_are_full`. The gauge has no test in CI, because that needs a mount; the tester's script shows it.
