# A generator's stalls

## Problem

A generator that a hypervisor or a signal stopped recorded its own delay as the cluster's. One pause of 2 s broke P5 and voided a run.

## Options

| Option | Verdict |
|---|---|
| Leave out whatever a late generator records | Rejected. Retries that the cluster causes also make a generator late. |
| Leave out each operation that overlaps a stall | Rejected. On a noisy machine nearly every slow operation overlaps one, so the tail would vanish. |
| Subtract the stalls from each latency | Rejected. The cluster works during a stall, so that understates. |
| **Record gaps in which the process had under half of a core** | Chosen. An operation leaves the figures only if it spent over half of its time in them. |

The time limits of P5 do not run during a stall, and all other checks do. A stall counts even if it ended before the deadline, because the client could not send or repeat its request meanwhile.
That is more lenient than a delivery needs. Every scenario fails if over 5% of its operations leave the figures. A second reader found that my first version enforced that limit only together with the latency targets.

## Result

A pause of 6 s no longer breaks P5, which `generator_that_falls_behind_stops_its_load_and_reads_its_writes_back` now requires.

**It is not enough on virtual machines.** In [two runs on many machines](whole-peak-with-divided-zones.md#what-stands-in-the-way), machines that lost two or more cores to steal had many errors, and few stalls of the generator itself.
Counting the whole machine's steal as a stall is untried.
