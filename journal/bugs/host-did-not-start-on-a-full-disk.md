# A host did not start on a full disk

host-1 and host-2. Found by a model tester of full disks.

**Symptom.** `zimra up` aborted with all of its satellites if its output file was on the full disk, and exited if no inode was free.

**Cause.** `println!` panics when its write fails. The launcher needed a new file for its control socket.

**Fix.** The rule: nothing that only informs an operator is a condition of running. Lines go through `output.rs`, and Clippy refuses `eprintln!` in the program and `println!` in its servers.
The launcher runs without the socket, and creates it once it can.

**Cost.** Until then, `zimra fault` cannot reach that host's launcher.

**Tests.** `host_runs_although_its_output_cannot_be_written` and `host_starts_without_its_control_socket_and_creates_it_later`.

**Open.** A satellite whose last batch is unconfirmed [still waits](archive-filled-its-disk.md) for a free block. A direct read of that batch proves nothing, because the device's cache can hide a failed flush.
