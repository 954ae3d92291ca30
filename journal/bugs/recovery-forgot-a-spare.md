# A spare kept deleted text after a forced recovery

**Found by** a model tester of the operator's tools, on real processes (core9-6). It was a known limit of [the spare](holder-that-never-returns.md).

**Symptom.** With a retention of 10 s, a spare had a post's text 60 s after its deletion, and the status was healthy.

**Cause.** The recovery had lost the record that the spare has a copy, so the spare received no further erasure.

**Fix.** A recovered cell asks the spares of each partition, and records one that has a copy.

**Cost.** The partition counts as under-replicated until its spares have answered too.

**Test.** `spare_receives_erasures_after_a_recovery_has_lost_its_assignment` failed without the fix.
