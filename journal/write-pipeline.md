# One path for every write

**Problem.** A review counted about 22 files for a small operation such as a reaction. Several of its lists had a default, so an omission
compiled: `PostRequest::is_write`, two matches that decided a repeat after a suspension, and the state machine's list of appends.
Each write built its key twice, once to execute and once for that decision, and each remote target had a call of its own for it.

**Options.**

| Option | Result |
|---|---|
| One result index, `(account, scope, key)` to `(content hash, result)`, in place of all stores | Not built. Repeats of earlier releases must match at any age, so every old store would still be read. It would have been one more. |
| A trait with `validate_input`, `build_identity` and `apply_write` | Built first. Each operation kept fields only to pass them from the first method to the second. |
| A trait with `prepare_write` and `apply_write` | Chosen. |

The stores remain, behind `WriteId` and `NewRecord`, and a new operation adds none. `FenceWrite` replaces four calls and both matches.
`propose_write` replaces three functions, whose difference is now the identity's kind. "Settle" now means only the removal of delivered outbox entries.

I expected the code to shrink. The change added 1,206 lines and removed 1,203: what the dispatchers and special calls lost went into
the signatures of 13 implementations.

**What changed on the way.**

- The fence of a profile change, follow or block now also reads its stored result. It used to read only the fingerprints, which expire.
- A request with two faults can name the other one, since all checks that need no state come first.
- Sign-up and sign-in have no session, and stay outside. So do a revocation by a revocation token and the repeat of an account's deletion, whose tokens are no longer valid.

**Files for a new operation.** I added two and removed them again. Each ran through HTTP and the Rust client, and gave 204 for a repeat and 409 for its key with other content.

| Operation | Production files | Checkers and the benchmark, which match on every request |
|---|--:|--:|
| A setting with a new command and table | 8 | 1 |
| A reaction, as a new kind of record | 7 | 3 |

That reaction reused the command of a send, so it would count as unread. Excluding it needs changes to the inbox, which I did not make.

**A send** builds the same record, once, and hashes and allocates nothing more; that is by reading. The future of a request grew from 872 bytes to 992,
because an `async fn` keeps its arguments beside the locals that they move to. Returning the send's future directly brought it to 936.

**Three omissions still compiled.** None is a compile error yet, but none can pass a first test.

| Omission | Now | Why not the compiler |
|---|---|---|
| A command is missing from the list of those whose success is stored | Storing is the default; the list names the three that do not | Nothing is left to declare |
| A write's arm calls a plain handler | `admit_read` refuses a write with `internal` | Reads and writes share each module's request enum |
| A command ignores its fingerprint | `propose_write` has a debug assertion | Recording it in `RecordedWrite` needs a second stored variant beside the commands that replay keeps |

**Against 0.5.0's binary**, 1,365 requests (50 kinds of write, repeated across a kill, an upgrade and a suspension) showed one unintended difference:
the repeat of an invalid write that a suspension had refused got its validation error. It now gets the suspension's refusal, as does a send
with an invalid text, which got 400 in 0.5.0.
