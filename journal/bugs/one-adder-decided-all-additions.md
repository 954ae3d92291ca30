# One adder decided all unconfirmed additions of an account

**Found by** a model tester who recorded clients' requests (`record-7`).

**Symptom.** While an account's cell was unreachable, a stranger and a followed admin both added it. The admin's acknowledged addition was undone, or the account read the stranger's period, depending on the order.

**Cause.** The group kept one adder for an unconfirmed account, and admitted all of its periods or none.

**Fix.** The group keeps the adders of each period, also those whose addition made no record because the account was listed already. A period counts if the account's cell admits one of them.
A confirmation that lacks an answer about any adder does nothing, so an addition that races with it is asked about next. Each period also keeps the title at its end, which a later refused period would have revealed.

**Cost.** One call for each distinct adder, after an outage. A period that a stranger began and a friend confirmed starts at the stranger's record, because that is the only record of the addition.

**Test.** `each_period_of_an_unconfirmed_member_is_decided_by_its_own_adders` failed before.
