# A repost of a deleted post stayed as an empty post

daily-5. Found by a model tester of daily use.

**Symptom.** Feeds and profiles kept a repost without a text after its original's deletion.

**Cause.** Only `expand=true` read the original, and it merely omitted that field.

**Fix.** Each read of posts checks the originals of its reposts without a text. If one is deleted, or its account is, the read deletes the repost and omits it. A filter alone was rejected, because an outage of the original's cell would show the repost again, and `removed_post_ids` would never name it. An unreachable or suspended original changes nothing.

**Cost.** A feed page with such a repost leaves the path for cached pages. Unless its reader follows the original's author, a cell fetches that original every 5 s of use, and a suspended one on each read. The read that deletes takes three round trips more. Other pages test one flag for each post.

**Open.** No cell lists the reposts of a post, so a repost that nobody reads again is not deleted, and `removed_post_ids` lacks it: `refresh_reports_a_repost_that_no_read_has_deleted`.

**Tests.** Seen to fail without the fix: `no_read_returns_a_repost_of_a_deleted_post`.
