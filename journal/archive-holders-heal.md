# Archive partitions replace their holders

**Problem.** A shard's three holders were a function of the configuration, and [one spare](bugs/holder-that-never-returns.md) covered only the first loss. On real processes, four
single losses, each over two minutes after the last, deleted acknowledged history. A fleet loses about a fifth of its satellites a year, so every shard gets there.

## Who records the holders

| Option | Verdict |
|---|---|
| More spares | The same loss, later. A spare also counted in no quorum, so two dead holders stopped archiving for good. |
| A replicated map of shards | A new group on the path of every read, which must heal too. Not built. |
| The partition's cell | Chosen. It already knows the version that a copy needs, so one command can compare that and swap the holder. The first holders are implicit, so a cell without a failure stores nothing. |

The invariant is that two current holders have every trimmed batch. `ReplaceHolder` names the version that the candidate has confirmed, and a trim names the membership whose
acknowledgements it counts. The membership number also rises with each change of the candidate. Otherwise a satellite could confirm, be dismissed, drop its copy, and then be
promoted by a delayed command.

The timeout is one audit interval on the cell's clock, so neither a step of a wall clock nor a stop of the whole cluster moves data.

## Who removes a former holder's copy

A list of former holders in the cell would grow with every dead satellite, and a forced recovery would lose it. So the satellite asks the cell about each copy that has missed an audit.
One mechanism then covers a returned holder, a dismissed candidate, an old disk, the spares of 0.5.0, and assignments that a recovery has lost. The cell answers "drop" only
after its three holders have confirmed the version, so the answer is safe even if its list was rolled back.

The store had no deletion. An empty value is now one. Two traps were found by reading: a compaction removes a tombstone with its batch number, after which the journal seems to
have a gap, and during a stepwise purge a tombstone uncovers the old tree's value.

## How an empty satellite finds its partitions

| Option | Verdict |
|---|---|
| Compare with 16 fixed candidates of each shard | About 150 peers a satellite in `full`, 240,000 connections at a start, and one dead candidate blocks the confirmation. Not built. |
| Wait for the audit | Ten minutes in which the status is wrongly healthy, as in [replaced-hosts-lost-the-archive.md](bugs/replaced-hosts-lost-the-archive.md). |
| Later holders announce themselves every 20 s | Chosen. The status takes the holders from the cells, and counts a copy only once its satellite has compared with both, which closes those 20 s. |

## After a forced recovery

The cell may name three satellites that are long gone. If no holder is current, it probes the others, and makes the one with the best copy its candidate. `zimra recover` does the
same search before it writes tombstones. Adopting the newest list that a holder has stored was rejected: two lost histories can have lists with the same number.

A recovered cell asks its holders for the erasures of the batches that it has lost. Replacing a silent holder ended that wait, and the holder later dropped its copy with a deletion that only it had applied.
Waiting for it would keep a partition under-replicated for good. So the cell keeps each range of lost versions, and a former holder reports its erasures within them before a drop. The cell deletes only those that are still live.

## What went wrong on the way

- **A probe of a silent holder takes 5 s, longer than the simulator's leases.** Its result therefore travels by a call to the cell.
- **A busy partition's version changes during every probe.** The candidate is also promoted directly after a batch that it has acknowledged.
- **One replacement at a time got stuck.** With three hosts and a quarter of 32 slots vacant, the test that destroys every satellite left two copies on one host: the only live
  satellites of the third host were in a plane that was taken. The cell now finds the best reachable triple, and takes one step towards it.
- **Two holders that refused writes were never replaced.** Both confirmed the last trimmed version, since they kept the next batch from being trimmed. A probe now also asks for a stalled batch.
  Asking for every sealed batch would record an outage whenever a probe overtakes one.
- **A source never became a holder if all three were retired.** It waited for holders to copy from it, and `zimra recover` waited for holders that answer. It now takes a retired holder's index at once.
- **`zimra retire` counted a holder that had missed batches.** The status knew only the comparison at that holder's start. The gauge that `zimra drain` uses does not say which holder is outdated,
  and would forbid retiring the dead one. Cells now report their recorded outages, or all three holders until the probe after a missed batch has ended.

## Cost

Nothing on the path of a send. A read carries about 10 more bytes. Every satellite now starts its first worker, where 86% of `full` did by estimate. A push goes to a shard's first holder, so it is wasted once that
one is replaced. Holders do not move back to a refilled slot, which would copy everything twice, so old satellites collect more partitions than new ones.

**Result.** The same four losses on real processes leave 3, 3, 3 and 3 copies, and all 40 messages. The tests are in `archive/tests/healing.rs`, and the simulator has `--archive-healing`.
