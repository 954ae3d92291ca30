# Packets between terminals and satellites

## Problem

Between machines, packets run out before CPU time does, and a request cost 2.8 of them. The figures below are TCP
segments per operation, from `ss -ti` on a generator's sockets, in the setup of [generator-cost.md](generator-cost.md).
All accounts are online there, which adds about 0.3 events per operation (an estimate).

| Sessions per connection | Setting | Data: sent, received | Without data: sent, received | Total | Feed load p50, p99 |
|--:|---|---|---|--:|---|
| 10 | before | 1.10, 1.59 | 1.30, 0.04 | 4.03 | 9.1, 13.2 ms |
| 10 | delayed acknowledgements | 1.10, 1.58 | 1.03, 0.04 | 3.75 | 9.1, 11.7 ms |
| 32 | before | 1.09, 1.47 | 0.72, 0.08 | 3.36 | 9.7, 14.3 ms |
| 32 | delayed acknowledgements | 1.09, 1.46 | 0.57, 0.08 | 3.20 | 9.4, 13.1 ms |
| 470 | before | 0.84, 0.71 | 0.11, 0.17 | 1.83 | 8.5, 11.4 ms |
| 470 | batch interval of 8 ms | 0.45, 0.51 | 0.14, 0.07 | 1.17 | 12.2, 17.7 ms |

Each row is one run. A second pair at 32 sessions gave totals of 3.37 and 3.30.

## Decisions

- **Delayed acknowledgements.** Linux acknowledges at once after any pause of 40 ms. The client now clears
  `TCP_QUICKACK` at every write. What remains are the replies that no request follows within 40 ms, and large
  ones. A socket option cannot lengthen that time.
- **Two packets fewer in a handshake.** The preamble goes with the first TLS message, and the hello with the last.
- **More sessions per connection** remove the acknowledgements, but requests that are a millisecond apart still
  have their own packets. `Cluster::with_batch_interval` keeps writes apart. It is off by default, because it
  adds half of the interval to the median latency.
- **A terminal still serves one cell.** At the whole peak, the average session's cell has about 2,000 sessions and
  its city 11,700 (computed from the population table). But a city's cells have different owners and workers, so
  most requests of a city's terminal would be forwarded, which costs more packets than it saves. A terminal's
  sessions now start in groups of 32, because a client holds at most 16,384 requests.
- **Pings stay.** With everything else that is not a counted operation, they are 0.1 packets each way, and they
  bound the time in which an idle event stream notices a paused satellite.
- **No TLS resumption.** In `peak.toml` at scale 0.002, where a connection has fewer than two sessions, the
  cryptography of handshakes was 2.0% of the generators' CPU time and 0.9% of the satellites', including their
  handshakes with each other. The share falls as connections fill. The next connection goes to another satellite,
  so resumption would need a ticket key that the whole fleet shares and rotates.
