# Back showed one user's draft to the next

web-1. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** Without the back/forward cache, Back filled the next user's text box with the previous user's draft. A tab that was at another address during a sign-out kept its draft in session storage.

**Cause.** The browser restores form values from its history. Only a running page cleared its session storage. The tests ran only with the cache on.

**Fix.** Every form has `autocomplete="off"`, and a starting page removes other accounts' drafts. A tab at another address still holds its draft until it returns or closes, because no other tab can reach its storage.

**Tests.** Seen to fail without the fix, in tests/browser/sessions.test.js: "Back shows no draft of the previous user, with the cache off" and "a tab that missed a sign-out removes its draft".
