# A backlog above 4 MiB was resent in a loop

stress-1, social-5, and the order of retries in K39. Found by two model testers, and the order by reading.

**Symptom.** A backlog of 20 MB was resent every 2 s and shrank by one entry each time. Acknowledged changes did not arrive.

**Cause.** A retry took 4,096 entries in key order, whatever their size. The destination's log refused some, and results were kept by cell, so all counted as failed.

**Fix.** Each notice has its own result. A destination gets its oldest entries first, within a window that doubles after a success and
returns to one entry after a failure. K39's timeouts of far requests are a separate matter ([far-requests.md](../far-requests.md)).

**Cost.** The reply to an outbox call has a new wire format. A small backlog needs a few more round trips.

**Tests.** `backlog_of_20_mib_drains_oldest_first_beside_the_writes_of_its_destination` and `backlog_drains_although_the_destination_refuses_some_commands`
fail without the fix.
