# A change log discarded events that were not archived

social-2, social-8. Found by a model tester of the social features.

**Symptom.** Another account's deletion, or one crash followed by ten idle minutes, ended an event stream with `cursor_expired`, and every older cursor stayed expired.

**Cause.** The holder archived a full log with a separate command, which could wait behind 25,600 others or be lost with the lease. The log then dropped entries by count or by age.

**Fix.** The command that fills a log archives it, on every replica. Neither bound applies under the rules of 0.5.0, and a full inbox evicts no row that the log names. A log that is full at the upgrade needs no conversion: it keeps its entries until its next change.

**Cost.** Its speed was not measured. It saves one command for every 48 entries.

**Tests.** `burst_of_changes_is_kept_without_a_command_of_the_holder` and `old_changes_are_kept_without_a_command_of_the_holder` fail without the fix. `cursor_resumes_after_twenty_thousand_erasures` passed without it too, and only checks the reading side.
