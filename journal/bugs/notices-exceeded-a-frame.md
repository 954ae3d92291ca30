# Merged notices formed a log entry that no link carried (limit-6)

**Found by** a model tester of the documented limits.

**Symptom.** Nine groups had the same 100 offline members, each of whom had joined 256 times. After a few messages, every write of the members' cell got 503 until its next
handoff, and its holder logged `cannot send a frame ... 13018968 bytes`.

**Cause.** Nothing bounded a log entry. A notice has all spans of its recipients, 160 KB here, and a cell merged 128 notices whatever their size. The transport dropped
each append of that entry, while heartbeats kept the lease.

**Fix.** The replication engine refuses a command above `MAX_COMMAND_BYTES` (7 MiB), and a compile-time assertion shows that its frames then fit. A command of notices ends
at 128 KiB, or has a single notice. The largest notice, for 1,024 members with 256 spans of the longest numbers, has 5.5 MB.

A notice above 512 KiB had waited for a moment without any uncommitted notice, which a busy cell never has. It now waits for the room of one full command.

**Cost.** A burst of large notices takes more commands. A notice still has every span: the sender does not know which of them a row has, and notices may be lost or reordered.

**Tests.** `command_that_no_frame_carries_is_refused` in `zimra-replication`, and `outbox/size_tests.rs` in `zimra-service`, whose harness now checks the size of every command.
