# A removed reply stayed in the notifications

daily-6. Found by a model tester of daily use.

**Symptom.** The author of a post removed a reply, and still had its text in `GET /notifications`.

**Cause.** A page checked only whether the reply existed.

**Fix.** It also looks the reply's link up, unless the parent's counts prove that it never lost one. That covers earlier removals, and one that overtakes its notification, which erasing the record would not.

**Cost.** A page with replies to a post whose counts are archived, or that has lost an archived link, takes further round trips to the archive.

**Tests.** Seen to fail without the fix: `removed_reply_leaves_the_notifications_at_any_age`.
