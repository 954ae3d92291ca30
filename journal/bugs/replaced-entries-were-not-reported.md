# `removed_post_ids` missed the entries that a second follow replaced

K12. Found by a model developer while building the feature.

**Symptom.** An app kept such a post for good, even after its deletion.

**Cause.** The list came from the ring, which no longer had the entry.

**Fix.** The feed's follow history keeps the ranges of the replaced posts, and a refresh that spans the follow names them. Beyond 200 posts, it drops the ranges that
200 entries follow, and their cursors expire. The first version dropped newer ones too, which the simulator found
(`cursor_outlasts_many_replaced_entries_until_a_full_feed_follows_it`).
It costs one table lookup in each refresh that is not empty.

**Tests.** `refresh_reports_a_deleted_post_whose_entry_a_second_follow_replaced` failed without the fix. The random model now requires that its app shows no replaced post.
