# Rolling restarts fail sends

- **Found by:** a model tester of the operator's tools (operator3-10).
- **Symptom:** A send gets 503 in 1 to 8 of 60 restarts.
- **Cause:** Not diagnosed.
- **Fix:** Open, not attempted.
- **Test:** `repeated_rolling_restarts_show_users_no_error`, opt-in and expected to fail
