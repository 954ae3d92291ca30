# A new group without messages was sorted last

web-12. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** It was behind Show more, and first in the API.

**Cause.** The client sorted by the time of the last message, which an empty or unavailable conversation lacks.

**Fix.** It keeps the order of the API's pages and events.

**Tests.** Seen to fail without the fix, in tests/browser/lists.test.js: "a new group without messages is the first chat".
