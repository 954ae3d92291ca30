# A page that took over 4 s on the downlink never loaded

clients12-1, the rest of [clients-7](large-reply-was-hedged.md). Found by a model tester of the clients, with Chromium and a kernel shaper.

**Symptom.** At 256 kbit/s, all 17 loads of a feed page of 20 long posts got 503. Another account's events lagged up to 92 s, and 81 of its 121 posts failed.

**Cause.** The terminal's timeout ended the read while its reply was arriving. The repeat asked for the same page, and queued it behind the discarded one.

| Option | Judgement, by reasoning |
|---|---|
| Extend the timeout while bytes arrive | A terminal promises to answer a read within about 4 s. |
| Give the repeat the reply in flight | That reply may lack a write that was acknowledged before the repeat. |
| Ask for fewer items | Chosen. Any page may be shorter than its `limit`. |

**Fix.** When a page times out during a slow frame, the client asks for a quarter as many items in that session's pages, for 60 s.

In the tester's three runs (128, 256 and 512 kbit/s), the page now loaded at the second or third attempt, and events lagged at most 7.3 s. Of the other account's 60 posts, 3, 2 and 0 still got `outcome_unknown`,
so the script still reports a fault below 512 kbit/s. I did not diagnose those; the first page is still sent whole, and fills the link meanwhile.
[The link's scheduler](link-had-no-scheduler.md) has since fixed that part.

**Test.** `pages_become_shorter_until_one_arrives_within_its_timeout` fails without the fix.

**Cost.** A session whose page timed out behind others' replies also gets short pages for 60 s.
