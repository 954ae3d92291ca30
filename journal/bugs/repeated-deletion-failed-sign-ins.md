# The repeats of a deletion failed other accounts' sign-ins

calls13-1, found by a model tester on real processes. A regression of [the deletion's wait](deletion-preceded-its-peers-cells.md).

**Symptom.** While a peer's cell was unreachable, one account repeated its deletion on 400 connections. Of 56 sign-ins through the same satellite, 23 got `overloaded`.

**Cause.** Each repeat waited for that cell, and held one of the access satellite's permits for requests with a password.

**Fix.** The first timeout marks the cell as unreachable, as in a read. Repeats then get `outcome_unknown` at once, until its probe is answered.

**Test.** `repeat_of_a_deletion_does_not_wait_for_an_unreachable_cell` failed before.
