# `node` accepted a wrong id key, and two commands reported false errors (W17, W18)

**Found by** model checks of release 0.6.0, and of [mismatched settings](mismatched-settings.md).

| Symptom | Cause | Fix | Test that failed without it |
|---|---|---|---|
| `zimra node` started a new host with another id key | Only `up` asked the other hosts | Both do, also for data without a recorded key. That waits up to 5 s for a silent host. | `host_with_another_id_key_does_not_start` |
| `fault power-loss --host` exited with 1 on the only host | No satellite remained to hear of the outage | A fault that has ended its process needs none | `power_loss_of_the_only_host_succeeds_although_no_satellite_remains_to_hear_of_it` |
| `export-account` printed an error on a closed pipe | Every error was printed | It fails without a message | `export_ends_quietly_when_its_reader_closes_the_pipe` |

A new host with a wrong key still starts if no other host answers, since the first host of a cluster must.
