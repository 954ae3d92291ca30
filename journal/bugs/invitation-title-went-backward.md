# A list had an older title than an invitation

record-6. Found by a model tester of recorded histories.

**Symptom.** A member in another cell opened the invitation of a group that had just been renamed. Its list then had the old title.

**Cause.** That read, unlike every other read of a title, committed no view in the reader's cell.

**Fix.** It then reads and commits the reader's view, if there is one. The two calls must not overlap, or the title could be the newer.

**Cost.** `GET /invites/{token}` takes a second round trip to the group's cell. In return it needs no new call, and so works during an upgrade.

**Test.** `list_is_not_behind_the_title_of_an_invitation` fails without the fix.
