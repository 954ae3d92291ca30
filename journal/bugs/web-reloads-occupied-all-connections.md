# Reloads of unreachable conversations delayed other sends

Found by a model tester of the clients, in Chromium on real processes.

**Symptom.** With 40 conversations in an unreachable cell, a message to a healthy one took 8 to 26 s over HTTP/1.1.

**Cause.** Each was loaded again and again, and each attempt held one of the browser's six connections.

**Fix.** Those loads, and every retry of a conversation or a name, run one at a time across all tabs.

**Tests.** "unavailable conversations are loaded one at a time" failed without the fix.
