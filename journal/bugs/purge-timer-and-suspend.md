# The purge timer stopped during a suspend

review 8. Found by a model reviewer, by reading.

**Symptom.** After a resume, an overdue purge could wait for 12 more hours.

**Cause.** The deadline and the thread's timeout were on `CLOCK_MONOTONIC`.

**Fix.** The deadline is on `CLOCK_BOOTTIME`, and a thread tests it at least every minute.

**Cost.** One wake-up a minute while a purge is pending.

**Tests.** `deadline_is_on_the_boot_clock_and_is_tested_every_minute` fails without the limit on the timeout. No test suspends the machine, and without that both clocks agree.
