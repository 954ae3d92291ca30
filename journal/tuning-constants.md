# Fewer tuning constants

## Problem

Up to 0.3.0, each failure under load was answered with another rule and its constants. The goal was to halve them.
**That goal is missed: they fell by 33%.**

## Counting rule

Take every named `const` in the sources of core, service, node, transport and client, outside test files. It is a tuning
constant unless it is one of these: a format, unit or identifier; part of the emulation or of a test; a threshold or bound
of an operator's interface; a check of input, or a buffer's initial size. Bounds on queues and memory count, and so do constants derived from others.
An earlier estimate of "about 190" for 0.3.0 came with no list; this rule finds 251.

| Tuning constants | 0.3.0 (48f0a77) | After the new calls and admission (cc52f09) | Now (dce4e29) |
|---|--:|--:|--:|
| client | 32 | 34 | 34 |
| core | 65 | 30 | 34 |
| node | 17 | 11 | 11 |
| service | 103 | 99 | 57 |
| transport | 34 | 31 | 31 |
| **All** | **251** | **205** | **167** |
| Other constants | 61 | 68 | 67 |

The rule misses unnamed numbers. The largest group is admission's table of classes, which has 15 and did not exist in 0.3.0.

## What replaced the service's constants

| Mechanism | Its constants | Replaced |
|---|---|---|
| A step: 128 items or 128 KiB, paced over its job's duration and admitted as background work | 3 | 21: the sizes, intervals and concurrency limits of committing notices, expansions, reply links, erasures, warming, waking streams, catching up, attachments, calls, scrubbing, repair replies and evictions |
| One relay worker on each satellite, with timeouts that add one interval for each stage | | 5: two phases and three timeouts. Late forwarding uses that timeout too (1). |
| Retries probe with one entry, and then send a full round | | 6: three for windows, two for backoff, and the size of a settlement |
| A settlement after 16 entries, a failure or a deletion, and in the one flush before a handoff | 1 | 4 |
| One bound for the outbox's buffers; one duration of a failover | 2 | 4 |
| The archive's waits follow from its routes, and repairs are admitted like prefetches | | 3 |
| A full batch is always due; inspections, probes and cache renewal follow the expiry tick; a table is pruned when it is full | | 5 |

Deferred previews added one. Sharing a constant is weaker than needing none, and the fifth row is no more than that.

Three builds ran at the same time on shared cores: `peak.toml` at scale 0.0005 for 80 s, on 32 satellites with four workers and 80 s leases.
It is one run, without errors, and the changes of the last column were measured only together.

| | cc52f09 | Deferred previews and new priorities | And these mechanisms |
|---|--:|--:|--:|
| Calls an operation | 0.745 | 0.764 | 0.630 |
| Tasks an operation | 2.18 | 2.21 | 1.83 |
| Proposals | 165,100 | 164,700 | 149,100 |
| CPU seconds | 133.4 | 134.1 | 131.7 |
| Feed lag p99, ms | 694 | 694 | 694 |

So a sixth of the calls and tasks were worth under 2% of the CPU time: they were local, and needed no frame. The steps' effect on tail latency,
as in `far_fanout.toml`, is not measured. Of six seeds in each of five load scenarios, cc52f09 passed all, and the new build answered one write 7 ms late.

## What failed, and what I rejected

- **Settling by count alone** broke two tests. An unsettled deletion makes other cells remember each later one, and an unsettled reply makes its
  retry search an archive. Those two topics now settle at once.
- **Admitting each step of received notices as background work** was on main for 45 minutes. In a `handoff_sweep.toml` run that collapsed on a starved machine,
  a worker started 5 steps a second with 310 waiting, and 2.4 of 8.7 million notices failed. That queue was empty when the errors began, but a call whose steps wait
  times out and is sent again whole. Those steps now wait only for their time. I did not repeat the run.
- **A window of unfinished steps** in place of intervals would need no clock. By reasoning, one cell without a quorum would fill it and stop all
  others, and a slow disk would cut the rate below the load.
- **The call budget for outbox retries** earns 50 tokens a second, and a dead satellite can leave 500,000 pairs of cells with a backlog.
- **One stream for each pair of satellites** needs a gateway worker on the sender too. At scale 0.1, I estimate that it saves 13,000 of 73,000 calls a second and
  no frame, since a peer's workers already share one, and that it gives one worker a 25 ms turn at the whole peak. Not built.
- **Sending a sender's own notice with the bulk notices** would remove a third of the message notices from the 50 ms tick. I built it, and two tests failed: my own, and an
  existing one whose event stream delivered nothing after a period of loss. I expected 1-2% of the CPU time, so I dropped it without a diagnosis.

What remains in the service is mostly policy with its own reason: when to archive, how long a poll lasts, and how much one account may have in flight.
The client and the transport were not reworked.

## 0.3.0

```
client/client: MAX_PENDING_REQUESTS MAX_BUFFERED_BATCHES DEFAULT_TIMEOUT
client/dispatcher/backoff: MIN_BACKOFF MAX_BACKOFF TOKENS_PER_RETRY MAX_RETRY_BURST BUDGET_RESET_DELAY BATCHING_TIME_PER_REFUSAL MAX_BATCHING_TIME BATCHING_INTERVAL_COUNT
client/dispatcher: MIN_SCAN_INTERVAL RECONNECT_DELAY
client/dispatcher/pool: CONNECT_TIMEOUT ACTIVE_PING_INTERVAL IDLE_PING_INTERVAL PING_TIMEOUT UNUSED_TIMEOUT STALL_THRESHOLD
client/dispatcher/request: HEDGE_DELAY PROBE_TIMEOUT PROBE_THRESHOLD SECOND_HEDGE_DELAY PASSWORD_HEDGE_DELAY HEDGE_POLL_INTERVAL OVERLOADED_RESPONSE_TIME OVERLOADED_RETRY_PERIOD
client/dispatcher/requests: MAX_HEDGED_REQUESTS
client/dispatcher/router: MAX_ALTERNATIVES MAX_PROBE_INTERVAL
client/dispatcher/streams: CONFIRMATION_TIMEOUT READER_POLL_INTERVAL
core/admission: MAX_OUTBOX_LENGTH MAX_FORWARDED_REQUEST_COUNT MAX_HANDLER_STARTS_PER_TURN MAX_DEFERRED_TURN_COUNT MAX_FORWARDED_CELL_COUNT REFUSAL_RETRY_DELAY
core/backup_calls: MIN_ROUTE_DELAY
core/callee: MAX_DEFERRED_HANDLER_TIME
core/caller: REFUSAL_BACKOFF_STEP
core/clients: REQUEST_TIMEOUT MIN_REMAINING_TIME PASSWORD_REQUEST_TIMEOUT
core/congestion: MAX_BACKLOG MAX_TRANSIENT_BACKLOG MAX_FAILOVER_BACKLOG FAILOVER_DURATION MAX_STAGING_QUEUE_DELAY MAX_STAGING_POSTPONEMENT BACKLOG_PERSISTENCE QUEUE_DELAY_PERSISTENCE EPISODE_GAP GRACE_THRESHOLD GRACE_FACTOR NETWORK_GRACE_FACTOR TRANSIENT_GRACE_THRESHOLD NETWORK_GRACE_PERSISTENCE NETWORK_GRACE_DECAY_FACTOR MAX_GRACE_PERIOD ENGINE_REPORT_INTERVAL SHEDDING_DELAYS ROUND_TRIP_WORK_MS QUEUE_DELAY_LIFETIME
core/creation: CREATION_TIMEOUT ATTEMPT_DURATION CLAIM_RETRY_DELAY SUPERSEDED_CHECK_INTERVAL
core/directory/state: CHUNK_ENTRY_COUNT
core/jobs: MAX_PASSWORD_HASH_COUNT FULL_POOL_RETRY_DELAY
core/leases: MAX_WATCHERS_PER_LEASE
core/node: CLOCK_STEP_THRESHOLD
core/outgoing: FRAME_TARGET_BYTES MIN_DEFERRAL MAX_DEFERRAL
core/peers: UNRESPONSIVE_DURATION RECENT_PEER_DURATION ANSWER_DELAY_LIFETIME
core/placement: READINESS_POLL_INTERVAL LARGE_CELL_ACCOUNT_COUNT
core/proposals: FULL_ROUND_BYTES BACKGROUND_IDLE_INTERVAL EARLIEST_ROUND_PERCENT LATEST_ROUND_PERCENT
core/remote_call: ATTEMPT_MARGIN DELAY_MARGIN_FACTOR MAX_ATTEMPT_MARGIN ROUTE_REPAIR_DELAY HOP_LIMIT
core/resend_budget: MAX_TOKEN_COUNT TOKEN_INTERVAL ANSWERS_PER_TOKEN
core/router: MAX_ENTRY_COUNT CONNECTION_LEAD SILENCE_DURATION GUESS_ORDER
node/event_loop: MAX_OFFERED_MESSAGE_COUNT
node/jobs: BACKGROUND_NICENESS MAX_PASSWORD_HASH_THREAD_COUNT ARCHIVE_THREAD_COUNT IDLE_TIMEOUT
node/pacer: BURST_POLL_COUNT
node/run_queue: SAMPLE_INTERVAL AVERAGING_TIME MIN_RUNNING_SHARE
node/sockets: BURST_SOCKET_COUNT BURST_DURATION
node/terminal_threads: THREAD_COUNT READS_PER_HANDSHAKE
node/terminal_threads/read_load: BUSY_READ_COUNT LOAD_WINDOW
node/worker: CONNECT_PACING_THRESHOLD CONNECT_INTERVAL_FACTOR
service/accounts/rate_limiter: MIN_PRUNE_THRESHOLD
service/archive/archiver: TICK_INTERVAL MAX_INSPECTION_INTERVAL_TICKS INSPECTIONS_PER_AUDIT MAX_RUNNERS SPACING_PER_ACCOUNT MAX_SPACING AUTHORS_PER_EVICTION BATCH_BYTES_PER_ACCOUNT MIN_DUE_BYTES MAX_DUE_BYTES MAX_TAIL_BYTES THIRD_COPY_TIMEOUT COMPLETION_POLL_INTERVAL
service/archive/calls: BACKGROUND_OPTIONS REPAIR_REPLY_BYTES
service/archive/holder: SCRUB_BYTES
service/archive/prefetch: MAX_SERIAL_DELAY MAX_QUEUE_DELAY
service/archive/reader: MAX_RECORDS_PER_CALL HEDGE_MARGIN HEDGED_READ_DURATION QUEUE_DELAY_FACTOR QUERY_TIMEOUT SHORT_REPAIR_DURATION
service/archive/repair: MAX_CONCURRENT_REPAIRS
service/calls: ARCHIVE_ROUND_TRIP
service/dispatch: IMPORT_OPTIONS
service/messaging/change_archive: SAMPLE_COUNT
service/messaging/event_batch: MAX_BATCH_POSITIONS
service/messaging/events: MIN_POLL_DURATION MAX_POLL_DURATION POLL_TIMEOUT_MARGIN POLL_EXPIRY_INTERVAL CATCH_UP_TIME_PER_BYTE
service/messaging/intents: INTENT_VALIDITY COLLECTION_INTERVAL
service/messaging/messages: LOCAL_DISTANCE_KM
service/messaging/notices: MAX_ATTACHMENT_BYTES
service/messaging/record_cache: GENERATION_BYTES
service/messaging/waiters: WAKE_BATCH_SIZE WAKE_INTERVAL
service/outbox/batches: MAX_CALL_BYTES
service/outbox: SETTLEMENT_CHECK_INTERVAL
service/outbox/pump: MAX_IN_FLIGHT_BYTES
service/outbox/receiver: RELAY_PHASE COMMIT_PHASE MAX_BUFFER_BYTES MAX_NOTICES_PER_COMMAND STEP_INTERVAL MAX_STEP_COUNT MIN_STEP_COST COMMAND_COST CELL_TIMEOUT COMMIT_NOW_OPTIONS COMMIT_ON_TICK_OPTIONS RELAY_OPTIONS
service/outbox/source: MAX_ROUND_ENTRIES MAX_SETTLE_ITEMS MIN_RETRY_WINDOW MAX_RETRY_WINDOW RETRY_WINDOW_GROWTH MIN_BACKOFF MAX_BACKOFF MAX_UNSETTLED_ENTRIES SETTLE_INTERVAL EARLY_SETTLE_ENTRIES
service/outbox/ticker: INTERACTIVE_INTERVAL BULK_INTERVAL
service/publishing/cache: SEGMENT_BYTES SHARD_COUNT RENEWAL_AGE_TICKS EXPIRY_AGE_TICKS
service/publishing/fetch_pacer: PACING_DURATION MAX_PACING_DURATION BATCH_INTERVAL MIN_BATCH_POST_COUNT MAX_BATCH_POST_COUNT BATCH_GROWTH_POST_COUNT TARGET_QUEUE_DELAY PREFETCH_DELAYS_MS MAX_WAITER_COUNT
service/publishing/lists: MAX_SCAN_ROUNDS
service/publishing/notices: MAX_ATTACHMENT_BYTES
service/publishing/pending: STEP_FOLLOWER_COUNT STEP_INTERVAL EXPANSION_DURATION FULL_DURATION_STEP_COUNT MAX_CONCURRENT_STEPS MAX_CONCURRENT_EXPANSIONS MAX_CONCURRENT_REPLY_LINKS SCAN_INTERVAL RETRY_INTERVAL
service/publishing/readers: ACTIVITY_S
service/publishing/relations: FOLLOWER_COUNT_TIMEOUT
service/publishing/warming: MAX_BATCH_READERS MAX_BATCH_BYTES LATE_FORWARDING_DURATION RETRY_DELAY
service/reachability: FAILOVER_TIMEOUT MAX_PROBE_COUNT
service/reply_lists: SCAN_RECORD_COUNT
service/service: EXPIRY_INTERVAL
transport/ground/connection: MAX_QUEUED_BYTES MAX_BATCH_BYTES
transport/handshake: HANDSHAKE_TIMEOUT
transport/satellite/admission: MAX_TERMINAL_DESCRIPTOR_PERCENT
transport/satellite/endpoint/fair_queue: MAX_RETAINED_QUEUE_COUNT
transport/satellite/endpoint/lifecycle: IDLE_INTERVAL MAX_IDLE_INTERVAL_COUNT
transport/satellite/endpoint/receive: PEER_BUDGET CLIENT_BUDGET HANDSHAKE_BUDGET READ_COST_BYTES HANDSHAKE_READ_COST_BYTES OVERDUE_INPUT_DELAY OVERDUE_COST_DIVISOR
transport/satellite/endpoint/send: MAX_CLIENT_OUTPUT_BYTES MAX_BLOCKED_BYTES PEER_WRITE_BYTES EARLY_WRITE_THRESHOLD_BYTES
transport/satellite/fragment: MAX_QUEUED_BYTES_PER_PRIORITY
transport/satellite/listener: LISTEN_BACKLOG MAX_SOCKETS_PER_CALL MAX_DESCRIPTOR_USAGE_PERCENT ACCEPT_RETRY_INTERVAL
transport/satellite/network: TCP_USER_TIMEOUT TCP_KEEPALIVE MAX_UNSENT_KERNEL_BYTES CONGESTION_CONTROL MAX_DESCRIPTOR_COUNT
transport/satellite/peer: MIN_BACKOFF MAX_BACKOFF
transport/satellite/poller: MAX_EVENTS_PER_WAIT
transport/satellite/resolver: REFRESH_INTERVAL RETRY_INTERVAL
transport/satellite/stream: MAX_WRITE_BYTES

Not counted
format or unit: MAX_FRAME_OVERHEAD_BYTES NEVER DETAIL ACTIVATE_COMMAND NOT_POISONED NOT_POISONED STAT_BLOCK_BYTES ARCHIVE_DIRECTORY WINDOW_RECORD_COUNT PERIOD_MS MAX_TIMELY_OFFSET_MS FORMAT_VERSION REGION_MASK UNRESOLVED_POSITION POSITION_BITS DISTANCE_BITS MAX_DISTANCE MAX_DEFERRED_CELLS ENTRY_OVERHEAD_BYTES CERTIFICATE_TAG PRIVATE_KEY_TAG ID_KEY_TAG ALL LENGTH_BYTES MAX_RECORD_BYTES MAX_RECORD_OVERHEAD_BYTES PRIORITY_COUNT MAX_HEADER_BYTES MAX_DATA_BYTES MAX_FRAGMENT_BYTES LISTENER_TOKEN WAKE_TOKEN NOT_POISONED
emulation or test: GROUP MESSAGE MESSAGE_BYTES STAGING_LEAD MAX_FAULT_MS TICK_US ROUTE_UPDATES_PER_TENURE MAX_BYTES_PER_PRIORITY MAX_QUEUEING_DELAY CLOCK_DRIFT_DIVISOR DELAY_US HANDSHAKE_ROUND_TRIP_COUNT PACKET_BYTES MINIMUM_RETRANSMISSION_TIMEOUT MEAN_TIMER_ROUNDING RANGE_UPDATE_INTERVAL PEER
operator: MAX_RETAINED_CHANGES LATE_HANDOFF_DELAY MAX_PENDING_REQUEST_COUNT TIMEOUT MAX_EVENT_COUNT SLOW_TURN_DURATION
input or allocation: MAX_READER_INDEX TYPICAL_FRAME_BYTES MIN_READ_BYTES MAX_HELLO_BYTES READ_BYTES
```

## Now

```
client/client: MAX_PENDING_REQUESTS MAX_PENDING_BYTES MAX_UNCOUNTED_BYTES DEFAULT_TIMEOUT
client/dispatcher/backoff: MIN_BACKOFF MAX_BACKOFF TOKENS_PER_RETRY MAX_RETRY_BURST BUDGET_RESET_DELAY MAX_BATCHING_TIME BATCHING_INTERVAL_COUNT
client/dispatcher: MIN_SCAN_INTERVAL RECONNECT_DELAY
client/dispatcher/pool: CONNECT_TIMEOUT ACTIVE_PING_INTERVAL IDLE_PING_INTERVAL PING_TIMEOUT UNUSED_TIMEOUT STALL_THRESHOLD
client/dispatcher/request: HEDGE_DELAY PROBE_TIMEOUT PROBE_THRESHOLD SECOND_HEDGE_DELAY PASSWORD_HEDGE_DELAY HEDGE_POLL_INTERVAL OVERLOADED_RESPONSE_TIME OVERLOADED_RETRY_PERIOD
client/dispatcher/requests: MAX_HEDGED_REQUESTS
client/dispatcher/router: MAX_ALTERNATIVES MAX_PROBE_INTERVAL
client/dispatcher/streams: CONFIRMATION_TIMEOUT FAILOVER_DELAYS READER_POLL_INTERVAL
client/event_buffer: MAX_BUFFERED_BYTES
core/admission: MAX_STANDING_DELAY BURST_DURATION TARGET_LAG MAX_QUEUE_LENGTH
core/calls/budget: MAX_TOKEN_COUNT TOKEN_INTERVAL ANSWERS_PER_TOKEN MIN_WORK_SHARE
core/calls: ATTEMPT_MARGIN MISROUTE_BACKOFF_STEP HOP_LIMIT
core/calls/peers: UNRESPONSIVE_DURATION RECENT_PEER_DURATION
core/calls/router: MAX_ENTRY_COUNT CONNECTION_LEAD SILENCE_DURATION GUESS_ORDER
core/clients: PASSWORD_REQUEST_TIMEOUT
core/creation: CREATION_TIMEOUT
core/directory/state: CHUNK_ENTRY_COUNT
core/groups: MAX_OUTBOX_LENGTH
core/jobs: MAX_JOB_COUNT
core/leases: MAX_WATCHERS_PER_LEASE
core/node: CLOCK_STEP_THRESHOLD
core/outgoing: FRAME_TARGET_BYTES MAX_DEFERRAL
core/placement: READINESS_POLL_INTERVAL
core/proposals: FULL_ROUND_BYTES BACKGROUND_IDLE_INTERVAL EARLIEST_ROUND_PERCENT LATEST_ROUND_PERCENT
core/slowdown: SAMPLE_INTERVAL MIN_RUNNING_SHARE MAX_NORMAL_FACTOR
node/jobs: BACKGROUND_NICENESS MAX_PASSWORD_HASH_THREAD_COUNT ARCHIVE_THREAD_COUNT IDLE_TIMEOUT
node/mailbox: MAX_OFFERED_MESSAGE_COUNT
node/pacer: BURST_POLL_COUNT
node/runner: MAX_PASS_COUNT
node/runner/utilization: MAX_UTILIZATION MAX_EXCESS_CPU_TIME MERGE_INTERVAL
node/terminals: SHARD_COUNT
service/accounts/deletion: MAX_PENDING_ERASURES
service/archive/archiver: TICK_INTERVAL INSPECTIONS_PER_AUDIT MAX_RUNNERS BATCH_BYTES_PER_ACCOUNT MIN_DUE_BYTES MAX_TAIL_BYTES
service/archive/calls: BACKGROUND_OPTIONS
service/archive/prefetch: MAX_SERIAL_DELAY
service/archive/reader: MAX_RECORDS_PER_CALL HEDGE_MARGIN HEDGED_READ_DURATION QUERY_TIMEOUT
service/calls: ARCHIVE_ROUND_TRIP
service/clock: MAX_LAG
service/dispatch: IMPORT_OPTIONS
service/handoff_flush: HANDOFF_LEAD
service/host: REQUEST_TIMEOUT RETRY_DELAY
service/messaging/change_archive: SAMPLE_COUNT
service/messaging/deferred_previews: MAX_IMMEDIATE_COUNT
service/messaging/event_batch: MAX_BATCH_POSITIONS MAX_BATCH_BYTES
service/messaging/events: MIN_POLL_DURATION MAX_POLL_DURATION POLL_TIMEOUT_MARGIN POLL_EXPIRY_INTERVAL LIVE_BATCH_LENGTH
service/messaging/intents: COLLECTION_INTERVAL
service/messaging/messages: LOCAL_DISTANCE_KM
service/messaging/record_cache: GENERATION_BYTES
service/outbox: MAX_BUFFERED_BYTES
service/outbox/receiver: CELL_TIMEOUT
service/outbox/source: MAX_ROUND_ENTRIES SETTLE_ENTRY_COUNT
service/outbox/ticker: INTERACTIVE_INTERVAL BULK_INTERVAL
service/publishing/cache: SEGMENT_BYTES SHARD_COUNT EXPIRY_AGE_TICKS
service/publishing/lists: MAX_SCAN_ROUNDS
service/publishing/pending: EXPANSION_DURATION
service/publishing/readers: ACTIVITY_S
service/publishing/relations: FOLLOWER_COUNT_TIMEOUT
service/reachability: FAILOVER_TIMEOUT
service/reply_lists: SCAN_RECORD_COUNT
service/reply_window: MAX_RESERVED_BYTES WINDOW_BYTES MAX_CONNECTION_BYTES SEGMENT_BYTES MAX_UNCOUNTED_BYTES MAX_WAITING_READS MAX_WAIT
service/service: EXPIRY_INTERVAL
service/steps: STEP_ITEM_COUNT STEP_BYTES STEP_INTERVAL
transport/ground/connection: MAX_QUEUED_BYTES MAX_BATCH_BYTES
transport/handshake: HANDSHAKE_TIMEOUT
transport/resolver: REFRESH_INTERVAL RETRY_INTERVAL
transport/satellite/admission: MAX_TERMINAL_DESCRIPTOR_PERCENT
transport/satellite/endpoint/lifecycle: IDLE_INTERVAL MAX_IDLE_INTERVAL_COUNT
transport/satellite/endpoint/receive: PEER_BUDGET CLIENT_BUDGET HANDSHAKE_BUDGET READ_COST_BYTES HANDSHAKE_READ_COST_BYTES
transport/satellite/endpoint/send: MAX_CLIENT_OUTPUT_BYTES MAX_BLOCKED_BYTES PEER_WRITE_BYTES EARLY_WRITE_THRESHOLD_BYTES
transport/satellite/fragment: MAX_QUEUED_BYTES_PER_PRIORITY
transport/satellite/listener: LISTEN_BACKLOG MAX_SOCKETS_PER_CALL MAX_DESCRIPTOR_USAGE_PERCENT ACCEPT_RETRY_INTERVAL
transport/satellite/network: TCP_USER_TIMEOUT TCP_KEEPALIVE MAX_UNSENT_KERNEL_BYTES CONGESTION_CONTROL MAX_DESCRIPTOR_COUNT
transport/satellite/peer: MIN_BACKOFF MAX_BACKOFF
transport/satellite/stream: MAX_WRITE_BYTES
transport/satellite/waiter: MAX_EVENTS_PER_POLL

Not counted
format or unit: MAX_FRAME_OVERHEAD_BYTES NEVER DETAIL ACTIVATE_COMMAND NOT_POISONED NOT_POISONED STAT_BLOCK_BYTES ARCHIVE_DIRECTORY NO_EVENT_LOOP WINDOW_RECORD_COUNT PERIOD_MS MAX_TIMELY_OFFSET_MS FORMAT_VERSION REGION_MASK MIN_BATCH_LENGTH POSITION_BITS DISTANCE_BITS MAX_DISTANCE MAX_DEFERRED_CELLS BOUNDARY_BITS ENTRY_OVERHEAD_BYTES SINCE_BITS DIGEST_MARKER CERTIFICATE_TAG PRIVATE_KEY_TAG ID_KEY_TAG ALL LENGTH_BYTES MAX_RECORD_BYTES MAX_RECORD_OVERHEAD_BYTES PRIORITY_COUNT NOT_POISONED MAX_HEADER_BYTES MAX_DATA_BYTES MAX_FRAGMENT_BYTES LISTENER_TOKEN
emulation or test: GROUP MESSAGE MESSAGE_BYTES STAGING_LEAD MAX_FAULT_MS CONNECTION ACCOUNT OTHER_ACCOUNT TICK_US ROUTE_UPDATES_PER_TENURE MAX_BYTES_PER_PRIORITY MAX_QUEUEING_DELAY CLOCK_DRIFT_DIVISOR DELAY_US HANDSHAKE_ROUND_TRIP_COUNT HOST HOST_ADDRESS PACKET_BYTES MINIMUM_RETRANSMISSION_TIMEOUT MEAN_TIMER_ROUNDING RANGE_UPDATE_INTERVAL PEER
operator: MAX_RETAINED_CHANGES LATE_HANDOFF_DELAY MAX_PENDING_REQUEST_COUNT TIMEOUT MAX_EVENT_COUNT SLOW_TURN_DURATION
input or allocation: MAX_READER_INDEX MIN_READ_BYTES MAX_HELLO_BYTES
```
