# A long thread kept a deleted own reply

web-9. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** A reply beyond the loaded pages stayed after another device deleted it.

**Cause.** A refresh checked only the loaded pages.

**Fix.** It also checks each such reply, at one read each.

**Tests.** Seen to fail without the fix, in tests/browser/lists.test.js: "a long thread drops an own reply that another device deletes".
