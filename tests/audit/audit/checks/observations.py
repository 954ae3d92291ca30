"""Views of a history that several checks share. A record is a message or a post."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from typing import NamedTuple, TypeVar

from ..history import Call, History, Json

Key = TypeVar("Key")
Value = TypeVar("Value")


class Observation(NamedTuple):
    """A record as one account received it. An event starts with its connection."""

    account_id: str
    start_s: float
    end_s: float
    record: Json


def group_values(pairs: Iterable[tuple[Key, Value]]) -> defaultdict[Key, list[Value]]:
    groups = defaultdict(list)
    for key, value in pairs:
        groups[key].append(value)
    return groups


def get_record_id(fields: Json) -> str:
    return str(fields.get("post_id") or f"{fields['conversation_id']}#{fields['sequence']}")


def list_read_records(call: Call) -> list[Json]:
    items: list[Json] = call.body.get("items", [call.body]) if call.is_success else []
    if call.operation in ("list_conversations", "get_conversation"):
        return [item["last_message"] for item in items if item["last_message"]]
    reads = "list_messages", "get_feed", "get_post", "list_posts", "list_replies"
    return items if call.operation in reads else []


def list_reads(history: History) -> Iterator[Observation]:
    for call in history.calls:
        for record in list_read_records(call):
            yield Observation(call.account_id, call.start_s, call.end_s, record)
    for event in history.events:
        if event.name == "message":
            yield Observation(event.account_id, event.start_s, event.time_s, event.data)


def list_observations(history: History) -> Iterator[Observation]:
    """Lists the records in acknowledgements, reads and events."""
    for call in history.list_successes("send_message", "create_post"):
        yield Observation(call.account_id, call.start_s, call.end_s, call.body)
    yield from list_reads(history)


def get_final_records(history: History) -> dict[str, Json]:
    calls = (call for call in history.list_calls("list_messages", "list_posts") if call.is_final)
    return {get_record_id(record): record for call in calls for record in list_read_records(call)}


def get_deletion_times(history: History) -> defaultdict[str, float]:
    """Returns when the deletion of each record was first requested, or infinity."""
    times: defaultdict[str, float] = defaultdict(lambda: float("inf"))
    for call in history.list_calls("delete_message", "delete_post"):
        record_id = get_record_id(call.arguments)
        times[record_id] = min(times[record_id], call.start_s)
    return times


class RunningMaximum:
    """The highest value of each key over time, built from (key, time, value) samples."""

    def __init__(self, samples: Iterable[tuple[Hashable, float, int]]):
        self.series: dict[Hashable, tuple[list[float], list[int]]] = {}
        groups = group_values((key, (time_s, value)) for key, time_s, value in samples)
        for key, points in groups.items():
            times, values = zip(*sorted(points), strict=True)
            self.series[key] = list(times), list(itertools.accumulate(values, max, initial=0))

    def get_value_before(self, key: Hashable, time_s: float) -> int:
        times, values = self.series.get(key, ([], [0]))
        return values[bisect.bisect_left(times, time_s)]
