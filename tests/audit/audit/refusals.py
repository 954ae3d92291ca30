"""Repeats writes after the cause of their result has changed, while satellites fail.

A repeat of a refused write must be refused after the cause has ended. A repeat of an accepted write
must succeed after such a cause has begun. Neither may change anything.
"""

import itertools
import threading
from collections.abc import Iterator

from .history import History, Json
from .probes import Comparison, create_group, list_mismatches, send_message, sign_up
from .recorder import Device, generate_key

Write = tuple[str, Json, str]
"""The operation, its arguments, and the error code of its refusal."""


def probe_refusals(ports: list[int], stop_event: threading.Event) -> list[str]:
    """Runs rounds, in which two accounts swap roles, until `stop_event`. Returns the violations."""
    anonymous, violations = Device(History(), ports), list[str]()
    devices = [sign_up(anonymous, f"repeater_{name}", name) for name in ("Lagos", "Dhaka")]
    for writer, blocker in itertools.cycle(itertools.permutations(devices)):
        violations += list_mismatches(RefusalRound(writer, blocker).compare_repeats())
        if stop_event.is_set():
            break
    refusal_count = sum(call.status in (400, 403, 404) for call in anonymous.history.calls)
    print(f"the probe of repeated writes got {refusal_count} refusals", flush=True)
    return violations


class RefusalRound:
    def __init__(self, writer: Device, blocker: Device):
        self.writer, self.blocker = writer, blocker
        self.own_group_id = create_group(writer)
        self.other_group_id = create_group(blocker, writer)
        self.post_id = blocker.require_result("create_post", text="text")["post_id"]

    def list_writes(self) -> list[Write]:
        """Lists writes with new keys. Each needs no block, the admin role, or a first message."""
        own_group: Json = {"conversation_id": self.own_group_id}
        blocker_id = self.blocker.account_id
        writes: list[Write] = [
            ("follow", {"account_id": blocker_id}, "blocked"),
            ("create_post", {"text": "text", "reply_to": self.post_id}, "blocked"),
            ("create_conversation", {"title": "new", "member_ids": [blocker_id]}, "blocked"),
            ("add_member", own_group | {"account_id": blocker_id}, "blocked"),
            ("set_title", {"conversation_id": self.other_group_id, "title": "new"}, "forbidden"),
            ("mark_read", own_group | {"sequence": 1}, "invalid_request"),
            ("delete_message", own_group | {"sequence": 1}, "not_found"),
        ]
        return [(name, fields | {"key": generate_key()}, code) for name, fields, code in writes]

    def set_blocked(self, *, is_blocked: bool) -> None:
        operation = "block" if is_blocked else "unblock"
        self.blocker.require_result(operation, account_id=self.writer.account_id)

    def set_role(self, role: str) -> None:
        member = {"conversation_id": self.other_group_id, "account_id": self.writer.account_id}
        self.blocker.require_result("add_member", role=role, **member)

    def read_state(self) -> list[object]:
        """Returns the values that the writes change, as their writer reads them."""
        profile = self.writer.require_result("get_profile", account_id=self.blocker.account_id)
        state = [profile["following"], self.writer.read_items("list_replies", post_id=self.post_id)]
        for group_id in self.own_group_id, self.other_group_id:
            state.append(self.writer.read_items("list_messages", conversation_id=group_id))
        return state

    def compare_results(self, writes: list[Write], *, are_refused: bool) -> Iterator[Comparison]:
        for operation, arguments, code in writes:
            call = self.writer.complete_request(operation, **arguments)
            yield f"error code of {call}", call.body.get("code"), code if are_refused else None

    def compare_unchanged(self, writes: list[Write], *, are_refused: bool) -> Iterator[Comparison]:
        state = self.read_state()
        yield from self.compare_results(writes, are_refused=are_refused)
        yield "state after repeated writes", self.read_state(), state

    def compare_repeats(self) -> Iterator[Comparison]:
        refused_writes, accepted_writes = self.list_writes(), self.list_writes()
        self.set_blocked(is_blocked=True)
        yield from self.compare_results(refused_writes, are_refused=True)
        self.set_blocked(is_blocked=False)
        self.set_role("admin")
        send_message(self.writer, self.own_group_id)
        yield from self.compare_unchanged(refused_writes, are_refused=True)

        yield from self.compare_results(accepted_writes, are_refused=False)
        self.set_role("member")
        # A block ends the follow, and hides the blocker's post while it lasts.
        self.set_blocked(is_blocked=True)
        self.set_blocked(is_blocked=False)
        state = self.read_state()
        self.set_blocked(is_blocked=True)
        yield from self.compare_results(accepted_writes, are_refused=False)
        self.set_blocked(is_blocked=False)
        yield "state after repeated writes", self.read_state(), state
