# A full local storage showed a raw exception

A lead of a model tester of the web client, which its fixer reproduced in Chromium.

**Symptom.** The toast had the text of the browser's `QuotaExceededError`.

**Cause.** No wording existed for it. By reading, a queued message was not sent either, because its read position could not be stored first.

**Fix.** The toast says that the storage is full, and the text stays in its box. A send goes on without storing the position.

**Tests.** Seen to fail without the fix, in tests/browser: "a full storage is reported, and the outbox is still sent".

A refusal that does not fit needed [a second fix](web-full-storage-hid-a-refusal.md).
