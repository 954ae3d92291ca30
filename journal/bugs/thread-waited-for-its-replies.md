# A thread did not show its post while a reply was unreachable

Found by a model tester of the clients, in Chromium on real processes.

**Symptom.** Only the loading state was shown.

**Cause.** One step loaded both.

**Fix.** Each refreshes by itself.

**Tests.** "a thread shows its post while its replies are unavailable" failed without the fix.
