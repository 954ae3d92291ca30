# With a holder down, a completion never named a missing part (files-8)

**Found by** a model tester of files. Every retry got `outcome_unknown`, so a client never sent the part.

**Cause.** A member reports a missing block only after all others have answered, as a repair needs.

**Fix.** Once the members' replies are overdue, the cell's holder lists the blocks of two holders, one of which has every acknowledged part. A block that both lack ends the completion with 400.

**Cost.** A completion that takes longer than the expected reply time lists the blocks once more.

**Test.** `completion_names_a_missing_part_while_a_holder_is_down`.
