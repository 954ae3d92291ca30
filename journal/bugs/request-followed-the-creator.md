# A group's creator decided whether an addition was a request

**Found by** a model tester who used the product as an app developer (`daily-1`).

**Symptom.** A friend's addition stayed hidden or silent, and a stranger's caused pushes.

**Cause.** A row's key has the group's creator, and nothing told the member's cell who had added it.

**Fix.** The group's cell keeps the latest adder of each member, unless that is the creator, and sends it by a topic of its own, also after a recovery of the member's cell. An unused row's state follows that account.
A field in every notice was rejected, because each send would pay for it.

**Cost.** One more notice for such an addition, and an entry in both cells. If that notice is lost and a later message overtakes it, the creator decides until its retry, which then changes the row and causes the missed push.
Additions from before the upgrade's finalization keep the creator.

**Test.** `adder_decides_whether_a_group_is_a_request` failed before.
