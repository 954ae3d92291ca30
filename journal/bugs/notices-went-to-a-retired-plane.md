# Notices went to a retired plane

**Found by** a model tester, on `dev` with 200 cells and tenures of 200 s, after `zimra recover --plane`.

**Symptom.** A few recovered cells got no notice until their next scheduled handoff, up to 165 s later. Feeds lacked posts, which breaks P5, and follower counts and blocks disagreed meanwhile.

**Cause.** A sender keeps a cell's voters for a whole tenure, and sends notices only to its first guess. If it had listed them before the retirement, all were retired, and a call to a worker starts no search.

The first diagnosis, by reading, was another defect: the call that passes a misrouted notice on lasts 1 s, and a search starts only with an attempt after 1 s. With that alone fixed, two of two runs
still failed. A trace then showed no expired call to a holder during the stall.

**Fix.** A guess lists the voters again if all that it knows are retired. A call that got `NotHolder` also considers a search at its deadline.

**Result.** Three of three runs passed every check. Two were healthy at once, and one only after 28 s, which is not explained.

**Tests.** `first_guess_is_no_retired_satellite_although_all_known_voters_were_retired_since` and `misrouted_call_that_is_as_short_as_a_failover_ends_with_a_search`.
