"""What a block keeps from a reader: records of a group, names, bios, posts and titles."""

import copy
import dataclasses
from collections.abc import Iterator

from ..history import Call, History, Json
from .conversations import list_rows
from .names import list_summaries
from .observations import get_record_id, group_values, list_observations, list_read_records
from .registers import build_registers


class Blocks:
    def __init__(self, history: History):
        self.registers = build_registers(history)
        self.upgrade_time_s = history.upgrade_time_s
        self.title_sender_ids = {
            it.arguments["title"]: it.account_id for it in history.list_calls("set_title")
        }
        posts = history.list_successes("create_post")
        self.author_ids = {it.body["post_id"]: it.account_id for it in posts}
        self.group_ids = {
            call.body["conversation_id"]
            for call in history.list_successes("create_conversation")
            if call.body["kind"] == "group"
        }
        pairs = [key[1:] for key in self.registers if key[0] == "blocked"]
        self.other_ids = group_values(it for pair in pairs for it in (pair, pair[::-1]))

    def may_be(self, pair: tuple[str, str], start_s: float, end_s: float, *, value: bool) -> bool:
        """Returns whether the first account's block of the second may have had `value`."""
        return bool(self.registers["blocked", *pair].list_versions(value, start_s, end_s))

    def may_separate(self, call: Call, other_id: str) -> bool:
        pairs = (call.account_id, other_id), (other_id, call.account_id)
        return any(self.may_be(it, call.start_s, call.end_s, value=True) for it in pairs)

    def must_separate(self, call: Call, other_id: str) -> bool:
        """The blocked account's cell may learn of a block only with its acknowledgement."""
        pairs = (call.account_id, other_id), (other_id, call.account_id)
        is_open = all(self.may_be(it, call.start_s, call.end_s, value=False) for it in pairs)
        return not is_open and call.start_s >= self.upgrade_time_s

    def explains_refusal(self, call: Call) -> bool:
        if call.operation in ("get_post", "list_replies", "list_posts") and call.status == 404:
            author_id = self.author_ids.get(call.arguments.get("post_id"))
            return self.may_separate(call, author_id or call.arguments.get("account_id", ""))
        return False


def check_withheld_content(history: History) -> Iterator[str]:
    """A group withholds a record only during a block with its sender. No text passes a block."""
    blocks = Blocks(history)
    for account_id, start_s, end_s, record in list_observations(history):
        pair = account_id, record.get("sender_id", "")
        if record.get("withheld") and (
            record["text"]
            or record.get("title")
            or not any(blocks.may_be(it, start_s, end_s, value=True) for it in (pair, pair[::-1]))
        ):
            yield f"{account_id} got {record} at {end_s:.3f}, without a block or with its text"
    for call in history.calls:
        for account in list_summaries(call.body if call.is_success else None):
            has_text = account["display_name"] != account["handle"] or account.get("bio")
            is_checked = call.operation not in ("get_feed", "list_following")
            if has_text and is_checked and blocks.must_separate(call, account["account_id"]):
                yield f"{call} shows {account} during a block"
        for record in list_read_records(call):
            if (
                record.get("conversation_id") in blocks.group_ids
                and record["text"]
                and blocks.must_separate(call, record["sender_id"])
            ):
                yield f"{call} shows {record} during a block"
    for call, row in list_rows(history):
        sender_id = blocks.title_sender_ids.get(row.get("title"))
        if sender_id and history.upgrade_time_s <= 0 and blocks.must_separate(call, sender_id):
            yield f"{call} shows the title {row['title']!r} during a block"


def remove_block_effects(history: History) -> History:
    """Returns `history` with its withheld texts, and without the names and refusals of a block.

    A group's row gets the accounts whose text a block may withhold, and those whose text it must.
    """
    blocks = Blocks(history)
    originals = {
        get_record_id(record): record
        for *_, record in list_observations(history)
        if not record.get("withheld") and (record["text"] or record.get("title"))
    }

    def restore_record(record: Json) -> Json:
        if record.get("withheld"):
            original = originals.get(get_record_id(record), {})
            record |= {name: original[name] for name in ("text", "title") if name in original}
        return record

    def restore_call(call: Call) -> Call:
        call = dataclasses.replace(call, body=copy.deepcopy(call.body))
        for record in list_read_records(call):
            restore_record(record)
        for account in list_summaries(call.body if call.is_success else None):
            is_masked = account["display_name"] == account["handle"]
            if is_masked and blocks.may_separate(call, account["account_id"]):
                account["display_name"] = ""
                if account.get("bio") == "":
                    account["bio"] = None
        return call

    restored = dataclasses.replace(
        history,
        calls=[restore_call(it) for it in history.calls if not blocks.explains_refusal(it)],
        events=[
            dataclasses.replace(it, data=restore_record(dict(it.data))) for it in history.events
        ],
    )
    for call, row in list_rows(restored):
        other_ids = blocks.other_ids[call.account_id] if row["kind"] != "direct" else []
        row["possibly_withheld_ids"] = {it for it in other_ids if blocks.may_separate(call, it)}
        row["withheld_ids"] = {it for it in other_ids if blocks.must_separate(call, it)}
    return restored
