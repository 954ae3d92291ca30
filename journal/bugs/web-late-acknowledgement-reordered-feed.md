# A late acknowledgement reordered the feed

A lead of a model tester of the web client, which its fixer reproduced in Chromium.

**Symptom.** Once, a tab showed three old posts in another order than the API. That run was not kept, so the cause below is a reproduced way to get this, and may not be the one of that run.

**Cause.** An acknowledgement moved its post to the top, even if a refresh had already shown it below newer ones.

**Fix.** That of [the deleted post](web-late-check-showed-deleted-post.md).

**Tests.** Seen to fail without the fix, in tests/browser: "a late acknowledgement keeps the feed's order". Six rounds of the tester's checker, with seven tabs and faults, showed no difference.
