# Omitted notifications returned during an outage

feed-19. Found by a model tester of feeds.

**Symptom.** Items of a deleted post and a deleted account came back while their cell was unreachable.

**Cause.** A page kept every item that it could not check, and nothing recorded what earlier pages had omitted.

**Fix.** The reader's cell commits a summary of the omissions before a page reveals them: the newest sequence number, and a 64-bit mask of their cells. A page that cannot check an item within that summary gets a retry signal. Erasing the record cannot serve a suspension, which ends. Failing for every unchecked item would let any cell stop all notifications.

**Cost.** About 12 bytes for an account with an omission, and one commit when the summary grows. Its page can get 503 while such a cell is unreachable.

**Later.** Exact omissions have [replaced the summary](outage-failed-notification-pages.md), and the 503.

**Tests.** Seen to fail without the fix: `omitted_items_do_not_return_while_their_cell_is_unreachable`.
