# Muted messages repeated an old push

client-2 and client-7. Found by a model tester of clients.

**Symptom.** While muted conversations were active, an old notification was pushed every 30 s. So was an old message while another device's service failed.

**Cause.** What was new was derived from one inbox position for all sessions. A retry kept it, a muted message reset the attempts, and once it had left the change log everything unread counted as new.

**Fix.** An effect names its records, and each session keeps those with their own attempts. A row that may not notify adds none.

**Cost.** An allocation for each message to a subscribed account, and a new call after the finalization.

**Tests.** Seen to fail without the fix: `muted_messages_repeat_no_push_while_another_service_fails`. The first form of `muted_messages_that_fill_the_change_log_repeat_no_notification` passed on the old code. It now asserts that the log has lost the position, and was not run there again.
