# A new name hid all of an author's posts after a forced recovery

core7-5. Found by a model tester of the operator's tools, on real processes.

**Cause.** Every change of an author, such as a name or a deletion, raised the head's post number above the lost ones. Feeds hide the posts before that jump.

**Fix.** Only a new post does that. Feeds accept a head with fewer posts for as long as its revision is of a later recovery than its newest post.

**Test.** `new_name_and_deletion_after_a_recovery_hide_no_other_post` failed without the fix.

**Not changed** (half of core7-4). A post whose deletion was lost is in its author's profile again, but stays out of the feeds that had removed it. Its author asked for that.
