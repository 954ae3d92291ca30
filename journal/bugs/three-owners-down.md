# Callers did not find a cell whose three scheduled voters were down (L8)

**Found by** reading, and reproduced on real processes by a model tester.

**Symptom.** Three adjacent scheduled owners failed one after another. The cell kept a healthy quorum, but calls failed until the schedule reached it.

**Cause.** `zimra-core/src/calls/router.rs` guessed only the scheduled voters and the previous owner.

**Fix.** While all three voters are unresponsive, and in every second pass of a call's guesses, it guesses the voters that the holder's placement selects without them.

**Cost.** None while a scheduled voter answers. The first call of each worker and tenure still waits for three timeouts.

**Test.** `cell_is_found_while_three_adjacent_scheduled_owners_are_down` in `zimra-sim` fails without the fix.

The other leads of L8 are in orphaned-voters-refused-a-checkpoint.md and skipped-owner.md.
