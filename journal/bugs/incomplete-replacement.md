# Healthy before a replacement was complete (operator-8)

**Found by** a model tester of the operator's tools.

**Symptom.** After `zimra replace`, the other hosts still had the old address, so 5 of 8 cells kept two voters on one host. The status was
healthy, because the operator's newer file reached the new machine. `up --profile` could also put the old file back without a word.

**Cause.** Of a satellite's configuration, the status compared only `restore_generation`.

**Fix.** It also compares `hosts` and `host_generations`, and counts the hosts of voters ([voters-on-one-host.md](voters-on-one-host.md)).
Satellites do not refuse each other for the names, because they restart one at a time. `up` never overwrites a file with a profile from
before a replacement ([overwritten-configuration.md](overwritten-configuration.md)).

**Cost.** The cluster is unhealthy until the last host has restarted. A drain does not start while it would count on a host with the old file,
because that host cannot reach the new one.

**Test.** `replacement_is_unhealthy_until_every_host_has_restarted_and_then_excludes_the_old_machine`.
