"""Shows that every check accepts a correct history, and fails on one with its kind of defect."""

import unittest
from typing import Any

from audit.checks import (
    SAFETY_CHECKS,
    TIMING_CHECKS,
    Check,
    conversations,
    feeds,
    names,
    registers,
    replies,
    writes,
)
from audit.history import Call, Event, History, Json

CHAT = {"conversation_id": "chat"}
RECEIPT: Json = {"cell": "lagos", "lease_number": 2, "holder": 7, "stored_on": [7, 8]}


def build_message(sequence: int, **changes: Any) -> Json:
    fields = {"sequence": sequence, "kind": "text", "sender_id": "ada", "text": f"m{sequence}"}
    return CHAT | fields | {"created_at": str(sequence)} | changes


def build_post(number: int) -> Json:
    return {"post_id": f"p{number}", "author": {"account_id": "ada"}, "text": f"p{number}"}


def build_page(*items: Json, next_cursor: str | None = None) -> Json:
    return {"items": list(items), "next_cursor": next_cursor, "has_more": False}


def build_row(last_sequence: int, read_sequence: int) -> Json:
    numbers = {"last_sequence": last_sequence, "read_sequence": read_sequence}
    return CHAT | numbers | {"kind": "direct", "last_message": None, "unread_count": 0}


class CheckTest(unittest.TestCase):
    """In the correct history, ada writes three messages and three posts, and bo reads them."""

    def setUp(self) -> None:
        self.history, self.time_s = History(), 0.0
        self.add_call("ada", "create_conversation", CHAT, "chat", member_ids=["bo"])
        self.add_call("bo", "follow", {}, "follow", account_id="ada")
        self.sends = [self.add_send(number) for number in (1, 2, 3)]
        self.posts = [
            self.add_call("ada", "create_post", post, post["post_id"], text=post["text"])
            for post in map(build_post, (1, 2, 3))
        ]
        self.add_feed("ada", [3, 2, 1], since="start")
        self.feed = self.add_feed("bo", [3, 2, 1], since="start")
        self.final_page = self.add_messages([1, 2, 3])
        final_posts = self.add_call("ada", "list_posts", build_page(*map(build_post, (3, 2, 1))))
        self.final_page.is_final = final_posts.is_final = True
        for message in map(build_message, (1, 2, 3)):
            self.history.events.append(Event("bo", "bo", self.time_s, "message", message))

    def add_call(
        self, caller: str, operation: str, body: Json, key: str | None = None, **arguments: Any
    ) -> Call:
        self.time_s += 1
        times, status = (self.time_s, self.time_s + 0.5), body.get("status", 200 if body else 204)
        self.history.calls.append(
            Call(operation, caller, caller, arguments, key, *times, status, body)
        )
        return self.history.calls[-1]

    def add_send(self, number: int, **changes: Any) -> Call:
        body = build_message(number, receipt=RECEIPT) | changes
        return self.add_call("ada", "send_message", body, f"m{number}", text=f"m{number}", **CHAT)

    def add_messages(self, sequences: list[int], **query: Any) -> Call:
        page = build_page(*map(build_message, sequences))
        return self.add_call("ada", "list_messages", page, None, limit=9, **CHAT, **query)

    def add_feed(self, reader: str, numbers: list[int], **query: Any) -> Call:
        page = build_page(*map(build_post, numbers), next_cursor="next")
        return self.add_call(reader, "get_feed", page, None, **query)

    def add_profile(self, bio: str) -> None:
        profile = {"account_id": "ada", "following": True, "blocked": False, "bio": bio}
        self.add_call("bo", "get_profile", profile)

    def assert_violation(self, check: Check, expected_text: str) -> None:
        self.assertIn(expected_text, "\n".join(check(self.history)))

    def test_correct_history_passes_every_check(self) -> None:
        for check in SAFETY_CHECKS + TIMING_CHECKS:
            self.assertEqual(list(check(self.history)), [], check.__name__)

    def test_removal_of_a_post_that_is_not_deleted(self) -> None:
        self.feed.body["removed_post_ids"] = ["p2"]
        self.assert_violation(feeds.check_removed_posts, "removes p2")

    def test_own_message_that_counts_as_unread(self) -> None:
        row = build_row(3, 0) | {"last_message": build_message(3), "unread_count": 3}
        self.add_call("ada", "get_conversation", row)
        self.assert_violation(conversations.check_rows, "inconsistent row")

    def test_unacknowledged_own_message_that_counts_as_unread(self) -> None:
        self.sends[2].end_s += 100
        row = build_row(3, 2) | {"last_message": build_message(3), "unread_count": 1}
        self.add_call("ada", "get_conversation", row)
        self.assert_violation(conversations.check_rows, "inconsistent row")

    def test_change_to_a_group_that_counts_as_unread(self) -> None:
        self.final_page.body["items"][1] |= {"kind": "role_changed", "text": None}
        row = build_row(3, 0) | {"last_message": build_message(3), "unread_count": 3}
        self.add_call("bo", "get_conversation", row)
        self.assert_violation(conversations.check_rows, "inconsistent row")

    def test_title_that_goes_backward_or_reaches_a_former_member(self) -> None:
        self.final_page.body["items"][1] |= {"kind": "member_removed", "account_id": "bo"}
        self.final_page.body["items"][2] |= {"kind": "title_changed", "title": "New"}
        for reader, title in ("ada", "New"), ("bo", "Old"):
            self.add_call(
                reader, "get_conversation", build_row(2, 0) | {"kind": "group", "title": title}
            )
        self.assertEqual(list(names.check_titles(self.history)), [])
        for reader, title in ("ada", "Old"), ("bo", "New"):
            self.add_call(
                reader, "get_conversation", build_row(2, 0) | {"kind": "group", "title": title}
            )
        self.assert_violation(names.check_titles, "of record 0, after 3")
        self.assert_violation(names.check_titles, "after its departure")

    def test_name_that_goes_backward_between_routes(self) -> None:
        account = {"account_id": "ada", "handle": "ada"}
        self.add_call("ada", "update_profile", {}, "rename", display_name="New")
        self.add_call("bo", "get_profile", account | {"display_name": "New"})
        self.assertEqual(list(names.check_display_names(self.history)), [])
        for name in "ada", "Other":
            self.add_call(
                "bo", "list_conversations", build_page({"peer": account | {"display_name": name}})
            )
        self.assert_violation(names.check_display_names, "'ada', after a newer one")
        self.assert_violation(names.check_display_names, "nobody had set")

    def test_deleted_message_that_stays_unread(self) -> None:
        self.add_call("ada", "delete_message", {}, "delete", sequence=2, **CHAT)
        row = build_row(3, 0) | {"last_message": build_message(3), "unread_count": 3}
        self.add_call("bo", "get_conversation", row)
        self.assertEqual(list(conversations.check_unread_lag(self.history)), [])
        self.time_s += 10
        self.add_call("bo", "get_conversation", row)
        self.assert_violation(conversations.check_unread_lag, "at most 2")

    def test_lost_message(self) -> None:
        del self.final_page.body["items"][1]
        self.assert_violation(writes.check_durability, "chat#2")
        self.assert_violation(conversations.check_total_order, "has a gap")

    def test_retry_that_is_stored_again(self) -> None:
        self.add_send(1, sequence=4)
        self.assert_violation(writes.check_stored_texts, "more than once")
        self.assert_violation(writes.check_retries, "contradicts")

    def test_refused_retry(self) -> None:
        self.add_send(1, status=403)
        self.assert_violation(writes.check_retries, "contradicts")

    def test_refused_message_that_is_stored(self) -> None:
        self.sends[0].status, self.sends[0].body = 403, {"code": "blocked"}
        self.assert_violation(writes.check_stored_texts, "was refused")
        self.assert_violation(registers.check_blocks, "without a block")

    def test_text_that_returns_after_its_deletion(self) -> None:
        self.add_call("ada", "delete_message", {}, "delete", sequence=2, **CHAT)
        self.add_messages([1, 2, 3])
        self.assert_violation(writes.check_deletions, "after seeing its deletion")

    def test_post_that_vanishes(self) -> None:
        self.add_call("bo", "get_post", {"status": 404}, post_id="p1")
        self.assert_violation(writes.check_deletions, "before any such request")

    def test_single_copy(self) -> None:
        self.add_send(4, receipt=RECEIPT | {"stored_on": [7, 7]})
        self.assert_violation(writes.check_copy_counts, "[7, 7]")

    def test_second_holder_and_older_lease(self) -> None:
        self.add_send(4, receipt=RECEIPT | {"holder": 8})
        self.add_send(5, receipt=RECEIPT | {"lease_number": 1})
        self.assert_violation(writes.check_leases, "has the holders")
        self.assert_violation(writes.check_leases, "older lease")

    def test_split_history(self) -> None:
        self.add_send(4, sequence=3)
        self.assert_violation(conversations.check_total_order, "different messages")
        self.assert_violation(conversations.check_total_order, "after 3 was acknowledged")

    def test_stale_page_and_page_with_a_gap(self) -> None:
        self.add_messages([1, 2])
        self.add_messages([3], after=1)
        self.assert_violation(conversations.check_message_pages, "returned [1, 2]")
        self.assert_violation(conversations.check_message_pages, "returned [3]")

    def test_message_of_a_stranger_and_lost_removal(self) -> None:
        self.final_page.body["items"][0]["sender_id"] = "eve"
        self.add_call("ada", "remove_member", {}, "remove", account_id="bo", **CHAT)
        self.assert_violation(conversations.check_memberships, "not a member")
        self.assert_violation(conversations.check_memberships, "expected ['member_removed']")

    def test_list_that_goes_backward(self) -> None:
        self.add_call("ada", "list_conversations", build_page(build_row(2, 1)))
        self.add_call("bo", "list_conversations", build_page())
        for expected_text in "last_sequence", "read_sequence", "omits chat":
            self.assert_violation(conversations.check_monotonic_positions, expected_text)

    def test_row_without_its_last_message(self) -> None:
        row = build_row(3, 3) | {"kind": "unavailable"}
        self.add_call("ada", "list_conversations", build_page(row))
        self.assertEqual(list(conversations.check_rows(self.history)), [])
        row["kind"] = "direct"
        self.assert_violation(conversations.check_rows, "inconsistent row")

    def test_unresolved_row_that_is_unrequested_or_has_numbers(self) -> None:
        row = dict.fromkeys(build_row(3, 3)) | CHAT | {"kind": "unresolved"}
        call = self.add_call("ada", "list_conversations", build_page(row))
        self.assert_violation(conversations.check_unresolved_rows, "unresolved row")
        call.arguments["allow_unresolved"] = "true"
        self.test_correct_history_passes_every_check()
        row["last_sequence"] = 0
        self.assert_violation(conversations.check_unresolved_rows, "unresolved row")

    def test_deletion_event_that_repeats_or_reaches_a_stranger(self) -> None:
        self.add_call("ada", "delete_message", {}, "delete", sequence=2, **CHAT)
        notice: Json = {**CHAT, "deleted_sequence": 2}
        for reader in "bo", "bo", "eve":
            self.history.events.append(Event(reader, reader, self.time_s, "conversation", notice))
        self.assert_violation(conversations.check_deletion_events, "chat#2 2 times")
        self.assert_violation(conversations.check_deletion_events, "cannot read")

    def test_deleted_text_in_a_later_stream(self) -> None:
        call = self.add_call("ada", "delete_message", {}, "delete", sequence=2, **CHAT)
        event = Event("ada", "ada", call.end_s + 2, "message", build_message(2), call.end_s + 1)
        self.history.events.append(event)
        self.assert_violation(writes.check_deletions, "after seeing its deletion")

    def test_second_follow_that_omits_a_post(self) -> None:
        for operation in "unfollow", "follow":
            self.add_call("bo", operation, {}, f"second {operation}", account_id="ada")
        page = self.add_feed("bo", [3, 2, 1], since="next")
        self.assertEqual(list(feeds.check_follow_deliveries(self.history)), [])
        del page.body["items"][1]
        self.assert_violation(feeds.check_follow_deliveries, "did not deliver p2")

    def test_reordered_events_and_missing_deletion(self) -> None:
        self.history.events.reverse()
        self.final_page.body["items"][0]["kind"] = "deleted"
        self.assert_violation(conversations.check_event_streams, "has 3 of 3 records")
        self.assert_violation(conversations.check_event_streams, "lacks the deletions [1]")

    def test_missing_and_repeated_post(self) -> None:
        self.feed.body["items"][0] = build_post(2)
        self.assert_violation(feeds.check_feed_delivery, "p3 0 times")
        self.assert_violation(feeds.check_feed_delivery, "p2 2 times")

    def test_reordered_feed_and_gap_between_pages(self) -> None:
        self.add_feed("bo", [2, 3, 1])
        self.add_feed("bo", [3])
        self.add_feed("bo", [1], cursor="next")
        self.assert_violation(feeds.check_feed_pages, "positions [2, 3, 1]")
        self.assert_violation(feeds.check_feed_pages, "skips ['p2']")

    def test_feed_that_goes_backward_and_then_lags(self) -> None:
        self.add_feed("bo", [2, 1])
        self.assert_violation(feeds.check_monotonic_feeds, "omits ['p3']")
        self.assertEqual(list(feeds.check_feed_lag(self.history)), [])
        self.time_s += 10
        self.add_feed("bo", [2, 1])
        self.assert_violation(feeds.check_feed_lag, "omits ['p3']")

    def test_missing_own_reply(self) -> None:
        self.posts[1].arguments["reply_to"] = "p1"
        self.add_call("ada", "list_replies", build_page(), post_id="p1")
        self.assert_violation(feeds.check_reply_lists, "p2 0 times")

    def test_reply_that_vanishes_or_never_appears(self) -> None:
        self.posts[1].arguments["reply_to"] = self.posts[2].arguments["reply_to"] = "p1"
        self.add_call("bo", "list_replies", build_page(build_post(2)), post_id="p1")
        self.assertEqual(list(feeds.check_reply_lists(self.history)), [])
        page = self.add_call("bo", "list_replies", build_page(), post_id="p1")
        self.assert_violation(feeds.check_reply_lists, "p2 0 times")
        page.is_final = True
        self.assert_violation(feeds.check_reply_lists, "p3 0 times")

    def test_account_lists_that_omit_a_follow_and_invent_a_block(self) -> None:
        self.add_call("bo", "list_following", build_page({"account_id": "ada"}))
        self.assertEqual(list(registers.check_account_lists(self.history)), [])
        self.add_call("bo", "list_following", build_page())
        self.add_call("bo", "list_blocks", build_page({"account_id": "eve"}))
        self.assert_violation(registers.check_account_lists, "ada 0 times")
        self.assert_violation(registers.check_account_lists, "eve 1 times")

    def test_late_duplicate_that_undoes_a_profile_change(self) -> None:
        for bio in "old", "new", "old":
            self.add_call("ada", "update_profile", {}, bio, bio=bio)
        self.add_profile("old")
        self.assert_violation(registers.check_profile_reads, "no current write")

    def test_profile_that_goes_backward_during_a_write(self) -> None:
        self.add_call("ada", "update_profile", {}, "new", bio="new").end_s += 9
        self.add_profile("new")
        self.add_profile("")
        self.assert_violation(registers.check_profile_reads, "went back")

    def test_message_during_a_block(self) -> None:
        self.add_call("bo", "block", {}, "block", account_id="ada")
        self.add_send(4)
        self.assert_violation(registers.check_blocks, "during a block")

    def test_post_after_an_unfollow(self) -> None:
        self.add_call("bo", "unfollow", {}, "unfollow", account_id="ada")
        self.add_feed("bo", [3])
        self.assert_violation(registers.check_feed_authors, "not followed")

    def test_late_retry_signal_without_a_delay(self) -> None:
        self.add_send(4, status=503, code="unavailable").end_s += 2
        self.assert_violation(replies.check_statuses, "503 unavailable")
        self.assert_violation(replies.check_write_latency, "took 2.500 s")

    def test_revoked_token_that_works_and_valid_token_that_fails(self) -> None:
        self.add_call("ada", "revoke_session", {}, "revoke", session_id="ada")
        self.add_send(4)
        self.add_call("bo", "get_feed", {"status": 401})
        self.assert_violation(replies.check_revocations, "used a revoked session")
        self.assert_violation(replies.check_revocations, "session is valid")

    def test_logged_token_and_cell_in_an_error(self) -> None:
        self.add_call("", "sign_in", {"token": "secret"}, password="password")
        self.add_call("bo", "get_feed", {"status": 503, "detail": "lagos has no holder"})
        self.history.log, self.history.cell_statuses = "token=secret", [{"cell": "lagos"}]
        self.assert_violation(replies.check_secrets, "'secret'")
        self.assert_violation(replies.check_secrets, "names a cell")
