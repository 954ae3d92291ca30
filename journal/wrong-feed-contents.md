# What can still be wrong in a feed

**Open.** Parts of K11, K12 and K22, found by model developers while building the features.

**One post on two pages** (`entry_that_is_evicted_between_two_pages_is_on_one_of_them`, expected to fail). It needs a sparse feed, an entry that a follow
delivered long after its post, and that entry's eviction between two pages. The second page cannot tell it from the posts that were displaced earlier:
the ring forgets whose entry it overwrote, and the cursor's 64 bits are all used. Designs that were rejected, none of them built:

- Expire the cursor at every new entry. An active feed could then not be paged at all.
- Order displaced posts by arrival. The cell has no time for them, and the documented order is by time.
- Store each source's last eviction. That is one more write for every delivery of every post.

**Posts behind an unreachable one** (`behind_an_unreachable_post`, expected to fail). The body is only in the author's cell. A page that went on would omit an item, which
the documents forbid, and an empty page with the same cursor would make a client loop. Storing bodies in every follower's cell would fix it, and is a new design.
Such a load also holds one admission permit of its own cell for up to 1.5 s.
