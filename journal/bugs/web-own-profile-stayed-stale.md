# The own profile kept an old count and name

web-11. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** The count of posts stayed after a deletion, and the posts kept the old name.

**Cause.** Only a save loaded the profile again, and a post's element was never updated.

**Fix.** A deletion or an acknowledged post loads the counts again, without touching the editor. Shown posts take their author's current name.

**Tests.** Seen to fail without the fix, in tests/browser/lists.test.js: "the own profile follows a deletion and a new name".
