# A command that did not decode was skipped

review 2. Found by a model reviewer, by reading.

**Symptom.** None was seen. A replica of an older release would skip a newer command, and later serve a state without it.

**Cause.** `CellState::apply_command` turned the error into a refusal, as did the wrapper of keyed writes.

**Fix.** Both stop the satellite, with the cell and the error. Satellites of different wire versions do not connect.

**Test.** `command_of_a_later_release_stops_the_replica`.
