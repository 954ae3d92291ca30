# An outage failed a page of notifications, and a read of archived counts

daily-14. Found by a model tester of daily use, before a release. The fixes of [feed-19](omitted-notifications-returned.md) and [feed-16](crash-hid-counts.md) had caused it.

**Symptom.** With two archive holders down, an author who had removed a reply got 503 for its notifications. So did any reader while the cell of an omitted item was unreachable, and a read of an old post whose counts were archived. 0.6.0 answered all three.

**Cause.** The reader's cell kept only a summary of its omissions, so a page could not tell an omitted item from another one of that cell, and had to fail. Removals and counts were looked up in the archive's key index, which needs two holders.

**Fix.** The cell stores each omission exactly (`engagement/omissions.rs`), which replaces the summary and the retry signal.

| Omitted because | Stored as |
|---|---|
| The post is deleted | A tombstone in place of the notification, so the cell keeps nothing |
| The reply is removed | An entry from the removal on. The first page that has the notification turns it into a tombstone. |
| The account is suspended or deleted, which a reader cannot tell apart | An entry, which decides only during an outage. A page that finds the account visible removes it. |

The second search for archived counts, 500 ms after the first, takes the first reply of any holder. A search whose result is stored still needs two.

**Cost.** One commit for a page that omits a new item. An entry stays for each removed reply whose notification no page reads again, and for each omitted notification of a deleted account.
A holder that has silently lost an index entry can give lower counts, but only while the other two are down or 500 ms late. Two concurrent pages around a reinstatement can leave an outdated entry, which omits its item during an outage until the next check.

**Tests.** `removed_reply_leaves_the_notifications_without_its_cell_or_two_archive_holders` and `outage_omits_only_the_items_that_the_last_page_has_omitted` are new.
`omitted_items_do_not_return_while_their_cell_is_unreachable` and `failed_search_never_hides_counts_whose_entry_was_evicted` had asserted the 503, and now assert the answer. The script of daily-14 passes.
