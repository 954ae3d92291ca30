# A slow link was not reported if its probe silenced it

**Found by** two simulator tests, after an unrelated change had shifted their timing.

**Symptom.** A throttled successor was never told that its link was slow. Clients moved to it, and their writes took 0.6 s.

**Cause.** A satellite that sent nothing for 440 ms after a probe counted as failed, not as slow. But the probe's own burst can fill a slow link for longer than that.

**Fix.** The holder waits for a frame for the whole 2 s of a check. A paused satellite is still not reported, because its second burst is in time.

**Failed attempt.** Retransmitting less to the throttled follower changed nothing.

**Tests.** With that timing, `throttled_successor_fails_no_write` and `client_follows_the_lease_past_a_throttled_successor` failed without the fix.

**Cost.** None.
