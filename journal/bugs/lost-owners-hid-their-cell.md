# Lost owners hid their cell from notices, sign-ups and first requests

lease-4, lease-5 and K5. Found by a model tester of leases, and by a model reviewer of weakened checks.

**Symptom.** Three or more adjacent satellites were lost, and not retired. Their cells served, but got no post or message notice from distant cells. No new cell could be created below four of them.
A distant satellite's first request, or a new client's, took over 3 s or got a retry signal.

**Rule.** Every path to a cell starts the same [search](../cells-among-vacant-slots.md), and the search does not depend on the attempt that started it.

| Path | Cause | Fix |
|---|---|---|
| Notices | They went to one guess among the scheduled voters, and started no search. | Locating a cell starts it. |
| Calls | The search began after 1 s, and advanced only with a further attempt. | It begins at the first timeout if the next owner is silent too, and has its own timer. Three silent owners make it ask 80 satellites at once. |
| New cells | Only reported voters replaced the guesses, and a new cell has none. | The first satellites that accept replicas do. |
| A new client | Its three alternatives could all be in the owner's plane, and a sign-in waited 3 s for each connection. | The planes take turns, and an attempt without a connection is hedged like any other. |

**Cost.** A caller that has heard from neither of a failed cell's first two owners sends three queries. From a round trip of 308 ms, a first call to silent voters sends two at once: without that, the farthest sign-in of the tests missed its 1.7 s. A round omits the satellites that another cell's search has just found silent, and ends at the sixth that accepts replicas.

**Limit.** A first write has time for two rounds, which reach 80 slots. Beyond that it gets a retry signal while the search continues, but no satellite is then in view of the cell's own users.

**Tests.** `vacant_slots` in `zimra-sim`, whose sign-ins now have one attempt each, and `first_request_of_a_new_client_passes_a_vacant_plane_in_time`.
