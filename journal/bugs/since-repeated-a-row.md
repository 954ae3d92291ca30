# `since` repeated an unchanged row

F3. Found by a model tester, after a name change and a restart.

**Cause.** An idle cell settles its outbox late, so its next holder repeats old notices. A notice of names marked its recipients' rows as changed each time.
So did the notice for a new peer of an account that had ever been renamed.

| Option | Verdict, by reasoning |
|---|---|
| Mark only if the names differ from the stored ones | A read can have stored them first, for one reader only. A cell stores no names of its own accounts. |
| Remember the last announced names | After A, B and A again, a reader that saw B by a read would keep B. |
| Remember a revision for each peer | The notices for two new peers in one cell have the same revision, and each must mark its row. |
| Remember one for each row | It costs every direct conversation about 15 bytes for good. |
| Number the notices by outbox position, like [deletions](../inbox-and-events.md#one-watermark-for-each-cell) | Chosen. One watermark for each source cell and queue. |

Each rejected option but the last can omit a row, which is worse than repeating one.

**Two merged renames (W13).** If one notice covered both, and the next holder repeated the first alone, the row came once more. A notice now takes the number of its topic's last entry, which
costs a pass over the later entries of the queue. `since_repeats_no_row_when_the_first_of_two_merged_renames_is_sent_again` fails without that.

**Open.** The row comes once more for a notice that 0.5.0 had not settled, which has no number.

**Test.** `since_repeats_no_row_when_the_next_holder_repeats_a_notice_of_names` fails without the fix.
