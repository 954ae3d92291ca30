# A busy successor passed for one with a slow link

K34, and a regression from [the link probes](throttled-successor.md). Found by `saturation.toml` on the `dev` profile with two cores.

**Symptom.** Notices to some cells failed for 10-20 s, feeds were late, and errors outlasted the load.

**Cause.** A burst has 100 ms, which is less than a starved worker's turn. So the busiest satellites were told that their links were slow, declined replicas and sent their clients away.
Their cells were copied to substitutes, which callers with a shrunken resend budget did not find.

**Fix.** A worker whose own lag or slowdown can explain the delay neither makes nor accepts such a report. In a pair of simultaneous runs, the accepted reports fell from 17 to 1,
and the goodput rose from 33,500 to 47,800.

**Cost.** A slow link is not detected on a saturated machine.

**Test.** `successor_with_late_turns_is_not_taken_for_one_with_a_slow_link` fails without the fix.
