"""Corrupts a recorded history, and requires that the checker reports each corruption by the expected check.

The corruptions are independent, so each pass applies a few and checks the whole history once.
"""

import copy
from collections import Counter

from model import is_success

CORRUPTIONS_PER_PASS = 12


def list_corruptions(history):
    """Returns (the check that must report it, the entry or None if the history has no suitable one, the change)."""
    stable_accounts = {it for it, account in history.accounts.items() if account["kind"] == "stable"}
    used_entries = set()

    def find_entry(entries, predicate):
        entry = next(
            (it for it in reversed(entries) if id(it) not in used_entries and it["user"] in stable_accounts and predicate(it)), None
        )
        used_entries.add(id(entry))
        return entry

    def find_call(operation, predicate=lambda body: True, is_final=False):
        return find_entry(
            history.successes[operation], lambda it: bool(it["context"].get("is_final")) == is_final and predicate(it["body"])
        )

    def find_event(kind, predicate=lambda body: True):
        return find_entry(history.events, lambda it: (it["kind"], it["stream"]) == (kind, "live") and predicate(it["body"]))

    def find_item(body, predicate):
        return next((it for it in body["items"] if predicate(it)), None)

    def corrupt_item(check, operation, predicate, change, is_final=True):
        call = find_call(operation, lambda body: find_item(body, predicate), is_final)
        return check, call, lambda it: change(find_item(it["body"], predicate))

    def remove_item(check, operation, predicate, is_final=True):
        call = find_call(operation, lambda body: find_item(body, predicate), is_final)
        return check, call, lambda it: it["body"]["items"].remove(find_item(it["body"], predicate))

    def find_single_write(operation):
        return find_entry(history.successes[operation], lambda it: it["write"] and len(history.writes_by_id[it["write"]].attempts) == 1)

    def find_repeat(operation):
        return find_entry(history.successes[operation], lambda it: it["write"] and it is not history.writes_by_id[it["write"]].successes[0])

    def refuse_call(call, status, code):
        call.update(status=status, body={"status": status, "code": code, "retry_after_ms": 100}, retry_after=1)

    def is_stable_post(post):
        return post["author"]["account_id"] in stable_accounts

    first_receipt = history.successes["send"][0]["body"]["receipt"]
    long_conversations = {it["body"]["conversation_id"] for it in history.successes["send"] if it["body"]["sequence"] > 10}
    # A changed sequence is a duplicate only if another page has the original one.
    reply_counts = Counter(
        it["post_id"] for call in history.successes["list_notifications"] for it in call["body"]["items"] if it["kind"] == "reply"
    )
    like_counts = Counter(it["post_id"] for call in history.successes["list_likes"] for it in call["body"]["items"])
    return [
        remove_item("final_pages_equal_log", "list_messages", lambda it: it["sequence"] == 2),
        corrupt_item(
            "sequence_has_one_record",
            "list_messages",
            lambda it: it["kind"] == "text" and "idempotency_key" in it,
            lambda it: it.update(text="other"),
        ),
        corrupt_item(
            "deleted_text_stays_deleted",
            "list_messages",
            lambda it: it["kind"] == "deleted" and "idempotency_key" in it,
            lambda it: it.update(kind="text", text="other"),
        ),
        corrupt_item(
            "tombstone_has_a_deletion",
            "list_messages",
            lambda it: it["kind"] == "text" and "edit" not in it,
            lambda it: it.update(kind="deleted", text=None),
        ),
        corrupt_item("known_annotation_is_shown", "list_messages", lambda it: "edit" in it, lambda it: it.pop("edit")),
        corrupt_item(
            "withheld_record_has_a_block", "list_messages", lambda it: it["kind"] == "text", lambda it: it.update(withheld=True, text="")
        ),
        corrupt_item(
            "unread_count_has_every_message",
            "list_conversations",
            lambda it: it["unread_count"],
            lambda it: it.update(unread_count=it["unread_count"] - 1),
        ),
        corrupt_item(
            "unread_count_has_only_others_messages",
            "list_conversations",
            lambda it: it["read_sequence"] == it["last_sequence"],
            lambda it: it.update(unread_count=1),
        ),
        corrupt_item(
            "read_position_never_falls",
            "list_conversations",
            lambda it: it["read_sequence"] > 1,
            lambda it: it.update(read_sequence=it["read_sequence"] - 1),
        ),
        corrupt_item(
            "peer_position_never_falls",
            "list_conversations",
            lambda it: it.get("peer_delivered_sequence"),
            lambda it: it.update(peer_delivered_sequence=0),
        ),
        corrupt_item("row_has_a_current_title", "list_conversations", lambda it: it.get("title"), lambda it: it.update(title="other")),
        corrupt_item("mute_follows_writes", "list_conversations", lambda it: "muted_until" in it, lambda it: it.pop("muted_until")),
        (
            "members_equal_the_log",
            find_call("get_conversation", lambda it: it["kind"] == "group", True),
            lambda it: it["body"]["members"].pop(),
        ),
        (
            "stream_has_no_gap_or_repeat",
            find_event("message", lambda it: it["sequence"] == 2 and it["conversation_id"] in long_conversations),
            lambda it: it.update(kind="omitted"),
        ),
        (
            "stream_reports_each_deletion",
            find_event("conversation", lambda it: it["deleted_sequence"]),
            lambda it: it.update(kind="omitted", body={}),
        ),
        ("event_positions_rise", find_event("notification", lambda it: it["sequence"] == 2), lambda it: it.update(kind="omitted")),
        ("refused_record_is_absent", find_single_write("send"), lambda it: refuse_call(it, 503, "unavailable")),
        ("refused_post_is_absent", find_single_write("post"), lambda it: refuse_call(it, 503, "overloaded")),
        ("refusal_has_a_cause", find_single_write("react"), lambda it: refuse_call(it, 403, "forbidden")),
        ("write_has_one_outcome", find_repeat("like"), lambda it: refuse_call(it, 404, "not_found")),
        ("repeat_returns_first_result", find_repeat("post"), lambda it: it["body"].update(created_at="2020-01-01T00:00:00Z")),
        ("lease_has_one_holder", find_call("send"), lambda it: it["body"].update(receipt=first_receipt | {"holder": -1})),
        ("write_has_two_copies", find_call("send"), lambda it: it["body"]["receipt"].update(stored_on=[1])),
        (
            "revoked_token_is_refused",
            find_entry(history.calls_by_operation["get_feed"], lambda it: it["status"] == 401),
            lambda it: it.update(status=404, body={"status": 404, "code": "not_found"}),
        ),
        remove_item("acknowledged_post_exists", "list_posts", lambda it: it["post_id"] not in like_counts),
        corrupt_item(
            "final_counts_are_exact",
            "list_posts",
            lambda it: "counts" in it,
            lambda it: it["counts"].update(like_count=it["counts"]["like_count"] + 1),
        ),
        corrupt_item(
            "counts_never_go_backward",
            "get_feed",
            lambda it: it.get("counts", {}).get("version", 0) > 3,
            lambda it: it["counts"].update(version=0),
        ),
        remove_item("known_reply_is_listed", "list_replies", is_stable_post),
        (
            "feed_order_never_changes",
            find_call("get_feed", lambda it: len(it["items"]) == 12 and sum(map(is_stable_post, it["items"])) > 7),
            lambda it: it["body"]["items"].reverse(),
        ),
        ("final_like_follows_writes", find_call("list_likes", lambda it: it["items"], True), lambda it: it["body"]["items"].pop(0)),
        corrupt_item(
            "cause_notifies_at_most_once",
            "list_notifications",
            lambda it: it["kind"] == "reply" and reply_counts[it["post_id"]] > 1,
            lambda it: it.update(sequence=10**6),
        ),
        (
            "notification_position_follows_writes",
            find_call("list_notifications", lambda it: it["read_sequence"], True),
            lambda it: it["body"].update(read_sequence=0),
        ),
        remove_item("following_follows_writes", "list_following", lambda it: it["handle"]),
        corrupt_item(
            "name_never_goes_backward",
            "list_following",
            lambda it: it["display_name"].startswith("name"),
            lambda it: it.update(display_name=it["handle"]),
        ),
        ("final_follower_count_is_exact", find_call("get_profile", is_final=True), lambda it: it["body"].update(follower_count=0)),
        ("file_has_its_bytes", find_call("download"), lambda it: it["body"].update(sha256="0")),
        ("missing_file_has_a_deletion", find_call("download", is_final=True), lambda it: refuse_call(it, 404, "not_found")),
        ("valid_invitation_is_accepted", find_call("get_invite"), lambda it: refuse_call(it, 404, "not_found")),
        ("report_is_stored_once", next(iter(history.entries["reports"]), None), lambda it: it["items"].append(it["items"][0])),
        (
            "list_is_most_recent_first",
            find_call("list_conversations", lambda it: len(it["items"]) == 7, True),
            lambda it: it["body"]["items"].reverse(),
        ),
        (
            "handle_has_one_owner",
            next(
                (
                    it
                    for it in history.calls_by_operation["sign_up"]
                    if it["status"] == 409
                    and any(
                        is_success(other) and other["arguments"]["handle"] == it["arguments"]["handle"]
                        for other in history.calls_by_operation["sign_up"]
                    )
                ),
                None,
            ),
            lambda it: it.update(status=201, body={"account_id": "other"}),
        ),
        (
            "write_within_2_s",
            find_entry(
                history.calls,
                lambda it: (
                    it["operation"] == "follow"
                    and is_success(it)
                    and it["end"] < history.phases["load"]
                    and not history.has_stall(it | {"start": it["start"] - 3})
                ),
            ),
            lambda it: it.update(start=it["start"] - 3),
        ),
    ]


def run_self_test(entries, history, check_entries):
    """Returns whether every corruption added a violation of its check to those of `history`."""
    baseline = Counter({name.split()[-1]: len(it) for name, it in history.violations.items()})
    corruptions, results = list_corruptions(history), Counter()
    for check, entry, _ in corruptions:
        if entry is None:
            print(f"self-test {check}: skipped, because the history has no suitable entry")
    corruptions = [it for it in corruptions if it[1] is not None]
    pass_count = -(-len(corruptions) // CORRUPTIONS_PER_PASS)
    for batch in (corruptions[index::pass_count] for index in range(pass_count)):
        originals = [copy.deepcopy(entry) for _, entry, _ in batch]
        for _, entry, corrupt_entry in batch:
            corrupt_entry(entry)
        counts = Counter({name.split()[-1]: len(it) for name, it in check_entries(entries).violations.items()})
        for (check, entry, _), original in zip(batch, originals, strict=False):
            entry.clear()
            entry.update(original)
            results[counts[check] > baseline[check]] += 1
            print(f"self-test {check}: {'detected' if counts[check] > baseline[check] else 'NOT DETECTED'}", flush=True)
    print(f"self-test: {results[True]} of {len(corruptions)} corruptions detected")
    return not results[False]
