"""Checks of posts, feeds, replies, likes, counts and notifications."""

import bisect
import itertools
from collections import Counter, defaultdict

from model import INFINITY, EarliestTimes, LowerBounds, Register

LIST_OPERATIONS = ("get_feed", "list_posts", "list_replies", "get_posts")
# These read the author's cell. The others may read a cache.
DIRECT_SOURCES = ("get_post", "list_posts", "list_replies")
COUNT_NAMES = ("like_count", "repost_count", "reply_count")


class PostChecker:
    def __init__(self, history):
        self.history, self.expect_true = history, history.expect_true
        self.views = [(call, call["body"], call["operation"]) for call in history.list_successes("post", "get_post")]
        self.views += [(call, it, call["operation"]) for call in history.list_successes(*LIST_OPERATIONS) for it in call["body"]["items"]]
        self.views += [
            (call, it["post"], "notification")
            for call in history.successes["list_notifications"]
            for it in call["body"]["items"]
            if "post" in it
        ]
        self.references = [(call, post[name], name) for call, post, _ in self.views for name in ("parent", "original") if name in post]
        history.post_views = self.views + self.references

    def list_final_items(self, operation, name=None):
        items = defaultdict(list)
        for call in self.history.successes[operation]:
            if call["context"].get("is_final"):
                items[call["arguments"][name] if name else call["user"]] += call["body"]["items"]
        return items

    def run_checks(self):
        for check in (
            self.match_writes,
            self.check_visibility,
            self.check_writes,
            self.check_post_lists,
            self.check_reply_lists,
            self.check_feeds,
            self.check_likes,
            self.check_counts,
            self.check_notifications,
        ):
            check()

    def match_writes(self):
        history, ids = self.history, defaultdict(set)
        self.posts, self.writes, self.seen_times = {}, {}, EarliestTimes()
        for call, post, _ in self.views:
            content = (
                post["author"]["account_id"],
                post["text"],
                post["reply_to"],
                post.get("repost_of"),
                tuple(it["media_id"] for it in post.get("attachments", ())),
            )
            self.expect_true(
                self.posts.setdefault(post["post_id"], (*content, post["created_at"])) == (*content, post["created_at"]),
                "FP1 ER11: post_never_changes",
                post,
                call,
            )
            ids[content].add(post["post_id"])
            self.seen_times.add_time(post["post_id"], call["end"])
        for call, post, name in self.references:
            text = self.posts.get(post["post_id"], (None, post["text"]))[1]
            expected = text.encode()[:140].decode(errors="ignore") if name == "parent" else text
            # The record has only the length of a long padding.
            is_equal = (
                post["is_truncated"]
                if name == "parent" and "~" in text
                else post["text"] == expected and post["is_truncated"] == (expected != text)
            )
            self.expect_true(is_equal, "SO8 SO9: reference_has_its_text", post, call)
        self.unseen_writes, self.children = [], defaultdict(list)
        for write in history.writes["post"]:
            fields = write.arguments
            found = ids.pop(
                (
                    write.user,
                    fields["text"],
                    fields.get("reply_to"),
                    fields.get("repost_of"),
                    tuple(it["media_id"] for it in fields.get("attachments", ())),
                ),
                set(),
            )
            self.expect_true(len(found) <= 1, "OR6 B14: post_has_no_duplicate", write, found)
            self.expect_true(write.is_possible or not found, "DU3 DU4 OR19 OV1: refused_post_is_absent", write, found)
            write.post = min(found, default=None)
            if write.post:
                self.writes[write.post] = write
            # A post that nobody has seen is absent, unless its account was deleted first.
            if write.is_possible and (write.post or write.user in history.deletion_starts):
                self.children[fields.get("reply_to") or fields.get("repost_of")].append(write)
        self.expect_true(not ids, "OR5 DU3: post_has_a_write", list(ids)[:3])
        self.deletion_starts, self.deletion_acks, self.known_deletions = EarliestTimes(), EarliestTimes(), EarliestTimes()
        self.removal_starts, self.removal_acks = EarliestTimes(), EarliestTimes()
        for write in history.writes["delete_post"]:
            if write.is_possible:
                self.deletion_starts.add_time(write.arguments["post"], write.start)
                self.deletion_acks.add_time(write.arguments["post"], write.ack_time)
                self.known_deletions.add_time((write.user, write.arguments["post"]), write.ack_time)
        for write in history.writes["remove_reply"]:
            if write.is_possible:
                self.removal_starts.add_time(write.arguments["reply"], write.start)
                self.removal_acks.add_time(write.arguments["reply"], write.ack_time)
        # A read deletes a repost without a text after its original. A repost is seen later than its original.
        self.originals = {post: content[3] for post, content in self.posts.items() if content[3] and not content[1]}
        for repost in sorted(self.originals, key=self.seen_times.get):
            original = self.originals[repost]
            self.deletion_starts.add_time(repost, min(self.deletion_starts[original], history.deletion_starts[self.get_author(original)]))
        history.post_deletions = {
            media: (self.deletion_starts[post], self.deletion_acks[post]) for post, content in self.posts.items() for media in content[4]
        }
        history.post_lifetimes = defaultdict(list)
        for write in history.writes["post"]:
            if write.is_possible:
                history.post_lifetimes[write.user].append(
                    (write.start, self.seen_times[write.post], self.deletion_starts[write.post], self.deletion_acks[write.post])
                )
        self.final_posts = {
            user: [it["post_id"] for it in reversed(items)] for user, items in self.list_final_items("list_posts", "account").items()
        }
        self.indexes = {post: index for posts in self.final_posts.values() for index, post in enumerate(posts)}

    def get_author(self, post):
        return self.posts[post][0]

    def may_be_invisible(self, user, post, start, end):
        author = self.get_author(post)
        return (
            self.deletion_starts[post] < end
            or self.history.may_be_hidden(author, start, end)
            or self.history.may_be_blocked(user, author, start, end)
        )

    def check_visibility(self):
        history = self.history
        history.hidden_views = []

        def learn_absence(call, post):
            """`call` has shown that `post` is deleted, or that its author is hidden, unless a block explains that."""
            user, author, interval = call["user"], self.get_author(post), (history.get_lag_limit(call["start"]), call["end"])
            if history.may_be_blocked(user, author, call["start"], call["end"]) or history.deletion_starts[user] < call["end"]:
                return
            if True not in history.suspensions[author].get_values(*interval):
                self.known_deletions.add_time((user, post), call["end"])
            if self.deletion_starts[post] > call["end"]:
                history.hidden_views.append((call, author))

        for call in history.calls_by_operation["get_post"] + history.calls_by_operation["list_replies"]:
            if call["status"] == 404:
                post = call["arguments"]["post"]
                self.expect_true(
                    self.may_be_invisible(call["user"], post, call["start"], call["end"]),
                    "DU2 DU8 FP1 BL1 AC17: missing_post_has_a_cause",
                    call,
                )
                learn_absence(call, post)
        for write, code, _, _ in history.list_refusals("like", "post"):
            if code == "not_found" and len(write.attempts) == 1 and write.attempts[0]["body"].get("field") != "attachments":
                learn_absence(
                    write.attempts[0], write.arguments.get("post") or write.arguments.get("reply_to") or write.arguments["repost_of"]
                )
        for call, post, _ in self.views:
            reference = post["reply_to"] or post.get("repost_of")
            # The terminal expands a page with a second request, which is refused if the reader has been hidden since the first.
            if history.may_be_hidden(call["user"], call["start"], call["end"]):
                continue
            if (
                reference
                and "expand" in call["arguments"]
                and not post.keys() & {"parent", "original"}
                and not history.list_windows(call["start"] - 6, call["end"])
            ):
                self.expect_true(
                    self.may_be_invisible(call["user"], reference, history.get_lag_limit(call["start"]), call["end"]),
                    "SO9: omitted_post_has_a_cause",
                    reference,
                    call,
                )
                learn_absence(call, reference)
        for call in history.successes["get_feed"]:
            for post in call["body"]["removed_post_ids"]:
                author = post in self.posts and self.get_author(post)
                if author and (
                    author == call["user"] or history.follows[call["user"], author].get_values(history.phases["load"], INFINITY) == {True}
                ):
                    if author not in history.hideable_accounts:
                        learn_absence(call, post)
        for call in history.successes["get_posts"]:
            requested, actual = call["arguments"]["ids"].split(","), [it["post_id"] for it in call["body"]["items"]]
            self.expect_true(actual == [it for it in requested if it in actual], "SO9: posts_by_ids_are_in_order", call)
            for post in requested * (not history.list_windows(call["start"] - 6, call["end"])):
                self.expect_true(
                    post in actual or self.may_be_invisible(call["user"], post, history.get_lag_limit(call["start"]), call["end"]),
                    "SO9: omitted_post_has_a_cause",
                    post,
                    call,
                )
                if post not in actual:
                    learn_absence(call, post)
        for call, post, source in history.post_views:
            if source == "post":
                continue
            user, post_id, author, start, end = call["user"], post["post_id"], post["author"]["account_id"], call["start"], call["end"]
            if post_id in self.deletion_starts or author in history.hideable_accounts:
                self.expect_true(
                    self.known_deletions[user, post_id] > start, "RD1 RD2 B15 B16 SO9: deleted_post_stays_deleted", post_id, source, call
                )
                limit = start if source in DIRECT_SOURCES else history.get_lag_limit(start)
                name = (
                    "DE1 DE5 AC16 SF6: hidden_post_is_absent_at_once"
                    if source in DIRECT_SOURCES
                    else "DE1 DE5 AC16 SO9 SO18: late post_leaves_within_10_s"
                )
                self.expect_true(
                    self.deletion_acks[post_id] > limit and not history.is_hidden(author, limit, end), name, post_id, source, call
                )
            if post_id in self.originals and (source in LIST_OPERATIONS or source == "get_post"):
                self.check_repost(call, post_id)
            if (user, author) in history.blocked_pairs:
                self.expect_true(
                    not history.is_blocked(user, author, start, end), "BL1 BL3 FP6 SO9 SO18: block_hides_post", post_id, source, call
                )

    def check_repost(self, call, repost):
        """`call` has returned `repost`, which has no text. It stays while its original is unreachable or suspended."""
        history, user, start, end, original = self.history, call["user"], call["start"], call["end"], self.originals[repost]
        author, limit = self.get_author(original), history.get_lag_limit(start)
        if history.list_windows(start - 6, end) or True in history.suspensions[author].get_values(limit, end):
            return
        self.expect_true(
            self.known_deletions[user, original] > start, "SO8 RD2: repost_of_known_deleted_post_is_absent", repost, original, call
        )
        name = (
            "SO8: final_state_has_no_repost_of_a_deleted_post"
            if start > history.phases["final"]
            else "SO8 SO9: late repost_leaves_within_10_s"
        )
        self.expect_true(min(self.deletion_acks[original], history.deletion_acks[author]) > limit, name, repost, original, call)

    def check_writes(self):
        history = self.history
        for write in history.list_writes("post", "like"):
            parent = write.arguments.get("reply_to") or write.arguments.get("repost_of") or write.arguments.get("post")
            if parent and write.successes:
                author = self.get_author(parent)
                self.expect_true(
                    not history.is_blocked(write.user, author, write.start, write.ack_time),
                    "AC15 SO1 BL1: block_refuses_reply_and_like",
                    write,
                )
                self.expect_true(self.known_deletions[write.user, parent] > write.start, "SO1 RD2: known_deleted_post_refuses_write", write)
                self.expect_true(
                    self.deletion_acks[parent] > history.get_lag_limit(write.start), "SO1: late deleted_post_refuses_write", write
                )
        for write, code, start, end in history.list_refusals("post", "like", "unlike", "delete_post", "remove_reply"):
            parent = write.arguments.get("reply_to") or write.arguments.get("repost_of") or write.arguments.get("post")
            is_justified = (
                parent
                and write.operation not in ("delete_post", "remove_reply")
                and (
                    history.may_be_blocked(write.user, self.get_author(parent), start, end)
                    or history.deletion_starts[self.get_author(parent)] < end
                    if code == "blocked"
                    else self.may_be_invisible(write.user, parent, history.get_lag_limit(start), end)
                )
            )
            self.expect_true(
                is_justified or history.deletion_starts[write.user] < end, "SO1 DE1 BL1 BL16: refused_post_write_has_a_cause", write
            )

    def check_post_lists(self):
        history, order, exported = self.history, LowerBounds(-1), defaultdict(list)
        for post, write in self.writes.items():
            if post in self.indexes:
                order.add_value(write.user, self.seen_times[post], self.indexes[post])
            if write.user in self.final_posts:
                self.expect_true(
                    post in self.indexes or self.deletion_starts[post] < INFINITY,
                    "DU1 DU2 DU8 B12 B21 RD5: acknowledged_post_exists",
                    write,
                )
        for post, write in self.writes.items():
            if post in self.indexes and write.is_possible:
                self.expect_true(self.indexes[post] > order.get_bound(write.user, write.start), "FP2: post_order_follows_real_time", write)
        for call in history.successes["list_posts"]:
            author, items = call["arguments"]["account"], call["body"]["items"]
            indexes = [self.indexes[it["post_id"]] for it in items if it["post_id"] in self.indexes]
            self.expect_true(all(a == b + 1 for a, b in itertools.pairwise(indexes)), "FP2 RD7: post_list_is_contiguous", call)
            if indexes and "cursor" not in call["arguments"]:
                self.expect_true(indexes[0] >= order.get_bound(author, call["start"]), "FP2 RD1 RD2: post_list_starts_at_the_newest", call)
        for call in history.successes["export"]:
            exported[call["user"]] += [it["post_id"] for it in call["body"]["posts"]]
        for user, posts in self.final_posts.items():
            self.expect_true(
                len(posts) == len(set(posts)) and sorted(exported[user]) == sorted(posts), "SF9 RD5: export_has_own_posts", user
            )
        history.final_posts, self.author_order = self.final_posts, order

    def check_reply_lists(self):
        history, listed_times, orders, final_replies = self.history, EarliestTimes(), {}, self.list_final_items("list_replies", "post")
        calls = history.successes["list_replies"]
        for call in calls:
            for item in call["body"]["items"]:
                listed_times.add_time((call["user"], item["post_id"]), call["end"])
        complete_lists = [(it, it["body"]["items"]) for it in calls if not it["body"]["next_cursor"] and "cursor" not in it["arguments"]]
        complete_lists += [
            (it, final_replies[it["arguments"]["post"]]) for it in calls if it["context"].get("is_final") and not it["body"]["next_cursor"]
        ]
        for call in calls:
            parent, ids = call["arguments"]["post"], [it["post_id"] for it in call["body"]["items"]]
            for pair in itertools.pairwise(ids):
                self.expect_true(orders.setdefault(frozenset(pair), pair) == pair, "FP2: reply_order_never_changes", call)
            for item in call["body"]["items"]:
                is_hidden = self.removal_acks[item["post_id"]] < call["start"] or history.blocks[
                    self.get_author(parent), item["author"]["account_id"]
                ].get_values(call["start"], call["end"]) == {True}
                self.expect_true(
                    item["reply_to"] == parent and not is_hidden, "BL3 BL16 BL17: removed_reply_is_absent", item["post_id"], call
                )
        for call, items in complete_lists:
            user, parent, start, end = call["user"], call["arguments"]["post"], call["start"], call["end"]
            ids = [it["post_id"] for it in items]
            self.expect_true(len(ids) == len(set(ids)), "FP2 RD5 DU10: reply_list_has_no_duplicate", call)
            for write in self.children.get(parent, ()):
                if (
                    "reply_to" not in write.arguments
                    or not write.post
                    or self.removal_starts[write.post] < end
                    or self.may_be_invisible(user, write.post, start, end)
                ):
                    continue
                if history.may_be_blocked(self.get_author(parent), write.user, start, end):
                    continue
                if (
                    listed_times[user, write.post] < start
                    or write.user == user
                    and write.ack_time < start
                    or call["context"].get("is_final")
                ):
                    self.expect_true(write.post in ids, "FP2 RD1 RD2 RD11 DU10: known_reply_is_listed", write, call)
                elif write.ack_time < history.get_lag_limit(start):
                    self.expect_true(write.post in ids, "RD3: late reply_within_10_s", write, call)

    def check_feeds(self):
        """A permanent source of a feed is its owner, or an author that is followed from the start and never hidden."""
        history, calls = self.history, defaultdict(list)
        for call in history.successes["get_feed"]:
            calls[call["user"]].append(call)
        for user, user_calls in calls.items():
            sources = (
                {
                    it
                    for it in self.final_posts
                    if it not in history.hideable_accounts
                    and (it == user or history.follows[user, it].get_values(history.phases["load"], INFINITY) == {True})
                }
                if user in self.final_posts
                else set()
            )
            ranks = self.check_feed_polls(user, [it for it in user_calls if it["context"].get("is_poll")], sources)
            seen = LowerBounds(-1)
            for call in user_calls:
                seen.add_value(None, call["end"], max((ranks.get(it["post_id"], -1) for it in call["body"]["items"]), default=-1))
            for post, rank in ranks.items():
                if self.get_author(post) == user:
                    seen.add_value(None, self.seen_times[post], rank)
                seen.add_value("written", self.writes[post].ack_time, rank)
            for call in user_calls:
                items, start, end = call["body"]["items"], call["start"], call["end"]
                self.expect_true(len({it["post_id"] for it in items}) == len(items), "FP3 FP4 FP5: feed_page_has_no_duplicate", call)
                for author in {it["author"]["account_id"] for it in items} - {user}:
                    self.expect_true(
                        True in history.follows[user, author].get_values(start, end),
                        "FP3 FP6 AC15: feed_has_only_followed_authors",
                        author,
                        call,
                    )
                if "cursor" in call["arguments"] or call["context"].get("is_final"):
                    continue
                page_ranks = [ranks[it["post_id"]] for it in items if it["post_id"] in ranks]
                self.expect_true(
                    all(a == b + 1 or a // 10**6 > b // 10**6 for a, b in itertools.pairwise(page_ranks)),
                    "FP3 RD7 RD11: feed_order_never_changes",
                    page_ranks,
                    call,
                )
                if page_ranks and "since" not in call["arguments"]:
                    self.expect_true(
                        page_ranks[0] >= seen.get_bound(None, start),
                        "RD1 RD2 B15 B16 FP3: feed_never_goes_backward",
                        page_ranks[0],
                        seen.get_bound(None, start),
                        call,
                    )
                    self.expect_true(
                        page_ranks[0] >= seen.get_bound("written", history.get_lag_limit(start)), "TA1 B19 RD3: late feed_within_10_s", call
                    )

    def check_feed_polls(self, user, polls, sources):
        """Returns the position of each surviving post of `sources` in the feed. It jumps after an expired cursor."""
        history, ranks, rank, positions, entry_count, delivered = self.history, {}, 0, {}, 0, {}
        for call in polls:
            if "since" not in call["arguments"]:
                rank, positions, delivered = (rank // 10**6 + 1) * 10**6, {}, {}
            for post in call["body"]["removed_post_ids"]:
                delivered.pop(post, None)
                if post in self.posts and self.get_author(post) in sources:
                    self.expect_true(self.deletion_starts[post] < call["end"], "FP7: removed_post_has_a_cause", post, call)
            for item in reversed(call["body"]["items"]):
                post, author = item["post_id"], item["author"]["account_id"]
                entry_count += 1
                self.expect_true(post not in delivered or author not in sources, "FP4: since_delivers_post_once", post, call)
                delivered[post] = entry_count
                if author in sources and post in self.indexes:
                    self.expect_true(
                        self.indexes[post] == positions.get(author, self.indexes[post] - 1) + 1,
                        "FP4 DU10: since_delivers_every_post",
                        post,
                        positions.get(author),
                        call,
                    )
                    positions[author] = self.indexes[post]
                    if "since" in call["arguments"] and post not in ranks:
                        ranks[post] = rank = rank + 1
            if not call["body"]["has_more"] and "since" in call["arguments"]:
                lag_limit = history.get_lag_limit(call["start"])
                # Hidden entries count toward the feed's 200, so only the newest are certain to be covered.
                delivered = {post: index for post, index in delivered.items() if entry_count - index < 70}
                for post in list(delivered):
                    author = self.get_author(post)
                    is_removed = (
                        self.deletion_acks[post] < lag_limit
                        or self.known_deletions[user, post] < call["start"]
                        or history.is_hidden(author, lag_limit, call["end"])
                        or author != user
                        and history.follows[user, author].get_values(call["start"], call["end"]) == {False}
                    )
                    if not self.expect_true(not is_removed, "FP7: removed_post_is_reported", post, call):
                        del delivered[post]
        for author, index in positions.items():
            self.expect_true(index == len(self.final_posts[author]) - 1, "FP4 DU10 B10: feed_by_since_converges", user, author)
        return ranks

    def check_likes(self):
        history, self.likes, self.like_writes = self.history, defaultdict(lambda: defaultdict(lambda: Register(False))), defaultdict(list)
        for write in history.list_writes("like", "unlike"):
            self.likes[write.arguments["post"]][write.user].add_write(write, write.operation == "like")
            self.like_writes[write.user, write.arguments["post"]] += [write] * write.is_possible
        self.final_likes, final_items = defaultdict(lambda: defaultdict(list)), self.list_final_items("list_likes")
        for user, items in final_items.items():
            for item in reversed(items):
                self.final_likes[item["post_id"]][user].append(item["liked"])
        for post, registers in self.likes.items():
            for user, register in registers.items():
                if user in self.final_posts:
                    changes, writes = self.final_likes[post][user], self.like_writes[user, post]
                    self.expect_true(
                        changes == [it % 2 == 0 for it in range(len(changes))], "SO1 SO2: like_changes_alternate", user, post, changes
                    )
                    is_bounded = all(
                        changes.count(value) <= sum((it.operation == "like") == value for it in writes) for value in (True, False)
                    )
                    self.expect_true(is_bounded, "SO2 DU3 OR16: like_change_has_a_write", user, post, changes, writes)
                    self.expect_true(
                        (len(changes) % 2 == 1) in register.get_values(history.phases["final"], INFINITY),
                        "SO2 DU2 OR16: final_like_follows_writes",
                        user,
                        post,
                        changes,
                        writes,
                    )
        known, indexes = LowerBounds(), {}
        for user, items in final_items.items():
            indexes |= {(user, *item.values()): len(items) - index for index, item in enumerate(items)}
        pages = [
            (call, [indexes.get((call["user"], *it.values())) for it in call["body"]["items"]])
            for call in history.successes["list_likes"]
            if call["user"] in final_items
        ]
        for call, page in pages:
            if (
                self.expect_true(
                    None not in page and all(a - b in (0, 1, 2) for a, b in itertools.pairwise(page)),
                    "SO2 RD2: like_order_never_changes",
                    call,
                )
                and page
            ):
                known.add_value(call["user"], call["end"], page[0])
        for call, page in pages:
            if page and None not in page and "cursor" not in call["arguments"]:
                self.expect_true(page[0] >= known.get_bound(call["user"], call["start"]), "SO2 RD2: likes_never_go_backward", call)
                for post, is_liked in {it["post_id"]: it["liked"] for it in reversed(call["body"]["items"])}.items():
                    self.expect_true(
                        is_liked in self.likes[post][call["user"]].get_values(call["start"], call["end"]),
                        "SO2 RD1: likes_show_own_writes",
                        post,
                        call,
                    )

    def compute_count_bounds(self, post, start, end):
        """Returns the lowest and the highest values of the counts from `start` to `end`."""
        history, lower, upper = self.history, [0, 0, 0], [0, 0, 0]
        for user, register in self.likes.get(post, {}).items():
            values = register.get_values(start, end)
            if start >= history.phases["idle"] and user in self.final_posts:
                values = {len(self.final_likes[post][user]) % 2 == 1}
            lower[0] += values == {True} and history.deletion_starts[user] > end
            upper[0] += True in values and history.deletion_acks[user] > start
        for write in self.children.get(post, ()):
            index, is_settled = 1 + ("reply_to" in write.arguments), start >= history.phases["idle"] and write.user in self.final_posts
            is_live = (
                write.post in self.indexes
                if is_settled
                else min(self.deletion_starts[write.post], history.deletion_starts[write.user]) > end
            )
            lower[index] += self.seen_times[write.post] < start and is_live and self.removal_starts[write.post] > end
            is_gone = min(self.deletion_acks[write.post], history.deletion_acks[write.user], self.removal_acks[write.post]) < start
            upper[index] += write.start < end and not is_gone and (is_live or not is_settled)
        return lower, upper

    def check_counts(self):
        history, known, versions = self.history, LowerBounds(), {}
        views = [
            (call, post, source)
            for call, post, source in history.post_views
            if source != "post" and (post["post_id"] in self.likes or post["post_id"] in self.children or "counts" in post)
        ]
        for call, post, _ in views:
            if "counts" in post:
                known.add_value((call["user"], post["post_id"]), call["end"], post["counts"]["version"])
        for call, post, source in views:
            post_id, counts = post["post_id"], post.get("counts", {})
            values, version = [counts.get(it, 0) for it in COUNT_NAMES], counts.get("version", 0)
            if not counts and any(it in history.untimed_windows for it in history.list_windows(call["start"] - 20, call["end"])):
                continue
            self.expect_true(
                versions.setdefault((post_id, version), values) == values,
                "SO3 SO6: version_has_one_set_of_counts",
                versions[post_id, version],
                post,
                call,
            )
            self.expect_true(
                version >= known.get_bound((call["user"], post_id), call["start"]), "SO6 RD2: counts_never_go_backward", post, source, call
            )
            is_final = source in DIRECT_SOURCES and call["start"] > history.phases["final"]
            start = history.phases["idle"] if is_final else history.get_lag_limit(call["start"], 10 if source in DIRECT_SOURCES else 60)
            lower, upper = self.compute_count_bounds(post_id, start, call["end"])
            is_within = all(a <= b <= c for a, b, c in zip(lower, values, upper, strict=False))
            if not is_final and not is_within:
                self.expect_true(
                    all(a <= b for a, b in zip(values, self.compute_count_bounds(post_id, 0, call["end"])[1], strict=False)),
                    "SO1 SO3 DU10: count_has_its_writes",
                    post,
                    call,
                )
            name = (
                "SO1 SO3 SO7 SO8 BL16 DU10: final_counts_are_exact"
                if is_final
                else "SO4: late counts_within_10_s"
                if source in DIRECT_SOURCES
                else "SO5: late counts_within_60_s"
            )
            self.expect_true(is_within, name, lower, upper, post, source, call)

    def check_notifications(self):
        history, items, last, read, attempted = self.history, defaultdict(dict), LowerBounds(), LowerBounds(), LowerBounds()
        calls, final_pages, final_items = history.successes["list_notifications"], {}, self.list_final_items("list_notifications")
        for write in history.writes["mark_notifications"]:
            read.add_value(write.user, write.ack_time, write.arguments["sequence"])
            attempted.add_value(write.user, write.start, write.arguments["sequence"])
        for event in history.events:
            if event["kind"] in ("notification", "notifications_read"):
                (last if event["kind"] == "notification" else read).add_value(event["user"], event["end"], event["body"]["sequence"])
        for call in calls:
            user, body = call["user"], call["body"]
            last.add_value(user, call["end"], body["last_sequence"])
            read.add_value(user, call["end"], body["read_sequence"])
            final_pages[user] = body if call["context"].get("is_final") else final_pages.get(user)
            for item in body["items"]:
                content = item["kind"], item["actor"]["account_id"], item["actor_count"], item["post_id"], item["created_at"]
                self.expect_true(
                    items[user].setdefault(item["sequence"], content) == content, "SO11 SO12: notification_never_changes", item, call
                )
                if item["kind"] == "reply":
                    self.expect_true(
                        self.removal_acks[item["post_id"]] > call["start"], "SO18 BL16 RD1: notifications_omit_removed_reply", item, call
                    )
                is_hidden = item["actor_count"] == 1 and history.is_blocked(user, content[1], call["start"], call["end"])
                self.expect_true(content[1] != user and not is_hidden, "SO17 SO18: notification_has_a_visible_actor", item, call)
        required, sequences = LowerBounds(), {user: sorted(it) for user, it in items.items()}
        for user, user_items in items.items():
            for sequence, (kind, _, _, post, _) in user_items.items():
                if kind == "reply" and post in self.writes:
                    required.add_value(user, self.writes[post].ack_time, sequence)
        for call in calls:
            user, body, start, end = call["user"], call["body"], call["start"], call["end"]
            listed = [it["sequence"] for it in body["items"]]
            self.expect_true(all(a > b for a, b in itertools.pairwise(listed)), "SO11: notifications_are_newest_first", call)
            self.expect_true(body["last_sequence"] >= last.get_bound(user, start), "SO12 RD2: notifications_never_go_backward", call)
            self.expect_true(
                read.get_bound(user, start) <= body["read_sequence"] <= attempted.get_bound(user, end),
                "SO19 RD1 RD2: notification_position_follows_writes",
                call,
            )
            self.expect_true(
                body["last_sequence"] >= required.get_bound(user, history.get_lag_limit(start)), "SO13: late notification_within_10_s", call
            )
            unread_count = sum(it > body["read_sequence"] for it in listed)
            is_whole = "cursor" not in call["arguments"] and (not body["next_cursor"] or listed and listed[-1] <= body["read_sequence"] + 1)
            self.expect_true(
                unread_count <= body["unread_count"] <= (unread_count if is_whole else body["last_sequence"] - body["read_sequence"]),
                "SO11 SO18: unread_notifications_are_counted",
                call,
            )
            if listed:
                top = listed[0] if "cursor" in call["arguments"] else body["last_sequence"]
                for sequence in sequences[user][
                    bisect.bisect_left(sequences[user], listed[-1]) : bisect.bisect_right(sequences[user], top)
                ]:
                    _, actor, _, post, _ = items[user][sequence]
                    may_be_omitted = (
                        history.may_be_blocked(user, actor, start, end)
                        or history.may_be_hidden(actor, history.get_lag_limit(start), end)
                        or items[user][sequence][0] == "reply"
                        and self.removal_starts[post] < end
                        or post
                        and (post not in self.posts or self.may_be_invisible(user, post, history.get_lag_limit(start), end))
                    )
                    self.expect_true(
                        sequence in listed or may_be_omitted, "SO12 SO18 RD2: omitted_notification_has_a_cause", sequence, call
                    )
        for (user, name), positions in history.notification_positions.items():
            self.expect_true(
                positions == (final_pages[user]["last_sequence"], final_pages[user]["read_sequence"]),
                "SO20: stream_reports_notifications",
                user,
                name,
                positions,
            )
        self.check_notification_causes(items, final_items)

    def check_notification_causes(self, items, final_items):
        history, lower, upper, uncertain = self.history, Counter(), Counter(), set()

        def add_cause(user, kind, post, actor, write, is_certain):
            if actor == user or user not in final_items:
                return
            key = user, kind, post
            upper[key] += 1
            # A block at its arrival drops it, and a block or a hidden actor at the end omits it from the final pages.
            end, final_time = history.get_settle_time(min(write.end, 1e9)), history.phases["final"]
            if (
                history.may_be_blocked(user, actor, write.start, end)
                or history.may_be_blocked(user, actor, final_time, INFINITY)
                or actor in history.deletion_starts
            ):
                uncertain.add(key)
            elif is_certain:
                lower[key] += 1

        for write in history.writes["post"]:
            if not write.is_possible or not (write.post or write.user in history.deletion_starts):
                continue
            text, parent = write.arguments["text"], write.arguments.get("reply_to") or write.arguments.get("repost_of")
            recipient, is_live = parent and self.get_author(parent), write.post in self.indexes
            if parent and text:
                add_cause(
                    recipient,
                    "reply" if "reply_to" in write.arguments else "mention",
                    write.post,
                    write.user,
                    write,
                    is_live and write.post not in self.removal_starts,
                )
            elif parent:
                add_cause(recipient, "repost", parent, write.user, write, parent in self.indexes)
            if "@" in text and (mentioned := history.ids_by_handle[text.rpartition("@")[2]]) != recipient:
                add_cause(mentioned, "mention", write.post, write.user, write, is_live)
        for (user, post), writes in self.like_writes.items():
            if likes := [it for it in writes if it.operation == "like"]:
                first = min(likes, key=lambda it: it.start)
                add_cause(self.get_author(post), "like", post, user, first, post in self.indexes and first.successes)
        followers = set()
        for write in history.writes["follow"]:
            if write.is_possible:
                add_cause(
                    write.arguments["account"],
                    "follow",
                    None,
                    write.user,
                    write,
                    write.successes and (write.user, write.arguments["account"]) not in followers,
                )
                followers.add((write.user, write.arguments["account"]))
        actual = Counter()
        for user, user_items in items.items():
            for kind, _, actor_count, post, _ in user_items.values() if user in final_items else ():
                actual[user, kind, post] += actor_count
        for key in actual.keys() | lower.keys():
            if key[2] is None or key[2] in self.posts:
                self.expect_true(
                    actual[key] <= upper[key], "SO12 SO14 SO15 SO16 SO17 DU10: cause_notifies_at_most_once", key, actual[key], upper[key]
                )
                self.expect_true(
                    actual[key] >= lower[key], "SO12 SO14 SO16 DU10: cause_notifies", key, actual[key], lower[key], key in uncertain
                )


def check_posts(history):
    PostChecker(history).run_checks()


CHECKS = [check_posts]
