# A command could store its result under another cell's account

K25. Found by the fuzzer `log`.

**Symptom.** A debug assertion failed. A release build would have stored the result under a local account with the same index. No satellite proposes such a command.

**Cause.** The stream of a recorded write was not checked, unlike that of an append.

**Fix.** The command is refused.

**Test.** `write_whose_result_belongs_to_another_cell_is_refused` failed without the fix.
