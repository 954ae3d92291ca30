# Names went backward, and a hidden account's posts returned

history-3, found by a model tester of request histories; L5, found by reading.

**Symptom.** After a profile, a conversation or a post had shown a new name or a 404, the same account's list or feed showed the old state.

**Cause.** A reader's cell has two copies: the names of peers, and the revision of cached posts. They have separate notices, and most reads committed neither.

**Fix.** Each reply with names has an `AccountVersion`, and `commit_versions` raises both copies first. The stored names now have the author's revision, which
every rename raises. A list fetches a peer whose revision differs from that of the reader's feed, and a read of posts refreshes names of an older revision.

One notice for both copies was rejected by reasoning: a large fan-out reaches feeds in later commands, and every post's notice would carry the names.

**Cost.** A read that overtakes a notice waits for up to two commits. The deletion of a post sends a notice to the cells of its author's peers, so that the
revisions stay equal. If only one of the two notices arrives before an outage, the row is `unavailable` during it.

The first fix compared only active follows, with one scan of them for each row. A list now scans them once, includes ended ones, and waits for one in flight.

**Tests.** `list_has_the_name_that_a_read_of_the_conversation_revealed`, `feed_has_the_name_that_a_profile_revealed`,
`feed_omits_an_account_whose_profile_was_not_found`, `no_route_has_an_older_name_than_any_other_has_revealed`,
`list_has_the_name_that_the_feed_had_before_an_unfollow` and `feed_has_the_name_that_a_list_showed_during_the_follow` fail without the fix.
