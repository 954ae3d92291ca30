# The erasure of an annotation from an absence had no event

api3-6. Found by a model tester of the API. An earlier fix of this release had caused it.

**Symptom.** A member who was added again was shown the edits and reactions from its absence, but got no event when they were erased. Its app kept showing them.

**Cause.** A deletion went only to the accounts whose periods of membership contain the record.

**Fix.** It also goes to an account that can read the annotation's message, if the annotation lies between two of its periods. A tombstone has no target and the record may be archived, so the command names the target. The cell keeps that for its notices, if any member was shown the annotation in this way.

**Failed.** The first fix had no new command, and took every archived record near the start of an absence for an annotation. `tests/promise_audit` showed that the member then learned of deleted messages that it cannot read.

**Cost.** A command, and a permanent entry for each such erased annotation. The erasure of an annotation visits the group's participants once more.

**Test.** `erasure_of_an_annotation_from_an_absence_is_an_event`, also with archived records. The checker of `tests/promise_audit` accepts these events, and no other from an absence.
