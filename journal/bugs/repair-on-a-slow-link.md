# A repair never passed a slow link (L3)

**Found by** a model reading the code, and reproduced only in a test.

**Symptom.** On a link below about 200 KB/s, a holder never copied a batch of 1 MiB.

**Cause.** A batch cannot be split, and each attempt had 5 s.

**Fix.** After a timeout, a peer that answers a small call gets twice the time, up to 160 s. That covers about 50 kbit/s.

**Cost.** The attempts that time out send the batch in vain.

**Test.** `batch_that_takes_longer_than_a_call_is_repaired_over_a_slow_link` fails with a fixed timeout.
