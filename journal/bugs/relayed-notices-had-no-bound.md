# The bound on received post notices restarted at each tick

**Found by** a model reviewer, by reading.

**Symptom.** A satellite whose cells commit slowly could hold 64 MiB of post notices for each tick of 400 ms, for as long as their relays lasted: up to 7 s.

**Cause.** The bound counted only the notices that waited for the next tick.

**Fix.** They count until their relay has ended.

**Cost.** One worker that is seconds behind can fill the buffer, and the satellite then refuses the post notices of its other workers too. Their senders retry them.

**Test.** `bulk_notices_count_against_the_buffer_until_their_relay_ends`.
