# Loads of names delayed sends

Found by a model tester of the web client, in Chromium on real processes. web7-3a.

**Symptom.** In a group with 30 senders from an unreachable cell, a send took 20 s over HTTP/1.1.

**Cause.** The first attempts for all names ran at once, and each held a connection for 4 s.

**Fix.** Every attempt for a name is queued, before `unavailable` rows. Names of former members therefore appear one by one.

**Tests.** Seen to fail without the fix, in tests/browser: "the names of senders are loaded one at a time". The tester's script measures 176 ms.
