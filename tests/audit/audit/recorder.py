"""An HTTP and SSE client that appends everything it sends and receives to a history."""

import hashlib
import json
import random
import socket
import string
import threading
import time
import uuid
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from typing import Any
from urllib.parse import urlencode

from .history import NO_REPLY, RETRY_STATUSES, Call, Event, History, Json

SOCKET_TIMEOUT_S = 30
RETRY_TIMEOUT_S = 120
RETRY_DELAY_S = 0.2
ROAMING_PROBABILITY = 0.05

ROUTES = {
    "sign_up": "POST /accounts",
    "sign_in": "POST /sessions",
    "list_sessions": "GET /sessions",
    "revoke_session": "DELETE /sessions/{session_id}",
    "get_profile": "GET /accounts/{account_id}",
    "look_up_handle": "GET /accounts/lookup",
    "update_profile": "PATCH /accounts/me",
    "delete_account": "DELETE /accounts/me",
    "change_password": "PUT /accounts/me/password",
    "create_recovery_code": "POST /accounts/me/recovery-codes",
    "recover": "POST /recoveries",
    "follow": "PUT /following/{account_id}",
    "unfollow": "DELETE /following/{account_id}",
    "block": "PUT /blocks/{account_id}",
    "unblock": "DELETE /blocks/{account_id}",
    "list_following": "GET /following",
    "list_blocks": "GET /blocks",
    "create_post": "POST /posts",
    "get_post": "GET /posts/{post_id}",
    "delete_post": "DELETE /posts/{post_id}",
    "list_replies": "GET /posts/{post_id}/replies",
    "remove_reply": "DELETE /posts/{post_id}/replies/{reply_id}",
    "like": "PUT /posts/{post_id}/like",
    "unlike": "DELETE /posts/{post_id}/like",
    "create_report": "POST /reports",
    "list_posts": "GET /accounts/{account_id}/posts",
    "get_feed": "GET /feed",
    "create_conversation": "POST /conversations",
    "list_conversations": "GET /conversations",
    "get_conversation": "GET /conversations/{conversation_id}",
    "set_title": "PATCH /conversations/{conversation_id}",
    "update_row": "PUT /conversations/{conversation_id}/settings",
    "send_message": "POST /conversations/{conversation_id}/messages",
    "list_messages": "GET /conversations/{conversation_id}/messages",
    "delete_message": "DELETE /conversations/{conversation_id}/messages/{sequence}",
    "mark_read": "PUT /conversations/{conversation_id}/read",
    "edit_message": "PATCH /conversations/{conversation_id}/messages/{sequence}",
    "set_reaction": "PUT /conversations/{conversation_id}/messages/{sequence}/reaction",
    "remove_reaction": "DELETE /conversations/{conversation_id}/messages/{sequence}/reaction",
    "set_positions": "PUT /positions",
    "update_settings": "PATCH /accounts/me/settings",
    "get_push_status": "GET /push",
    "subscribe_to_push": "PUT /push",
    "add_member": "PUT /conversations/{conversation_id}/members/{account_id}",
    "remove_member": "DELETE /conversations/{conversation_id}/members/{account_id}",
    "upload_media": "POST /media",
    "create_upload": "POST /uploads",
    "write_part": "PUT /uploads/{upload_id}/content",
    "complete_upload": "POST /uploads/{upload_id}/completion",
    "download_media": "GET /media/{media_id}",
    "delete_media": "DELETE /media/{media_id}",
}


def generate_key() -> str:
    """Returns arbitrary text, or a UUIDv7 from a clock that is right or off by up to a day."""
    if random.random() < 0.3:
        return f"key/{uuid.uuid4().hex}"
    offset_s = random.uniform(-86400, 86400) if random.random() < 0.02 else 0
    time_ms = int((time.time() + offset_s) * 1000)
    return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline_s = time.monotonic() + RETRY_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"expected {description} within {RETRY_TIMEOUT_S} s")
        time.sleep(RETRY_DELAY_S)


class Device:
    """One session, which roams between the terminals at `ports`. Threads may share it."""

    def __init__(self, history: History, ports: list[int], credentials: Json | None = None):
        self.history, self.ports = history, ports
        self.port = random.choice(ports)
        self.credentials = credentials or {}
        self.account_id: str = self.credentials.get("account_id", "")
        self.session_id: str = self.credentials.get("session_id", "")
        self.is_final = False

    def open_session(self, operation: str, **arguments: Any) -> "Device":
        return Device(self.history, self.ports, self.require_result(operation, **arguments))

    def build_headers(self) -> dict[str, str]:
        token = self.credentials.get("token")
        return {"Authorization": f"Bearer {token}"} if token else {}

    def send_request(self, operation: str, key: str | None = None, **arguments: Any) -> Call:
        """Makes one attempt."""
        if random.random() < ROAMING_PROBABILITY:
            self.port = random.choice(self.ports)
        headers = self.build_headers() | ({} if key is None else {"Idempotency-Key": key})
        method, path, body = encode_request(operation, arguments)
        start_s = time.monotonic()
        try:
            with closing(HTTPConnection("127.0.0.1", self.port, SOCKET_TIMEOUT_S)) as connection:
                connection.request(method, path, body, headers)
                reply = connection.getresponse()
                if operation == "download_media" and reply.status == 200:
                    content = {"sha256": hashlib.sha256(reply.read()).hexdigest()}
                else:
                    content = json.loads(reply.read() or "{}")
                result = reply.status, content, reply.getheader("Retry-After")
        except (OSError, HTTPException) as error:
            result = NO_REPLY, {"detail": repr(error)}, None
        request = operation, self.account_id, self.session_id, arguments, key
        call = Call(*request, start_s, time.monotonic(), *result, self.is_final)
        self.history.calls.append(call)
        return call

    def complete_request(self, operation: str, key: str | None = None, **arguments: Any) -> Call:
        """Repeats a request with one key until the reply is not a retry signal."""
        if key is None and not ROUTES[operation].startswith("GET"):
            key = generate_key()
        deadline_s = time.monotonic() + RETRY_TIMEOUT_S
        while (call := self.send_request(operation, key, **arguments)).status in RETRY_STATUSES:
            if call.end_s > deadline_s:
                raise TimeoutError(f"no definite reply within {RETRY_TIMEOUT_S} s: {call}")
            time.sleep(RETRY_DELAY_S)
        return call

    def require_result(self, operation: str, **arguments: Any) -> Json:
        call = self.complete_request(operation, **arguments)
        if not call.is_success:
            raise RuntimeError(f"expected a 2xx status: {call}")
        return call.body

    def read_items(self, operation: str, **arguments: Any) -> list[Json]:
        """Returns the items of all pages of a list."""
        page = self.require_result(operation, limit=200, **arguments)
        items = list(page["items"])
        while cursor := page["next_cursor"]:
            page = self.require_result(operation, limit=200, cursor=cursor, **arguments)
            items += page["items"]
        return items


def encode_request(operation: str, arguments: Json) -> tuple[str, str, bytes | None]:
    method, template = ROUTES[operation].split()
    path_names = {name for _, name, _, _ in string.Formatter().parse(template)}
    fields = {name: value for name, value in arguments.items() if name not in path_names}
    path = "/v1" + template.format(**arguments)
    if (content := fields.pop("content", None)) or method == "GET":
        return method, f"{path}?{urlencode(fields)}", content
    return method, path, json.dumps(fields, ensure_ascii=False).encode() if fields else None


class EventStream:
    """Records a device's events after `cursor`, and resumes at a random terminal when closed."""

    def __init__(self, device: Device, cursor: str, query: str = ""):
        self.device, self.cursor, self.query = device, cursor, query
        self.is_stopped, self.start_s = False, 0.0
        self.socket: socket.socket | None = None
        self.thread = threading.Thread(target=self.run_stream, daemon=True)
        self.thread.start()

    def close_connection(self) -> None:
        if self.socket:
            with suppress(OSError):
                self.socket.shutdown(socket.SHUT_RDWR)

    def stop_stream(self) -> None:
        self.is_stopped = True
        self.close_connection()

    def run_stream(self) -> None:
        while not self.is_stopped:
            port = random.choice(self.device.ports)
            connection = HTTPConnection("127.0.0.1", port, SOCKET_TIMEOUT_S)
            with suppress(OSError, HTTPException), closing(connection):
                self.read_events(connection)
            time.sleep(random.uniform(0, 1))

    def read_events(self, connection: HTTPConnection) -> None:
        headers = self.device.build_headers() | {"Last-Event-ID": self.cursor}
        self.start_s = time.monotonic()
        connection.request("GET", f"/v1/events{self.query}", headers=headers)
        self.socket = connection.sock
        reply = connection.getresponse()
        if reply.status != 200:
            self.record_event("error", json.loads(reply.read()))
        fields: dict[str, str] = {}
        while (line := reply.readline()).endswith(b"\n"):
            if line != b"\n":
                name, _, value = line.decode().partition(":")
                fields[name] = value.strip(" \n")
            elif "data" in fields:
                self.record_event(fields["event"], json.loads(fields["data"]))
                self.cursor = fields.get("id", self.cursor)
                fields = {}

    def record_event(self, name: str, data: Json) -> None:
        ids = self.device.account_id, self.device.session_id
        self.device.history.events.append(Event(*ids, time.monotonic(), name, data, self.start_s))
        if name == "error" and data["status"] not in RETRY_STATUSES:
            self.is_stopped = True
