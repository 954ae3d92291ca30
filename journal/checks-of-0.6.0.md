# The checks of release 0.6.0

Commit 45cb8982 has the released code. The machine had 32 cores, and ran other work throughout. [The independent check](independent-check.md),
[the simulator's seeds](../docs/testing.md#result-of-100000-seeds) and [the figures](figures-of-0.6.0.md) have their own pages.

| Check | Commit | Result |
|---|---|---|
| `.ci/run` in a fresh clone | 45cb8982 | Passed in 1,573 s |
| Six fuzzers, 600 s | 45cb8982 | No crash, in 10,000 to 52 million runs each. The TLS record layer and the terminal's header parsers have no fuzz target. |
| 70 scripts that reproduced earlier bugs | 45cb8982 | All pass. 29 were run again on other ports, after failing in their setup while another program had a port of the range. One of those, core-2, had timed out at its first sign-up without naming the port. |
| The audit's upgrade from 0.5.0 | 45cb8982 | 1,104 reads compared, and no violation in 39,246 requests with 14 faults |
| Clients generated from 0.5.0's OpenAPI document, with that release's tests | 45cb8982 | All three pass |
| 0.5.0's own audit | bf3a1eb4 | It fails; see below. |
| `cargo run --release -- up` and the README's requests, in a fresh clone | 45cb8982 | Work |
| `cargo install --locked --git` | The first commit with version 0.6.0 | Works |

0.5.0's audit stops where a blocked account gets 404 for a post. Without that step it reports names, bios, posts and a reply that are hidden, and accounts that survive a forced recovery.
I read only the printed samples. They match what blocks now hide, and what the standby copy keeps, which the changelog lists.

## Small faults that remain

- `zimra fault power-loss --host` injects its fault but exits with 1, if no satellite is left to answer.
- `zimra export-account` prints an error when its reader closes the pipe.
- A healthy `zimra up` logs warnings about refused connections while it starts.
