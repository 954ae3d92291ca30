"""Checks that hold for both messages and posts."""

from collections.abc import Hashable, Iterator

from ..history import History
from .observations import (
    RunningMaximum,
    get_deletion_times,
    get_final_records,
    get_record_id,
    group_values,
    list_observations,
    list_reads,
)

APPENDS = "send_message", "create_post"


def check_durability(history: History) -> Iterator[str]:
    """P1: a record that was acknowledged or read is there at the end, unless it was deleted."""
    final_records, deletion_times = get_final_records(history), get_deletion_times(history)
    texts = {(get_record_id(record), record["text"]) for *_, record in list_observations(history)}
    for record_id, text in texts:
        final_record = final_records.get(record_id)
        if record_id not in deletion_times and (not final_record or final_record["text"] != text):
            yield f"{record_id} had the text {text!r}, but ends as {final_record}"


def check_stored_texts(history: History) -> Iterator[str]:
    """P2: a text is stored once, byte for byte, and only by a request that was not refused."""
    requested = {
        (call.account_id, call.arguments.get("conversation_id"), call.arguments["text"])
        for call in history.list_calls(*APPENDS)
        if call.may_be_saved
    }
    stored = set()
    for *_, record in list_observations(history):
        if record["text"] is not None:
            author_id = record.get("sender_id") or record["author"]["account_id"]
            write = author_id, record.get("conversation_id"), record["text"]
            stored.add((write, get_record_id(record)))
    for write, record_ids in group_values(stored).items():
        if write not in requested:
            yield f"{write} was refused or never sent, but is stored as {record_ids}"
        if len(record_ids) > 1:
            yield f"{write} is stored more than once: {record_ids}"


def check_retries(history: History) -> Iterator[str]:
    """A repeat returns the first result, and the same key with another text gets 409."""
    for calls in group_values((call.key, call) for call in history.list_calls(*APPENDS)).values():
        first = min(calls, key=lambda call: (not call.is_success, call.end_s))
        for call in calls:
            is_repeat = call.arguments == first.arguments
            if call.is_success:
                is_valid = is_repeat and get_record_id(call.body) == get_record_id(first.body)
            elif call.status == 409:
                is_valid = not is_repeat
            else:
                is_retry = first.is_success and first.end_s < call.start_s
                is_valid = not (is_retry and call.status in (403, 404))
            if not is_valid:
                yield f"{call} contradicts {first}"


def check_deletions(history: History) -> Iterator[str]:
    """P3: only a requested deletion is seen, and who has seen one never reads the text again."""
    samples: list[tuple[Hashable, float, int]] = []
    deletion_times = get_deletion_times(history)
    for account_id, record_id, time_s in list_seen_deletions(history):
        samples.append(((account_id, record_id), time_s, 1))
        if time_s < deletion_times[record_id]:
            yield f"{account_id} saw {record_id} deleted at {time_s:.3f}, before any such request"
    seen = RunningMaximum(samples)
    for account_id, start_s, _, record in list_reads(history):
        record_id = get_record_id(record)
        if record["text"] is not None and seen.get_value_before((account_id, record_id), start_s):
            yield f"{account_id} read {record_id} at {start_s:.3f}, after seeing its deletion"


def list_seen_deletions(history: History) -> Iterator[tuple[str, str, float]]:
    for call in history.list_calls("delete_message", "delete_post", "get_post"):
        if call.status == (404 if call.operation == "get_post" else 204):
            yield call.account_id, get_record_id(call.arguments), call.end_s
    for account_id, _, end_s, record in list_observations(history):
        if record.get("kind") == "deleted":
            yield account_id, get_record_id(record), end_s
    for event in history.events:
        if sequence := event.data.get("deleted_sequence"):
            yield event.account_id, get_record_id(event.data | {"sequence": sequence}), event.time_s


def check_copy_counts(history: History) -> Iterator[str]:
    """P1: a receipt names two satellites."""
    for call in history.list_successes(*APPENDS):
        if "receipt" in call.body and len(set(call.body["receipt"]["stored_on"])) < 2:
            yield f"{call} has the receipt {call.body['receipt']}"
    if not any("receipt" in call.body for call in history.calls):
        yield "no write has a receipt"


def check_leases(history: History) -> Iterator[str]:
    """P4: a lease has one holder, and accepts no write that starts after a later lease's."""
    calls = [(call, call.body["receipt"]) for call in history.calls if "receipt" in call.body]
    leases = [receipt for _, receipt in calls]
    statuses = (status for status in history.cell_statuses if status["owner"])
    leases += [status | {"holder": status["owner"]["id"]} for status in statuses]
    holders = {((lease["cell"], lease["lease_number"]), lease["holder"]) for lease in leases}
    for lease, satellites in group_values(holders).items():
        if len(satellites) > 1:
            yield f"lease {lease} has the holders {satellites}"
    numbers = RunningMaximum(
        (receipt["cell"], call.end_s, receipt["lease_number"]) for call, receipt in calls
    )
    for call, receipt in calls:
        if receipt["lease_number"] < numbers.get_value_before(receipt["cell"], call.start_s):
            yield f"{call} was accepted under an older lease: {receipt}"
