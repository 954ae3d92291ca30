# An open page stopped for good at a suspension

web-16. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** After the reinstatement, neither messages nor the feed resumed, and nothing said so.

**Cause.** 403 `suspended` counted as permanent, and ended the stream's and the screens' loops.

**Fix.** They retry it, and a banner shows the suspension meanwhile.

**Tests.** Seen to fail without the fix, in tests/browser/sessions.test.js: "open screens report a suspension, and resume after it".
