# A wrapped command that did not decode crashed a satellite

K25. Found by the fuzzers `log` and `peer_traffic`, in their first run on format 5.

**Symptom.** A satellite accepted an entry, and panicked when it applied it.

**Cause.** Entries from a peer or a disk are validated, but not the command within a `Keyed` or `Recorded` one.

**Fix.** That is validated too, which costs a follower one more decoding of each such command.

**Test.** `command_is_invalid_if_the_one_within_it_does_not_decode` failed without the fix.
