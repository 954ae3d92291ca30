# Late turns starved the delivery of acknowledged posts

K34. Found by `saturation.toml` on the `dev` profile with two cores.

**Symptom.** Posts reached feeds after more than 10 s, even within their own cell and while hardly any notice failed.

**Cause.** A post to many followers is delivered in background steps, whose batch shrank with the lag. Turns of 300 ms are few and had one step each, which is 450 followers a second.

**Fix.** Background steps keep their batch of 16. The three runs with the fix had no late feed entry; 5 of the 9 before it had some.

**Cost.** A late worker's turns are up to 15 steps longer, also for warming and archiving. A still slower worker can still be late.

**Test.** `starved_worker_delivers_a_post_to_30_000_followers_within_the_lag_limit` starts 21 of its 234 steps without the fix.
