# Deleted text outlasted a short retention (storage-4)

**Found by** a model tester of storage.

**Symptom.** With `deleted_text_retention_s = 4`, an archived message stayed in the holders' files for 15 s after its deletion, and once for 31 s.

**Cause.** An erasure left the cell only at an inspection, every 15 s whatever the retention, and a handoff could skip that inspection.

**Fix.** A partition with a pending erasure is inspected every eighth of the retention, and at the start of each lease. The archiver's tick
is at most that long too, so the smallest valid retention, 2 s, leaves time for the batch. Shortening all inspections was not chosen, because
it would multiply the audits.

**Cost.** A partition with deletions can send one more batch for each handoff.

**Tests.** `erasure_reaches_the_holders_within_a_quarter_of_the_retention` and `no_handoff_delays_an_erasure` fail without the fix.
