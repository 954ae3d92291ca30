# The finalization revived ended mutes on earlier terminals

ops3-1. Found by a model tester of the operator's tools.

**Symptom.** After `upgrade finalize`, a terminal of 0.6.0 showed an ended mute. The manual upgrades terminals last, and one line of the changelog first.

**Cause.** The filter ended with the finalization, which says nothing about clients.

**Fix.** A satellite omits an ended mute from each response to a connection of release 6. The holder's filter stays until the finalization, because an access satellite of 0.6.0 has none. The order of terminals and hosts no longer matters.

**Cost.** As in 0.6.0, a satellite's wrong clock can hide a mute from such a client.

**Test.** `client_of_release_6_gets_no_ended_mute_after_the_finalization` covers the filter. No test in CI has a connection of release 6 with a mute.
