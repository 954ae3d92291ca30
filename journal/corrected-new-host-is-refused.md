# A new host refuses its corrected cluster.toml

- **Found by:** a model tester of the operator's tools (operator3-9).
- **Symptom:** `up` exits with false advice.
- **Cause:** The fixed keys are recorded before a peer has accepted them.
- **Fix:** Open, not attempted.
- **Test:** `new_host_starts_after_its_fixed_key_is_corrected`, expected to fail
