# The coverage did not end at the configured latitude

L9. Found by a model tester of plain use, on real processes.

**Symptom.** Latitude 58.01 was accepted, and 58.0 elsewhere refused.

**Cause.** The limit was applied to the centre of the cell.

**Fix.** It applies to the location. One within the limit whose cell is not covered belongs to the next cell toward the equator. No schedule changes.

**Tests.** `coverage_ends_at_the_configured_latitude` failed without the fix.
