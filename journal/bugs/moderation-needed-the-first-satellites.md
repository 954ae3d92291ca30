# Moderation commands failed after the loss of plane 0 (ops-3)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** `suspend`, `reports` and the others failed in a healthy cluster. With one silent host, each request first waited 5 s.

**Cause.** They used the first five of the first 32 satellites, whether or not those answered.

**Fix.** They ask 32 random satellites at a time, until some answer, and use only those. It costs one more second for each 32 silent ones.

**Test.** `moderation_needs_no_particular_satellite` failed without the fix.
