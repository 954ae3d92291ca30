# Show more failed for good after its cursor expired

web-19. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** After 200 new posts, every click said "Zimra is busy".

**Cause.** Only the refresh handled `cursor_expired`.

**Fix.** Any request of the feed that gets it loads the list again.

**Tests.** Seen to fail without the fix, in tests/browser/lists.test.js: "Show more loads the feed again after its cursor expires".
