"""The feed, reply lists and account lists of a follower, while its author's cell is lost."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .history import Json
from .probes import Comparison, create_group
from .recorder import Device, generate_key, wait_until

INTERRUPTED_SEND_COUNT = 10
INTERRUPTED_SEND_INTERVAL_S = 0.2


class OutageLists:
    """Only the cell of `author` fails. `follower` does not follow `replier`."""

    def __init__(self, follower: Device, author: Device, replier: Device):
        self.follower, self.author, self.replier = follower, author, replier
        self.group_id = create_group(author, follower)
        self.first_cursor = follower.require_result("get_feed")["since_cursor"]
        follower.require_result("follow", account_id=author.account_id)
        self.near_post_id = create_post(follower, "oldest")
        create_post(replier, "first", reply_to=self.near_post_id)
        self.far_post_id = create_post(author, "kept", reply_to=self.near_post_id)
        create_post(replier, "last", reply_to=self.near_post_id)
        create_post(replier, "kept reply", reply_to=self.far_post_id)

    def write_lost_data(self, lost_account: Device) -> None:
        """The author must have published the post `lost`."""
        create_post(lost_account, "lost reply", reply_to=self.far_post_id)
        page = lost_account.require_result("list_replies", post_id=self.far_post_id, limit=1)
        self.lost_cursor = page["next_cursor"]
        self.follower.require_result("block", account_id=lost_account.account_id)
        self.blocked_id = lost_account.account_id
        self.wait_for_post("lost")
        create_post(self.follower, "newest")

    def interrupt_sends(self, kill_satellites: Callable[[], None]) -> None:
        """Calls `kill_satellites` while sends of the follower wait for the author's cell."""
        message = {"conversation_id": self.group_id, "text": "text"}
        with ThreadPoolExecutor(INTERRUPTED_SEND_COUNT) as executor:
            for _ in range(INTERRUPTED_SEND_COUNT):
                key = generate_key()
                executor.submit(self.follower.send_request, "send_message", key, **message)
                time.sleep(INTERRUPTED_SEND_INTERVAL_S)
            kill_satellites()

    def wait_for_post(self, text: str) -> None:
        wait_until(
            lambda: select_fields(self.read_page("get_feed", limit=1), "text") == [text],
            f"the post {text!r} in the feed",
        )

    def read_page(self, operation: str, **arguments: Any) -> Json:
        """Returns the page or the problem document of one attempt."""
        return self.follower.send_request(operation, **arguments).body

    def compare_unreachable_cell(self) -> Iterator[Comparison]:
        page = self.read_page("get_feed")
        yield "newest feed page", select_fields(page, "text"), ["newest"]
        self.feed_cursor, since_cursor = page.get("next_cursor"), page.get("since_cursor")
        page = self.read_page("get_feed", cursor=self.feed_cursor)
        yield "second feed page", select_fields(page, "text"), 503
        page = self.read_page("get_feed", since=self.first_cursor)
        yield "oldest feed page", select_fields(page, "text"), ["oldest"]
        yield "has_more of the oldest feed page", page.get("has_more"), True
        create_post(self.follower, "later")
        page = self.read_page("get_feed", since=since_cursor)
        yield "feed since its newest page", select_fields(page, "text"), ["later"]

        page = self.read_page("list_replies", post_id=self.near_post_id)
        yield "first reply page", select_fields(page, "text"), ["first"]
        self.reply_cursor = page.get("next_cursor")
        page = self.read_page("list_replies", post_id=self.near_post_id, cursor=self.reply_cursor)
        yield "second reply page", select_fields(page, "text"), 503

        yield from self.compare_account_lists(author_handle="")
        for allow_unresolved in "false", "true":
            page = self.read_page("list_conversations", allow_unresolved=allow_unresolved)
            yield "list with an interrupted send", select_fields(page, "kind"), ["group"]
            for name in "last_sequence", "read_sequence", "unread_count":
                yield f"{name} with an interrupted send", select_fields(page, name), [0]

    def compare_recovered_cell(self) -> Iterator[Comparison]:
        """The author must have published the post `new`, which hides its earlier ones in feeds."""
        self.wait_for_post("new")
        page = self.read_page("get_feed", cursor=self.feed_cursor)
        yield "second feed page after the recovery", select_fields(page, "text"), ["oldest"]
        page = self.read_page("list_posts", account_id=self.author.account_id)
        yield "posts of a recovered author", select_fields(page, "text"), ["new", "kept"]
        page = self.read_page("list_replies", post_id=self.near_post_id, cursor=self.reply_cursor)
        yield "second reply page after the recovery", select_fields(page, "text"), ["kept", "last"]

        create_post(self.follower, "new reply", reply_to=self.far_post_id)
        page = self.read_page("list_replies", post_id=self.far_post_id)
        yield "recovered reply list", select_fields(page, "text"), ["kept reply", "new reply"]
        page = self.read_page("list_replies", post_id=self.far_post_id, cursor=self.lost_cursor)
        yield "cursor of a recovered reply list", select_fields(page, "text"), 410

        yield from self.compare_account_lists(author_handle="writer")
        page = self.read_page("list_conversations")
        yield "list after an interrupted send", select_fields(page, "last_sequence"), [0]

    def compare_account_lists(self, author_handle: str) -> Iterator[Comparison]:
        for operation, account_id, handle in (
            ("list_following", self.author.account_id, author_handle),
            ("list_blocks", self.blocked_id, ""),
        ):
            page = self.read_page(operation)
            yield f"ids of {operation}", select_fields(page, "account_id"), [account_id]
            yield f"handles of {operation}", select_fields(page, "handle"), [handle]


def create_post(author: Device, text: str, **arguments: str) -> str:
    return str(author.require_result("create_post", text=text, **arguments)["post_id"])


def select_fields(body: Json, name: str) -> object:
    """Returns the field `name` of each item of a page, or the status of a problem document."""
    return [item[name] for item in body["items"]] if "items" in body else body.get("status")
