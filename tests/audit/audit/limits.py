"""Tries the documented limits and rules, and input as people type it."""

from collections.abc import Iterator

from .history import Json
from .probes import Case, sign_up
from .recorder import Device
from .workload import PASSWORD

TEXT_LIMIT_BYTES = 16 * 1024
FAILED_LOGIN_BURST = 10


def probe_limits(anonymous: Device) -> Iterator[str]:
    """Yields a description of each unexpected reply. Later cases depend on earlier ones."""
    first = anonymous.open_session("sign_up", handle="first", password=PASSWORD)
    second = sign_up(anonymous, "second", "Lima")
    for cases in (
        list_account_cases(anonymous, first),
        list_post_cases(first, second),
        list_conversation_cases(first, second),
        list_late_retry_cases(first, second),
        list_password_cases(anonymous, first),
    ):
        for device, operation, arguments, expected_status in cases:
            call = device.complete_request(operation, **arguments)
            if call.status != expected_status:
                yield f"expected status {expected_status}: {call}"
            elif call.status == 400 and not call.body.get("field"):
                yield f"the error names no field: {call}"


def list_account_cases(anonymous: Device, device: Device) -> Iterator[Case]:
    changes: list[tuple[Json, int]] = [
        ({"handle": "ab"}, 400),
        ({"handle": "a" * 30}, 201),
        ({"handle": "a" * 31}, 400),
        ({"handle": "ሰላም"}, 400),
        ({"handle": "FIRST", "password": "another password"}, 409),
        ({"password": "p" * 7}, 400),
        ({"password": "p" * 1025}, 400),
        ({"latitude": 80, "longitude": 0}, 422),
        ({"latitude": 91, "longitude": 0}, 400),
        ({"latitude": 0}, 400),
        ({"latitud": 0}, 400),
        ({"latitude": 0, "longitude": -180}, 201),
    ]
    for change, status in changes:
        yield anonymous, "sign_up", {"handle": "third", "password": PASSWORD} | change, status
    yield anonymous, "sign_in", {"handle": " First\r\n", "password": PASSWORD}, 201
    yield anonymous, "sign_in", {"handle": "nobody", "password": PASSWORD}, 401
    yield anonymous, "get_feed", {}, 401
    yield device, "look_up_handle", {"handle": "SECOND "}, 200
    yield device, "get_profile", {"account_id": device.session_id}, 404
    for name, limit_bytes in ("display_name", 256), ("bio", 2048):
        yield device, "update_profile", {name: "é" * (limit_bytes // 2)}, 200
        yield device, "update_profile", {name: "é" * (limit_bytes // 2) + "e"}, 413


def list_post_cases(first: Device, second: Device) -> Iterator[Case]:
    longest_text = "🛰" * (TEXT_LIMIT_BYTES // 4)
    post = {"post_id": first.require_result("create_post", text=longest_text)["post_id"]}
    yield first, "create_post", {"text": longest_text + "x"}, 413
    yield first, "create_post", {"text": "\1" * TEXT_LIMIT_BYTES}, 201
    yield first, "create_post", {"text": ""}, 400
    yield first, "create_post", {"text": 5}, 400
    for key, status in ("", 400), ("k" * 128, 201), ("k" * 129, 400), ("Ã©", 201):
        yield first, "create_post", {"text": "text", "key": key}, status
    yield second, "get_post", post, 200
    yield second, "delete_post", post, 403
    for limit, status in (0, 400), (200, 200), (201, 400), (-1, 400), (2**64, 400):
        yield first, "get_feed", {"limit": limit}, status
    cursor = first.require_result("get_feed")["since_cursor"]
    yield second, "get_feed", {"since": cursor}, 400
    yield first, "list_conversations", {"since": cursor}, 400
    yield first, "get_feed", {"since": cursor[:-1]}, 400


def list_conversation_cases(first: Device, second: Device) -> Iterator[Case]:
    members = {"member_ids": [first.account_id]}
    conversation_id = second.require_result("create_conversation", **members)["conversation_id"]
    direct: Json = {"conversation_id": conversation_id}
    post_id = first.require_result("create_post", text="text")["post_id"]
    yield first, "create_conversation", members, 400
    yield first, "send_message", direct | {"text": "x" * TEXT_LIMIT_BYTES}, 201
    yield first, "send_message", direct | {"text": "x" * (TEXT_LIMIT_BYTES + 1)}, 413
    yield second, "delete_message", direct | {"sequence": 1}, 403
    for sequence, status in (0, 200), (2**63 - 1, 200), (2**64 - 1, 400):
        yield first, "delete_message", direct | {"sequence": sequence}, 404
        yield first, "list_messages", direct | {"after": sequence}, status
        yield first, "list_messages", direct | {"before": sequence}, status
    yield first, "mark_read", direct | {"sequence": 2}, 400
    yield first, "block", {"account_id": second.account_id}, 204
    yield second, "send_message", direct | {"text": "text"}, 403
    yield second, "follow", {"account_id": first.account_id}, 403
    yield second, "create_post", {"text": "text", "reply_to": post_id}, 403
    yield second, "create_conversation", {"title": "title", **members}, 403
    group = second.require_result("create_conversation", title="title", member_ids=[])
    addition = {"conversation_id": group["conversation_id"], "account_id": first.account_id}
    yield second, "add_member", addition, 403


def list_late_retry_cases(first: Device, second: Device) -> Iterator[Case]:
    """A retry of an unblock must not undo a later block, however many writes lie between."""
    unblock = {"account_id": second.account_id, "key": "unblock"}
    yield first, "unblock", unblock, 204
    yield first, "block", {"account_id": second.account_id}, 204
    for index in range(70):
        yield first, "update_profile", {"bio": str(index)}, 200
    yield first, "unblock", unblock, 204
    yield second, "follow", {"account_id": first.account_id}, 403


def list_password_cases(anonymous: Device, device: Device) -> Iterator[Case]:
    """Somebody else's failed sign-ins must not prevent a password change."""
    other_device = anonymous.open_session("sign_in", handle="first", password=PASSWORD)
    for _ in range(FAILED_LOGIN_BURST + 2):
        anonymous.send_request("sign_in", handle="first", password="wrong password")
    call = device.send_request("change_password", current_password=PASSWORD, password=PASSWORD)
    if call.status == 503:
        device.require_result("change_password", **call.arguments)
    yield other_device, "get_feed", {}, 401
    yield device, "get_feed", {}, 200
