# A deleted account could not be unfollowed

web-20. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** It stayed in Following, with no button.

**Cause.** Unfollow was only on the profile, which gives 404.

**Fix.** The rows of Following have the button, as those of blocked accounts do.

**Tests.** Seen to fail without the fix, in tests/browser/lists.test.js: "a user unfollows a deleted account".
