# Open: callers do not find a cell whose three scheduled voters are down (L8)

**Found by** reading, and reproduced on real processes by a model tester.

**Symptom.** Three adjacent scheduled owners fail one after another. The cell keeps a healthy quorum, but calls fail until the schedule reaches it.

**Cause.** `zimra-core/src/calls/router.rs` guesses only the scheduled voters and the previous owner. After those it should guess the voters
that the placement selects without them. No fix was attempted, for lack of time.

**Test.** `cell_is_found_while_three_adjacent_scheduled_owners_are_down` in `zimra-sim` is expected to fail.

The lead that two orphaned new voters may refuse a recovery winner's older checkpoint was not examined.
