# Callers do not find substitute voters

- **Found by:** a model tester of the operator's tools (operator3-2).
- **Symptom:** Sign-ins fail while a substitute serves the directory shard.
- **Cause:** The router guesses only the fixed satellites of the shard.
- **Fix:** Open, not attempted.
- **Test:** `recovered_directory_shard_serves_without_its_own_satellites`, expected to fail
