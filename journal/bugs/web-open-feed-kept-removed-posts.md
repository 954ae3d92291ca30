# An open feed kept deleted and blocked posts

web-8. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** A post stayed on screen if 200 newer entries followed it, or if it was one that a blocked author had displaced.

**Cause.** `removed_post_ids` covers the newest 200 entries, and the client never loaded older ones again.

**Fix.** The list holds at most 200 posts. It is loaded again whenever the cursor changes, except if posts only arrived and no entry is reported as hidden. Requests run one at a time, so an older page cannot overtake a removal. Each removal now costs a load of the shown posts; an empty refresh costs the same as before.

**Tests.** Seen to fail without the fix, in tests/browser/lists.test.js: the two tests of "an open feed drops".
