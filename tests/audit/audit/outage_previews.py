"""Conversation rows whose previews outlive the cell that stores their messages."""

import time
from collections.abc import Iterator

from .checks.feeds import FEED_LAG_LIMIT_S
from .probes import Comparison, create_group
from .recorder import Device, wait_until


class OutagePreviews:
    """Only the cell of `writer` fails. `reader` loads its list, and never opens a conversation."""

    def __init__(self, reader: Device, writer: Device):
        self.reader, self.writer = reader, writer
        self.kept_id = create_group(writer, reader)

    def write_lost_data(self, lost_account: Device) -> None:
        self.lost_id = create_group(self.writer, self.reader)
        direct = lost_account.require_result(
            "create_conversation", member_ids=[self.reader.account_id]
        )
        self.direct_id = direct["conversation_id"]
        self.previews = {
            self.kept_id: (None, "lost message", 1),
            self.lost_id: (None, "lost group", 1),
            self.direct_id: ("lost", "lost peer", 1),
        }
        for conversation_id, (handle, text, _) in self.previews.items():
            sender = lost_account if handle else self.writer
            sender.require_result("send_message", conversation_id=conversation_id, text=text)
        wait_until(lambda: self.read_rows() == self.previews, "the messages that will be lost")

    def read_rows(self) -> dict[str, tuple[str | None, str | None, int]]:
        """Returns the peer's handle, the last text and the unread count of each conversation."""
        return {
            row["conversation_id"]: (
                (row.get("peer") or {}).get("handle"),
                (row.get("last_message") or {}).get("text"),
                row["unread_count"],
            )
            for row in self.reader.read_items("list_conversations")
        }

    def compare_unreachable_cell(self) -> Iterator[Comparison]:
        yield "previews during the outage", self.read_rows(), self.previews

    def compare_recovered_cell(self) -> Iterator[Comparison]:
        # The reader's cell stores the direct conversation.
        expected = {self.kept_id: (None, None, 0), self.direct_id: ("", "lost peer", 1)}
        deadline_s = time.monotonic() + FEED_LAG_LIMIT_S
        while self.read_rows() != expected and time.monotonic() < deadline_s:
            time.sleep(0.1)
        yield "previews after the recovery", self.read_rows(), expected
