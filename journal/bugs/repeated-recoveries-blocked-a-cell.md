# Repeated forced recoveries blocked a cell

Found by the model that wrote the replay records, in the state machine alone.

**Symptom.** A log with 252 forced recoveries had not replayed after 17 minutes in 0.3.0. 0.4.0 was stuck in the same command. 250 are permitted.

**Cause.** `DenseTable::iter` visited every index, including the million that each recovery skips, and searched the gaps for each. A recovery lists all accounts, and so does an upgrade.

**Fix.** It visits only the positions that have a value.

**Test.** `cell_survives_every_permitted_recovery` does not end without the fix.
