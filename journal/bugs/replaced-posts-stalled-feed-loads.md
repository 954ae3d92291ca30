# An author who kept replacing a post stalled feed loads

core-4. Found by a model tester of the core.

**Symptom.** An author posted, and deleted its previous post, 10 times a second. Distant followers' feed loads got 503 after 3.7 s.

**Cause.** A load selected its page again whenever a fetch found a deleted post. The head that hid it also appended the next post, which was deleted before the next fetch.

**Fix.** A load selects again once, and then omits the deleted posts. Keeping the first selection's boundary was rejected, because that still allows one round trip for each of 200 entries.

**Cost.** Such a page can be short, which the API allows.

**Tests.** Seen to fail without the fix: `load_ends_while_an_author_keeps_replacing_its_latest_post`.
