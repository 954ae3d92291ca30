# A group on the last of three hosts never committed again

Found by the cluster tests, when two changes met before their release.

**Symptom.** After `zimra recover` on the only running host, no write was acknowledged: in five of six runs of two tests.

**Cause.** A proposal that [waits for a second host](write-was-only-on-one-host.md) holds back every later entry, membership changes included, until it expires.
Another change made a holder [abandon no proposal](../evidence-of-loss.md), so it never expired.

**Fix.** A holder abandons its expired proposals while that wait limits its commit index, and only then.

**Tests.** `second_recovery_on_another_host_issues_no_number_of_the_first_again` failed in four of four runs without the fix, and passed in three of three with it.
`expired_proposal_holds_back_no_commit_without_a_second_host` states the rule.
