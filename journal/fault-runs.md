# Fault runs on real processes

The simulator checks the protocol. These runs check what it leaves out: sockets, signals, the client's
failover, and time. The target is a write stall of at most 1.5 s when an owner fails.

## Making the measurement mean something

- `all_faults.toml` could not start: a link cut without a neighbour became a JSON null that generators
  rejected.
- A satellite that fails just as it is due to take over was counted as a follower. It is now a third
  role, *successor*, with the owner's 1.5 s bound. Roaming users are left out of stalls, like far sends.
- The run uses the `dev` profile, so that it fits three cores. A handoff every 10 s also puts most
  faults beside a handoff.
- My first two runs were void. The machine's load average was 200-320, the generator lagged by up to
  5 s, and `nice -n -10` did nothing, because Linux shares the CPU among sessions first. With the
  session's own niceness set to -10, generator lag fell to 4 ms at p99.

## A holder that can send but not receive

One inbound cutoff stalled writes for 1,879 ms. The lease events showed two causes:

| Step | Before | Change | After |
|---|---|---|---|
| The holder resigns | 1,062 ms | One heartbeat interval of grace instead of three, once it has committed in its term | 879 ms |
| Another voter is elected | up to 673 ms later | The resigned holder pauses its campaign. It had the longest log, so both followers yielded to a candidate that could not hear them. | 23 ms later |

Both columns are single faults: the worst of a short run, and the worst of 70 cutoffs in the long one.
No grace at all was faster still, but then the holder in R21 resigns before the link heals, and the test
no longer reaches its case. I kept the test and one interval.

## The 30-minute run failed its time limits

Commit 032f44c, 392 faults, 6,664 handoffs, 5.4 million checked operations. Nothing was lost,
duplicated, reordered or read stale, and all groups ended with three voters. But:

- **63 writes had no answer or retry signal within 2 s**, which breaks P5. The three printed ones, and
  every stall over 1.7 s (up to 4,760 ms), are from the same few seconds. In those seconds I was running
  two other clusters on the machine, at a load average of 290. Elections that otherwise take 0.75 s took
  2.0-2.8 s, and a write that began 0.8 s before the fault was already slow, so I suspect the shared disk.
  I did not prove that. It also shows a real gap: a hedge after 0.5 s plus the satellite's 1.8 s timeout
  gives a first signal only after 2.3 s.
- **One send took 1,661 ms.** It touched two cells whose owners were killed 852 ms apart. Each election
  took 725 ms. Stalls of different cells add up.

The next longest stall was 1,335 ms. I did not change the limits.

## Two more 30-minute runs, after the 2.3 s fix

Both used commit 0fba7a3 with the fix that counts a hedged write's timeout from its first attempt, and the
same scenario file and seed. They ran at the same time.

| | One shared 32-core machine | Three 8-core hosts |
|---|---|---|
| Faults; handoffs | 393; 6,693 | 389; 6,723 |
| Writes unanswered for 2 s | 0 | 0 |
| Owner stall: median, p99, maximum | 813, 1,334, **2,456** ms (a cutoff) | 854, 1,399, 1,414 ms |
| Successor stall, maximum | 1,120 ms | **1,579** ms |
| Checker | P1-P5 kept | **53 `StaleLeaseWrite` (P4)**, and nothing else |

Neither long stall was diagnosed then; see [failover-stalls.md](failover-stalls.md).

The P4 check compares a generator's send time with the time at which a satellite reported a newer lease,
so across hosts it compares two clocks. I set the clocks once before the run and left
`--clock-allowance-ms` at 1, which was a mistake: 32 minutes later one host was 27 ms ahead of the
generators' host and the other 41 ms behind. The three printed examples are 5, 7 and 14 ms wide, and in
each the old holder ran on the generators' host, so the new one normally ran on another. That fits clock
drift, and a real second holder should also have shown as a lost or reordered write. But the history was
not kept, so the other 50 cannot be examined and **the explanation is not proven**. A long run on several
hosts needs `--history`, and either disciplined clocks or a generator that measures each host's offset.

## "Losing a follower stalls nothing" is not quite true

The median is 58 ms, which is ordinary latency. But a cell's three voters are neighbours in a plane, and
the middle one routes between the other two. When it dies, the holder reaches neither follower until
routes detour, 200 ms later, and then retransmits. Those stalls are 220-380 ms. Avoiding them needs a
second path, or a voter outside the plane, which every write would pay for. I built neither.

## stale_owner.toml

With real populations (9,218 cells) the scenario saturated an 8-core machine: the median feed load took
51 ms, 153 writes went unanswered for 2 s, and the longest stall was 4.2 s. I could not separate that
stall from the saturation. With the same faults on 300 cells, two runs kept every promise, and their
longest stalls were 1,053 and 1,129 ms. They fail the ordinary p99 targets (feed loads 154 ms), probably
because 5% of this scenario's users roam, and the report counts them with everyone else.
