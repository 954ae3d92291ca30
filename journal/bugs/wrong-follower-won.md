# The wrong follower won the election of an idle cell (K35)

**Found by** load runs on several machines (host-failover.md).

**Symptom.** Where the slots wrap around, a failed owner's cells went to the third voter and only then to the next owner, which cost 0.3-2.6 s.

**Causes.** Among equal logs the higher satellite id had priority, which is the next owner only away from the wrap. The test showed a second cause: a
follower whose promise expired first granted the other's pre-vote without repeating its own request, so priority had no effect.

**Fix.** A request carries its candidate's rank among the scheduled voters. A candidate with priority over an equal log answers a request with its own, to which the other yields.

**Cost.** One byte in each vote request, and up to one more request in an election.

**Test.** `next_owner_wins_the_election_of_an_idle_cell_in_every_tenure` fails without either change.
