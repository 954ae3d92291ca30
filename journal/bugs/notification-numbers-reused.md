# A recovery issued lost notification numbers again (ops-6, feed-8)

**Found by** model testers of the operator's tools and of feeds, on real processes.

**Symptom.** New notifications got the numbers of lost ones, so a device's pending read position marked them as read.

**Cause.** Their stream had no floor, like the streams whose numbers no user sees.

**Fix.** It has the floor of a conversation. Pages and both unread counts skip the gap. A cursor of likes also held a number that is issued again, and now has the recovery count.
A cell without a recovery pays nothing.

**Tests.** `new_notifications_get_new_numbers_and_the_gap_is_neither_listed_nor_unread` and `cursor_of_the_likes_expires_in_a_recovery` failed without the fix.
