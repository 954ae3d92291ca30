# Cancelled requests closed an HTTP/2 connection

clients12-3. A model tester of the clients showed it with Chromium, after an earlier model had suspected it.

**Symptom.** A client or proxy cancels 21 or more requests that the terminal has not read yet, as behind one lost packet. The terminal closed the connection with `too_many_resets`, and its other requests and event streams failed.

**Cause.** The h2 library decodes all available input before hyper accepts a request. A cancelled request no longer counts as concurrent, so h2 bounds those in its accept queue by closing the connection.
A backlog has no bound, so a higher limit alone would only move the failure.

**Fix.** An HTTP/2 connection reads at most 16 KiB in one poll, and hyper empties the queue before the next. The limit is the number of resets that fit in those bytes, so no input reaches it.

The first version also limited HTTP/1, where a URL of 70 KB then got 431 instead of 414.

**Test.** `backlog_of_cancelled_requests_fails_no_other_request_of_the_connection` fails without the fix. On real processes, a Node.js client cancelled 30 and 150 requests during a pause of the terminal. Its next request failed before, and gets 200 now.

**Cost.** A client that cancels without end is no longer disconnected. Beside 83,000 cancellations a second on one connection of a debug build, 61 of 61 reads on another succeeded within 43 ms, and the terminal used 35 MB.
