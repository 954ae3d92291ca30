# A late acknowledgement showed a deleted post again

Found by a model tester of the clients, in Chromium on real processes.

**Symptom.** The post returned to its author's open feed, and stayed.

**Cause.** A repeat is acknowledged with the post, after the feed has passed its removal.

**Fix.** The outbox reads the post before it shows it, which costs one request for each post.

**Tests.** "a late acknowledgement does not show a deleted post" failed without the fix.
