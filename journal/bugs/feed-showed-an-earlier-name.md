# A feed showed an earlier name than a post by id

**Found by** a model tester who recorded clients' requests (`record-4`).

**Symptom.** Just after a rename, `GET /posts?ids=` had the new name, and the same reader's feed then the old one.

**Cause.** A neighbour's read had raised the cell's revision of the author, and cached the post. The reader's hit at that revision committed nothing to its own feed.

**Fix.** A reply reveals only what the reader's feed has committed. If its source is behind the cell's revision, the post is fetched, which commits the head.

**Cost.** One fetch, until the rename's notice arrives.

**Test.** `feed_keeps_the_name_that_a_post_by_id_has_shown` failed before.
