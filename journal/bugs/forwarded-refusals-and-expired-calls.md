# A forwarded refusal had no delay, and an expired call ran

**Found by** a model reviewer, by reading. Only unit tests show either.

**Cause.** Admission refused a task by dropping its channel, which lost the retry delay. So the client of a forwarded request, or of a feed load with a cache miss, neither batched nor waited.
And a call's timeout started when its worker took the frame, however long that had been in the mailbox.

**Fix.** A refused task gets the delay of a refused request. A frame has its age, which shortens the timeout of a call to a holder. Any call that is older than its timeout is dropped.

**Open.** The wait in a socket is unknown, so on a satellite with one thread the age is zero. A refusal that becomes `outcome_unknown`, because another attempt is open, keeps its delay but takes no credit.

**Tests.** `refusal_of_a_forwarded_request_has_the_retry_delay_of_a_direct_one` and `call_that_has_waited_for_longer_than_its_timeout_starts_no_task`.
