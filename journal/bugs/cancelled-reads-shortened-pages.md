# Cancelled reads shortened a session's pages

clients13-3, a regression of [the fix for slow pages](slow-page-never-loaded.md). Found by a model tester of the clients.

**Symptom.** At 20 Mbit/s, six cancelled reads beside another account's large pages left a session with pages of one item.

**Cause.** Every request that ended without a result counted as a timeout.

**Fix.** Only a request that has reached its deadline counts. It has no cost.

**Test.** `cancelled_read_shortens_no_page` fails without the fix.
