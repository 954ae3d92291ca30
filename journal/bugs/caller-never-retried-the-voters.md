# After its own cutoff, a caller never asked a cell's voters

**Found by** simulator seed 2912 of 3f8e672.

**Symptom.** A satellite took a lease 0.2 s after its cutoff had ended. A read of another cell's post, which began 0.8 s later, got `unavailable`, although that cell was healthy.

**Cause.** Its calls to all three voters had timed out during the cutoff, which marks each as unresponsive for 3 s. The router then assumed that the cell had moved, and sent every
attempt to the substitutes. Only an answer clears a mark, and no voter was asked.

**Fix.** While all voters are unresponsive, every third guess goes to one of them in turn, as it already did for a directory shard.

**Test.** `voters_that_timed_out_during_a_cutoff_of_the_caller_are_tried_again` fails without the fix.

**Cost.** If all three are really down and the first two substitutes have no replica, the search takes one more timeout for each two guesses.
