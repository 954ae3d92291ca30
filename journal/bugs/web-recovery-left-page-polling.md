# After a recovery, a page kept lost messages and polled without end

Found by a model tester of the web client, in Chromium on real processes. web7-9.

**Symptom.** A row kept a lost text and its unread count, and the idle page sent 36 to 56 requests in 10 s.

**Cause.** Every reply with lower numbers counted as overtaken by an event, and was requested again.

**Fix.** A reply is overtaken only if the numbers rose during its request, so each reload needs a new event. A conversation that gets `not_found` leaves the list. No event reports a recovery, so a row is corrected when it is opened or next changes.

**Tests.** Seen to fail without the fix, in tests/browser: "a chat's row follows a recovery that lost messages", which substitutes the replies. The tester's script, with a real recovery, passes with no idle request.
