# A push counted what the lists omit

api-13, found by a model tester of the HTTP API, and admin-8, by a model tester of administration.

**Symptom.** A push announced notifications of blocked accounts and deleted posts. After two recoveries it reported 1,000,000,001 unread messages.

**Cause.** It computed its own counts, without the omissions of the one list or the recount of the other.

**Fix.** It calls `list_notifications` and `recount_rows`. A source that cannot be counted gets the next attempt, and holds up no other.

**Cost.** A push for a notification reads one page of the list.

**Tests.** Seen to fail without the fix: `push_counts_the_notifications_that_the_list_counts` and `push_after_forced_recoveries_counts_no_gap`.
