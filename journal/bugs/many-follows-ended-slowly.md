# A deleted account with 10,000 follows stayed in follower counts for 25 s

clients7-4. Found by a model tester of the HTTP API, on real processes.

**Cause.** Each step of 32 follows awaited its own background commit.

**Fix.** The steps of one commit double, up to 32, and start 5 ms apart.

**Test.** `many_follows_end_within_a_few_commits` failed without the fix.
