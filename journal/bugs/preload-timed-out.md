# The preload timed out at larger scales

K38. Found by runs of `peak.toml`.

**Symptom.** At scale 0.035 on 8 cores: `cannot archive the records of cell ...: outcome_unknown`.

**Cause.** Each request had 90 s, including its wait behind those of a thousand other cells. That wait grows with the population.

**Fix.** A request fails only once the cluster has completed no request at all for 90 s. The same preload then took 198 s, and its slowest request 105 s.

**Cost.** A cell that never imports is reported only after all others have finished.

**Test.** `request_fails_only_after_all_others_have_stalled_too` fails without the fix.
