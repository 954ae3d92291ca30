# Pages of followers repeated, and never ended

**Found by** a model tester of feeds (`feed-15`).

**Symptom.** `GET /followers` listed 799 of 15,000 followers, and then returned its own cursor.

**Cause.** A cursor is a rank, which was meant to have 42 bits of a hash. That hash has only 32, of which 10 remained. A page started again at the first follower of its rank.

**Fix.** A rank has 32 more bits of a keyed hash, and no page ends within a rank, so the list is right even if two collide. The old rank is the top of the new one, so an earlier cursor keeps its position.
Until the upgrade is finalized the ranks stay short, and a page can exceed `limit` by the followers of one rank. No other caller of `hash_integer` assumes more than 32 bits.

**Test.** `short_pages_of_many_followers_end_and_have_each_once` failed before.
