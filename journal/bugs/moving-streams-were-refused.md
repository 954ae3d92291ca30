# Streams that moved were refused at the account's limit

social-6 and clients-6. Found by model testers on real processes.

**Symptom.** Near 1,024 streams of an account, each handoff delayed events by up to 24 s.

**Cause.** The limit counted waiters. A stream's last poll from the old satellite stays registered for up to 4 s, so it counted twice, and was refused for 5 s.

**Fix.** `Subscribe` says whether it resumes a stream. Only a new stream is checked against the limit, and waiters have a bound of four times that.
I rejected cancelling the old poll, because the new subscription can arrive first. The script's longest delay is now 0.4 s.

**Cost.** One byte on the wire. For 4 s after a handoff, a new stream of an account near its limit can still get 429.

**Test.** `all_permitted_streams_can_move_to_the_next_holder`. It now resumes its streams as the client does, and also asserts that a further one is refused.

## The 429 after a handoff (T21)

**Fix.** Before the holder refuses a new stream, it answers the account's waiting polls, and counts again after 0.6 s. A stream that still exists has polled again by then. I rejected letting each
resumed stream cancel one poll, for the same reason as before, and subtracting recent resumptions, which needs state for every stream that moves.

**Cost.** At the limit, an account with streams on other satellites waits 0.6 s for its answer, and those streams poll once more.

**Test.** `only_open_streams_of_other_satellites_count_toward_the_limit`.
