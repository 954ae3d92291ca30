# An export had no current session

A lead of a model tester of the API.

**Symptom.** An account's own export listed the calling session with `current: false`.

**Cause.** It shared the operator's export, which has no session.

**Fix.** The export takes the caller's session. It costs nothing.

**Test.** The test of a whole export compares its sessions with `ListSessions`.
