# A forced recovery gave lost ids to writes that were never acknowledged

**Found by** a model tester of the operator's tools, on real processes (core9-5, core9-7).

**Symptom.** After `zimra recover` from a holder that had been cut off, a lost account's id and handle belonged to another person, who could read its group. A lost post's id gave another text.
In a directory shard, handles named accounts whose sign-up had failed.

**Cause.** The recovery committed the survivor's whole log before it skipped the numbers. The other voters had replaced its last entries, and had given the same numbers to other writes.

**Fix.** A replica that loses its leader records its first uncommitted entry of that term, if the other voters are a quorum without it and that leader. That is so for the leader itself, and for a learner.
A forced recovery omitted those entries, unless a leader had continued them. A learner now [commits them under new ids](lone-learner-discards-writes.md).
The first version missed a holder that hears its successor before it resigns, so the script of core9-7 still failed.
A model tester then found a regression (state10-1): a learner won the recovery with entries that it went on to omit, although a surviving voter had them. Those now stay in place
(`recovery_keeps_the_last_write_of_a_voter_that_survives_with_a_learner`).

**Failed attempt.** Omitting all uncommitted entries of a restarted survivor also fixed the open case below. But it lost the last acknowledged write in three tests, because a commit index reaches the disk only with the next entry.

**Cost.** One small log record at such a loss.

**Tests.** `recovery_reuses_no_id_for_commands_that_a_cutoff_kept_from_the_other_voters` and `..._an_outbound_cutoff_...` failed without their parts of the fix.

## After a crash

A holder that crashes after syncing entries, and before another voter receives them, recorded nothing. Its disk equalled that of a holder that crashed after acknowledging them, perhaps days
before. So any rule either reused an id or took one from an acknowledged write. The same holds for a learner.

**Fixed for accounts, handles and cells,** where a single entry acknowledges nothing to a user:

- A recovery from a restarted replica omits an uncommitted `CreateAccount`. The sign-up's session is a later entry, whose record has the account's commit.
  Without that, `lost_account_id_names_nobody_after_a_recovery_from_a_crashed_holder` got the profile of another person.
- An uncommitted claim of a directory shard is provisional. It takes effect after the registration, unless that has found another owner
  (`provisional_claim_takes_effect_unless_the_registration_finds_another_owner`). Its handle gets 503 until then.

**Fixed for post ids and message numbers** by making the two disks differ. A holder records its term, and a holder or learner its commit index, at most about 1.6 s after that changes.
A replica that restarts then marks what is still uncommitted, by the rule above, and a recovery commits it under new ids. An idle group has nothing to mark, and a surviving voter still vouches for what it has.

The records open no batch of their own. They join the next one, or the probe of an idle disk, so they add no sync. A led group writes about 30 bytes more at each catch-up, which is at most every 0.4 s.
The last acknowledged writes of a holder that crashed within that time, and is the only survivor, get new ids. A log of 0.5.0 has no record of its holder's term, so such a holder's entries stay in place.

The two tests that match `that_a_crash_kept` fail without this. `recovery_keeps_the_ids_of_a_restarted_replica_whose_group_was_idle` has the other history.

| Earlier attempt | Result |
|---|---|
| New ids without a record of the commit index | Not built. Every recovery from a restarted holder would renumber its last acknowledged write, to guard against a much rarer history. |
| The holder writes a command to its own disk only after another voter has synced it | Built, in about 15 lines of `write_entries`, and not kept. Both expected failures passed, and so did the simulator's tests. But every write then takes two syncs in series, and five tests of the engine failed, among them the limits on a write's latency with a stalled follower and during a handoff. By reading, it also leaves the bug for a crashed learner, and for a holder that crashes during its transfer. |

**The audit's probe changed with this.** It copied a running holder's directory right after a send, and expected that message to keep its number in a recovery from the copy. After a power loss no design can do that
and keep numbers unique, without a second sync in each send. The probe stored one more write before the copy, until [a crash of the process kept the number](crash-renumbered-last-writes.md).
