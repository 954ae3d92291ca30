# Finding the slow request and the busy account

## Problem

The metrics showed that a route's p99 had risen, but not which request a user meant, where its time had gone, or whose load had caused it.

## Where a request's time is recorded

| Option | Cost for a fast request | Verdict |
|---|---|---|
| Send the request's id to the satellite, which logs too | 8 bytes in each request and forwarded call | An operator must join the logs of two machines, and an overloaded satellite would also write a log. |
| Add the times to every response | 2 bytes, and a field in the cached pages that terminal threads assemble | It pays on 2 million feed loads a second for what one in thousands needs. |
| **A frame before the response, from 250 ms** | One comparison | Chosen. The terminal writes one line with both sides' times, and the id never leaves it. |

The frame does not divide the handler's time into commits and calls. A forwarded request's handler runs on another satellite, so that would add a field to every answer between satellites.
The satellites' histograms of write stages give that division for all writes together. The simulator drops the frame.

## Counting by account

| Option | Verdict |
|---|---|
| A counter for each account, always | 4 bytes in each account, and a cache miss for each request |
| A ring of the last 1,024 tokens of each worker | It covers 34 ms of a worker with 30,000 requests a second. One sample then reads as 30 a second, so an account at its rate limit is lost in the noise. |
| **Exact counts, only during a measurement** | Chosen. At other times a request tests an empty list. |

These figures are computed, not measured. Requests are counted where they arrive, before admission, because the load that an operator looks for is often the one that is being refused.
