"""Hides an author's posts by deletion, suspension and account deletion, while satellites fail.

Each round has a new author in Dhaka and a new reader in Lagos. The reader keeps its feed, and its
conversation with the author, as an app does: with `since` and `removed_post_ids` alone.
The probe checks results, but not their latency.
"""

import itertools
import threading
from collections.abc import Iterator

from .cluster import Cluster
from .history import History, Json
from .probes import (
    Case,
    Comparison,
    compare_statuses,
    create_group,
    list_mismatches,
    send_message,
    sign_up,
)
from .recorder import Device, wait_until
from .workload import PASSWORD

POST_COUNT = 3


def probe_visibility(cluster: Cluster, stop_event: threading.Event) -> list[str]:
    """Runs rounds until `stop_event`, and returns the violations."""
    anonymous, violations = Device(History(), cluster.terminal_ports), list[str]()
    for index in itertools.count(1):
        try:
            violations += list_mismatches(VisibilityRound(cluster, anonymous, index).compare_all())
        except TimeoutError as error:
            violations.append(f"round {index} of the visibility probe: {error}")
        if stop_event.is_set():
            break
    print(f"the visibility probe ran {index} rounds", flush=True)
    return violations


class VisibilityRound:
    def __init__(self, cluster: Cluster, anonymous: Device, index: int):
        self.cluster, self.anonymous, self.handle = cluster, anonymous, f"author_{index}"
        self.author = sign_up(anonymous, self.handle, "Dhaka")
        self.reader = sign_up(anonymous, f"reader_{index}", "Lagos")
        self.reader.require_result("follow", account_id=self.author.account_id)
        self.cursor = self.reader.require_result("get_feed")["since_cursor"]
        self.shown_ids: set[str] = set()
        self.row = self.reader.require_result(
            "create_conversation", member_ids=[self.author.account_id]
        )
        self.list_cursor = self.reader.require_result("list_conversations")["since_cursor"]
        self.post_ids: list[str] = [
            self.author.require_result("create_post", text="text")["post_id"]
            for _ in range(POST_COUNT)
        ]

    def wait_for_refresh(self, expected_ids: list[str], description: str) -> None:
        def refresh_feed() -> bool:
            page = self.reader.require_result("get_feed", since=self.cursor)
            self.cursor = page["since_cursor"]
            self.shown_ids -= set(page["removed_post_ids"])
            self.shown_ids |= {post["post_id"] for post in page["items"]}
            return self.shown_ids == set(expected_ids)

        wait_until(refresh_feed, f"a refreshed feed {description}")

    def find_row(self, page: Json) -> Json | None:
        rows = (it for it in page["items"] if it["conversation_id"] == self.row["conversation_id"])
        return next(rows, None)

    def wait_for_name(self, expected: str) -> None:
        def refresh_row() -> bool:
            page = self.reader.require_result("list_conversations", since=self.list_cursor)
            self.list_cursor, self.row = page["since_cursor"], self.find_row(page) or self.row
            if self.row["kind"] == "unavailable":
                conversation_id = self.row["conversation_id"]
                self.row = self.reader.require_result(
                    "get_conversation", conversation_id=conversation_id
                )
            return bool(self.row["peer"]["display_name"] == expected)

        wait_until(refresh_row, f"a list by since with the name {expected!r}")

    def compare_hidden_author(self, own_status: int) -> Iterator[Comparison]:
        """After the profile's 404, no read waits for a notice."""
        profile = self.reader.complete_request("get_profile", account_id=self.author.account_id)
        yield "status of a hidden profile", profile.status, 404
        yield "feed after a hidden profile", self.list_feed(), []
        row = self.find_row(self.reader.require_result("list_conversations")) or {}
        yield "handle after a hidden profile", (row.get("peer") or {}).get("handle", ""), ""
        yield from compare_statuses(self.list_author_cases(own_status, 404))
        self.wait_for_name("")

    def list_feed(self) -> list[str]:
        return [post["post_id"] for post in reversed(self.reader.read_items("get_feed"))]

    def set_suspended(self, *, is_suspended: bool) -> None:
        arguments = ["suspend", self.handle] + ([] if is_suspended else ["--undo"])
        wait_until(lambda: self.cluster.run_command(*arguments).returncode == 0, str(arguments))

    def list_author_cases(self, own_status: int, public_status: int) -> list[Case]:
        return [
            (self.author, "get_feed", {}, own_status),
            (self.reader, "get_profile", {"account_id": self.author.account_id}, public_status),
            (self.reader, "get_post", {"post_id": self.post_ids[0]}, public_status),
        ]

    def compare_all(self) -> Iterator[Comparison]:
        self.wait_for_refresh(self.post_ids, "with all posts")
        self.author.require_result("delete_post", post_id=self.post_ids.pop())
        self.wait_for_refresh(self.post_ids, "without the deleted post")
        yield "feed after a deletion", self.list_feed(), self.post_ids
        self.author.require_result("update_profile", display_name="New name")
        self.wait_for_name("New name")
        yield from self.compare_suspension()
        yield from self.compare_paging()
        yield from self.compare_account_deletion()

    def compare_suspension(self) -> Iterator[Comparison]:
        self.set_suspended(is_suspended=True)
        yield from self.compare_hidden_author(403)
        self.wait_for_refresh([], "without the suspended author")
        yield "feed after a suspension", self.list_feed(), []
        self.set_suspended(is_suspended=False)
        wait_until(lambda: self.list_feed() == self.post_ids, "the reinstated author's posts")
        yield from compare_statuses(self.list_author_cases(200, 200))
        self.wait_for_name("New name")
        self.cursor = self.reader.require_result("get_feed")["since_cursor"]
        self.shown_ids = set(self.post_ids)

    def compare_paging(self) -> Iterator[Comparison]:
        """A conversation that becomes active between two pages follows from the second's cursor."""
        group_ids = [create_group(self.reader) for _ in range(3)]
        page = self.reader.require_result("list_conversations", limit=1)
        send_message(self.reader, group_ids[0])
        page = self.reader.require_result("list_conversations", cursor=page["next_cursor"])
        rows = self.reader.require_result("list_conversations", since=page["since_cursor"])["items"]
        is_listed = group_ids[0] in {row["conversation_id"] for row in rows}
        yield "the conversation that became active during paging is listed", is_listed, True

    def compare_account_deletion(self) -> Iterator[Comparison]:
        group_id = create_group(self.author, self.reader)
        send_message(self.author, group_id)

        def list_rows() -> list[tuple[int, str | None]]:
            return [
                (row["unread_count"], (row["last_message"] or {}).get("text"))
                for row in self.reader.read_items("list_conversations")
                if row["conversation_id"] == group_id
            ]

        wait_until(lambda: [count for count, _ in list_rows()] == [1], "an unread message")
        self.author.require_result("delete_account", password=PASSWORD)
        login = {"handle": self.handle, "password": PASSWORD}
        yield from self.compare_hidden_author(401)
        yield from compare_statuses([(self.anonymous, "sign_in", login, 401)])
        yield from compare_statuses([(self.anonymous, "sign_up", login, 409)])
        self.wait_for_refresh([], "without the deleted author")
        yield "feed after an account's deletion", self.list_feed(), []
        wait_until(lambda: list_rows() == [(0, None)], "no unread message of the deleted author")
        messages = self.reader.read_items("list_messages", conversation_id=group_id)
        yield "texts of the deleted author", {message["text"] for message in messages}, {None}
        self.wait_for_only_member(group_id)
        direct = {"conversation_id": self.row["conversation_id"], "text": "text"}
        wait_until(
            lambda: self.reader.complete_request("send_message", **direct).status == 403,
            "the refusal of a message to the deleted author",
        )

    def wait_for_only_member(self, group_id: str) -> None:
        def list_members() -> list[tuple[str, str]]:
            group = self.reader.require_result("get_conversation", conversation_id=group_id)
            return [(member["account_id"], member["role"]) for member in group["members"]]

        expected = [(self.reader.account_id, "admin")]
        wait_until(lambda: list_members() == expected, "a group without the deleted author")
