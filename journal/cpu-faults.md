# Faults that take CPU time

**Problem.** The worst runs of 0.5.0 lacked CPU time, but no fault reproduced that. An outside script stopped and confined the
processes, so no scenario file, test or simulator seed could.

| Fault | Real processes | Simulator |
|---|---|---|
| `cpu_throttle` | The launcher sends SIGSTOP and SIGCONT in periods of 100 ms | A thread keeps its core, and progresses only in the running part of each period |
| `cpu_shortage` | The launcher sets the affinity of every thread | Hosts lose cores |

**Options.**

- A cgroup's `cpu.max` needs a delegated hierarchy, and its throttling shows in `cpu.stat`. Steal time shows nowhere in a
  thread's statistics, and that is the case that 0.5.0 misses. Signals have the same property and need no privilege.
- In the simulator, a series of `Paused` conditions was the shortest implementation. It was rejected by reading: a pause also holds
  frames that are in flight, and a turn that has begun keeps its CPU time, so one long turn in each period would be free.
- Other faults make a benchmark's operations "disturbed", which excuses their errors. These two do not, so the scenarios are as strict
  as they were with the outside script.

**First results,** seed 1 of each load scenario. `cpu-shortage` passes, with 200-300 refusals a second of 1,850 requests and no
election. `cpu-throttle` reproduces the starved owner: goodput falls from 1,350 to 0-11 a second for five seconds, 81 writes are late, and
6,763 requests fail after the fault's first 5 s, while the host is 99% idle.

**What failed.** `CpuThrottle` first had its own draw among a seed's fault kinds. That moved the random stream of every directed
test, and under the new stream one of 120 posts in `large_reads_and_requests_cause_no_retry_and_no_failover_for_another_account` was
disturbed. That was [a fault of the simulator](bugs/simulated-acknowledgements.md). The fault now accompanies `CpuShortage`, which keeps
the streams.
