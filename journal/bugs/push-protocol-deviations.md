# Pushes deviated from what services and browsers expect

Found by a model that compared the code with outside specifications.

**Symptom.** Refusals left no log line, `contact = "mailto:"` was accepted, the record size equalled the record, `Retry-After` and 406 were ignored, and pushes ended when a browser replaced its subscription.

**Cause.** Only the status of an answer was read, and only our own mocks had seen a push.

**Fix.** `Answer` reads the delay and the reason, and each origin gets a warning a minute. `contact` needs an address or host. The record size is 4096. The service worker handles `pushsubscriptionchange`. A signature's age is now wall time, like its expiry, which has no test. No real service was tried.

**Cost.** A throttled session asks its cell every 30 s whether its endpoint has changed. The browser keeps a second copy of the token, in the service worker's cache, until the sign-out.

**Tests.** Seen to fail without the fix: `status_406_is_retried`, `retry_after_sets_the_delay_of_the_next_attempt`, `throttled_push_waits_for_the_delay_unless_the_endpoint_changes`, `refusals_of_an_origin_share_one_warning_with_their_reason`, `record_size_exceeds_the_record` and `invalid_origin_or_contact_is_named`. `push.test.js` covers the renewal.
