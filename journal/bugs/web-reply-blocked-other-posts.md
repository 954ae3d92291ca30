# A reply to an unreachable cell blocked all posts

web-17. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** An ordinary post waited for the whole outage.

**Cause.** The outbox had one queue for each path, and posts and replies share one.

**Fix.** Each thread has its own queue. A post can therefore overtake an earlier reply.

**Tests.** Seen to fail without the fix, in tests/browser/input.test.js: "a reply to an unavailable cell delays no other post", which substitutes the 503.
