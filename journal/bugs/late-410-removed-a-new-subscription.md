# A late 410 removed a new subscription

api-2. Found by a model tester of the HTTP API.

**Symptom.** A device subscribed again with the same endpoint, got 204, and lost the subscription up to 29 s later.

**Cause.** The answer was read when the interval ended, and `ExpireSubscription` named only the endpoint.

**Fix.** Each stored subscription has a revision from a counter of its cell, and `ExpireRevision` removes only the one that was pushed to. Comparing keys would miss a device that keeps them. The old command does nothing under the rules of 0.7.

**Cost.** One command, two checkpoint sections, and one table entry for each subscription. It takes effect with the finalization.

**Tests.** Seen to fail without the fix: `expiry_keeps_a_later_subscription_with_the_same_endpoint_and_keys`.
