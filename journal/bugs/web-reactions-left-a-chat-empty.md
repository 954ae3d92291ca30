# A chat opened empty after 50 reactions

web-17, daily-11. Found by model testers of the web client.

**Symptom.** Only "Show earlier messages" was shown.

**Cause.** Edits and reactions count toward a page, and a load was one page.

**Fix.** A load continues until it has 20 other records.

**Tests.** Seen to fail without the fix: "a chat opens with its messages after 50 reactions".

**Cost.** Further pages of 200 in such a chat.
