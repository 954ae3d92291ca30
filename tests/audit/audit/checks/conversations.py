"""Checks of conversations, against each one's records as they were read back at the end."""

import math
from collections import Counter
from collections.abc import Container, Hashable, Iterator

from ..history import Call, History, Json
from .feeds import compute_feed_deadline
from .observations import (
    RunningMaximum,
    get_deletion_times,
    get_final_records,
    get_record_id,
    group_values,
    list_observations,
)

Member = tuple[str, str]
"""An account id and a conversation id."""

MEMBERSHIP_KINDS = {"add_member": "member_added", "remove_member": "member_removed"}


def get_final_messages(history: History) -> dict[str, list[Json]]:
    messages = [record for record in get_final_records(history).values() if "sequence" in record]
    messages.sort(key=lambda message: message["sequence"])
    return group_values((message["conversation_id"], message) for message in messages)


def get_visible_messages(history: History) -> dict[Member, list[Json]]:
    """Returns what each member may read: the records from joining to leaving, both included."""
    creations = history.list_successes("create_conversation")
    final_messages = get_final_messages(history)
    visible: dict[Member, list[Json]] = {}
    for conversation_id, call in {call.body["conversation_id"]: call for call in creations}.items():
        member_ids = {call.account_id, *call.arguments["member_ids"]}
        visible |= {(member_id, conversation_id): [] for member_id in member_ids}
        for message in final_messages.get(conversation_id, []):
            if message["kind"] == "member_added":
                member_ids.add(message["account_id"])
            for member_id in member_ids:
                visible.setdefault((member_id, conversation_id), []).append(message)
            if message["kind"] == "member_removed":
                member_ids.discard(message["account_id"])
    return visible


def list_sequences(messages: list[Json]) -> list[int]:
    return [message["sequence"] for message in messages]


def check_total_order(history: History) -> Iterator[str]:
    """P2: the numbers have no gap, mean the same to everybody, and follow real time."""
    for conversation_id, messages in get_final_messages(history).items():
        if list_sequences(messages) != list(range(1, len(messages) + 1)):
            yield f"{conversation_id} has a gap"
    identities = {
        (get_record_id(record), (record["sender_id"], record["created_at"]))
        for *_, record in list_observations(history)
        if "sequence" in record
    }
    for record_id, variants in group_values(identities).items():
        if len(variants) > 1:
            yield f"{record_id} names different messages: {variants}"
    sent = RunningMaximum(
        (call.body["conversation_id"], call.end_s, call.body["sequence"])
        for call in history.list_successes("send_message")
    )
    starts = group_values((call.key, call.start_s) for call in history.list_calls("send_message"))
    for call in history.list_successes("send_message"):
        previous = sent.get_value_before(call.body["conversation_id"], min(starts[call.key]))
        if call.body["sequence"] <= previous:
            yield f"{call} got sequence {call.body['sequence']} after {previous} was acknowledged"


def check_message_pages(history: History) -> Iterator[str]:
    """P2, P3: a page is exactly the requested part of a prefix of what its reader may read."""
    visible = {key: list_sequences(value) for key, value in get_visible_messages(history).items()}
    positions = RunningMaximum(list_position_samples(history))
    for call in history.list_successes("list_messages"):
        query, actual = call.arguments, list_sequences(call.body["items"])
        member = call.account_id, query["conversation_id"]
        known = positions.get_value_before((member, "last_sequence"), call.start_s)
        last = max([0 if "cursor" in query else known, *actual])
        last = min(last, query.get("before", last + 1) - 1)
        prefix = [
            value for value in visible.get(member, []) if query.get("after", 0) < value <= last
        ]
        expected = prefix[: query["limit"]] if "after" in query else prefix[-query["limit"] :]
        if actual != expected:
            yield f"{call} returned {actual}, expected {expected}"


def check_memberships(history: History) -> Iterator[str]:
    """Only members send, and each membership change is one record, however often it is retried."""
    final_messages = [message for log in get_final_messages(history).values() for message in log]
    permitted_ids = {
        get_record_id(message)
        for (account_id, _), messages in get_visible_messages(history).items()
        for message in messages
        if message["sender_id"] == account_id
    }
    for record_id in set(map(get_record_id, final_messages)) - permitted_ids:
        yield f"the sender of {record_id} was not a member"
    changes = {call.key: call for call in history.list_successes(*MEMBERSHIP_KINDS)}.values()
    expected = group_values(
        (call.arguments["conversation_id"], MEMBERSHIP_KINDS[call.operation]) for call in changes
    )
    actual = group_values(
        (message["conversation_id"], message["kind"])
        for message in final_messages
        if message["kind"] in MEMBERSHIP_KINDS.values()
    )
    for group_id in expected.keys() | actual.keys():
        if actual[group_id] != expected[group_id]:
            yield f"{group_id} has the changes {actual[group_id]}, expected {expected[group_id]}"


def list_rows(history: History) -> Iterator[tuple[Call, Json]]:
    for call in history.list_successes("list_conversations", "get_conversation"):
        yield from ((call, row) for row in call.body.get("items", [call.body]))


def list_resolved_rows(history: History) -> Iterator[tuple[Call, Json]]:
    return ((call, row) for call, row in list_rows(history) if row["kind"] != "unresolved")


def list_position_samples(history: History) -> Iterator[tuple[Hashable, float, int]]:
    """Lists every `last_sequence` and `read_sequence` that a member has learnt."""
    samples = [
        (account_id, record, end_s, "last_sequence", record["sequence"])
        for account_id, _, end_s, record in list_observations(history)
        if "sequence" in record
    ]
    for call, row in list_resolved_rows(history):
        for name in "last_sequence", "read_sequence":
            samples.append((call.account_id, row, call.end_s, name, row[name]))
    for call in history.list_successes("send_message", "mark_read"):
        fields = call.arguments | call.body
        samples.append((call.account_id, fields, call.end_s, "read_sequence", fields["sequence"]))
    for event in history.events:
        if event.name == "read":
            sequence = event.data["sequence"]
            samples.append((event.account_id, event.data, event.time_s, "read_sequence", sequence))
    for account_id, fields, time_s, name, value in samples:
        yield ((account_id, fields["conversation_id"]), name), time_s, value


def check_monotonic_positions(history: History) -> Iterator[str]:
    """P3: on any device, a list omits no known conversation and lowers none of its numbers."""
    positions = RunningMaximum(list_position_samples(history))
    for call, row in list_resolved_rows(history):
        member = call.account_id, row["conversation_id"]
        for name in "last_sequence", "read_sequence":
            known = positions.get_value_before((member, name), call.start_s)
            if row[name] < known:
                yield f"{call}: {name} of {member[1]} is {row[name]}, after {known}"
    conversation_ids = group_values(iter(get_visible_messages(history)))
    for call in history.list_successes("list_conversations"):
        listed_ids = {row["conversation_id"] for row in call.body["items"]}
        for missing_id in set(conversation_ids[call.account_id]) - listed_ids:
            key = (call.account_id, missing_id), "last_sequence"
            if not call.body["next_cursor"] and positions.get_value_before(key, call.start_s):
                yield f"{call} omits {missing_id}"


class UnreadCounts:
    def __init__(self, history: History):
        self.visible_messages = get_visible_messages(history)
        self.deletion_times = get_deletion_times(history)
        self.upgrade_time_s = history.upgrade_time_s
        tombstones = [
            (it.account_id, get_record_id(it.record), it.end_s)
            for it in list_observations(history)
            if it.record.get("kind") == "deleted"
        ]
        tombstones += [
            (call.account_id, get_record_id(call.arguments), call.end_s)
            for call in history.list_successes("delete_message")
        ]
        self.seen_deletions = RunningMaximum(
            ((account_id, record_id), time_s, 1) for account_id, record_id, time_s in tombstones
        )
        # From these times, a deletion must count as unread for nobody.
        self.deadlines = {
            record_id: compute_feed_deadline(history, min(values))
            for record_id, values in group_values(it[1:] for it in tombstones).items()
        }

    def list_message_ids(
        self, call: Call, row: Json, omitted_ids: Container[str] = ()
    ) -> list[str]:
        """Lists the visible messages after the read position, deleted or not, of other senders
        than the reader and `omitted_ids`."""
        return [
            get_record_id(record)
            for record in self.visible_messages.get((call.account_id, row["conversation_id"]), [])
            if row["read_sequence"] < record["sequence"] <= row["last_sequence"]
            and record["kind"] in ("text", "deleted")
            and record["sender_id"] != call.account_id
            and record["sender_id"] not in omitted_ids
        ]

    def is_earlier_release(self, call: Call) -> bool:
        """Earlier releases could count any record."""
        return call.start_s < self.upgrade_time_s

    def bound_count(self, call: Call, row: Json) -> range:
        """Only a deletion that the reader has not seen can still count, and not in a final read."""
        live_count, max_final_count = (
            sum(
                call.end_s < self.deletion_times[it]
                for it in self.list_message_ids(call, row, row.get(name, ()))
            )
            for name in ("possibly_withheld_ids", "withheld_ids")
        )
        if call.is_final:
            return range(live_count, max_final_count + 1)
        # A withheld message can count while its group's cell is unreachable.
        message_ids = self.list_message_ids(call, row)
        if self.is_earlier_release(call):
            return range(live_count, row["last_sequence"] - row["read_sequence"] + 1)
        seen_count = sum(
            self.seen_deletions.get_value_before((call.account_id, it), call.start_s)
            for it in message_ids
        )
        return range(live_count, len(message_ids) - seen_count + 1)


def check_rows(history: History) -> Iterator[str]:
    """A conversation's numbers agree with each other and, if it is available, its last message."""
    unread_counts = UnreadCounts(history)
    for call, row in list_resolved_rows(history):
        message_sequence = (row["last_message"] or {}).get("sequence", 0)
        expected = 0 if row["kind"] == "unavailable" else row["last_sequence"]
        counts = unread_counts.bound_count(call, row)
        if message_sequence != expected or row["unread_count"] not in counts:
            yield f"{call} has the inconsistent row {row}; permitted unread counts: {counts}"


def check_unread_lag(history: History) -> Iterator[str]:
    """A deleted message counts as unread for at most 10 s."""
    counts = UnreadCounts(history)
    for call, row in list_resolved_rows(history):
        record_ids = counts.list_message_ids(call, row)
        limit = sum(call.start_s < counts.deadlines.get(it, math.inf) for it in record_ids)
        if row["unread_count"] > limit and not counts.is_earlier_release(call):
            yield f"{call} has the row {row}, expected at most {limit} unread messages"


def check_unresolved_rows(history: History) -> Iterator[str]:
    """Only a list with `allow_unresolved=true` has an `unresolved` row, which has no numbers."""
    for call, row in list_rows(history):
        numbers = {row[name] for name in ("last_sequence", "read_sequence", "unread_count")}
        is_allowed = call.arguments.get("allow_unresolved") == "true"
        if row["kind"] == "unresolved" and not (is_allowed and numbers == {None}):
            yield f"{call} has the unresolved row {row}"


def check_deletion_events(history: History) -> Iterator[str]:
    """A stream announces a deletion at most once, and only that of a message that it may read.

    Versions up to 0.2.0 could repeat one.
    """
    deletion_times = get_deletion_times(history)
    visible_ids = {
        (account_id, get_record_id(message))
        for (account_id, _), messages in get_visible_messages(history).items()
        for message in messages
    }
    counts = Counter(
        (event.account_id, event.session_id, get_record_id(event.data | {"sequence": sequence}))
        for event in history.events
        if (sequence := event.data.get("deleted_sequence"))
    )
    for (account_id, session_id, record_id), count in counts.items():
        if count > 1 and deletion_times[record_id] > history.upgrade_time_s:
            yield f"session {session_id} received the deletion of {record_id} {count} times"
        if (account_id, record_id) not in visible_ids:
            yield f"session {session_id} received the deletion of {record_id}, which it cannot read"


def check_event_streams(history: History) -> Iterator[str]:
    """P2: across resumptions, a stream has every visible record once, in order, and each deletion.

    Streams of sessions that are never revoked start before the first conversation.
    """
    revoked_ids = {call.arguments["session_id"] for call in history.list_calls("revoke_session")}
    events = [event for event in history.events if event.session_id not in revoked_ids]
    for event in events:
        if event.name == "error" and event.data["status"] != 503:
            yield f"the stream of session {event.session_id} failed: {event.data}"
    session_ids = group_values({(event.account_id, event.session_id) for event in events})
    streams = group_values(
        ((event.session_id, event.data.get("conversation_id"), event.name), event.data)
        for event in events
    )
    for (account_id, conversation_id), messages in get_visible_messages(history).items():
        expected = list_sequences(messages)
        deleted = {message["sequence"] for message in messages if message["kind"] == "deleted"}
        for session_id in session_ids[account_id]:
            name = f"the stream of {conversation_id} for session {session_id}"
            actual = list_sequences(streams[session_id, conversation_id, "message"])
            if actual != expected:
                difference = sorted(set(actual) ^ set(expected))[:20]
                yield f"{name} has {len(actual)} of {len(expected)} records; differs: {difference}"
            notices = streams[session_id, conversation_id, "conversation"]
            if missing := deleted - {notice["deleted_sequence"] for notice in notices}:
                yield f"{name} lacks the deletions {sorted(missing)}"
