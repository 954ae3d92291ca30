# A second suspension during Retry stored a post twice

A lead of a model tester of the web client, which its fixer reproduced in Chromium.

**Symptom.** A post was stored without a reply, and its repeat was refused by a suspension. Another suspension during Retry led to a second copy.

**Cause.** Retry took a new key after any refusal, but a current suspension says nothing about the old key.

**Fix.** That refusal keeps the key. Retry no longer waits for a reinstatement, and is refused at once.

**Tests.** Seen to fail without the fix, in tests/browser: "Retry keeps the key through a second suspension", which substitutes the 403s.
