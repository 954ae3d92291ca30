# A stream that nobody read suppressed a push

api-6, found by a model tester of the HTTP API, and a model that compared the code with outside specifications.

**Symptom.** No push followed a message that arrived just after a stream had closed, before a stream without a cursor opened, or while a client had stopped reading.

**Cause.** Any read of the inbox for a session counted as the device's receipt of all its messages.

**Fix.** A message counts as taken once a later poll's position has passed it, and its stream started before it. That is provisional. A client ends a stream with `ReportCursor`, and the holder makes the unread messages after that cursor pending again. The terminal reports the stream's first cursor if the HTTP connection was reset or timed out. A satellite that loses a client's connection assumes the start of each subscription. Another stream of the session cancels those pushes by its next poll.

Requiring `PUT /positions` as the receipt was rejected: every program that only reads its stream would get a push for each message. Ending each stream after an event, so that `Last-Event-ID` proves the receipt, would cost a connection for each message.

**Still open.** Server-sent events have no acknowledgement. A client whose system takes the bytes looks like a reader until it closes. An orderly close that crosses an event, a cancelled HTTP/2 stream, and a proxy that reads for its client look like a reader's close.

**Cost.** One small frame for each closed stream, sent only to satellites whose TLS handshake names release 7. After a reset, a device gets one push for unread messages that it may have seen. If a handoff falls between a remote stream's event and its next poll, the old holder pushes that message too.

**Tests.** Seen to fail without the fix: `poll_of_a_closed_stream_suppresses_no_push`, `only_a_stream_that_replays_a_message_cancels_its_push` and `stream_that_closes_with_an_unread_event_suppresses_no_push`. `end_of_a_stream_pushes_what_its_reader_lacks` uses the new interface.
