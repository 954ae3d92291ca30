# Six frozen tabs occupied all connections

clients9-4. Found by a model tester of the clients, in Chromium over HTTP/1.1.

**Symptom.** A seventh tab could neither read nor send.

**Cause.** A frozen leader kept its stream. Once its cursor was behind, it followed no other tab.

**Fix and test.** Those of [the frozen leader](web-frozen-tab-kept-the-lead.md).
