# A push ignored what another holder knew

api3-3, api3-4 and a lead. Found by a model tester of the API.

**Symptom.** After a handoff, a session got a push for a message that its open stream had delivered, and a new holder ignored a service's `Retry-After`. A stream without a cursor suppressed the push for an earlier stream that was then reset.

**Cause.** What the streams had taken, where they had started, and the service's delay were kept in a session's push task. That exists only while a push waits, and only on the worker that held the cell at the message's arrival. Streams poll the present holder.

**Fix.** The present holder has one record for each subscribed session, whether or not a push waits. Every push is built there, and omits what the record shows as taken. A sender reports a delay to it. A holder passes its records to the next one, for 10 minutes after their last change or until the delay ends.

**Rejected.** Replicating the records costs a commit for each poll. Moving the waiting pushes instead does not help a reset, which is reported up to two minutes later. Without the transfer, a stream that resumes on the next holder seems to have delivered everything before its cursor.

**Cost.** A lookup for each poll in a cluster with pushes, about 100 bytes for each such session, and a call of up to 256 records after a handoff. A crash loses the records, as it loses waiting pushes. They are not passed on before `upgrade finalize`.

**Tests.** `waiting_push_follows_the_streams_of_later_holders`, `later_stream_suppresses_no_push_for_a_reset_one` and `later_holders_wait_for_the_delay_of_a_throttled_push`.

**No bug.** The tester also saw `notification_count: 0` in a message's push despite unread notifications. The field announces a new notification, and the manual now says so.
