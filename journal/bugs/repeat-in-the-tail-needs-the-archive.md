# The repeat of a post in the tail can need the archive

repeats14-2, found by a model tester on real processes. It is a cost of [stored results](../stored-results.md); 0.4.0 answers 201.

**Symptom.** An author has an archived refusal, and two archive holders are down. The repeats of an acknowledged post, reply and deletion with UUIDv4 keys all got 503 `outcome_unknown`.
Without the earlier refusal they succeeded.

**Cause,** by reading. The cell asks for the search of archived refusals before it finds the key in its tail.

**No fix was tried, and there is no test.** It breaks no promise: it takes two faults, the answer is a retry signal, and the API says that a key other than a fresh UUIDv7 can need the archive.
A fix would look in the tail first, in `apply_entry`, `apply_once` and `search_earlier_copies`.
