# A host with other settings joined the cluster (operator-3)

**Found by** a model tester of the operator's tools.

**Symptom.** One of three hosts started on a new directory with `archive_shard_count = 16`, as the error of `zimra up` had advised. The
status was healthy, its cells wrote batches to the wrong holders, and 6 of 15 accounts lost acknowledged posts. Another
`directory_shard_count` or id key gave 401 to right passwords and valid tokens.

**Cause.** Fixed keys were compared only with a record in the host's own directory. The hello listed four settings, and the status one,
each added after its own incident.

**Fix.** One list, `SharedSettings`, has a hash of each fixed key, each key that moves the orbits, the worker layout, the restore
generation and the id key. The hello and the status both compare it, and name the first setting that differs. The error no longer
advises a new directory.

Refusing peers does not suffice for the id key, because an isolated satellite still answers 401 to a token that it cannot decrypt. So the
directory records a hash of the key, and `up` on a new directory first asks one satellite of each other host.

**Limits.** A host with a wrong id key does start if its directory has no recorded key, and no
other host answers. It is then refused and listed. `phase_offsets` and a `handoff_stride` that is not fixed are
not compared: the manual permits changing them one host at a time, and a difference only moves leases.

**Rejected.** One hash of everything cannot name the key. Refusing to start on any mismatch would stop the right hosts if the wrong one
started first.

**Cost.** About 120 bytes in a hello and a status. A first start waits up to 5 s for a host that does not answer.

**Tests.** `host_with_a_new_directory_and_another_setting_is_refused_and_listed`, `host_with_another_id_key_does_not_start`,
`satellite_with_another_fixed_key_or_orbit_is_refused`. `replaced_credentials_keep_tokens_valid` covers the documented procedure.
