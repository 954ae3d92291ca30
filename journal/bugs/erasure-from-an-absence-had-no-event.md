# The erasure of an annotation from an absence had no event

api3-6. Found by a model tester of the API. An earlier fix of this release had caused it.

**Symptom.** A member who was added again was shown the edits and reactions from its absence, but got no event when they were erased. Its app kept showing them.

**Cause.** A deletion went only to the accounts whose periods of membership contain the record.

**Fix.** It also goes to an account if the record is an annotation between two of its periods, within the conversation's greatest annotation distance from the first.

**Cost.** A tombstone has no target, and a cell does not know the kind of an archived record. So such a member can get the number of another erased record from its absence, but nothing else about it.

**Test.** `erasure_of_an_annotation_from_an_absence_is_an_event`.
