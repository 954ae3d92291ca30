"""Checks of profiles, names, settings, relations and files."""

import hashlib
from collections import defaultdict

from model import INFINITY, EarliestTimes, LowerBounds, Register
from recorder import generate_file

PROFILE_OPERATIONS = ("get_profile", "look_up", "set_profile")
ACCOUNT_LIST_OPERATIONS = ("get_accounts", "search", "list_following", "list_blocks", "list_followers")


def list_name_views(history):
    yield from ((call, call["body"], "profile") for call in history.list_successes(*PROFILE_OPERATIONS))
    yield from ((call, it, call["operation"]) for call in history.list_successes(*ACCOUNT_LIST_OPERATIONS) for it in call["body"]["items"])
    yield from ((call, post["author"], source) for call, post, source in history.post_views)
    yield from ((call, it["actor"], "actor") for call in history.successes["list_notifications"] for it in call["body"]["items"])
    rows = [(call, it) for call in history.successes["list_conversations"] for it in call["body"]["items"]]
    for call, row in rows + history.synchronized_rows + [(it, it["body"]) for it in history.successes["get_conversation"]]:
        yield from ((call, it, "row") for it in [row.get("peer"), (row["last_message"] or {}).get("sender")] if it)
        yield from ((call, it, "member") for it in row.get("members", ()))


def check_names(history):
    """A name goes backward if its write ended before that of a name that the reader has seen began."""
    writes = {write.arguments["display_name"]: write for write in history.writes["set_profile"]}
    seen_starts, first_views, acknowledged_starts, hidden_starts = LowerBounds(-1), EarliestTimes(), LowerBounds(-1), LowerBounds(-1)
    reinstatement_ends = LowerBounds(-1)
    for write in history.writes["reinstate"]:
        reinstatement_ends.add_value(write.arguments["account"], write.start, write.end)
    views = list(list_name_views(history))
    for write in writes.values():
        acknowledged_starts.add_value(write.user, write.ack_time, write.start)
    for call, summary, source in views:
        if not summary["handle"] and source not in ("actor", "post") and not history.list_windows(call["start"] - 6, call["end"]):
            history.hidden_views.append((call, summary["account_id"]))
        if write := writes.get(summary["display_name"]):
            seen_starts.add_value((call["user"], write.user), call["end"], write.start)
            first_views.add_time(summary["display_name"], call["end"])
    for call in history.calls_by_operation["get_profile"]:
        account = call["arguments"]["account"]
        if call["status"] == 404 and history.expect_true(
            history.may_be_hidden(account, call["start"], call["end"]), "AC12 AC17 DU2: missing_profile_has_a_cause", call
        ):
            history.hidden_views.append((call, account))
    for call, account in history.hidden_views:
        # A read that lags can show a suspension that has ended, which tells nothing about the next one.
        if reinstatement_ends.get_bound(account, call["end"]) < history.get_lag_limit(call["start"]):
            hidden_starts.add_value((call["user"], account), call["end"], call["start"])
    for call, summary, source in views:
        user, account, name, start, end = call["user"], summary["account_id"], summary["display_name"], call["start"], call["end"]
        # The deletion of the reader's account closes its conversations as a block does.
        if source == "post" or history.deletion_starts[user] < end:
            continue
        handle = history.accounts[account]["handle"]
        if not summary["handle"]:
            is_justified = (
                history.may_be_hidden(account, history.get_lag_limit(start), end)
                or history.list_windows(start - 6, end)
                or source == "actor"
                and history.may_be_blocked(user, account, start, end)
            )
            history.expect_true(is_justified and not name, "RD10 AC17 DE5: empty_name_has_a_cause", summary, source, call)
            continue
        history.expect_true(summary["handle"] == handle, "AC2 AC12: account_has_its_handle", summary, call)
        if account in history.hideable_accounts:
            history.expect_true(
                hidden_starts.get_bound((user, account), start) <= reinstatement_ends.get_bound(account, end),
                "RD14 RD2 DE5: hidden_account_stays_hidden",
                summary,
                source,
                hidden_starts.get_bound((user, account), start),
                call,
            )
            limit = start if source == "profile" else history.get_lag_limit(start)
            history.expect_true(
                not history.is_hidden(account, limit, end),
                "AC16 DE5: hidden_profile_is_absent_at_once" if source == "profile" else "AC17 DE5 SO24: late name_is_hidden_within_10_s",
                summary,
                source,
                call,
            )
        if history.may_be_blocked(user, account, start, end) or history.deletion_starts[account] < end:
            if history.is_blocked(user, account, start, end):
                is_hidden = (
                    name == handle
                    and not summary.get("bio")
                    and "avatar" not in summary
                    and source not in ("get_accounts", "search", "list_followers")
                )
                history.expect_true(is_hidden, "BL1 BL2 SO24: block_hides_profile", summary, source, call)
            if name == handle:
                continue
        write = writes.get(name)
        if not history.expect_true(
            name == handle or write and write.user == account and write.start < end, "AC12 DU3: name_has_a_write", summary, call
        ):
            continue
        write_end = min(write.end, first_views[name]) if write else -1
        history.expect_true(
            write_end >= seen_starts.get_bound((user, account), start),
            "RD14 RD2 B16 SO24 OR16: name_never_goes_backward",
            summary,
            source,
            call,
        )
        if user == account or source == "profile":
            history.expect_true(
                write_end >= acknowledged_starts.get_bound(account, start),
                "AC12 RD1 B15 OR16: profile_has_acknowledged_name",
                summary,
                source,
                call,
            )
        else:
            history.expect_true(
                write_end >= acknowledged_starts.get_bound(account, history.get_lag_limit(start)),
                "RD3 CV25: late name_within_10_s",
                summary,
                source,
                call,
            )


def check_relations(history):
    accounts = [it for it in history.accounts if history.accounts[it]["kind"] != "login"]

    def list_follow_states(user, other, start, end):
        values = history.follows[user, other].get_values(start, end)
        if history.deletion_acks[user] < start:
            return {False}
        return values | {False} if min(history.deletion_starts[user], history.deletion_starts[other]) < end else values

    for call in history.list_successes("list_following", "list_blocks", "list_followers"):
        user, listed, start, end = call["user"], [it["account_id"] for it in call["body"]["items"]], call["start"], call["end"]
        history.expect_true(len(listed) == len(set(listed)), "FP9 SO23: account_list_has_no_duplicate", call)
        for other in accounts * (not call["body"]["next_cursor"]):
            if call["operation"] == "list_following":
                history.expect_true(
                    (other in listed) in list_follow_states(user, other, start, end),
                    "FP9 AC15 BL1 RD1 OR16 OR21: following_follows_writes",
                    other,
                    call,
                )
            elif call["operation"] == "list_blocks":
                history.expect_true(
                    (other in listed) in history.blocks[user, other].get_values(start, end),
                    "FP9 BL17 RD1 OR16: blocks_follow_writes",
                    other,
                    call,
                )
            else:
                limit = history.get_lag_limit(start)
                may_be_omitted = history.may_be_hidden(other, limit, end) or history.list_windows(start - 6, end)
                history.expect_true(
                    (other in listed) in list_follow_states(other, user, limit, end) or other not in listed and may_be_omitted,
                    "SO23 SO24: late followers_within_10_s",
                    other,
                    call,
                )
    for call in history.list_successes("get_accounts", "search"):
        user, listed, start, end = call["user"], [it["account_id"] for it in call["body"]["items"]], call["start"], call["end"]
        requested = (
            call["arguments"]["ids"].split(",")
            if "ids" in call["arguments"]
            else [account for handle, account in sorted(history.ids_by_handle.items()) if handle.startswith(call["arguments"]["prefix"])]
        )
        history.expect_true(listed == [it for it in requested if it in listed], "SO21 SO22: found_accounts_are_in_order", call)
        for other in requested * (not history.list_windows(start - 6, end)):
            may_be_omitted = (
                history.may_be_hidden(other, history.get_lag_limit(start), end)
                or history.may_be_blocked(user, other, start, end)
                or history.accounts[other]["end"] > start
            )
            history.expect_true(other in listed or may_be_omitted, "SO21 SO22 SO24: omitted_account_has_a_cause", other, call)
    for call in history.list_successes(*PROFILE_OPERATIONS):
        user, body, start, end = call["user"], call["body"], call["start"], call["end"]
        account, is_final = body["account_id"], call["context"].get("is_final")
        history.expect_true(
            body["following"] in list_follow_states(user, account, start, end)
            and body["blocked"] in history.blocks[user, account].get_values(start, end),
            "AC12 RD1: profile_has_the_relation",
            call,
        )
        for name, states, check in (
            (
                "following_count",
                [list_follow_states(account, it, start if account == user else history.get_lag_limit(start), end) for it in accounts],
                "AC12 AC15: following_count_follows_writes",
            ),
            (
                "follower_count",
                [list_follow_states(it, account, history.get_lag_limit(start), end) for it in accounts],
                "AC12 DE7 DU10: final_follower_count_is_exact" if is_final else "AC12 RD3: late follower_count_within_10_s",
            ),
        ):
            history.expect_true(states.count({True}) <= body[name] <= sum(True in it for it in states), check, call)
        history.expect_true(
            body["bio"] == body["display_name"].replace("name", "bio") or not body["bio"] and body["display_name"] == body["handle"],
            "AC12: profile_changes_as_a_whole",
            call,
        )
        if account == user and not is_final:
            lifetimes = history.post_lifetimes[user]
            bounds = sum(it[1] < start and end < it[2] for it in lifetimes), sum(it[0] < end and start < it[3] for it in lifetimes)
            history.expect_true(
                bounds[0] <= body["post_count"] <= bounds[1] or history.deletion_starts[user] < end,
                "AC12 RD1: post_count_follows_writes",
                bounds,
                call,
            )
        if is_final:
            history.expect_true(body["post_count"] == len(history.final_posts[user]), "AC12: final_post_count_is_exact", call)
    for call in history.list_successes("get_settings", "set_settings"):
        user, interval = call["user"], (call["start"], call["end"])
        history.expect_true(
            call["body"]["conversations_from"] in history.policies[user].get_values(*interval)
            and call["body"]["share_read_position"] in history.read_sharing[user].get_values(*interval),
            "BL17 ED12 RD1 OR16: settings_follow_writes",
            call,
        )
    for write in history.writes["follow"]:
        if write.successes:
            other, interval = write.arguments["account"], (write.start, write.ack_time)
            history.expect_true(
                not history.is_blocked(write.user, other, *interval) and not history.is_hidden(other, *interval),
                "AC15 AC16 BL1: block_refuses_follow",
                write,
            )
    for write, code, start, end in history.list_refusals(
        "follow", "unfollow", "block", "unblock", "set_profile", "set_settings", "mark_notifications", "delete_account", "revoke"
    ):
        other = write.arguments.get("account")
        is_justified = other and (
            history.may_be_blocked(write.user, other, start, end) if code == "blocked" else history.may_be_hidden(other, start, end)
        )
        history.expect_true(
            is_justified or history.deletion_starts[write.user] < end and write.operation != "delete_account",
            "AC15 AC16 BL1 DE3 DE4: refused_account_write_has_a_cause",
            write,
        )


def check_files(history):
    files, starts, acks, avatars, avatar_writes = (
        {},
        EarliestTimes(),
        EarliestTimes(),
        defaultdict(lambda: Register(None)),
        defaultdict(list),
    )
    purposes = {write.context["file"][0]: write.arguments["purpose"] for write in history.list_writes("upload", "create_upload")}
    for write in history.list_writes("upload", "complete_upload"):
        if write.result:
            media, (seed, size) = write.result.get("media") or write.result, write.context["file"]
            history.expect_true(
                files.setdefault(media["media_id"], (write.user, seed, size)) == (write.user, seed, size) and media["byte_count"] == size,
                "FI1 FI3: file_has_its_own_id",
                write,
            )
    for media, (start, ack_time) in (history.message_deletions | history.post_deletions).items():
        starts.add_time(media, start)
        acks.add_time(media, ack_time)
    # The start of the last read from its own cell that showed the message or post of each file.
    live_starts = LowerBounds(-INFINITY)
    records = [(call, it) for call in history.successes["list_messages"] for it in call["body"]["items"]]
    records += [(call, post) for call, post, source in history.post_views if source in ("get_post", "list_posts")]
    for call, record in records:
        for attachment in record.get("attachments") or ():
            live_starts.add_value(attachment["media_id"], 0, call["start"])
    direct_starts, direct_acks = EarliestTimes(), EarliestTimes()
    for write in history.writes["delete_media"]:
        direct_starts.add_time(write.arguments["media"], write.start)
        direct_acks.add_time(write.arguments["media"], write.ack_time)
        starts.add_time(write.arguments["media"], write.start)
        acks.add_time(write.arguments["media"], write.ack_time)
    for write in history.writes["set_avatar"]:
        avatars[write.user].add_write(write, write.arguments["media_id"])
        avatar_writes[write.user] += [write] * write.is_possible
    for writes in avatar_writes.values():
        for write in writes:
            for other in writes:
                if other is not write and other.end > write.start:
                    starts.add_time(write.arguments["media_id"], max(write.start, other.start))
                if other.start > write.ack_time:
                    acks.add_time(write.arguments["media_id"], other.ack_time)
    for call in history.calls_by_operation["send"] + history.calls_by_operation["post"]:
        if call["status"] == 404 and call["body"].get("field") == "attachments":
            start = min(history.deletion_starts[call["user"]], *(direct_starts[it["media_id"]] for it in call["arguments"]["attachments"]))
            history.expect_true(start < call["end"], "FI7 FI8: refused_attachment_has_a_deletion", call)
    for write in history.list_writes("send", "post"):
        for attachment in write.arguments.get("attachments", ()) if write.successes else ():
            history.expect_true(direct_acks[attachment["media_id"]] > write.start, "FI8: deleted_file_refuses_record", write)
    missing_times = EarliestTimes()
    for call in history.calls_by_operation["download"]:
        media, interval = call["arguments"]["media"], (call["start"], call["end"])
        owner, seed, _ = files[media]
        if call["status"] == 404:
            may_be_hidden = (
                history.deletion_starts[owner] < call["end"] or purposes[seed] != "message" and history.may_be_hidden(owner, *interval)
            )
            history.expect_true(
                starts[media] < call["end"] or may_be_hidden, "DU1 DU2 FI4 FI5 FI7 FI11 FI16: missing_file_has_a_deletion", call
            )
            if not may_be_hidden and direct_starts[media] > call["end"]:
                history.expect_true(live_starts.get_bound(media, INFINITY) < call["end"], "FI9 DU2: file_outlives_its_record", call)
            missing_times.add_time(media, INFINITY if may_be_hidden else call["end"])
    for call in history.successes["download"]:
        media = call["arguments"]["media"]
        owner, seed, size = files[media]
        first, last = map(int, call["arguments"].get("range", f"bytes=0-{size - 1}")[6:].split("-"))
        history.expect_true(
            call["body"]["sha256"] == hashlib.sha256(generate_file(seed, size)[first : last + 1]).hexdigest(),
            "FI2 FI6 FI16: file_has_its_bytes",
            call,
        )
        is_hidden = (
            history.deletion_acks[owner] < call["start"]
            or purposes[seed] != "message"
            and history.is_hidden(owner, call["start"], call["end"])
        )
        history.expect_true(
            min(acks[media], missing_times[media]) > call["start"] and not is_hidden,
            "FI9 FI10 FI11 FI12 DE5: deleted_file_is_absent_at_once",
            call,
        )
        if call["start"] > history.phases["final"]:
            history.expect_true(
                history.record_deletion_times[media] == INFINITY, "FI9 DU10: final_state_has_no_file_of_a_deleted_message", call
            )
        else:
            history.expect_true(
                history.record_deletion_times[media] > history.get_lag_limit(call["start"]),
                "FI9 RD3: late file_follows_its_message_within_10_s",
                call,
            )
    for call in history.list_successes(*PROFILE_OPERATIONS):
        account, media = call["body"]["account_id"], call["body"].get("avatar", {}).get("media_id")
        values = avatars[account].get_values(call["start"], call["end"])
        may_be_absent = history.may_be_blocked(call["user"], account, call["start"], call["end"]) or any(
            starts[it] < call["end"] for it in values
        )
        history.expect_true(media in values or not media and may_be_absent, "FI10 OR16: avatar_follows_writes", call)
    parts = defaultdict(list)
    for call in history.successes["write_part"]:
        parts[call["arguments"]["upload"]].append(call)
    for call in history.successes["get_upload"]:
        for part in parts[call["arguments"]["upload"]]:
            _, _, first, end = part["arguments"]["file"]
            if part["end"] < call["start"] and not history.list_windows(part["start"], call["end"]):
                history.expect_true(
                    all(it["offset"] >= end or it["offset"] + it["byte_count"] <= first for it in call["body"]["missing_ranges"]),
                    "FI2 FI4: acknowledged_part_is_stored",
                    part,
                    call,
                )
    for write, _, _, end in history.list_refusals("upload", "create_upload", "complete_upload", "delete_media", "set_avatar"):
        is_deleted = "file" in write.context and any(
            seed == write.context["file"][0] and starts[media] < end for media, (_, seed, _) in files.items()
        )
        is_deleted |= write.operation == "set_avatar" and starts[write.arguments["media_id"]] < end
        history.expect_true(
            is_deleted or history.deletion_starts[write.user] < end, "FI1 FI3 FI7 FI10: refused_file_write_has_a_cause", write
        )


CHECKS = [check_names, check_relations, check_files]
