# Show more stopped a thread's refresh

Found by a model tester of the web client, in Chromium on real processes. web7-8.

**Symptom.** After Show more onto a reply of an unreachable cell, deleted replies stayed.

**Cause.** The refresh retried that page without end, and drew nothing meanwhile. An unreachable first page did the same, as did a feed's older page or `since` page.

**Fix.** A refresh of a thread or feed tries each page once, and shows those that loaded. A feed whose `since` page is unreachable loads its first page again.

**Tests.** Seen to fail without the fix, in tests/browser: "a thread drops deleted replies before an unreachable one" and "a feed shows a post that follows an unreachable one". The tester's script passes.

**Cost.** During an outage, a list shrinks to what the API returns. A thread whose first page gets 503 shows no replies until the cell returns.
