# Probes excused a starved holder's cut path for ever

H7. Found by reading, when the [probes](../liveness-probes.md) were designed.

**Symptom.** A holder and its followers lack CPU time, and only the holder's TCP path is cut. It answers every probe, and each answer restarted the timeout, so it was never replaced.

**Fix.** An answer excuses no silence beyond `orphan_timeout`, 10 s. The followers cannot tell a cut path from a turn that late, but such a holder serves nobody either.

**Cost.** A holder whose turns are over 10 s apart now loses its leases on a saturated machine too.

**Test.** `starved_holder_that_only_probes_reach_is_replaced`.
