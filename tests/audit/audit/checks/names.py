"""Checks of titles and display names. No value is set twice, so each identifies its version.

Releases before 0.5.0 let both go backward, so their reads only set what later ones must show.
"""

from collections.abc import Iterator

from ..history import Call, History, Json
from .conversations import get_final_messages, get_visible_messages, list_rows
from .observations import RunningMaximum, group_values, list_observations


def check_titles(history: History) -> Iterator[str]:
    """P3: a title is no older than its row or an earlier read, and not from after a departure."""
    sequences = {
        (conversation_id, message["title"]): message["sequence"]
        for conversation_id, messages in get_final_messages(history).items()
        for message in messages
        if message["kind"] == "title_changed"
    }
    changes = group_values((key[0], sequence) for key, sequence in sequences.items())
    reads = [
        (call, row, sequences.get((row["conversation_id"], row["title"]), 0))
        for call, row in list_rows(history)
        if row["kind"] == "group" and (row["title"] or not row.get("possibly_withheld_ids"))
    ]
    samples = [((it.account_id, row["conversation_id"]), it.end_s, n) for it, row, n in reads]
    samples += [
        ((it.account_id, it.record["conversation_id"]), it.end_s, it.record["sequence"])
        for it in list_observations(history)
        if it.record.get("kind") == "title_changed"
    ]
    seen, visible = RunningMaximum(samples), get_visible_messages(history)
    additions = list_addition_times(history)
    for call, row, sequence in reads:
        if call.start_s < history.upgrade_time_s:
            continue
        member = call.account_id, row["conversation_id"]
        passed = [it for it in changes[member[1]] if it <= row["last_sequence"]]
        if sequence < (known := max([seen.get_value_before(member, call.start_s), *passed])):
            yield f"{call} has the title {row['title']!r} of record {sequence}, after {known}"
        if sequence > row["last_sequence"]:
            join_count = sum(start_s < call.end_s for start_s in additions[member])
            if sequence > find_last_readable(call.account_id, visible[member], join_count):
                yield f"{call} has the title {row['title']!r}, which was set after its departure"


def list_addition_times(history: History) -> dict[tuple[str, str], list[float]]:
    """Returns when each addition of each member was first requested."""
    attempts = group_values((call.key, call) for call in history.list_calls("add_member"))
    firsts = (min(calls, key=lambda call: call.start_s) for calls in attempts.values())
    return group_values(
        ((it.arguments["account_id"], it.arguments["conversation_id"]), it.start_s) for it in firsts
    )


def find_last_readable(account_id: str, messages: list[Json], join_count: int) -> int:
    """Returns the last of `messages` before the account is added more than `join_count` times."""
    last_sequence = 0
    for message in messages:
        join_count -= message["kind"] == "member_added" and message["account_id"] == account_id
        if join_count < 0:
            break
        last_sequence = message["sequence"]
    return last_sequence


def list_summaries(value: object) -> Iterator[Json]:
    """Lists the accounts with names anywhere in a reply. Those of an unreachable cell have none."""
    if isinstance(value, dict):
        if value.get("display_name"):
            yield value
        value = list(value.values())
    if isinstance(value, list):
        for item in value:
            yield from list_summaries(item)


def check_display_names(history: History) -> Iterator[str]:
    """P3: no route shows an older name than the same account has read on any route, or has set."""
    start_times: dict[tuple[str, str], float] = {}
    for call in sorted(history.list_calls("update_profile"), key=lambda call: call.start_s):
        start_times.setdefault(
            (call.account_id, call.arguments.get("display_name", "")), call.start_s
        )
    versions = {key: version for version, key in enumerate(start_times, 1)}
    reads: list[tuple[Call, Json, int]] = []
    for call in history.calls:
        for account in list_summaries(call.body if call.is_success else None):
            key = account["account_id"], account["display_name"]
            if key[1] != account["handle"] and start_times.get(key, call.end_s) >= call.end_s:
                yield f"{call} has the name {key}, which nobody had set"
            reads.append((call, account, versions.get(key, 0)))
    seen = RunningMaximum(
        ((call.account_id, account["account_id"]), call.end_s, version)
        for call, account, version in reads
    )
    for call, account, version in reads:
        known = seen.get_value_before((call.account_id, account["account_id"]), call.start_s)
        if version < known and call.start_s >= history.upgrade_time_s:
            yield f"{call} has the name {account['display_name']!r}, after a newer one"
