# A command under `sudo` made `cluster.toml` unreadable

**Found by** a model tester of the clients, by reading.

**Symptom.** The documented systemd unit runs as `zimra`, with a private state directory, so an operator may well type `sudo zimra replace` or
`sudo zimra mark-restored`. Afterwards only root could read `cluster.toml`, which the service needs at its next start.

**Cause.** A file is replaced by renaming a new one, with mode 0600, that belongs to the command's user.

**Fix.** When root replaces a file, the new one gets the old one's owner. A file that did not exist stays root's, so no credential is given away.

**Test.** `replaced_file_keeps_its_owner`. It shows the bug only when it runs as root, as in CI.
