# A large reply never finished on a slow link

A lead of a model tester of the web client, which its fixer reproduced in Chromium.

**Symptom.** A feed page that needed over 30 s was aborted and requested again, without end. A reload can have 200 posts of 16 KiB.

**Cause.** The timeout covered the whole reply.

**Fix.** Every request now has the event stream's timeout, 25 s without data, and shares its code.

**Tests.** Seen to fail without the fix, in tests/browser: "a feed loads over a link that needs a minute for it", with a substituted reply and clock.
