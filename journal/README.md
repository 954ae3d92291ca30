# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the
version of its time, and [the manual](../README.md#documentation) describes today's. [Bugs](bugs/README.md) have their own index.

## Foundations

- [What the design family teaches](research.md)
- [The node core: async handlers without I/O, and routing without a directory](node-core.md)
- [One path for every write](write-pipeline.md)
- [The results of writes are stored for good](stored-results.md)
- [Formats that can change](formats-prepared-for-change.md)
- [The cell's clock](cell-clock.md)
- [Bounded state: what still grew](bounded-state.md)
- [Fewer tuning constants](tuning-constants.md)
- [Ids, numbers and cursors across recoveries and restores](ids-across-recoveries.md)
- [What no design can keep unique](limits-of-unique-ids.md)
- [The arguments that no fix exists, checked once](impossibility-arguments.md)

## Scale and limits

- [Where the time goes](where-the-time-goes.md)
- [The whole peak on many machines](whole-peak.md)
- [The whole peak with divided zones](whole-peak-with-divided-zones.md)
- [Hot satellites with divided zones and short turns](figures-with-divided-zones.md)
- [A generator's stalls](generator-stalls.md)
- [Many machines](many-machines.md)
- [Roofline of the five main operations](roofline.md)
- [Where a busy cluster's CPU time goes](busy-cluster-profile.md)
- [Baseline](baseline.md)
- [The figures of 0.6.0](figures-of-0.6.0.md)
- [Past runs](past-runs.md)

## Orbits and placement

- [The schedule: owners in closed form](schedule.md)
- [Halving the busiest satellite's load](load-spreading.md)
- [Hand off to every satellite, or to every second](handoff-stride.md)
- [Link emulation](link-emulation.md)
- [City gateways](city-gateways.md)
- [Retiring satellites: a slot table without consensus](slot-table.md)
- [Cells among slots that stay vacant](cells-among-vacant-slots.md)
- [Displaced owners](displaced-owners.md)
- [Divided zones](divided-zones.md)
- [Threads before a handoff](threads-before-a-handoff.md)

## Replication and failover

- [The replication core](replication-core.md)
- [Handoff latency under load](handoff-latency.md)
- [How a client leaves a failed satellite](client-failover.md)
- [The longest failover stalls](failover-stalls.md)
- [The tail of failover stalls](failover-tail.md)
- [Losing a busy host](host-failover.md)
- [A starved holder looked dead](liveness-probes.md)
- [A copy of every cell outside its plane](standby-copies.md)
- [Directory shards never replaced a voter](directory-healing.md)
- [Three old disks gave a stranger a lost account](cell-progress-in-the-directory.md)
- [Forced recovery: never issue a lost number again](forced-recovery.md)
- [A plane's recovery announced itself in one burst](paced-announcements.md)
- [Invariants of replication in release builds](release-assertions.md)

## Storage

- [One write-ahead log per satellite, with checkpoints inside it](write-ahead-log.md)
- [A log without padding](unpadded-log.md)
- [Copy-on-write checkpoints](copy-on-write-checkpoints.md)
- [Loading a checkpoint in half the time](checkpoint-load-time.md)
- [What a commit and an account cost on disk](disk-cost.md)
- [Failed syncs, unreadable files, and the archive's own journal](failed-syncs.md)
- [The archive](archive.md)
- [Archive partitions replace their holders](archive-holders-heal.md)
- [Other settings for the archive's compaction gain little](archive-compaction-settings.md)
- [Files follow the archive's partitions](files-follow-the-archive.md)
- [A time limit for deleted text](deleted-text.md)

## Conversations

- [The send path](send-path.md)
- [One commit on the path of a send](send-intents.md)
- [The outbox](outbox.md)
- [Inboxes and event streams](inbox-and-events.md)
- [Conversation lists without calls](conversation-previews.md)
- [A terminal's link has one scheduler](link-scheduler.md)
- [The link's first window makes writes late in a mass reconnect](first-window-of-the-link.md)
- [An event stream stopped at 4.5 MB a second](stream-flow-control.md)
- [Edits, reactions and shared positions](edits-reactions-and-positions.md)
- [Web Push](web-push.md)
- [Requests that need several long routes](far-requests.md)
- [Reads while another cell is unreachable](unreachable-cells.md)

## Feeds

- [Feeds: expand on arrival, in about one byte an entry](feed-design.md)
- [The feed path](feed-path.md)
- [Removals in a feed refresh](feed-removals.md)
- [The post cache: per worker, keyed by revision](post-cache.md)
- [A feed after a flood](evicted-posts.md)
- [Fan-out to five million followers](far-fanout.md)
- [An aggregator for post notices](notice-aggregator.md)
- [The tail of a first load](first-load.md)
- [Likes: gathered in the liker's cell, and counted in cached bodies](likes-and-counts.md)
- [Counts that never go backward](counts-that-never-go-backward.md)

## Accounts and safety

- [Accounts, passwords and sessions](accounts.md)
- [Deleting an account](account-deletion.md)
- [Account recovery](account-recovery.md)
- [Ending harassment with a block](blocks-and-requests.md)
- [Reports and export](reports-and-export.md)
- [Offline accounts travel with their cell](offline-accounts.md)

## Overload

- [One design for calls, deadlines and overload](calls-and-overload.md)
- [Repeats only on evidence of loss](evidence-of-loss.md)
- [The return of a busy cell's owner](owners-return.md)
- [Overload control](overload-control.md)
- [Tuning admission in the load simulator](admission.md)
- [Short turns](short-turns.md)
- [Isolating accounts on a shared connection](account-isolation.md)
- [Charging costly work to its account](costly-work.md)
- [The excess of an overload stays in the client](client-credit.md)
- [A starved owner kept its leases](starved-owner.md)
- [The client's side of a satellite, and the reads of a hot cell](hot-cell.md)
- [A machine without idle cores](slowdown.md)
- [When a whole machine is saturated](saturated-machines.md)
- [The work that a shortage of CPU time creates](work-that-a-shortage-creates.md)
- [Light satellites sleep on a saturated machine](sleeping-light-satellites.md)
- [The 2 s and 10 s limits are missed](missed-time-limits.md)
- [State without a limit](limits-that-others-exhaust.md)

## CPU time

- [The first changes for cost, measured together](first-cost-round.md)
- [The second changes for cost, and two defaults](second-cost-round.md)
- [Why a fleet costs more than 0.5.0, and what limits it](third-cost-round.md)
- [What doubled a batched send, and how much of it is back](cost-of-a-batched-send.md)
- [The cost of a write above replication](cost-of-a-write.md)
- [What healing, the progress entry and the write pipeline cost](cost-of-healing-and-progress.md)
- [What the fixes of lost data and wrong answers cost](cost-of-the-fixes-after-0.6.0.md)
- [A busy worker under the real mix](busy-worker.md)
- [What four workers cost a light satellite](light-satellites.md)
- [One batching delay for each request](one-batching-delay.md)
- [Batching on a fleet of lightly loaded satellites](peak-batching.md)
- [Packets between terminals and satellites](client-packets.md)
- [Threads of a satellite](runtime-threads.md)
- [Threads that follow the load](thread-placement.md)
- [Threads that merge by their load, and why a satellite keeps four workers](threads-merge-by-load.md)
- [Terminal threads: more capacity for one cell](terminal-threads.md)
- [Compression in the terminal](terminal-compression.md)
- [TLS records without rustls's buffers](tls-records.md)
- [A profile-guided build](profile-guided-build.md)

## Memory

- [Memory by part, and the lateness of threads](memory-by-part.md)
- [The memory of a replica](replica-memory.md)
- [A replica in 2.5 KB an account](compact-replicas.md)
- [The memory of light satellites](memory-of-light-satellites.md)
- [What the allocator's memory was](allocator-overhead.md)
- [Huge pages for busy satellites only](huge-pages.md)
- [The program's code in huge pages](code-in-huge-pages.md)

## Operations and clients

- [The launcher: no satellite outlives it](launcher.md)
- [Restoring a backup, and restarting hosts in turn](restore.md)
- [Rolling upgrades](rolling-upgrades.md)
- [The operator's map](operator-map.md)
- [The web client's sessions, offline start and screens](web-client.md)
- [Finding the slow request and the busy account](request-diagnosis.md)
- [A backup of a running cluster](online-backup.md)

## Tests and benchmarks

- [Simulation](simulation.md)
- [A simulator that can collapse](collapse-simulation.md)
- [Faults that take CPU time](cpu-faults.md)
- [The history checker](history-checker.md)
- [Checks that had been loosened](strict-checks.md)
- [The independent audit](audit.md)
- [Closing review](review.md)
- [The checks of release 0.5.0](release-checks.md)
- [The checks of release 0.6.0](checks-of-0.6.0.md)
- [The independent check of release 0.6.0](independent-check.md)
- [Fault runs on real processes](fault-runs.md)
- [Seeds 0-9,999 after healing, retirement and the CPU faults](seeds-after-healing.md)
- [The load generator](load-generator.md)
- [The CPU cost of a generator](generator-cost.md)
- [One reactor for a generator](generator-reactor.md)
- [Preloading offline](offline-preload.md)
- [The time of a benchmark outside its measurement](run-overhead.md)
