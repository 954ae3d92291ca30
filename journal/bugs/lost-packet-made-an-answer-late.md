# One lost packet made a write's answer late

K37. Found by the simulator's load seeds: `host-overload` 3 and 15, and `owner-power-loss` 12 and 25, at c60d656.

**Symptom.** A write of a client with a raised timeout had its first answer after 2.03-2.11 s.

**Cause.** I traced three such writes. Each was sent at once, and its satellite answered after 1.74-1.82 s. The ground link then lost a packet, and the answer waited
240 ms for the retransmission. The satellite's timeout of 1.8 s leaves 200 ms for the ground link, which is TCP's least retransmission timeout alone.
The traces show no part of a recent change in this, so 3f8e672 probably passed by chance.

**Fix.** Until its first answer, such a write asks for a timeout that is 200 ms shorter. A write with the default timeout does not, because its own timer answers in time.
Seeds 0-47 of the three scenarios with a host's overload or a power loss had late writes in 4 of 144 before, and in none afterwards.

**Cost.** With a raised timeout, a write that needs 1.6-1.8 s takes a second attempt. In `owner-power-loss`, 6 of 48 seeds had a write that ended with a refusal, against 2 before.

**Two losses (T19).** On ground links that lose 1.5%, writes that their satellite answered after 1.5 s arrived after 2.02-2.04 s. The allowance now includes six of the connection's shortest round trips.
That covers a loss in each direction, and costs a near terminal about 40 ms. With four, 70 writes of a reconnect still took 2.06-2.07 s. `first_answer_leaves_time_for_a_retransmission_in_each_direction` fails without it.

**Before that.** After further changes, `owner-power-loss` 12 has one answer after 2.02 s, whose request and answer each lost a packet. No fixed allowance covers every number of losses, and a second one
would end first attempts at 1.4 s, within a failover. A send time in each request would reveal the first loss; I did not build that. `every_load_seed_keeps_the_promises` is expected to fail.

**Tests.** `first_answer_leaves_time_for_a_retransmission_unless_the_client_answers_in_time_itself` fails without the fix.
`attempts_carry_the_elapsed_time_until_the_first_signal` now expects the 200 ms in its exact values.
