# `zimra up` overwrote an edited `cluster.toml` (operator2-7)

**Found by** a model tester of the operator's tools.

**Symptom.** With `--profile cluster/cluster.toml --data-dir DIR`, an edit of `DIR/cluster.toml` vanished at the next start. A shorter
`deleted_text_retention_s` therefore had no effect.

**Cause.** The profile was copied at every start.

**Fix.** Operators edit either file, so neither can always win. `up` saves the profile that it last had, and takes the file that has changed
since. If both have, it fails. A directory without that copy keeps its own file and prints a note, unless the profile has a newer restore or
replacement.

**Cost.** One more file. An edit of the profile is not copied at the very first start of 0.5.0, nor later: repeat it in `DIR/cluster.toml`.

**Test.** `edit_of_either_the_profile_or_its_copy_survives_a_restart`.
