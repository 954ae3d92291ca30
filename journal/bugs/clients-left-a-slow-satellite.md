# Clients left a satellite that was only slow

**Found by** load runs of `starved_machine`, and a model reviewer.

**Symptom.** During a shortage of CPU time, clients opened 2,700-4,800 connections a second instead of 200. Their new satellites forwarded 14,000-22,000 feed loads a second to the same holders.

**Cause.** Silence counted as evidence of a failure in three places. A ping's timeout closed the connection and moved all its streams. A winning hedge moved the client if its satellite had been silent for
250 ms, although that had answered a probe since the hedge. And the connection of a hedge closed after 2 s, so the next one needed another handshake, which costs about 1 ms.

**Fix.** A client leaves only when another satellite has served work, and its own has shown none since that was sent. A ping's timeout hedges one stream, and closes the connection only after that has won,
or 10 s later. The connection of a hedge stays for 30 s, and one read is hedged at a time.

**Cost.** The other streams of a paused satellite move one round trip later. If the hedged stream's home is unreachable too, and the client sends no request, they move 10 s later.

**Alone it was worse.** Clients that left had taken the cost of refusals off the busiest satellites: late writes rose from 1,700 to about 3,500 in a small reproduction. It needs [their larger share](../sleeping-light-satellites.md).

**Tests.** `dispatcher/tests/slow_satellites.rs`.
