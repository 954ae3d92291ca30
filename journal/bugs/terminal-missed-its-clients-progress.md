# A terminal did not notice whether an application was reading, or gone

Found by model testers of the HTTP API and of the clients.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| api-7 | A download at 56 kbit/s was truncated after 2 minutes | hyper took the file as one frame, so the connection counted as idle | The body is divided, and each part that hyper takes restarts the timeout | `response_that_is_being_read` |
| client-3 | HTTP/2 connections with an unread stream never closed | An open response disabled the timeout | It runs while all responses wait for the client | `response_that_is_not_read` |
| api-14 | Aborted downloads filled the link for minutes | hyper reads nothing while a handler runs | The connection watches its input during a transfer, and the [scheduler](../link-scheduler.md) drops the parts | `transfer_ends_when_its_client_closes`, `abandoned_transfers_stop` |

The end of the input may be a half-close, which is answered. Only a write tells that from a close, so the terminal then sends the response's constant `HTTP/1.` early, a byte at a time.
Streaming the file would have done that too, but would turn a later 503 into a truncated 200.

My first version also watched the input while hyper was reading a body, which then arrived a byte at a time: an upload of 1 MiB took 10 s. I found that by comparing with 0.6.0.
`body_of_a_transfer_is_read_in_large_pieces` covers it.

**Cost.** Each frame of a response updates a shared counter.
