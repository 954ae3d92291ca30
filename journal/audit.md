# The independent audit

The auditor is a model that wrote none of the system. It did not read `zimra-history`, so that a wrong
assumption shared by the system and that checker would not carry over. It also wrote the fixes below, and
nobody else has reviewed those. `docs/audit.md` says how to run everything.

## Promises

| Promise | Source | Check in `tests/audit` |
|---|---|---|
| P1: what is acknowledged, or read, survives; two satellites store it | brief | `check_durability`, `check_copy_counts` |
| P2: one order, no gap, no duplicate | brief | `check_total_order`, `check_message_pages`, `check_stored_texts` |
| P3: own writes and no backward read, on any device | brief, design | `check_monotonic_positions`, `check_monotonic_feeds`, `check_deletions`, `check_profile_reads`, `check_reply_lists` |
| P4: one holder for a lease number; no write under an older lease | brief | `check_leases` |
| P5: no write is dropped silently; retry signals have `Retry-After` | brief | `check_statuses` |
| P5, timing: a write is answered in 2 s; a feed lags by at most 10 s | brief | `check_write_latency`, `check_feed_lag` |
| P6: an old, damaged or empty disk catches up; groups return to three voters; a killed cluster resumes | design, cli.md | the checks above, and `status --wait-healthy` after each fault |
| A repeat returns the first result, even from the archive; other content gets 409 | interfaces, archive.md | `check_retries` |
| A refused write is not stored; text returns byte for byte | api.md | `check_stored_texts` |
| A late duplicate undoes no follow, block, membership or profile change | design | `check_profile_reads`, `check_memberships` |
| A member reads from joining to leaving; each change is one record | interfaces | `check_message_pages`, `check_memberships` |
| Events are ordered and resume at any terminal with no gap | interfaces | `check_event_streams` |
| `since` yields each post once; a feed has one order on every owner | interfaces, design | `check_feed_delivery`, `check_feed_pages` |
| A block stops messages, replies, follows and group adds; an unfollow hides posts | interfaces | `check_blocks`, `check_feed_authors`, `probe_limits` |
| Revocation and a password change end tokens; revocation closes streams | interfaces | `check_revocations`, the workload, `probe_limits` |
| Logs have no secrets or text; errors name no cell | design | `check_secrets`, at debug level |
| Size limits, handle rules, coverage, foreign cursors; a 400 names its field | api.md | `probe_limits` |
| A send shows in the sender's next list, on any device and holder | guarantees.md | `check_monotonic_positions`, with `kill_holder_after_send` |
| Every follow delivers the latest 20 posts through `since` | api.md | `check_follow_deliveries` |
| An event cursor of any age resumes, and replays no deleted text | api.md | `check_event_streams` and `check_deletions`, with `replay_events` |
| A late handoff breaks no promise | changelog | all checks, with `WARMING_FAULT` |
| Lists and streams continue past an unreachable cell, with current numbers | api.md | `check_rows`, `check_monotonic_positions`, `probe_outage` |
| `zimra recover` issues no id, number or cursor again | guarantees.md | `probe_outage` |
| Data, sessions, cursors and terminals of 0.1.0 keep working; its satellites are refused | changelog | `probe_upgrade`, `probe_outage` |
| Ids, cursors and orderings hide home cells | design | review only |

Not audited: TLS and roles, `drain`, `replace`, `suspend`, compression, the web client, several hosts, the limits that need
thousands of accounts, sustained rate limits, and every performance target. P1's fsync and P4 are visible from
outside only through receipts and `zimra status`.

## Runs

Debug build, `dev` profile, on a shared 32-core machine with a load average of 130 to 260. Each run also
killed the whole cluster twice; the time until `ready` does not count as feed lag.

| Run | Faults for | Requests | Events | Aimed faults | Leases with writes | Safety | Timing |
|---|---|---|---|---|---|---|---|
| 1, before any fix | 60 s | 19,878 | 18,833 | 9 | 39 | findings 3 and 5 | none |
| 2 | 330 s | 76,339 | 73,618 | 43 | 149 | none | 7 writes of 2.5 to 2.7 s |
| 3 | 360 s | 75,159 | 69,593 | 45 | 168 | finding 7 | none |
| 4, after all fixes | 300 s | 88,414 | 86,222 | 44 | 139 | none | none |
| 5, the same build | 60 s | 20,905 | 20,013 | 8 | 40 | none | none |

No run lost, duplicated or reordered a record. All runs and the fuzzing precede the change to encoded stream
tails and the later performance work. The [closing audit](#closing-audit) repeats the run, but not the fuzzing.

## Findings

Each has a regression test. Those of findings 1 to 6 were seen to fail before the fix.

| # | Found by | Defect | Fix |
|---|---|---|---|
| 1 | review | When the last admin left, the founder with the lowest account key was promoted. Keys sort by cell, so each group compared a stranger's home cell with a chosen one, and a binary search needs 22 groups. | Founders are ordered by public id. |
| 2 | review | P3. A follow read the author's head, the author deleted a post, another device of the follower saw the 404, and then the follow put the cached post in the feed. | A read that reveals a newer head waits for that account's pending follow. |
| 3 | authors, run 1 | After 64 other writes, a retried unblock undid a later block. The rate limit permits a burst of 500. | Keys last at least 24 hours, up to 16,384. A quiet account still keeps 64. |
| 4 | authors | A late copy of a refused message was stored after an unblock. | The cell remembers refused appends for 10 minutes. |
| 5 | authors, run 1 | A stranger's failed sign-ins prevented the owner's password change. | Each session has its own limit. |
| 6 | review | A block that was lifted before its notice arrived did not end the other account's follow. | A notice carries the version of the last ended block. |
| 7 | run 3 | A member who joined a group more than 32 times silently lost its oldest history, own messages included. An admin could cause that. | History is never dropped, and a 257th join gets 422. |
| 8 | fuzzer | A logged append to another cell's stream failed a debug assertion. | It is refused. |

The review had seen the cap in finding 7 and passed it as harmless. Only the longest run reached it.

Left as limits:

| Limit | Why | Documented in |
|---|---|---|
| Whoever knows a handle can throttle its new sign-ins | Exempting the owner needs a second factor or a device secret. | security.md |
| An interrupted sign-up leaves an unreachable account | Nobody can observe it, and sign-ups are throttled. | security.md |
| Deleted text stays in files until compaction | Secure erasure is not promised. | security.md, archive.md |
| Response times suggest how far away a home cell is | Hiding that means padding every request to the longest route. | security.md |
| Finding 4's fix covers messages and replies, not follows or group changes | Those can be undone, and a delivered message cannot. | [fixed later](#the-findings-that-were-only-documented) |

## Mistakes of the audit itself

- Run 1 reported 14 gaps between feed pages. Two pages can return the same cursor, and the checker compared a
  page with a later one from which a post had been deleted. It now uses the page that the same session read.
- Run 1 also re-added members whom the admin had blocked, and did not expect the correct 403. The workload now
  changes the membership of another account, and `probe_limits` requires that 403.
- All slow writes of run 2 span one interval of 2.46 s in which none of the recorder's threads recorded anything,
  while the satellites kept logging. One garbage collection of that history costs 0.68 CPU-seconds, and two
  builds were running. That is the likely cause, not a proven one. The recorder now disables collection; the
  2 s limit is unchanged.

## Fuzzing

Random bytes never pass a token or an incarnation check. So the seeds come from a deterministic cluster that
each input runs again, which reaches the handlers and replication but makes `peer_traffic` slow. Ten minutes
each, at most one contended core each, with overflow checks:

| Target | Inputs, first run | Crashes | Inputs, after finding 8 | Edges | Crashes |
|---|---|---|---|---|---|
| `client_frame` | 901,664 | 0 | 769,118 | 19,924 | 0 |
| `peer_frame` | 202,807 | 0 | 476,754 | 12,375 | 0 |
| `peer_traffic` | 4,747 | 0 | 16,779 | 19,962 | 0 |
| `log` | 39,756 | 2, both finding 8 | 136,305 | 12,647 | 0 |
| `checkpoint` | 2,197,574 | 0 | 6,680,087 | 4,547 | 0 |

## Closing audit

A second model, which wrote neither the system nor the audit, ran `tests/audit/run --duration 240` once, on
commit dbcf58b. It used a debug build on the same machine, at a load average of 25 to 35. **The run passed**,
with exit code 0.

| Requests | Events | Aimed faults | Leases with writes | Retry signals | Safety violations | Timing violations |
|---|---|---|---|---|---|---|
| 76,747 | 75,212 | 33 | 110 | 148 `unavailable`, 19 `outcome_unknown` | 0 | 0 |

Eight users reach neither overload control nor the handoff path of cells with 10,000 accounts. The failed load
scenarios in `docs/performance.md` are unaffected by this result.

### Findings

The auditor wrote these fixes before the run, and a [later review](#review-of-the-closing-auditors-fixes) found no defect.

| Finding | Action |
|---|---|
| Since 038fde4, `Overloaded` keeps a client on its satellite. A cut-off satellite still gave it once 64 sign-ins were waiting, which could suppress that client's hedges. | A worker without a lease answers `Unavailable`. The test failed before the fix. |
| Only the descriptor limit bounded connections. | That limit counts as at most 2^20. `connection_limit.rs` has since tested the refusal. |
| After a forced recovery, a new account can get a lost account's id, and so its conversations in other cells. | Fixed later; see forced-recovery.md. |
| The outbox backlog has no fixed bound. | Not fixed; documented in overload.md. |
| guarantees.md said that a follower's failure has no effect, and promised P5 at any load. | Corrected from the measured runs. |

### Changed checks

| Change | Verdict |
|---|---|
| 60042e5, 0c8bff2: the simulator's exemptions for retry signals | Stricter than before, also with the exemption for a reused key. Account and group changes may still get `OutcomeUnknown` during any fault, which P5 permits. |
| 5e1e61c: expired feed cursors | Sound. Its threshold is exactly the documented 200 entries, checked at the reader's next load. |
| 3610ea6: no second disk fault while a cell is being created | Matches the fault model. |
| 038fde4: the client's test for a cut-off owner | Same limit of 1.5 s, but it assumed that such an owner never answers `Overloaded`. See the first finding. |
| d130ce4, 17d7363: the history checker | The first is stricter. The second removes no check, and runs the checker's tests both whole and partitioned. |
| 17dfa50: `measure_engine` | **Weaker:** exactly 4 frames became at most 8. It now requires exactly the 6 that batching sends. |
| 17dfa50: the model check's setup, the idle group, the checkpoint size | Sound. The first keeps its lost write, the second waits for one batch, and the third allows only the third voter 500 bytes for one. |
| 501fddb: `zimra-bench check --lag-limit-s` | The default and all runs keep 10 s. A higher limit is a diagnosis, not a pass. This audit did not examine the 3,612 and 15 feed pages that two runs on many machines reported under P3. |
| Scenario criteria | None was removed or relaxed, and seven were added to existing scenarios. |
| Scenario workloads | Harder: `overload` has one cell. Fairer: `deep_history` has equal routes. **Lighter, and not restored:** `all_faults` has half the load (with 20% more faults), `largest_cell` preloads one message a conversation, it and `handoff_sweep` warm up for 100 s, and the fan-out's followers poll half as often. `peak` sets one worker, which is not the profile's default. |

### Protocol changes since the baseline

These were reviewed by reading, which found no safety defect.

| Change | Why it is safe |
|---|---|
| The third voter receives entries in batches, and fewer heartbeats | Commits still count only synced copies, and read leases only answered heartbeats. An entry has just two copies for about 400 ms. |
| Commands wait for a round | The queue keeps their order, nothing is acknowledged before its commit, and a lost lease refuses them. |
| The previous holder sees applied commands | They wake event streams, which then read from the holder. |
| `worker_count` can change | The log is keyed by group and redistributed at replay. Satellites with different counts refuse each other, which is a partition. |

## Review of the closing auditor's fixes

A third model, which wrote none of them, read the three commits. It found no defect.

| Commit | Verdict |
|---|---|
| b561642: sign-ins at their limit get `Unavailable` on a worker without a lease | Sound. The refusal keeps its retry delay, so the client still counts it against its retry budget. A cut-off holder answers `Overloaded` until it resigns, after about 0.8 s, which can delay a hedge by 0.3 s more than its reads do. That needs 64 waiting sign-ins. |
| 50722d3: the descriptor limit counts as at most 2^20 | Sound. The value is only the divisor of a socket's descriptor number, so a lower one refuses sooner and nothing else changes. Still no test reaches it. |
| dbcf58b: exactly 6 frames for a batch | Stricter than the bound that it replaced. |

## Audit of the changes since 0.1.0

A third model, which wrote none of the system, read the changes to `zimra-social`, `zimra-service` and
`zimra-terminal` since ab9191e, and extended the audit by the last seven checked promises above. It also wrote the
fixes below, and nobody else has reviewed them.

### Findings

Reading found all six. Each was then reproduced by a test that failed before its fix.

| # | Defect | Fix |
|---|---|---|
| 1 | A second follow hid the author's entries and added up to 20, so ten cycles evicted a whole feed. | It removes them; see below. |
| 2 | A 0.1.0 terminal cannot decode the kind `unavailable`. It closed its connection and tried the next satellite: 43 and 49 failovers for one list. | Such a terminal gets the error `unavailable`, as before. |
| 3 | Read positions filled the change log without starting its archiving. After 150 in a row, older cursors expired. | They start it too. |
| 4 | After a forced recovery, a retry of a lost message was found in the archive and acknowledged, but could not be read. | Only records that the cell itself has archived count. |
| 5 | My fix of 4 stored a further retry twice, if the lost record's index entry hid the new one. | The index returns the newest record. |
| 6 | Of the lost accounts, only the first had its direct conversations skip their sequence numbers. | All do. |

The options for finding 1, of which only the last was built:

| Option | Judgement |
|---|---|
| Move older entries up into the holes | Cursors are positions, so `since` would repeat posts. |
| Show the old entries again, as 0.1.0 did | `since` has passed them. |
| Merge each run of hidden entries into one | A cycle still costs an entry whenever another post lies between. |
| Remove the entries, and add their positions to the next older one | Chosen. No entry moves, and the usual span of one position takes no bit, so other feeds keep their encoding. Its cost for a feed load was not measured. |

Left as limits:

| Limit | Why | Documented in |
|---|---|---|
| A deletion's event can repeat: 18 of 12,337 did in run 2. | Notices are deduplicated against the change log, of which now as few as 16 entries stay in the cell. The event is idempotent. | [fixed later](#the-findings-that-were-only-documented) |
| If a holder fails during a send to a cell that stays unreachable, the sender's lists give 503 until it returns. Found by reading. | The send may have been acknowledged, so any list could break P3. | fixed later |
| A recovery that loses the second eviction of an old reply list can leave that list empty. The replies remain as posts. Found by reading. | The index keeps one entry for a key, and the surviving replica must be minutes old. | fixed later |
| `zimra up` of 0.1.0 rewrites `satellites/fixed-keys.json` before its satellites refuse an upgraded directory. | It is released. No other file changed, and the new version started afterwards. | here |

### Runs

Debug builds on a shared machine, at load averages of about 30 to 130. An upgrade run starts with the release
binary of 0.1.0. Runs 3, 4 and U3 used aa39812, which has all six fixes. Run 5 used d4f7361, after two later fixes to
failure detection and key lookups.

| Run | `--duration` | Requests | Events | Aimed faults | Violations in the record | Probes |
|---|--:|--:|--:|--:|---|---|
| 1, before the fixes | 150 s | 39,302 | 55,412 | 18 | none | passed |
| U1, an upgrade before the fixes | 40 s | 23,332 | 32,860 | 5 | none | finding 2 |
| 2, without fix 5 | 300 s | 89,421 | 122,404 | 52 | none | timed out; see below |
| U2, without fix 5 | 120 s | 77,539 | 105,221 | 23 | none | 2 of 1,344 reads differed; see below |
| 3 | 300 s | 98,392 | 135,829 | 49 | none | passed |
| 4 | 60 s | 23,612 | 32,439 | 17 | none | passed |
| U3 | 120 s | 87,243 | 119,047 | 27 | none | passed; 1,434 reads were equal |
| 5 | 200 s | 66,636 | 92,914 | 37 | none | passed |

The last four runs resolved at least 77 send intents by a lookup, and had at least 5 handoffs over a second late. The
throttle does not always delay a handoff that much. On 0.1.0, `check_follow_deliveries` reports 93 violations in 20 s.
No run lasted the 10 minutes after which cursors used to expire; only the service's tests cover that.

### Mistakes of the audit itself

- Run 1 reached no late handoff and few open intents, which its metrics showed. The aimed kills and a lower
  throttle came after it.
- In run 2, the outage probe restarted satellite 0 while its killed predecessor still held the directory. A
  directory shard then had one voter down and two restarted, and waited as documented. Starting that satellite on the
  kept data made it available. The audit now waits for the locks.
- In U2, two first reads differed only in `since_cursor`. The later reads of the same snapshots were equal, so the
  position had advanced before the upgrade, presumably because reading a conversation commits the deletions that it
  reveals. The audit now discards a first snapshot, and still compares every field.
- My first two tests for finding 3 passed without the fix, because no entry that their cursor needed had expired.

## Fuzzing after the second round

At commit 41c7415, ten minutes of each of the five targets found no crash, with between 25,408 and 18,651,935 inputs
each. Schemathesis passed 4,398 cases on all 32 operations. It warned that three operations rejected most of its data,
and that one mostly returned 404.

A later Schemathesis run found that a request body of only whitespace was accepted. Since 8ac8cbb it gets 400.

## The findings that were only documented

A model that is not an auditor wrote these fixes, and left `tests/audit` unchanged. It wrote 13 tests first, and saw
each fail with the finding's symptom. The fixes add log commands and notices, so the directory and wire versions are 3.

| Finding | Fix | Options |
|---|---|---|
| A deletion's event can repeat. | Deletions are numbered, and a member's cell keeps a watermark for each conversation. | [inbox-and-events.md](inbox-and-events.md#each-deletion-once) |
| A sender's lists give 503 while an unfinished send's cell is unreachable. | On request, only that row loses its numbers. An event stream always starts. | [unreachable-cells.md](unreachable-cells.md) |
| A forced recovery can empty a reply list, and its positions repeat. | A scan finds the surviving header, and the list's cursors expire. | [forced-recovery.md](forced-recovery.md#reply-lists) |
| A refused follow or group change is not remembered. | The cell stores the refusal. | below |
| Feeds and account lists give 503 for one unreachable cell. | Pages end early, and accounts lose only their names. | [unreachable-cells.md](unreachable-cells.md) |

The other limits above give no wrong result: throttled sign-ins, unreachable accounts of interrupted sign-ups, deleted
text before compaction, response times, the size of the outbox backlog, and the file that 0.1.0 rewrites.

### Refusals

"Those can be undone" was wrong. A follow is refused as blocked; after the unblock the user follows and unfollows; then a
late copy of the first request follows again, which breaks R25. A late copy of a refused addition lets someone read a
group. The tests showed two more: a refused deletion of message 1 deleted the next message, and a refused read position
marked it read. The model test had hidden all this by waiting a second after each refusal. It no longer waits.

| Option | Judgement, by reasoning |
|---|---|
| Store the error beside each fingerprint | It changes three stored types, and a stranger's refusals would evict a group's real changes. |
| A second version of each of seven commands | Old logs must replay unchanged, so all seven old versions would stay. |
| One wrapper, `KeyedWrite`, that uses the table of refused appends | Chosen. It adds no table, and has that table's bounds of 10 minutes and 1,024 entries. |

A refused password change is still not stored. Its late copy succeeds only if the wrong password has meanwhile become
the right one, and storing it would add a second way to test guesses.

### Runs

| Run | Result |
|---|---|
| `--duration 40`, with unresolved rows by default | The checker crashed on a null number, which is why those rows now need a parameter. None of 2,355 deletion events repeated. |
| The same as an upgrade, by mistake with that outdated binary | The same crash. |
| `--duration 40 --old-binary` of 0.2.0, at d4491a1 | 33,536 requests, 14 faults, no violation in the record, and 1,068 equal reads across the upgrade. None of the 2,666 events of deletions after the upgrade repeated. It exits 1, because `compare_old_terminal` expects the 503 of a 0.1.0 terminal, and 0.2.0 can decode that list. |
| 1,500 simulator seeds at 83ecdf3 | Seed 1242 failed: the 20 s and 30 s timers of two caches woke an idle worker about every 10 s. They now share one timer. |
| 3,000 seeds at d4491a1 | All passed. With duplicated frames, refused follows, memberships, read positions and deletions now count as final. |

None of the 1,870 events of deletions before the upgrade repeated either, so runs this short say little about that
fix. Its evidence is the regression test. No fix's CPU cost was measured. Sends and cached feed loads run no new
code, and a message's notice has one more branch.

## Audit of the changes since 0.2.0

Another model, which wrote none of the system and none of these fixes, read the changes from 955020e to f94d69e and
extended the audit. It did not read the changes to `zimra-console`, to the launcher, or to the preload, monitor,
comparison and route timings of `zimra-bench`.

### New checks

| Promise | Check | How it was seen to fail |
|---|---|---|
| A stream announces a deletion once, and only to the message's readers | `check_deletion_events` | 21 repeats among the 6,628 deletion events of 0.2.0; a unit test |
| A repeat of a refused write is refused, that of an accepted one succeeds, and neither changes anything | `probe_refusals`, during the faults | 0.2.0 accepted the repeats of six of its seven writes |
| Feed and reply pages end before an unreachable post, and their cursors skip none | `OutageLists` | 0.2.0 gives 503 |
| Lists of follows, blocks and members keep an unreachable account | `OutageLists`, `probe_outage` | 0.2.0 gives 503 |
| A row is `unresolved` only on request, and then has no numbers | `OutageLists`, `check_unresolved_rows` | 0.2.0 gives 503; a unit test |
| A recovery expires the cursors of reply lists | `OutageLists` | 0.2.0 accepts the cursor |
| P3 for lists of follows and blocks | `check_account_lists` | a unit test |
| P3 for other accounts' replies; a reply list ends complete | `check_reply_lists` | a unit test |

The last two are old promises that no audit had checked under faults. Two fixes still rest on the service's tests alone:
the reply list whose second eviction a recovery loses, and the refused opening of a direct conversation.

Eight users never made a worker busy, so the audit did not reach the new terminal threads. Thirty-two idle terminals that
reconnect together do: the final run moved at least 35 connections. The metric does not say whether the users' own
terminal was among them.

### Runs

Release builds, on a shared machine. "Interim" is a build from about 20 minutes before the final one.

| Build | `--duration` | Requests | Events | Aimed faults | Result |
|---|--:|--:|--:|--:|---|
| 0.2.0 | 120 s | 49,080 | 64,841 | 25 | Failed, as it must: repeated deletions, and a timeout on a group's members. |
| Interim | 120 s | 43,460 | 58,404 | 25 | No violation in the record, and no repeat among 5,482 deletion events. The audit then crashed; see below. |
| Interim, from 0.2.0 | 40 s | 36,143 | 48,128 | 14 | Passed; 1,091 reads were equal. |
| f94d69e, from 0.2.0; run once | 240 s | 162,848 | 214,614 | 39 | Passed; 1,925 reads were equal, and 700 refused writes stayed refused. |

I had deleted an import that the outage probe needs. That crash also discarded the results of the earlier probes, which
were printed last. They are now printed before the second cluster starts.

### Findings

Reading found no defect in P1-P6, in the replay of old logs, or for old terminals. It found these, none of them reproduced:

| Finding | Action |
|---|---|
| The handshaker duplicated each socket after the listener had applied its descriptor limit, so a burst could use up the log's reserve. | Fixed in f94d69e |
| Fetch pacing had no latest end, so one slow follower could hold a worker at 1,200 fetched posts a second. | Fixed in f94d69e |
| A terminal thread that got no descriptor ended its satellite. | Fixed in e4ec8d8 |
| The new `ConversationKind` variant breaks an exhaustive `match`. | In the changelog |

I also suspected the failover period of 8ab0988, which relaxes shedding after any suspicion, of causing a collapse under
saturation. Its author reported that 0.2.0 collapses on the same hosts, and that the elections came first.

### Changed checks

| Change | Verdict |
|---|---|
| 017c8e1: the simulator permits retry signals for up to 6 s, instead of 2 s, after a fault that follows a link throttle by up to 10 s | **Weaker, and not restored.** Real satellites already postponed such elections, and the simulator had not modelled that. The limit was raised instead of fixing the system, because a shorter postponement risks more false elections under saturation. |
| 4633eb4: the same allowance for `CpuShortage` | Sound. The fault kind is new, P5 excludes it, and a separate test bounds the postponement from both sides. |
| 835cd71: `constant_write_rate` in the soak | The workload changed after a failure. The limits, the seed and each first session did not, and a leak still shows. It is as strict if the run's write rate is flat and about as high as before, which I did not measure. |
| f432625: a satellite that fails within 100 ms after its handoff counts as an owner | It relaxes no criterion. But it removes samples from `follower_stall`, which is therefore not comparable with the figures of 0.2.0. The split by route only adds metrics. |
| f370ea6: the test of deferred writes became one of moved connections | **Weaker at first:** it did not assert that a connection moved, and the thread test polled, so no lost wake-up could fail it. e4ec8d8 corrected both. |
| f95f3b0: the old-lease defect is sought with cutoffs alone | Sound. It must cause the same violations within the same number of seeds. |
| 4aad923: the test of an outlasted intent waits 1.5 s, not 1.1 s | Sound. The validity rose from 1 s to 1.4 s, which clock rates within a quarter still keep below the collector's 2 s. |
| c67a0be: the client's test of a failure at a handoff | Sound. Its last write has the same deadline, 100 ms after the election. |
| `may_accept_duplicate`; the messaging model's wait after a refusal; a holder's resignation within 750 ms | Stricter. |

## The audit of 0.4.0

### Promises that the audit did not check

| Promise | Added |
|---|---|
| `removed_post_ids` names what an app must remove, and nothing that it must keep | `check_removed_posts`, and a reader in `visibility.py` that uses only `since` |
| A suspension hides an account reversibly; a deleted account leaves feeds, sessions and conversations | `visibility.py`, during the faults |
| The `since_cursor` of a later page misses no conversation | The same |
| No stored state trusts one clock reading | Steps of +2 days and -1 hour. The largest had been 2 s. |
| Passwords, tokens, keys and suspensions of 0.3.0 keep their effect | `old_accounts.py`, with passwords whose NFC form is outside the length limits |

### Findings

| Finding | Evidence |
|---|---|
| A change to a group can count as unread | Once in 76,026 requests on bb5358e, during a failover: `read_sequence` 313, a `member_added` at 314, a text at 315, and `unread_count` 2. The next list had 1. By reading, `Topic::Records` overtakes `Topic::GroupChange`, which alone carries the exclusion. |
| The reader's own message can count as unread until it is acknowledged | Once in 31,328 requests: `get_conversation` had `read_sequence` 6, the reader's unanswered send at 8, `last_sequence` 9 and `unread_count` 3. It joins the conversation cell's newest page with the home cell's read state. |
| One unreachable cell can hold a worker's whole admission window | By reading only. 0.3.0 had forwarding permits for each cell, and a test of that. The windows are now for each class. |

My first bound on `unread_count` permitted only others' messages, and found the first two. The committed bound permits a change
to a group for 10 s, as the guarantees do for other accounts' writes, and an unacknowledged own message. So it no longer detects them. It is still stricter than the
bound that it replaces, which permitted any record for any time before the final read.

### Changed checks

| Change | Verdict |
|---|---|
| The upgrade's comparison of reads | **Weaker, and restored.** Any lower `unread_count`, even 0, any extra row of a list by `since`, and any `has_more` or `next_cursor` of that list passed. The count is now exact, only recounted rows may be extra, and old `next_cursor` values are replayed. `removed_post_ids` and the cursors' encoding have no old value to compare with. |
| `check_rows` | **Weaker, and tightened;** see above. |
| 7531b1d: the election under a CPU shortage of 100 ms may be 1,500 ms late, not 900 ms | **A raised limit,** in a commit about streams. Over 40 start times, the election took 2,200-2,450 ms, so the earlier limit of 2,000 ms in all fails each time. The test is stricter than 0.3.0's in its upper bound, and no longer has a lower one, but asserts that the shortage alone causes no election. |
| bb5358e: a throttle ends when its queue has drained | Sound. Seed 1531 failed at the throttled satellite 2.03 s after a throttle to 5,000 bytes a second, whose queue holds up to 2 s. Requests to other satellites keep their limit. Other commits had already changed both seeds' faults, and its parent passes seeds 0-3999, so their passing proves nothing about it. |
| 9e04f36: that extension applies to requests to every satellite | **Wider,** by the queue's drain time of at most 2 s, and only after a throttle. It matches the guarantees, under which a throttled holder's cells may give retry signals. I did not reproduce a seed that needs it. |
| The simulator's allowance of 4 s after congestion is gone | Stricter. |
| `pending_calls` tests became `calls` tests | As strict for outcomes, with more cases, but on the state machine instead of a whole core. **No replacement** for `unanswered_sign_ins_at_their_limit_are_refused_as_unavailable`. A late answer no longer prolongs the interval; a slow owner or local congestion does, and both are tested. |
| The old admission and congestion tests | Replaced with their design, except `unreachable_cell_exhausts_only_its_own_permits_and_reads_first`; see above. |
| `list_and_stream_pass_over_a_lost_account_and_group` | **Weaker, with a weaker promise.** It opens the lost group first, and takes the peer from `get_conversation`. After a forced recovery, a list keeps a lost group and a lost peer's names, as the guarantees now say. |
| The outage probes send texts too long for a preview | Sound: they still reach the `unavailable` rows. The count of 2 after the recovery is the right one. The probe of an old terminal became a check of its refusal. |
| The replication test of the grace period | Stricter. It causes real queueing, asserts no election, and wants the later failover within 750 ms instead of 2,750 ms. |
| The client's batching tests | As strict. They now use admission's refusal, and a new test shows that another refusal causes no batching. |
| `slow_reader_pauses_stream_and_misses_nothing` | As strict. The bound is the documented one in bytes, and the stream must still pause and miss nothing. |
| Late or lost feeds and deliveries | Sound. Every earlier violation is still one, some under P5 instead of P2, and any violation fails a run. The lost kinds are additional. |
| `may_be_sparse` in the history checker | **Weaker.** For an account with 100 or more possibly hidden entries and a full feed, no post is stable in the whole history, so its feed's order is unchecked. The service's model test covers the order of such feeds. |
| `errors.unexpected` fails every run; `all_faults` has four more kinds; `peak` has the default workers | Stricter, stricter, and the product's default. |
| ad85cfe: two isolation tests follow retry signals and permit failovers | **Weaker,** after failures on a starved machine. One now asserts that no output queue overflowed, which was the original fault. A 503 that one account's reads cause for another would pass. I did not run them without the fix. |
| The tests of moved connections, the handshaker, fetch pacing, the run queue and old wire versions | Removed with their code. |

### Runs

| Build | Options | Requests | Faults | Result |
|---|---|--:|--:|---|
| bb5358e | 30 s, from 0.3.0 | 25,704 | 12 | Passed |
| bb5358e | 200 s | 76,026 | 39 | The unread change to a group |
| 6d27b1f | 100 s, from 0.3.0 | 83,068 | 22 | Passed |
| An interim debug build | 60 s | 31,328 | 17 | The unread own message |
| d4e8b9d | 200 s | 77,480 | 35 | Passed |
| 989c5ba, run once | 240 s | 91,543 | 38 | Passed |
| 989c5ba, run once | 80 s, from 0.3.0 | 66,948 | 20 | Passed |

CI's run of the audit on ad85cfe found a violation of P3 that the first five of these missed: a stream showed a message as
deleted, and a list showed its text 13 ms later. 989c5ba fixes it. So a passing run is weak evidence against a race that rare.

## The audit of prolonged read leases

Another model, which wrote none of the system, read the changes from cc52f09 to cf98c06 in replication, previews, the outbox and
calls. It did not read those in the transport, the client, admission or the node's threads. **It found no violation of P1-P6.**

### Promises

Those of the earlier sections still apply, and all their checks ran. The changes put these at risk:

| Promise | Evidence |
|---|---|
| P3: a deposed holder does not read, with any grace period | `--starve`, and seeded runs of the engine with clock rates |
| P1-P4 hold on a machine without CPU time; refusals are retry signals | `--starve` |
| Deleted text never reappears, and lists never go backward | `check_deletions`, `check_rows`, `check_monotonic_positions`. Every conversation of the workload is active enough to defer its previews. |
| Deleted text leaves every cell's state | Reading only |
| No notice is lost | `check_event_streams`, `check_feed_delivery`, `check_reply_lists` |
| P6, and groups return to three voters | The checks after bad disks. The audit's cells are too small for the repair's pacing, which I only read. |

### Review

| Change | Why it is safe |
|---|---|
| Leases of 500 ms + g/3, for a grace period g | The follower binds itself for 700 ms + g/2 and echoes g, so the ratio is at least 1.4; clock rates need 1.33. Both sides only raise an expiry within an epoch, so the order of frames is irrelevant. A restarted replica does not vote, so it needs no waiting time. A transfer uses g = 0. |
| Deferred previews | A list applies the same rule of sequence number and deletion count to them. I suspected that they skip `restrict_to_spans`, but `Topic::Records` goes only to current members, who get the deletion. |
| Settlement after 16 entries; retries with one entry | The settled position still passes only finished rounds whose failures are deferred. A later settlement only repeats notices. |
| Paced repair | Safety has no time limit. But "one fault at a time" now means about 10 s apart for a large cell. The pace also applies to planned handoffs while any peer is unreachable. |

### Findings

85c5b16 fixes the first four.

| Finding | Evidence |
|---|---|
| No replication test protected the new lease arithmetic | A lease of g/2, and a promise that a later heartbeat shortens, each passed all 92 tests. The new test fails for both. |
| guarantees.md had outdated limits | Stale reads after a suspended clock last up to 1.43 s, not 500 ms. A failover is postponed by 2.8 s, not 2.6 s. |
| An intent's validity became `FAILOVER_TIMEOUT` | At 1.5 s it is exactly 3/4 of the collector's interval, and raising that timeout would have broken P3 silently. |
| `Notice::Records`, now the common kind, was not prefetched | Reading; speed only |
| A starved machine completes no sign-in | At a slowdown of 48-133, 31 attempts in a row got a 503 after up to 15 s, while other writes succeeded. Password threads run at niceness 10, which is the likely cause. |
| Seed 0 of `host-overload` fails | 79% of the best goodput, against a limit of 85%. It passed on cc52f09, whose best goodput was half as high. The only seed in `tests/load.rs` is short of packets, not of CPU time. |

### Can the checks find a stale read?

In a copy of the engine's random test, I added clock rates of 1 or 1.33, queue delays of up to 700 ms, latencies of up to 600 ms, and
a check that no two nodes can read at once. It passed 3,000 seeds, and found the two defects above at seeds 18 and 21. It is not committed.

My first `--starve` had only pauses and cutoffs. **A build with leases of 500 ms + 4g passed it,** in 24,440 requests and 54 faults. By reading, a
paused owner receives its successor's frames when it resumes, a cut-off one resigns, and busy terminals have left both. So the final version
pauses an owner during a cutoff, and reads through idle terminals. That build then failed `check_monotonic_positions` 4 times, all in one of 7 such faults.
So real clients detect a gross error, and the margin rests on the engine's tests.

### Runs

All on cf98c06, optimized without LTO, each run once, on cores that other jobs shared. "First" runs had no pause during a cutoff, which counts as two faults.

| Options | Slowdown | Requests | Faults | Result |
|---|--:|--:|--:|---|
| 240 s | | 89,783 | 40 | Passed |
| 80 s, from 0.3.0 | | 64,474 | 19 | Passed |
| First: 180 s, `--starve 0` | 2-5 | 49,699 | 44 | Passed. One core alone hardly prolongs a lease. |
| First: 180 s, `--starve 4` | 10-32 | 22,218 | 54 | Passed |
| First: 180 s, `--starve 10` | 16-42 | 15,523 | 50 | Passed |
| First: 180 s, `--starve 20` | 48-133 | 10,998 | 46 | **Failed:** a sign-in had no result within the driver's 120 s. Without a final read, durability and delivery are unchecked. Order, deletions, leases and monotonic reads had no violation. |
| First: 90 s, `--starve 20` | 41-103 | 5,485 | 26 | Passed, with 40% `overloaded`. It is shorter so that it reaches the final read. |
| 180 s, `--starve 4` | 7-17 | 27,490 | 62 | Passed; 16 pauses during a cutoff |
| 180 s, `--starve 10` | 15-70 | 15,385 | 56 | Passed; 14 pauses during a cutoff |

Two earlier starts crashed in my driver, which had confined the launcher instead of the satellites. The grace period is longest from a slowdown of 39.

### Changed checks

| Change | Verdict |
|---|---|
| `queueing_postpones_a_failover*` | **Weaker, and restored** by 85c5b16. The bound of 500 ms had to go, but its replacement required a fixed 200 ms, while clock rates need a third of the lease. |
| `slow_owner_that_answers_other_calls_gets_the_repeat_alone` | As strict. It counts attempts up to the same time, and the owner now keeps answering, as its name says. A new test covers one that stops. |
| `optional_attempts_leave_tokens_and_both_answers_and_time_earn_them` | **Removed, and not replaced.** The new test of the rewritten budget has no optional attempt, answer or elapsed time. |
| compatibility.rs reads again while a row is `unavailable` | As strict for the data. **Weaker for availability,** after a failure: such rows may last 60 s, and the discarded responses are unchecked. The API permits them. I did not reproduce the stated cause. |
| `Capacity::whole_load` | As strict as at cc52f09. I first judged it weaker: on 2-core hosts it lowers the normal load by 32-59%, and three of six seeds have errors without it. But it is 2,056-2,754 there, and cc52f09's capacity was 2,061-2,537, so the load is the same or higher, and the overload is larger. It equals the goodput in all seven committed seeds. |
| `busiest_satellite.toml` | **Half the load under the same limits,** but the right load: the schedule's computed maximum is 138,348 sessions. Its results are not comparable with earlier ones, and four workers can hardly exceed its 8 cores. I did not run it. |
| `goodput.toml` has the default workers, and a nearer neighbour | The criteria are unchanged. I did not verify that both cells share a worker, on which its isolation criteria depend. |
| The runner's tests of thread splits | As strict. They reach the same final counts, and assert the intermediate one. |
| The comparison's test | Stricter. |
