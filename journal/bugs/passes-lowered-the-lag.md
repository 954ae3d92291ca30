# Further passes of a turn lowered its measured lag

Found by a model reviewer, from the code.

**Symptom.** None was seen under load. A worker whose turns are all 200 ms late, and that is advanced three times in each, gets a mean lag of 49 ms by calculation.
Its batches then shrink too little, and its timeouts allow for too little.

**Cause.** Workers that share a thread are advanced up to three times in a turn, for their frames to each other. Each further pass added a lag of 0 to the mean. Only the peak lag was guarded against that.

**Fix.** The mean takes one sample in each turn. A further pass still grants a batch if the worker has no [backlog](../short-turns.md), but its tasks now yield.

**Test.** `further_passes_of_a_turn_do_not_lower_its_lag` fails without the fix.
