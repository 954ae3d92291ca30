# An upgrade replayed old commands by new rules

operator-2, review 1, 3, 4 and 10. Found by a model tester of the operator's tools, and by a model reviewer.

**Symptom.** After the upgrade from 0.3.0, a refused message was stored, later ones were renumbered, and a deletion erased the wrong one.

**Cause.** 0.4.0 changed two retention periods, and replay applied them to 0.3.0's log. The state machine had no version, and the fixtures replayed almost no log.

**Fix.** `Rules` is replicated state, which a holder raises with `SetRules` when its lease starts. Each changed branch tests it, and 0.3.0's periods apply until a cell's clock runs. An import with an empty handle, which would replay as a deleted account, is refused.

**Cost.** Directory format and wire version 5. A log of 0.3.0 that 0.4.0 has already replayed has two possible results, and nothing in it says which one users saw. So 0.4.0 must have replaced it with a checkpoint before the next upgrade; the changelog has that step.

**Tests.** `crates/zimra-social/tests/replay` has logs with the hashes that 0.3.0 and 0.4.0 computed, and `import_of_an_empty_handle_is_refused`. The script of operator-2 and its control pass.

**What went wrong.** The first records passed with any retention of refusals, because the written log blocked in the direction that needs a notice, and so refused nothing. Raising each constant by 1 in turn showed that. The records still do not cross `MAX_RECOVERY_COUNT`, `MAX_EVICTIONS_PER_AUTHOR` or the previews' `MAX_PAYLOAD_BYTES`.
