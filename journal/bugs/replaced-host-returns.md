# A replaced machine was accepted again (operator-10)

**Found by** a model tester of the operator's tools.

**Symptom.** The old machine booted after its replacement. Two processes then had each satellite id, and 127 of 1,943 sends failed, with no
warning in any log.

**Cause.** A hello named only the satellite's id, and the newest connection of an id replaced the current one.

**Fix.** `replace` raises the host's entry in the new key `host_generations`, and the hello carries the sender's own entry. A satellite refuses
a lower one than its file has, and the old machine logs why. A higher one is accepted, because the new machine starts before the others
restart. Those restarts also close the connections of a machine that was only paused.

**Rejected.** Comparing names cannot tell the old machine from the new one while the others restart, nor when the name is kept.

**Cost.** One more key in `cluster.toml`, which earlier files lack and need not have.

**Tests.** `satellite_of_a_replaced_host_is_refused`,
`replacement_is_unhealthy_until_every_host_has_restarted_and_then_excludes_the_old_machine`.
