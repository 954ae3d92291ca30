# Handoffs skipped audits, and restarts reset their progress (storage-2, K1)

**Found by** a model tester of storage. K1 came from reading the code.

**Symptom.** With 150 cells, up to 3% of the partitions got no audit in an interval, and the same cell missed several in a row. An emptied holder
stayed unrepaired, and one run lost a post. An audit's cursor was in the holder's memory, so after each restart it verified the first 128 KiB again.

**Cause.** An audit ran only if the cell's holder had a tick in one particular second, and nothing recorded that it had run. The handoff interval
of `dev` nearly divides the audit interval, so the misses repeated.

**Fix.** The command `RecordAudit` stores the period and the cursor of each completed audit in the cell. An audit is due while the stored period
differs from the current one, and a new holder inspects at once whatever its predecessor may have left. A tick covers all the time since the
previous tick, so a late timer skips nothing either. "Differs" rather than "is earlier", because one holder with a clock far ahead would otherwise end all audits.

**K1.** Coverage in a stated time comes from the [verification of the files](latent-disk-damage.md): every byte of the store, at 84 GiB a day,
with a cursor on disk. A holder that finds damage there now resets and repairs its store without a call. An audit still decodes only 128 KiB
or one batch, so in a large partition an entry that was already wrong in memory when it was written is found only by a read. Decoding everything
at the rate of the files was considered and not built: it costs a point lookup for each post. Such an entry needs faulty memory, which the guarantees exclude.
By reading, every step before the store's own checksum is either memory or has a checksum: the cell's log, TLS between satellites, the entries that a repair reads,
the table blocks that a compaction or purge reads, and the journal of a converted store. So no disk or network fault produces such an entry.

**Cost.** One small commit for each partition every 10 minutes, and up to 15 bytes of state. A new checkpoint section and a new command.

**Tests.** In `archive/tests/inspections.rs`, `no_handoff_skips_an_audit`, `audit_that_a_handoff_interrupts_is_repeated` and
`audits_reach_the_last_batch_although_holders_restart_between_them` fail without the fix.
