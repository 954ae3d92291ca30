# After an upgrade, rows of followed peers were `unavailable` during an outage

clients6-2, a regression of [names-went-backward.md](names-went-backward.md). Found by a model tester of that fix.

**Symptom.** After an upgrade from 0.4.0, the row of a followed peer who had ever renamed itself or deleted a post needed the peer's cell once.

**Cause.** A list uses stored names only at the feed's revision, and old names had none.

**Fix.** The upgrade gives them the revision of their readers' feeds. Sending all names again would fill the outbox, and would need the peer's cell.

**Cost.** The upgrade visits every follow once.

**Tests.** `row_of_a_followed_peer_stays_complete_across_an_upgrade` fails without the fix.
