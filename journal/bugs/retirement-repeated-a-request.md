# The removal of the old holder's replica repeated a finished request

Found by simulator seed 6048 of c60d656. It was a regression since 0.4.0, through [confirmed leases](backward-reads.md).

**Symptom.** A reply to a far post got `outcome_unknown` at a planned handoff.

**Cause.** The reply was stored and linked after 0.9 s. The old holder then checked the request's ticket, which its transfer had confirmed. But that confirmation was part of its replica,
which had been removed meanwhile. So it discarded the result, and the new holder ran the whole request again. Any write, or call between cells, that outlasted the replica did the same.

**Fix.** The engine keeps the confirmed id of a transferred lease for 10 s after it removes the replica. That confirms no ticket that was not confirmed before.

**Cost.** One small entry for each recent handoff.

**Test.** `ticket_of_a_transferred_lease_stays_confirmed_after_the_replica_is_retired` fails without the fix, as does the seed.
