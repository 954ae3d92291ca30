# A stranger's addition of a former member was active

api3-1. Found by a model tester of the API.

**Symptom.** A user read a group, left it and hid it. Any admin could then add it again, and the row was `active` and caused pushes, 255 times.

**Cause.** A row was accepted once and for all, and the notice of a later adder was dropped.

**Fix.** An acceptance holds for one period of membership. The record of a further addition makes the row unused, and a late notice of an own message from an earlier period does not accept it. A cell stores every adder, because that notice usually precedes the record.

**Cost.** A member that an admin removes and adds again accepts the group again, unless it follows that admin. A full inbox can evict such a row as an unused one.

**Test.** `each_addition_to_a_group_needs_its_own_acceptance`. The checker of `tests/promise_audit` now also counts an acceptance only for its own period.
