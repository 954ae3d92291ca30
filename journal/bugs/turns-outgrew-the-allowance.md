# Turns of 740 ms outgrew a write's allowance for them

K43. Found by `stale_owner.toml` at 8c991fa, beside a tester's clusters: 7 writes had no answer for 2.01-2.35 s.

**Where they waited.** All began within 0.65 s, before the first fault. Four were in one cell of satellite 290, whose answers left in batches 620, 742 and 714 ms apart.
They waited one turn to be read, were not yet due in the next, and were answered in the third. The load generator was never more than 56 ms late, but it runs its satellites at nice 10.
The machine's load average was 14 at the start.

**Cause.** A write [allows for three long turns](answer-waited-for-long-turns.md), but for at most 1 s, so that a past peak does not refuse every write.

**Fix.** That bound no longer applies while the turns are that long. It applies again after the first short turn.

**Cost.** A worker refuses every write while its turns are 600 ms late. A caller with the default timeout would seldom have seen the result.

**Test.** `write_is_refused_at_once_if_its_next_turn_would_answer_late` fails without the fix. I could not rerun the scenario.

**The stall of 3.4 s** in that run was no failover. No lease of its cell changed; Lagos's satellite was overloaded for 4 s and shed writes, whose retry signals came in time.
Its feed loads had such slow spells every few seconds until second 114, with and without a fault. Later, under the same load and faults, they had two. So the likely cause is the other work on the machine.
