# A recovered directory shard could not commit (operator-7)

**Found by** a model tester of the operator's tools.

**Symptom.** With two of three hosts lost, `recover --directory-shard` succeeded, but sign-ups got 503 and the status listed nothing as
unavailable. After a restart of the last host, the shard needed a second forced recovery.

**Cause.** A shard could have voters only on its three fixed satellites, so it stayed at one voter. A single voter commits nothing, since a
write needs two disks, and wins no election, since it cannot tell whether its disk was rolled back.

**Fix.** Both rules stay. While the shard has one voter and no other usable satellite, its holder stages two substitutes and makes them
voters, as a cell does. The fixed satellites replace them once they have caught up, and a substitute that wins an election transfers the
lease to a fixed satellite. The status counts a single voter as unavailable and names the satellites that it lacks, so `recover` returns only
when the group can commit.

**Rejected.** Letting a single voter win an election would serve a rolled-back disk. Only reporting the state leaves sign-ups down until new
machines arrive.

**Cost.** None without a forced recovery. A substitute that fails is not replaced by another substitute.

**Tests.** `recovered_directory_shard_commits_and_survives_a_restart_on_the_last_host`,
`single_voter_is_unavailable_and_waits_for_the_other_satellites`.
