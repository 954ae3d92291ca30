# A refused sign-in opens a session later

terminal4-1. **Open,** and without a test. Found by a model tester of refusals. 0.4.0 has it too.

**Symptom.** A sign-in got 401 while a satellite was paused. After a password change, it opened a session.

**Cause.** A cell remembers refused deletions and password changes, but not refused sign-ins. No fix was tried.
