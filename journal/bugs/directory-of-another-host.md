# A host started on another host's directory (operator-6)

**Found by** a model tester of the operator's tools.

**Symptom.** A backup was restored with the copies on the wrong hosts. Every host created empty satellites beside the restored ones, the
status was healthy with no cell, and a stranger could take an existing handle.

**Cause.** Each satellite checks its own directory, and the hosts' satellites have different ids, so no check applied.

**Fix.** `up` and `node` refuse a directory that has satellites of another host and none of their own. That needs no record, so it also
protects backups of earlier versions, which a recorded host index would not. Hosts on one machine may share a directory, so the satellites
of a host whose launcher is running are accepted.

**Cost.** A host's first start in a shared directory needs a running `zimra up` of another of its hosts, or an empty `satellites/ID` of its own.
So concurrent first starts with `zimra node` can be refused, as in the scripts of core-2 and core-3. Both pass once those directories exist.

**Tests.** `directory_of_another_host_is_refused`, `hosts_on_one_machine_share_a_directory`.
