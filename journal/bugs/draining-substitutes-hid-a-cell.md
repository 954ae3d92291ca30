# Callers did not find a cell while half of the hosts were draining

**Found by** a model tester of the core (core7-10).

**Symptom.** With four of eight hosts draining, some cells accepted no write for 10 to 21 s, although `zimra status` was healthy.

**Cause.** A caller guessed the voters that replace the three scheduled ones (three-owners-down.md), but skipped only unresponsive satellites. A draining one answers, so it was guessed again and again, while the holder's placement had skipped it.

**Fix.** A satellite that declines replicas says so with each `NotHolder`. The caller's guesses of substitutes skip it for 10 s.

**Test.** `call_finds_a_cell_whose_next_eight_owners_are_draining` fails without the fix.

**Cost.** One more message type in wire version 5. A worker's first call still takes a round trip for each wrong guess.
