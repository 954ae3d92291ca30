"""Checks of every response, of retries, of leases, of sessions and of time limits."""

import math
from collections import Counter, defaultdict

from cluster import FAILOVER_FAULTS
from model import INFINITY, EarliestTimes, LowerBounds, is_final_refusal, is_indefinite, is_success
from recorder import ROUTES

STATUS_CODES = {
    400: {"invalid_request", "invalid_cursor"},
    401: {"unauthenticated", "invalid_credentials"},
    403: {"forbidden", "blocked", "suspended"},
    404: {"not_found"},
    409: {"handle_taken", "idempotency_conflict"},
    410: {"cursor_expired"},
    422: {"outside_coverage", "limit_exceeded"},
    429: {"rate_limited"},
    503: {"overloaded", "unavailable", "outcome_unknown"},
}
PASSWORD_OPERATIONS = {"sign_up", "sign_in", "change_password", "create_code", "recover", "delete_account"}
ANONYMOUS_OPERATIONS = {"sign_up", "sign_in", "recover"}
FILE_OPERATIONS = {"upload", "write_part", "download", "complete_upload"}
RESULT_FIELDS = (
    "sequence",
    "post_id",
    "conversation_id",
    "media_id",
    "upload_id",
    "invite_token",
    "account_id",
    "recovery_code",
    "created_at",
)
# Covers the client's own scheduling and the loopback connection.
TIME_TOLERANCE_S = 0.1


def check_responses(history):
    for call in history.calls:
        status, body, operation = call["status"], call["body"], call["operation"]
        if status >= 400:
            history.expect_true(
                body.get("code") in STATUS_CODES.get(status, ()) and body.get("status") == status, "ER1 ER2 ER3: error_has_its_status", call
            )
            history.expect_true(status != 400, "RD4 RD5 ER5: valid_request_is_accepted", call)
        if status in (429, 503):
            history.expect_true(
                "retry_after_ms" in body and call.get("retry_after") == max(1, math.ceil(body["retry_after_ms"] / 1000)),
                "ER4: retry_signal_has_a_delay",
                call,
            )
        if status == 410:
            history.expect_true(operation == "get_feed", "CV15 CV31: only_feed_cursors_expire", call)
        if status == 409:
            history.expect_true(call["context"].keys() & {"is_conflict", "claimed_handle"}, "OR4 AC2: conflict_has_other_content", call)
        if call["context"].get("is_conflict") and status not in (0, 401, 429, 503) and body.get("code") != "suspended":
            history.expect_true(status == 409, "OR5 OR6: other_content_conflicts", call)
        if "expected_status" in call["context"] and status not in (0, 429, 503):
            history.expect_true(
                status == call["context"]["expected_status"], "AC4 AC7 SF11 SF12 SF15 SF16: credentials_follow_changes", call
            )
        if operation == "get_feed" and status == 200 or operation == "list_conversations" and status == 200:
            history.expect_true(len(body["items"]) <= call["arguments"].get("limit", 20), "ER14: page_is_within_limit", call)
    for hang in history.entries["hang"]:
        history.expect_true(False, "FM8 DU4: request_settles", hang)
    for window in history.windows:
        history.expect_true(window["is_healthy"], "FM1 FM2 FM3 FM4 FM5 FM6 FM7 FM8 FM13 FM14 BU1 HE8 HE11: cluster_heals", window)


def check_retries(history):
    for write in history.writes_by_id.values():
        if len(write.attempts) == 1:
            continue
        for call in write.successes[1:]:
            fields = RESULT_FIELDS + ("token",) * (write.operation != "sign_up")
            history.expect_true(
                all(call["body"].get(it) == write.result.get(it) for it in fields),
                "OR4 OR6 OR12 OR17 B14: repeat_returns_first_result",
                write,
            )
        refusals = [it for it in write.attempts if is_final_refusal(it)]
        # A deleted file's upload gets 404, and positions before the last 4 get the 403 of OR20.
        is_exempt = (
            write.operation in ("upload", "create_upload", "complete_upload")
            or all(it["body"]["code"] == "suspended" for it in refusals)
            and write.operation in ("mark_read", "set_positions")
        )
        if not is_exempt:
            history.expect_true(not (refusals and write.successes), "OR7 OR8 OR16 OR18 OR20: write_has_one_outcome", write)


def check_leases(history):
    hosts, holders, leases = history.entries["setup"][0]["hosts"], {}, LowerBounds()
    calls = [it for it in history.list_successes("send", "post", "edit", "react", "unreact") if "receipt" in it["body"]]
    for call in calls:
        leases.add_value(call["body"]["receipt"]["cell"], call["end"], call["body"]["receipt"]["lease_number"])
    for call in calls:
        receipt = call["body"]["receipt"]
        holder = holders.setdefault((receipt["cell"], receipt["lease_number"]), receipt["holder"])
        history.expect_true(holder == receipt["holder"], "LE1 B17: lease_has_one_holder", call)
        history.expect_true(len(set(receipt["stored_on"])) >= 2, "DU1 DU9 B11: write_has_two_copies", call)
        history.expect_true(
            receipt["lease_number"] >= leases.get_bound(receipt["cell"], call["start"]), "LE2 B18: older_lease_accepts_nothing", call
        )
        if not any(
            fault["kind"].startswith(("host", "cluster")) or len(window["faults"]) > 1
            for window in history.list_windows(call["start"] - 1, call["end"])
            for fault in window["faults"]
        ):
            history.expect_true(len({hosts[str(it)] for it in receipt["stored_on"]}) >= 2, "LE7 CF11: copies_are_on_two_hosts", call)
    history.lease_count = len(holders)


def check_sessions(history):
    starts, acks, openings = EarliestTimes(), EarliestTimes(), defaultdict(EarliestTimes)
    for write in history.writes["revoke"]:
        starts.add_time(write.arguments["session"], write.start)
        acks.add_time(write.arguments["session"], write.ack_time)
    for call in history.list_successes("sign_in"):
        openings[call["body"]["account_id"]].add_time(call["body"]["session_id"], call["end"])
    send_starts = {write.arguments["text"]: write.start for write in history.writes["send"]}
    for entry in history.calls + history.events:
        user, session, code = entry["user"], entry["session"], entry["body"].get("code")
        if not session or entry.get("operation") in ANONYMOUS_OPERATIONS or history.accounts[user]["kind"] == "login":
            continue
        end_time = min(acks[session], history.deletion_acks[user])
        if code == "unauthenticated":
            history.expect_true(
                min(starts[session], history.deletion_starts[user]) < entry["end"], "AC3 RD4 LE5: valid_token_is_accepted", entry
            )
        if code == "suspended" and "field" not in entry["body"]:
            history.expect_true(
                True in history.suspensions[user].get_values(entry["start"], entry["end"]), "AC17 OP17: refusal_has_a_suspension", entry
            )
        if entry["type"] == "event":
            if entry["kind"] == "message" and end_time < INFINITY:
                history.expect_true(
                    send_starts.get(entry["body"]["text"], 0) < end_time, "AC5 CV19 CV29 DE4: revoked_stream_gets_no_later_message", entry
                )
            if entry["kind"] in ("error", "refused"):
                history.expect_true(entry["body"]["status"] in (401, 403, 503), "CV15 CV31 RB2: stream_resumes", entry)
        elif entry["status"] not in (0, 429, 503) and entry["operation"] != "delete_account":
            if end_time < entry["start"]:
                history.expect_true(entry["status"] == 401, "AC3 AC5 DE4: revoked_token_is_refused", entry)
            elif user in history.hideable_accounts and history.is_hidden(user, entry["start"], entry["end"]):
                history.expect_true(not is_success(entry), "AC16 OP17: suspended_account_is_refused", entry)
    for call in history.successes["list_sessions"]:
        listed = {it["session_id"] for it in call["body"]["items"]}
        expected = {it for it, time in openings[call["user"]].items() if time < call["start"] and starts[it] > call["end"]}
        history.expect_true(expected <= listed and all(acks[it] > call["start"] for it in listed), "AC5: sessions_are_listed", call)
        history.expect_true(
            [it["session_id"] for it in call["body"]["items"] if it["current"]] == [call["session"]], "AC5: current_session_is_marked", call
        )


def check_sign_ups(history):
    claims, handles = defaultdict(list), {}
    for call in history.calls_by_operation["sign_up"] + history.calls_by_operation["sign_in"]:
        handle = call["arguments"]["handle"]
        if is_success(call):
            history.expect_true(
                handles.setdefault(call["body"]["account_id"], handle) == handle, "AC1 DU11: account_id_is_issued_once", call
            )
        if "claimed_handle" in call["context"]:
            claims[handle].append(call)
        elif call["operation"] == "sign_up":
            history.expect_true(call["status"] in (0, 201, 429, 503), "AC1 TA23: sign_up_is_accepted", call)
    for calls in claims.values():
        owners = {(it["context"]["password"], it["body"]["account_id"]) for it in calls if is_success(it)}
        history.expect_true(len(owners) <= 1, "AC2: handle_has_one_owner", owners, calls[0])
        for call in calls:
            own_calls = [it for it in calls if it["context"] == call["context"]]
            if call["status"] == 409:
                history.expect_true(not any(map(is_success, own_calls)), "AC2 OR12 DU3: owner_keeps_its_handle", call)
            if call["status"] == 401:
                history.expect_true(
                    not any(is_success(it) and it["end"] < call["start"] for it in own_calls), "AC4 DU2: owner_signs_in", call
                )


def check_reports(history):
    for listing in history.entries["reports"]:
        history.expect_true(listing["exit_code"] == 0, "SF5: reports_are_listed", listing["exit_code"])
        counts = Counter(it["comment"] for it in listing["items"])
        for write in history.writes["report"]:
            history.expect_true(
                bool(write.successes) <= counts[write.arguments["comment"]] <= write.is_possible,
                "SF1 SF3 SF5 DU2 DU3: report_is_stored_once",
                write,
            )


def check_time_limits(history):
    for call in history.calls:
        operation, duration_s = call["operation"], call["end"] - call["start"]
        if call["terminal"] is None or call.get("is_abandoned") or history.has_stall(call):
            continue
        windows = history.list_windows(call["start"] - 1, call["end"])
        faults = [fault for window in windows for fault in window["faults"]]
        if any(it["target"] == f"terminal-{call['terminal']}" for it in faults):
            continue
        history.expect_true(call["status"] != 0, "B21 TA3: request_is_answered", call)
        if operation in PASSWORD_OPERATIONS:
            history.expect_true(duration_s <= 15 + TIME_TOLERANCE_S, "TA4: late password_request_within_15_s", duration_s, call)
        elif operation not in FILE_OPERATIONS and ROUTES[operation][0] != "GET":
            history.expect_true(duration_s <= 2 + TIME_TOLERANCE_S, "TA2 TA3 B20: late write_within_2_s", duration_s, call)
        elif operation not in FILE_OPERATIONS and "expand" not in call["arguments"]:
            history.expect_true(duration_s <= 5, "TA3: late read_within_about_4_s", duration_s, call)
        may_lose_token = (
            call["user"] in history.hideable_accounts
            or operation == "post"
            and call["write"]
            and is_indefinite(call)
            and any(it["status"] == 401 for it in history.writes_by_id[call["write"]].attempts)
        )
        if may_lose_token:
            continue
        if not history.list_windows(call["start"] - 6, call["end"]):
            history.expect_true(call["status"] != 503, "B1 TA5 TA11 LE5: late no_retry_signal_without_a_fault", call)
        elif {fault["kind"] for window in history.list_windows(call["start"] - 6, call["end"]) for fault in window["faults"]} == {
            "host-drain"
        }:
            history.expect_true(call["status"] != 503, "OP12 OP14: late no_retry_signal_in_a_rolling_restart", call)
        elif len(faults) == 1 and faults[0]["kind"] in FAILOVER_FAULTS and history.get_lag_limit(call["start"], 6) == call["start"] - 6:
            # The injection can wait 3 s for a handoff, and a failover takes up to 2.9 s.
            if call["start"] > faults[0]["start"] + 6.5:
                history.expect_true(call["status"] != 503, "TA7 TA8: late failover_ends", faults[0], call)


CHECKS = [check_responses, check_retries, check_leases, check_sessions, check_sign_ups, check_reports, check_time_limits]
