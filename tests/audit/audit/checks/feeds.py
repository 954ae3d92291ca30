"""Checks of feeds and reply lists.

Each account reads its whole feed by `since`, which gives the order that every other page must have.
Only permanent authors count, who are the account and those that it follows throughout.
"""

import dataclasses
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator

from ..history import Call, History
from .observations import RunningMaximum, get_deletion_times, group_values
from .registers import build_registers

FEED_LAG_LIMIT_S = 10
BACKFILL_POST_COUNT = 20


class Feeds:
    def __init__(self, history: History):
        self.pages = list(history.list_successes("get_feed"))
        self.posts = list(history.list_successes("create_post"))
        self.deletion_times = get_deletion_times(history)
        self.reader_ids = get_permanent_readers(history)
        self.post_ids = group_values(
            (call.account_id, post_id)
            for call in self.pages
            if "since" in call.arguments
            for post_id in reversed(self.list_post_ids(call))
        )
        self.positions = {
            (account_id, post_id): position
            for account_id, post_ids in self.post_ids.items()
            for position, post_id in enumerate(post_ids, 1)
        }

    def list_post_ids(self, page: Call) -> list[str]:
        return [
            post["post_id"]
            for post in page.body["items"]
            if page.account_id in self.reader_ids[post["author"]["account_id"]]
        ]

    def list_positions(self, page: Call) -> list[int]:
        """Omits a post that was deleted before the read by `since` reached it."""
        keys = ((page.account_id, post_id) for post_id in self.list_post_ids(page))
        return [self.positions[key] for key in keys if key in self.positions]

    def list_omissions(self, page: Call, last_position: int) -> list[str]:
        """Lists the posts that `page` lacks between its oldest one and `last_position`."""
        positions = self.list_positions(page)
        is_empty = not page.body["items"] and "cursor" not in page.arguments
        first_position = min(positions, default=1 if is_empty else last_position + 1)
        post_ids = self.post_ids[page.account_id]
        return [
            post_ids[position - 1]
            for position in range(first_position, last_position + 1)
            if position not in positions
            and self.deletion_times[post_ids[position - 1]] > page.end_s
        ]

    def check_newest_pages(self, deadlines: Iterable[tuple[str, str, float]]) -> Iterator[str]:
        """`deadlines` holds an account, a post, and the time from which its feed has the post."""
        samples: Iterator[tuple[Hashable, float, int]] = (
            (account_id, time_s, self.positions.get((account_id, post_id), 0))
            for account_id, post_id, time_s in deadlines
        )
        required = RunningMaximum(samples)
        for page in self.pages:
            if not page.arguments.keys() & {"since", "cursor"}:
                last_position = required.get_value_before(page.account_id, page.start_s)
                if omissions := self.list_omissions(page, last_position):
                    yield f"{page} omits {omissions}"


def get_permanent_readers(history: History) -> defaultdict[str, set[str]]:
    """Returns each author and the followers that preceded all its posts and never unfollowed."""
    starts = group_values(
        (call.account_id, call.start_s) for call in history.list_calls("create_post")
    )
    reader_ids = defaultdict(set, {author_id: {author_id} for author_id in starts})
    for call in history.list_successes("follow"):
        if call.end_s < min(starts[call.arguments["account_id"]], default=0):
            reader_ids[call.arguments["account_id"]].add(call.account_id)
    for call in history.list_calls("unfollow"):
        reader_ids[call.arguments["account_id"]].discard(call.account_id)
    return reader_ids


def check_feed_delivery(history: History) -> Iterator[str]:
    """Repeating `since` yields every post once."""
    feeds = Feeds(history)
    counts = Counter((key, post_id) for key, value in feeds.post_ids.items() for post_id in value)
    for author_id, post_id in {(call.account_id, call.body["post_id"]) for call in feeds.posts}:
        for reader_id in feeds.reader_ids[author_id]:
            count = counts[reader_id, post_id]
            if count > 1 or (count == 0 and post_id not in feeds.deletion_times):
                yield f"{reader_id} received {post_id} {count} times"


def check_follow_deliveries(history: History) -> Iterator[str]:
    """Every follow, also a repeated one, delivers the author's latest posts through `since`.

    Version 0.1.0 did not promise this.
    """
    feeds = Feeds(history)
    polls = group_values((it.account_id, it) for it in feeds.pages if "since" in it.arguments)
    posts = group_values((call.account_id, call) for call in merge_post_attempts(history))
    for (name, reader_id, author_id), register in build_registers(history).items():
        for start_s, end_s, unfollow_s in register.list_periods(True):
            pages = [page for page in polls[reader_id] if start_s < page.end_s < unfollow_s]
            ends = [it.end_s for it in pages if end_s < it.start_s and not it.body["has_more"]]
            if name != "following" or not ends or start_s < history.upgrade_time_s:
                continue
            items = (post for it in pages if it.end_s <= ends[0] for post in it.body["items"])
            delivered_ids = {post["post_id"] for post in items}
            for post_id in select_latest_posts(posts[author_id], start_s, end_s) - delivered_ids:
                if feeds.deletion_times[post_id] > ends[0]:
                    yield f"the follow by {reader_id} at {start_s:.3f} did not deliver {post_id}"


def merge_post_attempts(history: History) -> Iterator[Call]:
    """Lists the first acknowledgement of each post, with the start of its first attempt."""
    for calls in group_values((it.key, it) for it in history.list_calls("create_post")).values():
        if first := next((call for call in calls if call.is_success), None):
            yield dataclasses.replace(first, start_s=min(call.start_s for call in calls))


def select_latest_posts(posts: list[Call], start_s: float, end_s: float) -> set[str]:
    """Returns the ids of those `posts` that were among the latest throughout the interval."""
    started = [post for post in posts if post.start_s < end_s]
    end_times = [0] * (BACKFILL_POST_COUNT + 1) + sorted(post.end_s for post in started)
    cutoff_s = end_times[-BACKFILL_POST_COUNT - 1]
    return {it.body["post_id"] for it in started if cutoff_s < it.start_s and it.end_s < start_s}


def check_feed_pages(history: History) -> Iterator[str]:
    """A feed has one order, and no post is skipped or repeated within or between pages."""
    feeds = Feeds(history)
    previous_pages: dict[tuple[str, str | None], Call] = {}
    for page in feeds.pages:
        if positions := feeds.list_positions(page):
            previous = previous_pages.get((page.session_id, page.arguments.get("cursor", "")))
            previous_positions = feeds.list_positions(previous) if previous else []
            last_position = min(previous_positions, default=positions[0] + 1) - 1
            if positions != sorted(set(positions), reverse=True) or positions[0] > last_position:
                yield f"{page} has positions {positions}, expected a descent from {last_position}"
            if omissions := feeds.list_omissions(page, last_position):
                yield f"{page} skips {omissions}"
        previous_pages[page.session_id, page.body["next_cursor"]] = page


def check_removed_posts(history: History) -> Iterator[str]:
    """`removed_post_ids` names a permanent author's post only if its deletion was requested."""
    feeds = Feeds(history)
    author_ids = {call.body["post_id"]: call.account_id for call in feeds.posts}
    for page in feeds.pages:
        for post_id in page.body.get("removed_post_ids", []):
            is_permanent = page.account_id in feeds.reader_ids[author_ids.get(post_id, "")]
            if is_permanent and page.end_s < feeds.deletion_times[post_id]:
                yield f"{page} removes {post_id}, which is not deleted"


def check_monotonic_feeds(history: History) -> Iterator[str]:
    """P3: the newest page has the account's own posts, and those that any of its devices saw."""
    feeds = Feeds(history)
    deadlines = [(call.account_id, call.body["post_id"], call.end_s) for call in feeds.posts]
    for page in feeds.pages:
        deadlines += [(page.account_id, key, page.end_s) for key in feeds.list_post_ids(page)]
    return feeds.check_newest_pages(deadlines)


def check_feed_lag(history: History) -> Iterator[str]:
    """P5: a post is in its followers' feeds 10 s after its acknowledgement."""
    feeds = Feeds(history)
    return feeds.check_newest_pages(
        (reader_id, call.body["post_id"], compute_feed_deadline(history, call.end_s))
        for call in feeds.posts
        for reader_id in feeds.reader_ids[call.account_id]
    )


def compute_feed_deadline(history: History, acknowledgement_s: float) -> float:
    """The time for which the whole cluster is down does not count as lag."""
    deadline_s = acknowledgement_s + FEED_LAG_LIMIT_S
    for start_s, end_s in history.outages:
        if start_s < deadline_s:
            deadline_s += max(0, end_s - max(start_s, acknowledgement_s))
    return deadline_s


def check_reply_lists(history: History) -> Iterator[str]:
    """P3: a complete reply list has, once, each reply that its reader wrote or saw in it.

    At the end it has every reply. Those do not count whose author may have a block with the reader
    during the read, or may then be blocked by the post's author.
    """
    replies = group_values(
        (it.arguments.get("reply_to"), it) for it in merge_post_attempts(history)
    )
    pages = list(history.list_successes("list_replies"))
    seen = RunningMaximum(
        ((call.account_id, post["post_id"]), call.end_s, 1)
        for call in [*pages, *history.list_successes("create_post")]
        for post in call.body.get("items", [call.body])
    )
    registers = build_registers(history)
    author_ids = {it.body["post_id"]: it.account_id for it in history.list_successes("create_post")}
    deletion_times = get_deletion_times(history)
    for page in pages:
        counts = Counter(post["post_id"] for post in page.body["items"])
        author_id = author_ids.get(page.arguments["post_id"], "")
        for reply in replies[page.arguments["post_id"]]:
            post_id = reply.body["post_id"]
            is_required = (
                (page.is_final or seen.get_value_before((page.account_id, post_id), page.start_s))
                and page.end_s < deletion_times[post_id]
                and not any(
                    registers["blocked", *pair].list_versions(True, page.start_s, page.end_s)
                    for pair in (
                        (page.account_id, reply.account_id),
                        (reply.account_id, page.account_id),
                        (author_id, reply.account_id),
                    )
                )
            )
            if is_required and not page.body["next_cursor"] and counts[post_id] != 1:
                yield f"{page} has the reply {post_id} {counts[post_id]} times"
