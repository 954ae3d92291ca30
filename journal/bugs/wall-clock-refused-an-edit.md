# A wrong wall clock refused the edit of a new message (record-3, chat-12)

**Found by** two model testers, with `zimra fault clock-step`.

**Symptom.** An edit got a final 422 if the clock was ahead at the edit, or had been behind at the send.

**Cause.** The age of a message was the difference of two wall times.

**Fix.** `EditWindows` uses `created_at` only as a label. For each 10 s of those values, the cell stores when it last appended such a message, on its own clock. An edit needs an entry for its target.
The committed time lags, so the next `AdvanceClock` dates an entry, and a window can end late but never early. Wall times still decide for 15 minutes after an import or the finalization, whose messages have no entry.

**Rejected.** A cell time in each record would change the format and its size. Marks for each conversation would add a search of a large table to each send.

**Cost.** A send compares one number. A cell with recent messages has up to about 100 entries, and commits its clock every 20 s instead of every 60 to 80 s. A window ends up to 50 s late, plus the time that the cell's clock loses.

**Tests.** `time_for_an_edit_depends_on_no_wall_clock`, `finalization_of_an_upgrade_keeps_the_time_for_an_edit`.
