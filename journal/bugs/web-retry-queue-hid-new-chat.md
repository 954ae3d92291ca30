# Unreachable rows delayed a healthy cell's retry

Found by a model tester of the web client, in Chromium on real processes. web7-2.

**Symptom.** With 25 `unavailable` rows, one lost reply hid a new chat for 88 s.

**Cause.** The fix of [the occupied connections](web-reloads-occupied-all-connections.md) put every retry in one FIFO queue, where each unreachable row took 4 s.

**Fix.** Only `unavailable` and `outcome_unknown` send a call to the queue, and the call with the fewest of them goes first, counted up to three. `unavailable` rows start last. They no longer delay the load that an event or a visit starts.

**Tests.** Seen to fail without the fix, in tests/browser: "the retry after a lost reply precedes unavailable rows", and the same for a 503. The tester's script shows the chat after 1.9 s.

**Cost.** Ids do not name their cell. So if two cells are unreachable and one returns, its calls that failed three times still take turns with the other's.
