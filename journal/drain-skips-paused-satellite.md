# A drain skips a paused satellite

- **Found by:** a model tester of the operator's tools (operator3-4).
- **Symptom:** `drain` and `--undo` succeed without one satellite.
- **Cause:** `set_draining` needs only one success.
- **Fix:** Open, not attempted.
- **Test:** `successful_undo_ends_the_drain_of_a_paused_satellite`, expected to fail
