# A pass by `since` never ended during an outage

chat-8. Found by a model tester of conversations.

**Symptom.** An account with a block had more than `limit` groups in an unreachable cell. `has_more` stayed true for the whole outage.

**Cause.** A list that could not check a row's withheld messages changed the row at once, so that `since` would deliver it again. That moved it behind the page's own cursor.

**Fix.** The cell remembers the deferral, and changes the row when its check finishes. A list by `since` first continues up to 200 deferred checks whose cells may answer. A deferred row causes no further command.

**Cost.** One entry for each deferred row. During the outage, a list by `since` waits 1.5 s for that cell whenever its worker has forgotten that it is unreachable.

**Tests.** `passes_of_an_account_with_a_block_end_during_an_outage_and_since_corrects_the_counts_after_it` fails without the fix. It has 200 groups, and limits of 1 and 20.
