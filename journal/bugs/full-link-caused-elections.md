# Writes that filled a slow link caused elections

history12-2, found by a model tester. The repeated elections were a regression since 0.4.0, which postponed an election for longer.

**Symptom.** 150 clients sent 16 KB messages to one cell for 40 s, over links of 25 Mbit/s, which carry about 3,700. The tester saw 6-13 elections and 700-1,666 successes.

**Cause.** A holder sent each follower up to 2 MiB at once, and its heartbeats waited behind that for over a second. It also accepted 2 MiB of writes,
which outlasted their timeouts and were proposed again.

**Fix.** A follower's window follows the rate of its acknowledgements, from 128 KiB to 2 MiB. A cell whose backlog of 512 KiB has made a commit take 200 ms refuses writes beyond that size for 1.5 s.

| Build | Elections | Successes |
|---|---|---|
| Before | 2, 3 | 2,301, 2,019 |
| Only the window | 0, 0 | 321, 2,301 |
| Both | 0, 0, 0 | 3,142, 3,248, 3,303 |
| At 200 Mbit/s, before and after | 0, 0 | 18,427, 18,386 |
| At 10 Mbit/s, before and after | 9, 0 | 444, 554 |

**Cost.** A burst of over 256 KiB in one cell takes a few more round trips. The control with 20 clients had 3 refusals beside 3,579 successes.

**Tests.** `full_link_causes_no_election_and_keeps_its_goodput` has elections without the window, and a fifth of the link's rate as goodput without the limit.

**Open.** At 10 Mbit/s the goodput is still under half of the capacity, so `link_of_10_mbit_keeps_its_goodput` is expected to fail. Both limits are per cell; I did not run several busy cells on one slow link.
