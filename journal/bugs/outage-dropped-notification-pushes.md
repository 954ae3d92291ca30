# Another cell's outage dropped the pushes of notifications

**Found by** a model tester of this release's fixes, before a release. 0.6.0 does not have it.

**Symptom.** After a reader's list had omitted an item of a cell, that cell's outage delayed the push of every notification, and dropped it after about 90 s.

**Cause.** Two fixes combined. A push counts what the list counts, and the list now fails rather than show again an item that it had omitted.

**Fix.** `list_notifications` takes `UncheckedItems`. A push omits what it cannot check, so its count can be too low during the outage.

**Test.** `outage_of_an_omitted_notifications_cell_delays_no_push` failed before.
