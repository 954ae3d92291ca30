"""Quotes, edits, reacts and shares positions while satellites fail, and compares with a model."""

import itertools
import random
import threading
import time
from collections.abc import Iterator
from typing import Any

from .checks.feeds import FEED_LAG_LIMIT_S
from .history import History, Json
from .probes import Comparison, list_mismatches, sign_up
from .recorder import Device, EventStream, generate_key, wait_until

EMOJIS = ["👍", "❤️", "👩🏿‍🚀"]


def probe_annotations(ports: list[int], stop_event: threading.Event) -> list[str]:
    """Runs rounds, in which two accounts swap roles, until `stop_event`. Returns the violations."""
    anonymous, violations = Device(History(), ports), list[str]()
    devices = [sign_up(anonymous, f"annotator_{name}", name) for name in ("Lagos", "Lima")]
    chat = Chat(*devices)
    for sender, reader in itertools.cycle(itertools.permutations(devices)):
        violations += list_mismatches(chat.compare_round(sender, reader))
        if stop_event.wait(0.2):
            break
    time.sleep(FEED_LAG_LIMIT_S)
    violations += list_mismatches(chat.compare_catch_up(devices[0]))
    print(f"the probe of edits and reactions wrote {len(chat.kinds)} records", flush=True)
    return violations


class Chat:
    """A direct conversation, and what its members must see. One request runs at a time."""

    def __init__(self, first: Device, second: Device):
        self.first_cursor = first.require_result("list_conversations")["since_cursor"]
        row = first.require_result("create_conversation", member_ids=[second.account_id])
        self.target: Json = {"conversation_id": row["conversation_id"]}
        self.kinds: list[str] = []
        self.texts: dict[int, str] = {}
        """The current text of each live message."""
        self.reactions: dict[int, dict[str, str]] = {}

    def append_record(
        self, device: Device, operation: str, **arguments: Any
    ) -> Iterator[Comparison]:
        """Makes a write and repeats it. Both must return the next record."""
        key = generate_key()
        first, repeat = (
            device.complete_request(operation, key, **self.target, **arguments) for _ in range(2)
        )
        self.kinds.append(first.body.get("kind", ""))
        for call in first, repeat:
            yield f"sequence of {call}", call.body.get("sequence"), len(self.kinds)

    def compare_round(self, sender: Device, reader: Device) -> Iterator[Comparison]:
        previous = len(self.kinds)
        sequence, text = previous + 1, f"message {previous + 1}"
        quote = {"reply_to_sequence": previous} if previous else {}
        yield from self.append_record(sender, "send_message", text=text, **quote)
        self.texts[sequence], self.reactions[sequence] = f"edited {text}", {}
        yield from self.append_record(
            sender, "edit_message", sequence=sequence, text=f"edited {text}"
        )
        reply = len(self.kinds) + 1
        yield from self.append_record(reader, "send_message", text="queued", read_sequence=previous)
        self.texts[reply], self.reactions[reply] = "queued", {}
        for device in sender, reader:
            yield from self.change_reaction(device)
        row = reader.require_result("get_conversation", **self.target)
        yield "last_message after reactions", row["last_message"]["sequence"], reply
        yield (
            "position and count after a queued send",
            (row["read_sequence"], row["unread_count"]),
            (previous, 1),
        )
        yield from self.compare_positions(sender, reader, sequence)
        if random.random() < 0.3:
            sender.require_result("delete_message", **self.target, sequence=sequence)
            self.kinds[sequence - 1 : sequence + 1] = "deleted", "deleted_annotation"
            del self.texts[sequence], self.reactions[sequence]
        for device in sender, reader:
            yield from self.compare_page(device)

    def change_reaction(self, device: Device) -> Iterator[Comparison]:
        """Chooses among the last 30 messages, most of which are archived."""
        sequence, emoji = random.choice(list(self.texts)[-30:]), random.choice([*EMOJIS, None])
        self.reactions[sequence].pop(device.account_id, None)
        if emoji:
            self.reactions[sequence][device.account_id] = emoji
            return self.append_record(device, "set_reaction", sequence=sequence, emoji=emoji)
        return self.append_record(device, "remove_reaction", sequence=sequence)

    def compare_positions(
        self, sender: Device, reader: Device, sequence: int
    ) -> Iterator[Comparison]:
        def get_positions() -> tuple[int, int]:
            row = sender.require_result("get_conversation", **self.target)
            return row["peer_delivered_sequence"], row["peer_read_sequence"]

        is_shared, earlier_read = random.random() < 0.7, get_positions()[1]
        reader.require_result("update_settings", share_read_position=is_shared)
        reader.require_result("set_positions", items=[self.target | {"read_sequence": sequence}])
        wait_until(lambda: get_positions()[0] >= sequence, f"the delivery of message {sequence}")
        yield (
            "positions of the peer",
            get_positions(),
            (sequence, sequence if is_shared else earlier_read),
        )

    def compare_page(self, device: Device) -> Iterator[Comparison]:
        before = max(2, len(self.kinds) + 1 - random.randrange(80))
        page = device.require_result("list_messages", **self.target, before=before, limit=8)
        for record in page["items"]:
            sequence = record["sequence"]
            yield f"kind of record {sequence}", record["kind"], self.kinds[sequence - 1]
            text = record.get("edit", record)["text"] if record["kind"] != "edit" else None
            yield f"text of record {sequence}", text, self.texts.get(sequence)
            reactions = {it["account_id"]: it["emoji"] for it in record.get("reactions", [])}
            yield f"reactions to record {sequence}", reactions, self.reactions.get(sequence, {})

    def compare_catch_up(self, device: Device) -> Iterator[Comparison]:
        """Replays all events, of which only the last two records may be messages."""
        device.require_result("get_conversation", **self.target)
        stream, events = (
            EventStream(device, self.first_cursor, "?backlog_limit=2"),
            device.history.events,
        )
        wait_until(lambda: any(event.name == "caught_up" for event in events), "caught_up")
        stream.stop_stream()
        gaps = [range(it.data["after"] + 1, it.data["before"]) for it in events if it.name == "gap"]
        last = len(self.kinds)
        yield "omitted records", set(itertools.chain(*gaps)), set(range(1, last - 1))
        yield (
            "replayed records",
            [it.data["sequence"] for it in events if it.name == "message"],
            [last - 1, last],
        )
        deleted = {it.data["deleted_sequence"] for it in events if it.name == "conversation"} - {
            None
        }
        expected = {index for index, kind in enumerate(self.kinds, 1) if kind.startswith("deleted")}
        yield "replayed deletions", deleted, expected
