# A newcomer became admin before a founding member

Found by a model developer, in seed 336 of the messaging model test with 3,000 seeds.

**Symptom.** The only admin left, and the role passed to a member who had been added later than another.

**Cause.** Members are ordered by the record before their span, and then by `founder_index`. Both were 0 for the member that a group's first record added.

**Fix.** From the rules of 0.5.0, an added member has the highest `founder_index`. One that was added earlier cannot be told from the first founder.

**Test.** `founding_member_succeeds_the_last_admin_before_the_first_added_one` failed before.
