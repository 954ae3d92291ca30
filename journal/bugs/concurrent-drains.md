# Concurrent drains moved all copies to one host

- **Found by:** a model tester of the operator's tools (operator3-6).
- **Symptom:** All voters of a cell were on the third of three hosts.
- **Cause:** The precondition was checked only before the drain.
- **Fix:** It is checked at each poll, and the drain is undone. Both drains may fail.
- **Test:** `concurrent_drains_leave_at_most_one_of_three_hosts_draining`
