# Rolling upgrades

## The problem

Satellites of two wire versions refused each other, and a new program raised its directory's format and its cells' rules at once. So every upgrade stopped all users, and none could be undone.

## Where the gate is

| Option | Verdict |
|---|---|
| A key of `cluster.toml` | Finalizing would need a second rolling restart, and hosts could disagree. |
| A directory shard | A satellite would need a quorum before it may open its disk. |
| **A number in the slot table** | Chosen. It only rises, each host stores it, gossip repairs it, and a launcher fetches it before it starts a satellite. |

No handshake checks the number. An old satellite that starts during the finalization gets the table within a second and ends. Until then
it drops entries that it cannot decode, like any malformed frame, and so acknowledges none.

A check of each proposed command against the gate was rejected: new commands follow the cell's `Rules`, which already pass through the log.

## The test

No next release exists, and a feature that fakes one would stay in the product. So the test edits a copy of the source: a higher number, and new rules
that the present release cannot decode. With an environment variable, that build ignores the gate, and the test must then find a violation.
It does not cover a change of a wire message. A real next release runs the same test against this one's binary.
