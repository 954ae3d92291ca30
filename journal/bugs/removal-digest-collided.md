# One removal in 500 million was not reported

K12. Found by a model developer while building [the feature](../feed-removals.md).

**Cause.** A `since_cursor` had 29 bits of a hash of the feed's sources, so two states could have the same value.

**Fix.** It has a count of the changes instead: the sum of the sources' revisions and unfollows, plus a stored sum for the sources that follows have overwritten.
The value repeats only after 2^29 changes between two refreshes. A forced recovery adds a large constant for each author; with up to 5,000 of them it takes 93,400 changes or more to cancel that.

**Cost.** One table lookup for each feed load.

**Test.** `every_removal_gives_the_cursor_a_new_value`, which fails without the stored sum. It replaces an expected failure that found a collision of the hash.
