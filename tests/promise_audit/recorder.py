"""Runs a random workload through the terminals, and writes every request, response and event to a JSON Lines file."""

import asyncio
import hashlib
import itertools
import json
import random
import re
import time
import uuid
from collections import defaultdict, deque
from contextlib import aclosing, suppress
from urllib.parse import urlencode

from cluster import HOMES
from http_client import TRANSPORT_ERRORS, send_http, stream_events

CONVERSATION = "/conversations/{conversation}"
MESSAGE = CONVERSATION + "/messages/{number}"
ROUTES = {
    name: route.split()
    for name, route in {
        "sign_up": "POST /accounts",
        "sign_in": "POST /sessions",
        "list_sessions": "GET /sessions",
        "revoke": "DELETE /sessions/{session}",
        "change_password": "PUT /accounts/me/password",
        "create_code": "POST /accounts/me/recovery-codes",
        "recover": "POST /recoveries",
        "delete_account": "DELETE /accounts/me",
        "get_profile": "GET /accounts/{account}",
        "look_up": "GET /accounts/lookup",
        "get_accounts": "GET /accounts",
        "search": "GET /accounts/search",
        "set_profile": "PATCH /accounts/me",
        "set_avatar": "PUT /accounts/me/avatar",
        "get_settings": "GET /accounts/me/settings",
        "set_settings": "PATCH /accounts/me/settings",
        "report": "POST /reports",
        "export": "GET /accounts/me/export",
        "follow": "PUT /following/{account}",
        "unfollow": "DELETE /following/{account}",
        "block": "PUT /blocks/{account}",
        "unblock": "DELETE /blocks/{account}",
        "list_following": "GET /following",
        "list_blocks": "GET /blocks",
        "list_followers": "GET /followers",
        "post": "POST /posts",
        "get_post": "GET /posts/{post}",
        "get_posts": "GET /posts",
        "delete_post": "DELETE /posts/{post}",
        "list_replies": "GET /posts/{post}/replies",
        "remove_reply": "DELETE /posts/{post}/replies/{reply}",
        "list_posts": "GET /accounts/{account}/posts",
        "get_feed": "GET /feed",
        "like": "PUT /posts/{post}/like",
        "unlike": "DELETE /posts/{post}/like",
        "list_likes": "GET /likes",
        "list_notifications": "GET /notifications",
        "mark_notifications": "PUT /notifications/read",
        "create_conversation": "POST /conversations",
        "list_conversations": "GET /conversations",
        "get_conversation": f"GET {CONVERSATION}",
        "set_title": f"PATCH {CONVERSATION}",
        "set_row": f"PUT {CONVERSATION}/settings",
        "send": f"POST {CONVERSATION}/messages",
        "list_messages": f"GET {CONVERSATION}/messages",
        "delete_message": f"DELETE {MESSAGE}",
        "edit": f"PATCH {MESSAGE}",
        "react": f"PUT {MESSAGE}/reaction",
        "unreact": f"DELETE {MESSAGE}/reaction",
        "mark_read": f"PUT {CONVERSATION}/read",
        "set_positions": "PUT /positions",
        "add_member": f"PUT {CONVERSATION}/members/{{account}}",
        "remove_member": f"DELETE {CONVERSATION}/members/{{account}}",
        "create_invite": f"POST {CONVERSATION}/invite",
        "revoke_invite": f"DELETE {CONVERSATION}/invite",
        "get_invite": "GET /invites/{invite}",
        "accept_invite": "POST /invites/{invite}/acceptance",
        "upload": "POST /media",
        "create_upload": "POST /uploads",
        "write_part": "PUT /uploads/{upload}/content",
        "get_upload": "GET /uploads/{upload}",
        "complete_upload": "POST /uploads/{upload}/completion",
        "download": "GET /media/{media}",
        "delete_media": "DELETE /media/{media}",
    }.items()
}
KEYLESS_OPERATIONS = {
    "delete_message",
    "edit",
    "react",
    "mark_read",
    "set_positions",
    "like",
    "unlike",
    "delete_post",
    "set_title",
    "add_member",
    "remove_member",
    "set_row",
    "mark_notifications",
}
RETRY_TIMEOUT_S = 240
MAX_DEVICE_ACTIONS = 8
# Each multiplies the weights of some actions. All but `mixed` also use fewer objects, and change relations more often.
WORKLOADS = {
    "mixed": {},
    "conversations": {
        "send_message": 3,
        "change_message": 5,
        "read_messages": 3,
        "read_row": 10,
        "raise_positions": 2,
        "change_row": 3,
        "change_group": 5,
        "use_invite": 5,
        "repeat_write": 2,
    },
    "posts": {"create_post": 5, "delete_post": 8, "toggle_like": 5, "read_posts": 8, "read_notifications": 6, "repeat_write": 2},
    "accounts": {
        "change_profile": 30,
        "read_accounts": 15,
        "read_row": 8,
        "read_posts": 3,
        "read_notifications": 4,
        "use_file": 4,
        "repeat_write": 2,
    },
    "storage": {"long_text": 40, "use_file": 3, "change_message": 2, "delete_post": 2},
}
# The record has the length of each such padding in its place.
PADDING = re.compile("~{2,}")
numbers = itertools.count(1)


def generate_file(seed, size):
    return random.Random(seed).randbytes(size)


def is_retryable(call):
    return call["status"] in (0, 429, 500, 503)


class Account:
    """A `stable` account is never blocked, suspended, deleted or removed from a group."""

    def __init__(self, handle, home, kind):
        self.handle, self.home, self.kind, self.password = handle, home, kind, "audit password"
        self.id, self.sessions, self.is_active = None, [], True
        self.writes, self.posts, self.reposted, self.liked = [], [], set(), deque(maxlen=30)
        self.sequences, self.messages = {}, defaultdict(lambda: deque(maxlen=40))
        self.first_cursor, self.report_count = None, 0


class Recorder:
    def __init__(self, cluster, path, seed, think_time_s, workload):
        self.weight_factors, self.time_factor = WORKLOADS[workload], 1 if workload == "mixed" else 0.3
        self.cluster, self.file, self.random, self.think_time_s = cluster, open(path, "w"), random.Random(seed), think_time_s  # noqa: SIM115
        self.origin, self.is_running, self.is_settled = time.monotonic(), True, asyncio.Event()
        self.accounts = [
            Account(f"user_{index:02}", HOMES[index % len(HOMES)], "stable" if index < len(HOMES) else "regular")
            for index in range(3 * len(HOMES))
        ]
        self.guests, self.active_conversations, self.groups, self.invites = [], {}, {}, deque(maxlen=8)
        self.posts, self.changed_posts, self.changed_messages, self.files = [], deque(maxlen=12), deque(maxlen=25), []
        self.last_event_time, self.background_tasks = 0, set()

    def get_time(self):
        return round(time.monotonic() - self.origin, 5)

    def write_entry(self, entry, raw_body=None):
        line = json.dumps(entry)
        line = f'{line[:-1]},"body":{raw_body}}}\n' if raw_body else line + "\n"
        self.file.write(PADDING.sub(lambda it: f"~{len(it[0])}~", line) if "~~" in line else line)

    def start_task(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.background_tasks.add(task)
        task.add_done_callback(lambda it: (it.cancelled() or it.exception() is None) and self.background_tasks.discard(it))
        return task

    def generate_text(self):
        if self.random.random() < self.weight_factors.get("long_text", 1) / 100:
            return f"text{next(numbers)} " + "~" * self.random.choice([2000, 16_000])
        return f"text{next(numbers)} " + "ሰላም\n" * self.random.choice([0] * 12 + [3, 3, 20, 70])

    def generate_key(self):
        """Returns a UUIDv7 with a correct or a wrong timestamp, or a key of another form."""
        choose, now_ms = self.random.choice, int(time.time() * 1000)
        time_ms = now_ms + choose([0] * 20 + [-600_010, 599_990, -5000, 5000, 86_400_000, -86_400_000])
        key = str(uuid.UUID(int=time_ms << 80 | 7 << 76 | self.random.getrandbits(12) << 64 | 2 << 62 | self.random.getrandbits(62)))
        return choose([key] * 9 + [key.upper(), str(uuid.UUID(int=self.random.getrandbits(128), version=4)), f"k{next(numbers)}"])

    async def send_request(self, user, operation, arguments=None, *, key=None, write=None, session=None, context=None, timeout_s=30):
        """`write` numbers the logical write of which this is an attempt. `context` is only for the checker."""
        (method, template), arguments = ROUTES[operation], arguments or {}
        fields = {name: value for name, value in arguments.items() if "{" + name + "}" not in template}
        session = session or (self.random.choice(user.sessions) if user.sessions else (None, None))
        headers = {"Authorization": session[1] and f"Bearer {session[1]}", "Idempotency-Key": key, "Range": fields.pop("range", None)}
        path, content = template.format(**arguments), b""
        if "file" in fields:
            seed, size, start, end = fields.pop("file")
            content = generate_file(seed, size)[start:end]
        if content or method == "GET":
            path += "?" + urlencode(fields) if fields else ""
        elif fields:
            content = json.dumps(fields).encode()
        terminal = self.random.randrange(len(self.cluster.ports))
        call = {
            "type": "call",
            "user": user.id,
            "session": session[0],
            "operation": operation,
            "arguments": arguments,
            "key": key,
            "write": write,
            "context": context or {},
            "terminal": terminal,
            "start": self.get_time(),
        }
        call["status"], headers, content = await send_http(self.cluster.ports[terminal], method, path, headers, content, timeout_s)
        call["end"] = self.get_time()
        if timeout_s < 30:
            call["is_abandoned"] = True
        if "retry-after" in headers:
            call["retry_after"] = int(headers["retry-after"])
        if operation == "download" and call["status"] in (200, 206):
            content = json.dumps({"sha256": hashlib.sha256(content).hexdigest()}).encode()
        raw_body = content.decode() or "{}"
        self.write_entry(call, raw_body)
        call["body"] = json.loads(raw_body)
        return call

    async def complete_request(self, user, operation, arguments=None, stop_probability=0, **options):
        """After each retry signal, it stops repeating the request with `stop_probability`."""
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while (
            is_retryable(call := await self.send_request(user, operation, arguments, **options))
            and self.random.random() >= stop_probability
        ):
            if time.monotonic() > deadline:
                self.write_entry({"type": "hang", "operation": operation, "arguments": arguments, "end": self.get_time()})
                break
            await asyncio.sleep(self.random.uniform(0.1, 0.6))
        return call

    async def execute_write(self, user, operation, arguments=None, abandon_probability=0.22, **options):
        """Sends a write until it has a result, in two concurrent copies, once, or once without waiting for its response."""
        options |= {"key": self.generate_key(), "write": next(numbers)}
        choice, short_timeout_s = self.random.random(), self.random.choice([0.003, 0.02, 0.06, 0.15])
        if choice < abandon_probability:
            if operation in KEYLESS_OPERATIONS and self.random.random() < 0.3:
                options["key"] = None
            timeout_s = short_timeout_s if choice < abandon_probability / 3 else 30
            call = await self.send_request(user, operation, arguments, timeout_s=timeout_s, **options)
        elif choice > 0.88:
            calls = await asyncio.gather(
                *(self.complete_request(user, operation, arguments, abandon_probability, **options) for _ in range(2))
            )
            call = calls[0]
        else:
            if choice > 0.8:
                await self.send_request(user, operation, arguments, timeout_s=short_timeout_s, **options)
            call = await self.complete_request(user, operation, arguments, abandon_probability, **options)
        if options["key"] and "session" not in options and "password" not in call["arguments"]:
            if not is_retryable(call) or self.random.random() < 0.3:
                user.writes.append({name: call[name] for name in ("operation", "arguments", "key", "write", "status", "context")})
        return call

    async def repeat_write(self, user):
        if user.writes:
            write = self.random.choice(user.writes[-self.random.choice([10, 100, 100_000]) :])
            if write["status"] in (200, 201) and "text" in write["arguments"] and self.random.random() < 0.15:
                arguments = write["arguments"] | {"text": self.generate_text()}
                await self.send_request(user, write["operation"], arguments, key=write["key"], context={"is_conflict": True})
            else:
                await self.send_request(
                    user, write["operation"], write["arguments"], key=write["key"], write=write["write"], context=write["context"]
                )

    def list_accounts(self):
        return self.accounts + [guest for guest in self.guests if guest.is_active and guest.first_cursor]

    def get_peer(self, user, offset):
        return self.accounts[(self.accounts.index(user) + offset) % len(self.accounts)]

    # Conversations

    def choose_conversation(self, user):
        candidates = [it for it, members in self.active_conversations.items() if user in members]
        if user.sequences and (not candidates or self.random.random() < 0.01):
            return self.random.choice(list(user.sequences))
        return self.random.choice(candidates) if candidates else None

    def learn_message(self, user, message):
        conversation, sequence = message["conversation_id"], message["sequence"]
        if sequence > user.sequences.get(conversation, 0):
            user.sequences[conversation] = sequence
            if message["kind"] == "text":
                user.messages[conversation].append((sequence, message["sender_id"]))

    def choose_message(self, user, conversation, is_own):
        messages = [sequence for sequence, sender in user.messages[conversation] if not is_own or sender == user.id]
        return self.random.choice(messages[-self.random.choice([1, 3, 40]) :]) if messages else None

    async def create_conversation(self, user, members, is_group):
        arguments = {"member_ids": [it.id for it in members]} | ({"title": f"title{next(numbers)}"} if is_group else {})
        call = await self.execute_write(user, "create_conversation", arguments, abandon_probability=0)
        for _ in range(RETRY_TIMEOUT_S):
            # A suspension does not tell whether an earlier attempt was stored, and the checker needs every conversation's creation.
            if call["body"].get("code") != "suspended" or "field" in call["body"]:
                break
            await asyncio.sleep(1)
            call = await self.complete_request(user, "create_conversation", arguments, key=call["key"], write=call["write"])
        if call["status"] == 201:
            conversation = call["body"]["conversation_id"]
            self.active_conversations[conversation] = {user, *members}
            if is_group:
                self.groups[conversation] = user
            return conversation
        return None

    async def rotate_conversations(self, is_group, lifetime_s):
        """Each group has a stable member, which reads its whole log. Old conversations become idle, in any state."""
        while self.is_running:
            user, *members = self.random.sample(self.accounts, self.random.randint(3, 6) if is_group else 2)
            if is_group and all(it.kind != "stable" for it in [user, *members]):
                members.append(self.random.choice(self.accounts[: len(HOMES)]))
            conversation = await self.create_conversation(user, members, is_group)
            await self.sleep_while_running(self.random.uniform(0.3, 1.7) * lifetime_s if conversation else 0.5)
            self.active_conversations.pop(conversation, None)

    async def send_message(self, user, conversation):
        arguments = {"conversation": conversation, "text": self.generate_text()}
        if self.random.random() < 0.15 and (quoted := self.choose_message(user, conversation, False)):
            arguments["reply_to_sequence"] = quoted
        if self.random.random() < 0.3 and sum(conversation.encode() + user.id.encode()) % 2:
            arguments["read_sequence"] = max(0, user.sequences.get(conversation, 0) - self.random.choice([0, 2, 9]))
        if self.random.random() < 0.05 and (media := await self.upload_file(user, "message")):
            arguments["attachments"] = [{"media_id": media}]
        call = await self.execute_write(user, "send", arguments)
        if call["status"] == 201:
            self.learn_message(user, call["body"])
            if "attachments" in arguments and self.random.random() < 0.5:
                delay_s = self.random.choice([0, 1, 8])
                self.start_task(
                    self.delete_later(
                        user, "delete_message", {"conversation": conversation, "number": call["body"]["sequence"]}, delay_s, media
                    )
                )
        if self.random.random() < 0.25:
            await self.read_row(user, conversation)

    async def delete_later(self, user, operation, arguments, delay_s, media):
        await self.sleep_while_running(delay_s)
        if self.is_running:
            await self.execute_write(user, operation, arguments)
            await self.send_request(self.random.choice(self.accounts), "download", {"media": media})

    async def change_message(self, user, conversation):
        operation = self.random.choice(["edit", "edit", "react", "react", "react", "unreact", "delete_message", "delete_message"])
        is_own = operation in ("edit", "delete_message") and self.random.random() < 0.85
        if number := self.choose_message(user, conversation, is_own):
            content = {"edit": {"text": self.generate_text()}, "react": {"emoji": f"👍{next(numbers)}"}}.get(operation, {})
            self.changed_messages.append((conversation, number))
            await self.execute_write(user, operation, {"conversation": conversation, "number": number} | content)
            if self.random.random() < 0.4:
                await self.send_request(user, "list_messages", {"conversation": conversation, "after": number - 1, "limit": 2})
            if self.random.random() < 0.3:
                await self.read_row(user, conversation)

    async def read_row(self, user, conversation):
        if self.random.random() < 0.3:
            await self.send_request(user, "get_conversation", {"conversation": conversation})
        else:
            arguments = {"limit": self.random.choice([3, 6, 6, 12]), "allow_unresolved": self.random.choice(["true", "false"])}
            await self.send_request(user, "list_conversations", arguments | self.random.choice([{}, {}, {"expand": "true"}]))

    async def read_messages(self, user, conversation):
        bound = self.random.randint(0, user.sequences.get(conversation, 0) + 1)
        query = self.random.choice([{}, {}, {"after": bound}, {"before": bound + 1}])
        changed = [number for other, number in self.changed_messages if other == conversation]
        if changed and self.random.random() < 0.5:
            query = {"after": self.random.choice(changed) - 1}
        call = await self.send_request(
            user, "list_messages", {"conversation": conversation, "limit": self.random.choice([1, 3, 12])} | query
        )
        if call["body"].get("next_cursor") and call["body"]["items"] and self.random.random() < 0.15:
            items = call["body"]["items"]
            context = {"after": items[-1]["sequence"]} if "after" in query else {"before": items[0]["sequence"]}
            await self.send_request(
                user, "list_messages", {"conversation": conversation, "limit": 5, "cursor": call["body"]["next_cursor"]}, context=context
            )
        if self.random.random() < 0.3:
            await self.read_row(user, conversation)

    async def raise_positions(self, user, conversation):
        if conversation not in user.sequences:
            return
        if self.random.random() < 0.3:
            sequence = max(0, user.sequences[conversation] - self.random.choice([0, 1, 5]))
            await self.execute_write(user, "mark_read", {"conversation": conversation, "sequence": sequence})
        else:
            conversations = {conversation, self.choose_conversation(user)} & user.sequences.keys()
            items = [
                {
                    "conversation_id": it,
                    "delivered_sequence": user.sequences[it],
                    "read_sequence": max(0, user.sequences[it] - self.random.choice([0, 2, 8, 1000])),
                }
                for it in sorted(conversations)
            ]
            await self.execute_write(user, "set_positions", {"items": items})

    async def change_row(self, user, conversation):
        mute_end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 7200 + next(numbers) % 7200))
        settings = self.random.choice([{"state": "hidden"}, {"state": "active"}, {"muted_until": mute_end}, {"muted_until": None}])
        await self.execute_write(user, "set_row", {"conversation": conversation} | settings, abandon_probability=0.1)
        await self.read_row(user, conversation)

    async def change_group(self, user, conversation):
        if conversation not in self.groups:
            return
        if self.random.random() < 0.6:
            user = self.groups[conversation]
        members = self.active_conversations.get(conversation, set())
        other = self.random.choice(self.random.choice([self.list_accounts(), sorted(members, key=lambda it: it.handle) or [user]]))
        operation, arguments = self.random.choice(
            [
                ("add_member", {"account": other.id}),
                ("add_member", {"account": other.id, "role": "admin"}),
                ("add_member", {"account": other.id, "role": "member"}),
                ("remove_member", {"account": other.id}),
                ("remove_member", {"account": other.id}),
                ("set_title", {"title": f"title{next(numbers)}"}),
                ("create_invite", {}),
                ("revoke_invite" if self.random.random() < 0.4 else "create_invite", {}),
            ]
        )
        if operation == "remove_member" and other.kind == "stable":
            return
        call = await self.execute_write(user, operation, {"conversation": conversation} | arguments)
        if operation == "create_invite" and call["status"] == 201:
            self.invites.append((conversation, call["body"]["invite_token"]))
        elif operation == "add_member":
            members.add(other)
        elif operation == "remove_member" and len(members) > 6:
            members.discard(other)

    async def use_invite(self, user):
        if self.invites:
            conversation, invite = self.random.choice(self.invites)
            context = {"conversation": conversation}
            await self.send_request(user, "get_invite", {"invite": invite}, context=context)
            if self.random.random() < 0.3:
                await self.send_request(user, "list_conversations", {"limit": 10})
            if self.random.random() < 0.4:
                call = await self.execute_write(user, "accept_invite", {"invite": invite}, context=context)
                if call["status"] == 200:
                    self.active_conversations.get(conversation, set()).add(user)

    # Files

    async def upload_file(self, user, purpose):
        seed, size = next(numbers), self.random.choice([1, 900, 3000, 5000, 20_000, 70_000])
        context = {"file": [seed, size]}
        if size < 3000 or self.random.random() < 0.6:
            arguments = {"purpose": purpose, "content_type": "image/png", "file": [seed, size, 0, size]}
            media = (await self.execute_write(user, "upload", arguments, context=context))["body"].get("media_id")
        else:
            arguments = {
                "purpose": purpose,
                "content_type": "image/png",
                "byte_count": size,
                "sha256": hashlib.sha256(generate_file(seed, size)).hexdigest(),
            }
            upload = (await self.execute_write(user, "create_upload", arguments, context=context))["body"].get("upload_id")
            if not upload:
                return None
            middle = self.random.randrange(1, size // 1024 + 1) * 1024
            for start, end in self.random.sample([(0, middle), (middle, size)], 2):
                arguments = {"upload": upload, "offset": start, "file": [seed, size, start, end]}
                if (await self.complete_request(user, "write_part", arguments))["body"].get("code") == "suspended":
                    return None
                await self.send_request(user, "get_upload", {"upload": upload})
            call = await self.execute_write(user, "complete_upload", {"upload": upload}, context=context)
            media = (call["body"].get("media") or {}).get("media_id")
        if media:
            self.files.append((user, media, size))
        return media

    async def use_file(self, user):
        choice = self.random.random()
        if choice < 0.06 and (media := await self.upload_file(user, "avatar")):
            await self.execute_write(user, "set_avatar", {"media_id": media}, abandon_probability=0.1)
        elif self.files:
            owner, media, size = self.random.choice(self.files[-self.random.choice([5, 10_000]) :])
            if choice > 0.93 and owner.is_active:
                await self.execute_write(owner, "delete_media", {"media": media})
            start = self.random.randrange(size)
            byte_range = self.random.choice([{}, {"range": f"bytes={start}-{self.random.randrange(start, size)}"}])
            await self.send_request(user, "download", {"media": media} | byte_range)

    # Posts

    def choose_post(self):
        if self.changed_posts and self.random.random() < 0.3:
            return self.random.choice(self.changed_posts)
        return self.random.choice(self.posts[-self.random.choice([10, 10, 200, 100_000]) :]) if self.posts else None

    async def create_post(self, user):
        arguments, choice, other = {"text": self.generate_text()}, self.random.random(), self.choose_post()
        if self.random.random() < 0.2:
            arguments["text"] += " @" + self.random.choice(self.list_accounts()).handle
        if other and choice < 0.35:
            arguments["reply_to"] = other
        elif other and choice < 0.55:
            arguments["repost_of"] = other
            if other not in user.reposted and choice < 0.48:
                user.reposted.add(other)
                arguments["text"] = ""
        elif choice > 0.92 and (media := await self.upload_file(user, "post")):
            arguments["attachments"] = [{"media_id": media}]
        call = await self.execute_write(user, "post", arguments)
        if call["status"] != 201:
            return
        post = call["body"]["post_id"]
        self.posts.append(post)
        user.posts.append(post)
        if "attachments" in arguments and self.random.random() < 0.5:
            self.start_task(self.delete_later(user, "delete_post", {"post": post}, self.random.choice([0, 1, 8]), media))
        if "reply_to" in arguments:
            await self.send_request(user, "list_replies", {"post": other, "limit": 50})
        elif self.random.random() < 0.5:
            await self.send_request(user, "get_feed", {"limit": 6})

    async def delete_post(self, user):
        if not user.posts:
            return
        post = self.random.choice(user.posts[-self.random.choice([3, 20, 10_000]) :])
        if self.random.random() < 0.35:
            replies = (await self.send_request(user, "list_replies", {"post": post, "limit": 50}))["body"].get("items")
            if replies:
                await self.execute_write(user, "remove_reply", {"post": post, "reply": self.random.choice(replies)["post_id"]})
                await self.send_request(user, "list_replies", {"post": post, "limit": 50})
            return
        self.changed_posts.append(post)
        await self.execute_write(user, "delete_post", {"post": post})
        if self.random.random() < 0.2:
            self.probe_author(user, post)
        reader = self.random.choice([user, self.get_peer(user, -1) if user in self.accounts else user, self.random.choice(self.accounts)])
        await self.send_request(reader, "get_post", {"post": post})
        await self.send_request(
            reader,
            *self.random.choice(
                [("get_feed", {"limit": 15, "expand": "true"}), ("get_posts", {"ids": post}), ("list_notifications", {"limit": 8})]
            ),
        )

    async def toggle_like(self, user):
        is_removal = user.liked and self.random.random() < 0.35
        if post := self.random.choice(user.liked) if user.liked and (is_removal or self.random.random() < 0.1) else self.choose_post():
            user.liked.append(post)
            if self.random.random() < 0.2:
                self.changed_posts.append(post)
            await self.execute_write(user, "unlike" if is_removal else "like", {"post": post})
            if self.random.random() < 0.25:
                await self.send_request(user, "list_likes", {"limit": 10})

    async def read_posts(self, user):
        if not self.posts:
            return
        expansion = self.random.choice([{}, {"expand": "true"}])
        operation, arguments = self.random.choice(
            [
                ("get_post", {"post": self.choose_post()}),
                ("get_post", {"post": self.choose_post()}),
                ("get_posts", {"ids": ",".join(dict.fromkeys(self.choose_post() for _ in range(5)))}),
                ("list_replies", {"post": self.choose_post(), "limit": 50}),
                ("list_posts", {"account": self.random.choice(self.list_accounts()).id, "limit": 5}),
                ("get_feed", {"limit": 5}),
                ("get_feed", {"limit": 12}),
            ]
        )
        call = await self.send_request(user, operation, arguments | expansion)
        while call["body"].get("next_cursor") and self.random.random() < 0.15:
            call = await self.send_request(user, operation, arguments | {"cursor": call["body"]["next_cursor"]})

    def probe_author(self, author, post=None):
        """The accounts of one cell share its caches, so they all read `author` by many routes while its change is in flight."""

        async def read_routes(user):
            for _ in range(5):
                posts = [it for it in [post, post, *author.posts[-4:]] if it] or [self.choose_post()]
                await self.send_request(
                    user,
                    *self.random.choice(
                        [
                            ("get_profile", {"account": author.id}),
                            ("get_posts", {"ids": self.random.choice(posts)}),
                            ("get_posts", {"ids": ",".join(dict.fromkeys(posts))}),
                            ("get_post", {"post": self.random.choice(posts)}),
                            ("get_feed", {"limit": self.random.choice([3, 15]), "expand": "true"}),
                            ("get_feed", {"limit": 15}),
                            ("list_conversations", {"limit": 20, "expand": "true"}),
                            ("list_notifications", {"limit": 8}),
                            ("list_posts", {"account": author.id, "limit": 3}),
                        ]
                    ),
                )

        home = self.get_peer(author, self.random.choice([-1, -2, -4])).home if author in self.accounts else self.random.choice(HOMES)
        for user in self.accounts * bool(self.posts):
            if user.home == home:
                self.start_task(read_routes(user))

    async def read_notifications(self, user):
        body = (await self.send_request(user, "list_notifications", {"limit": self.random.choice([4, 10])}))["body"]
        if body.get("last_sequence") and self.random.random() < 0.4:
            await self.execute_write(
                user, "mark_notifications", {"sequence": max(0, body["last_sequence"] - self.random.choice([0, 0, 2]))}
            )

    # Accounts

    async def read_accounts(self, user):
        others = self.random.sample(self.accounts + [it for it in self.guests[-5:] if it.id], 3)
        await self.send_request(
            user,
            *self.random.choice(
                [
                    ("get_profile", {"account": others[0].id}),
                    ("get_profile", {"account": others[0].id}),
                    ("get_profile", {"account": user.id}),
                    ("look_up", {"handle": others[0].handle}),
                    ("get_accounts", {"ids": ",".join(it.id for it in others)}),
                    ("search", {"prefix": others[0].handle[:-1]}),
                    ("list_following", {"limit": 100}),
                    ("list_blocks", {}),
                    ("list_followers", {"limit": 100}),
                    ("get_settings", {}),
                ]
            ),
        )

    async def change_profile(self, user):
        if self.random.random() < 0.7:
            number = next(numbers)
            await self.execute_write(user, "set_profile", {"display_name": f"name{number}", "bio": f"bio{number}"}, abandon_probability=0.1)
            if self.random.random() < 0.2:
                self.probe_author(user)
        else:
            settings = self.random.choice(
                [
                    {"share_read_position": self.random.random() < 0.7},
                    {
                        "conversations_from": self.random.choice(
                            ["everyone", "requests", "requests"] + ["following"] * (user.kind != "stable")
                        )
                    },
                ]
            )
            await self.execute_write(user, "set_settings", settings, abandon_probability=0.1)

    async def run_device(self, user):
        conversation_weights = {
            self.send_message: 20,
            self.change_message: 13,
            self.read_messages: 9,
            self.read_row: 4,
            self.raise_positions: 3,
            self.change_row: 1,
            self.change_group: 5,
        }
        weights = conversation_weights | {
            self.use_invite: 1,
            self.use_file: 2.5,
            self.create_post: 7,
            self.delete_post: 2,
            self.toggle_like: 7,
            self.read_posts: 10,
            self.read_notifications: 3,
            self.read_accounts: 4,
            self.change_profile: 0.8,
            self.repeat_write: 8,
        }
        actions, cumulative_weights = (
            list(weights),
            list(itertools.accumulate(weight * self.weight_factors.get(action.__name__, 1) for action, weight in weights.items())),
        )
        tasks = []
        while self.is_running and user.is_active:
            action = self.random.choices(actions, cum_weights=cumulative_weights)[0]
            arguments = [self.choose_conversation(user)] if action in conversation_weights else []
            if None not in arguments:
                # A device goes on beside its slow actions, so that one unreachable cell does not stop the load.
                task = self.start_task(action(user, *arguments))
                await asyncio.wait([task], timeout=0.4)
                tasks = [it for it in [*tasks, task] if not it.done()]
            if len(tasks) >= MAX_DEVICE_ACTIONS:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            await asyncio.sleep(self.random.expovariate(1 / self.think_time_s))

    async def sleep_while_running(self, duration_s):
        deadline = time.monotonic() + duration_s
        while self.is_running and time.monotonic() < deadline:
            await asyncio.sleep(min(0.5, deadline - time.monotonic()))

    async def toggle_relation(self, user, other, operations, mean_delays_s):
        await self.sleep_while_running(self.random.uniform(0, mean_delays_s[-1]))
        for operation, mean_delay_s in itertools.cycle(zip(operations, mean_delays_s, strict=False)):
            if not self.is_running:
                return
            await self.execute_write(user, operation, {"account": other.id}, abandon_probability=0.1)
            if operation.endswith("block"):
                await self.send_request(
                    other,
                    *self.random.choice(
                        [("get_profile", {"account": user.id}), ("get_feed", {"limit": 20}), ("list_conversations", {"limit": 10})]
                    ),
                )
            await self.sleep_while_running(self.random.expovariate(1 / mean_delay_s) * self.time_factor)

    async def execute_command(self, operation, arguments, *command):
        """Repeats an operator's command until it succeeds, and records it as the write `operation` without a user."""
        write = next(numbers)
        for _ in range(RETRY_TIMEOUT_S):
            start = self.get_time()
            exit_code, _, error = await self.cluster.run_command(*command, "--operator=audit")
            self.write_entry(
                {
                    "type": "call",
                    "user": None,
                    "session": None,
                    "operation": operation,
                    "arguments": arguments,
                    "key": None,
                    "write": write,
                    "context": {"error": error},
                    "terminal": None,
                    "start": start,
                    "end": self.get_time(),
                    "status": 0 if exit_code else 204,
                },
                "{}",
            )
            if exit_code == 0:
                return
            await asyncio.sleep(1)
        self.write_entry({"type": "hang", "operation": operation, "arguments": arguments, "end": self.get_time()})

    async def moderate_content(self):
        """An account reports a post or message, which an operator then sometimes takes down."""
        while self.is_running:
            await self.sleep_while_running(1.5)
            user, author = self.random.sample(self.accounts, 2)
            conversation = self.choose_conversation(user)
            if self.random.random() < 0.5 and conversation and (number := self.choose_message(user, conversation, False)):
                target, deletion = (
                    {"conversation_id": conversation, "sequence": number},
                    ("delete_message", {"conversation": conversation, "number": number}),
                )
                self.changed_messages.append((conversation, number))
            elif author.posts:
                target, deletion = {"post_id": author.posts[-1]}, ("delete_post", {"post": author.posts[-1]})
                self.changed_posts.append(author.posts[-1])
            else:
                continue
            if user.report_count < 20:
                user.report_count += 1
                await self.execute_write(user, "report", target | {"reason": "spam", "comment": f"comment{next(numbers)}"})
            if self.random.random() < 0.5:
                await self.execute_command(
                    *deletion, "take-down", *(f"--{name.replace('_', '-')}={value}" for name, value in target.items())
                )

    async def claim_handles(self):
        """Two clients sign up with one handle, in different cells and with different passwords."""

        async def claim_handle(handle, home):
            user, arguments = Account(handle, home, "login"), {"handle": handle, "password": f"password{next(numbers)}"}
            context = {"claimed_handle": handle, "password": arguments["password"]}
            await self.execute_write(
                user, "sign_up", arguments | {"latitude": home[0], "longitude": home[1]}, abandon_probability=0.4, context=context
            )
            await asyncio.sleep(0.5)
            await self.execute_write(user, "sign_in", arguments, abandon_probability=0, context=context)

        while self.is_running:
            handle = f"claimed_{next(numbers)}"
            await asyncio.gather(*(claim_handle(handle, home) for home in self.random.sample(HOMES, 2)))
            await self.sleep_while_running(0.5)

    async def toggle_suspension(self, user):
        while self.is_running:
            await self.sleep_while_running(self.random.uniform(10, 40) * self.time_factor)
            for operation in ("suspend", "reinstate") if self.is_running else ():
                await self.execute_command(
                    operation, {"account": user.id}, "suspend", f"--account-id={user.id}", *["--undo"] * (operation == "reinstate")
                )
                self.probe_author(user)
                await self.sleep_while_running(delay_s := self.random.choice([0.3, 3, 12, 12]))
                if delay_s > 10:
                    self.probe_author(user)
                    await asyncio.sleep(1)

    async def create_account(self, user, session_count):
        login = {"handle": user.handle, "password": user.password}
        location = {"latitude": user.home[0], "longitude": user.home[1]}
        calls = [await self.execute_write(user, "sign_up", login | location, abandon_probability=0)]
        if calls[0]["status"] != 201:
            return False
        user.id = calls[0]["body"]["account_id"]
        self.write_entry(
            {"type": "account", "id": user.id, "handle": user.handle, "kind": user.kind, "home": user.home, "end": self.get_time()}
        )
        for _ in range(session_count - 1):
            calls.append(await self.execute_write(user, "sign_in", login, abandon_probability=0))
        user.sessions = [(it["body"]["session_id"], it["body"]["token"]) for it in calls if it["status"] == 201]
        user.first_cursor = (await self.complete_request(user, "list_conversations"))["body"]["since_cursor"]
        return True

    async def run_guests(self, max_lifetime_s):
        """Each guest signs up, sometimes in a new cell, takes part for a while, and normally deletes its account."""
        while self.is_running:
            is_new_cell = len(self.guests) % 5 == 4 and len(self.guests) < 25
            home = (self.random.uniform(-50, 50), self.random.uniform(-180, 180)) if is_new_cell else self.random.choice(HOMES)
            guest = Account(f"guest_{len(self.guests):03}", home, "guest")
            self.guests.append(guest)
            if not await self.create_account(guest, 2):
                guest.is_active = False
                continue
            stream = self.start_task(self.record_events(guest, "guest", guest.sessions[0], guest.first_cursor, 60))
            peers = self.random.sample(self.accounts, 3)
            conversations = [
                await self.create_conversation(guest, [peers[0]], False),
                await self.create_conversation(peers[1], [guest], False),
                await self.create_conversation(guest, [self.random.choice(self.accounts[: len(HOMES)]), peers[2]], True),
            ]
            await self.execute_write(guest, "follow", {"account": peers[0].id})
            await self.execute_write(peers[0], "follow", {"account": guest.id})
            devices = [self.start_task(self.run_device(guest)) for _ in range(2)]
            await self.sleep_while_running(self.random.uniform(0.15, 1) * max_lifetime_s)
            await self.execute_write(
                guest, "delete_account", {"password": guest.password}, abandon_probability=0, session=guest.sessions[1]
            )
            self.probe_author(guest)
            for _ in range(4):
                await self.send_request(
                    peers[0],
                    *self.random.choice(
                        [("get_profile", {"account": guest.id}), ("get_feed", {"limit": 20}), ("list_conversations", {"limit": 10})]
                    ),
                )
                await asyncio.sleep(0.3)
            guest.is_active = False
            await asyncio.gather(*devices)
            for conversation in conversations:
                self.active_conversations.pop(conversation, None)
            self.start_task(self.await_stream_end(guest, stream))

    async def await_stream_end(self, user, stream):
        try:
            await asyncio.wait_for(stream, RETRY_TIMEOUT_S)
        except TimeoutError:
            self.write_entry({"type": "hang", "operation": "stream_end", "arguments": {"account": user.id}, "end": self.get_time()})

    async def revoke_sessions(self):
        revoked = []
        while self.is_running:
            user = self.random.choice(self.accounts[: len(HOMES)])
            call = await self.execute_write(user, "sign_in", {"handle": user.handle, "password": user.password}, abandon_probability=0)
            if call["status"] != 201:
                continue
            session = call["body"]["session_id"], call["body"]["token"]
            stream = self.start_task(self.record_events(user, f"revoked-{next(numbers)}", session, None, 60))
            await self.send_request(user, "list_sessions", session=session)
            await asyncio.sleep(0.5)
            racing_write = self.start_task(self.execute_write(user, "post", {"text": self.generate_text()}, session=session))
            await self.execute_write(user, "revoke", {"session": session[0]}, abandon_probability=0)
            await self.send_request(user, "list_sessions")
            revoked.append((user, session))
            for owner, old_session in (revoked[-1], self.random.choice(revoked)):
                await self.send_request(owner, "get_feed", {"limit": 1}, session=old_session)
                await self.execute_write(owner, "post", {"text": self.generate_text()}, session=old_session)
            await racing_write
            await self.await_stream_end(user, stream)

    async def change_passwords(self, index):
        """One sequential client, so each request has one correct status, which `expected_status` names."""
        user = Account(f"login_{index}", HOMES[index], "login")
        if not await self.create_account(user, 2):
            return

        async def expect_status(status, operation, arguments, **options):
            return await self.execute_write(
                user, operation, arguments, abandon_probability=0, context={"expected_status": status}, **options
            )

        while self.is_running:
            old_password, user.password, (session, other_session) = user.password, f"password{next(numbers)}", user.sessions
            code = (await expect_status(201, "create_code", {"password": old_password}, session=session))["body"].get("recovery_code")
            if self.random.random() < 0.5:
                await expect_status(204, "change_password", {"current_password": old_password, "password": user.password}, session=session)
                revoked_sessions = [other_session]
            else:
                body = (await expect_status(201, "recover", {"handle": user.handle, "recovery_code": code, "password": user.password}))[
                    "body"
                ]
                revoked_sessions, session = [session, other_session], (body.get("session_id"), body.get("token"))
            for revoked_session in revoked_sessions:
                await self.send_request(user, "get_settings", session=revoked_session, context={"expected_status": 401})
            await self.sleep_while_running(3)
            await expect_status(401, "recover", {"handle": user.handle, "recovery_code": code, "password": "unused password"})
            if self.random.random() < 0.2:
                await expect_status(401, "sign_in", {"handle": user.handle, "password": old_password})
            body = (await expect_status(201, "sign_in", {"handle": user.handle, "password": user.password}))["body"]
            if "token" not in body:
                return
            user.sessions = [session, (body["session_id"], body["token"])]

    # Synchronization

    async def poll_list(self, user, operation, max_interval_s):
        """Follows `since_cursor` until the first complete pass after `is_settled`."""
        cursor, is_last_pass = None, False
        while not is_last_pass:
            is_last_pass, has_more = self.is_settled.is_set(), True
            while has_more:
                query = {"since": cursor, "limit": self.random.choice([3, 20, 50])} if cursor else {"limit": 200}
                call = await self.complete_request(user, operation, query, context={"is_poll": True})
                has_more = bool(cursor) and call["body"].get("has_more", call["status"] == 410)
                cursor = None if call["status"] == 410 else call["body"].get("since_cursor", cursor)
            with suppress(TimeoutError):
                await asyncio.wait_for(self.is_settled.wait(), self.random.uniform(0, max_interval_s))

    async def record_events(self, user, name, session, cursor, max_connection_s):
        """Resumes at a random terminal until it is cancelled or gets 401. The `limited` stream is offline for most of the time."""
        while True:
            header = {
                "type": "event",
                "user": user.id,
                "stream": name,
                "session": session[0],
                "start": self.get_time(),
                "terminal": self.random.randrange(len(self.cluster.ports)),
            }
            path = f"/events?backlog_limit={self.random.choice([0, 2, 10])}" if name == "limited" else "/events"
            headers = {"Authorization": f"Bearer {session[1]}", "Last-Event-ID": cursor}
            try:
                async with asyncio.timeout(self.random.uniform(0.3, max_connection_s)):
                    async with aclosing(stream_events(self.cluster.ports[header["terminal"]], path, headers)) as events:
                        async for event_id, kind, data in events:
                            cursor = event_id or cursor
                            self.write_entry(header | {"kind": kind, "end": self.get_time()}, data)
                            if event_id and kind != "caught_up":
                                self.last_event_time = self.get_time()
                            if kind == "message" and name in ("live", "guest"):
                                self.learn_message(user, json.loads(data))
                            elif kind in ("error", "refused") and json.loads(data).get("status") in (400, 401, 410):
                                return
            except TRANSPORT_ERRORS:
                pass
            self.write_entry(header | {"kind": "closed", "end": self.get_time()}, "{}")
            await self.sleep_while_running(self.random.uniform(0, 12) if name == "limited" else 0)
            await asyncio.sleep(0.1)

    async def open_streams_from_lists(self):
        """Opens each stream with the `since_cursor` of a list, after a delay, so it must continue that list's numbers."""
        while self.is_running:
            user, name = self.random.choice(self.accounts), f"list-{next(numbers)}"
            call = await self.send_request(user, "list_conversations", {"limit": 30, "allow_unresolved": "true"}, context={"stream": name})
            await asyncio.sleep(self.random.choice([0.05, 0.05, 2]))
            if call["status"] == 200:
                stream = asyncio.create_task(self.record_events(user, name, user.sessions[2], call["body"]["since_cursor"], 1))
                await asyncio.sleep(1.5)
                stream.cancel()

    async def read_pages(self, user, operation, arguments):
        items, cursor = [], {}
        for _ in range(2000):
            body = (await self.complete_request(user, operation, arguments | cursor, context={"is_final": True}))["body"]
            items += body.get("items", [])
            if not body.get("next_cursor"):
                break
            arguments, cursor = {name: value for name, value in arguments.items() if name != "after"}, {"cursor": body["next_cursor"]}
        return items

    async def delete_orphaned_reposts(self):
        """A read deletes a repost of a deleted post, so this reads all posts until the final reads can delete none."""

        async def count_posts(author):
            post_count, cursor = 0, {}
            while True:
                arguments = {"account": author.id, "limit": 200} | cursor
                body = (await self.complete_request(self.accounts[0], "list_posts", arguments))["body"]
                post_count += len(body.get("items", ()))
                if not body.get("next_cursor"):
                    return post_count
                cursor = {"cursor": body["next_cursor"]}

        # A cell may cache an original for 10 s after its deletion.
        previous_counts, deadline = None, float("inf")
        while self.get_time() < deadline:
            counts = await asyncio.gather(*map(count_posts, self.accounts))
            if counts != previous_counts:
                previous_counts, deadline = counts, self.get_time() + 10
            await asyncio.sleep(2)

    async def read_final_state(self, user):
        page = {"limit": 200}
        rows = await self.read_pages(user, "list_conversations", {"limit": 7})
        rows += await self.read_pages(user, "list_conversations", page | {"state": "hidden"})
        for row in rows:
            arguments = {"conversation": row["conversation_id"]}
            await asyncio.gather(
                self.read_pages(user, "list_messages", page | arguments | {"after": 0}),
                self.read_pages(user, "get_conversation", arguments),
            )
        for operation in "list_following", "list_blocks", "list_followers", "list_likes", "list_notifications", "get_feed":
            await self.read_pages(user, operation, page)
        await self.read_pages(user, "get_profile", {"account": user.id})
        export = asyncio.create_task(self.read_pages(user, "export", {}))
        for post in await self.read_pages(user, "list_posts", page | {"account": user.id}):
            if post.get("counts", {}).get("reply_count") and user.kind == "stable":
                await self.read_pages(user, "list_replies", {"post": post["post_id"], "limit": 3})
        for _, media, _ in self.files[self.accounts.index(user) :: len(self.accounts)]:
            await self.read_pages(user, "download", {"media": media})
        await export

    async def record_stalls(self):
        """A stall of this process distorts its measurements, so the checker applies no time limit across one."""
        while True:
            start = self.get_time()
            await asyncio.sleep(0.02)
            if self.get_time() - start > 0.1:
                self.write_entry({"type": "stall", "start": start, "end": self.get_time()})

    async def run_workload(self, inject_faults):
        monitor = asyncio.create_task(self.record_stalls())
        if not all(await asyncio.gather(*(self.create_account(user, 3) for user in self.accounts))):
            raise RuntimeError("a sign-up was refused")
        for offset in 1, 4, 6:
            await asyncio.gather(
                *(
                    self.execute_write(it, "follow", {"account": self.get_peer(it, offset).id}, abandon_probability=0)
                    for it in self.accounts
                )
            )
        regular, step = self.accounts[len(HOMES) :], 2 if "send_message" in self.weight_factors else 1
        writers = [
            self.revoke_sessions(),
            self.change_passwords(0),
            self.change_passwords(3),
            *map(self.run_guests, [8, 25, 100]),
            self.toggle_suspension(regular[-1]),
            self.toggle_suspension(regular[-4]),
        ]
        writers += [self.moderate_content(), self.claim_handles()]
        writers += [self.open_streams_from_lists() for _ in range(3)]
        writers += [self.rotate_conversations(False, lifetime_s) for lifetime_s in ([6] * 6 + [30] * 5 + [1000] * 2)[::step]]
        writers += [self.rotate_conversations(True, lifetime_s) for lifetime_s in ([10] * 3 + [40] * 2 + [1000] * 2)[::step]]
        pollers, streams = [], []
        for index, user in enumerate(self.accounts):
            writers += [self.run_device(user) for _ in range(3)]
            writers.append(self.toggle_relation(user, self.get_peer(user, 2), ["follow", "unfollow"], [12, 4]))
            if user in regular:
                writers += [
                    self.toggle_relation(user, other, ["block", "unblock"], [6, 15])
                    for other in (self.get_peer(user, 2), self.get_peer(user, -2 if index % 2 else 3))
                    if other in regular
                ]
            pollers += [self.poll_list(user, "get_feed", 2), self.poll_list(user, "list_conversations", 3)]
            streams.append(self.record_events(user, "live", user.sessions[0], user.first_cursor, 25))
            if index % 3 == 0:
                streams.append(self.record_events(user, "limited", user.sessions[1], user.first_cursor, 3))
        writers, pollers, streams = ([asyncio.create_task(it) for it in tasks] for tasks in (writers, pollers, streams))
        self.write_entry({"type": "phase", "name": "load", "end": self.get_time()})
        await inject_faults()
        self.is_running = False
        await asyncio.gather(*writers)
        while self.background_tasks:
            await asyncio.gather(*self.background_tasks)
            await asyncio.sleep(0.1)
        await self.delete_orphaned_reposts()
        self.write_entry({"type": "phase", "name": "idle", "end": self.get_time()})
        await asyncio.sleep(12)
        self.write_entry({"type": "phase", "name": "final", "end": self.get_time()})
        self.is_settled.set()
        await asyncio.gather(*pollers)
        streams += [asyncio.create_task(self.record_events(it, "replay", it.sessions[2], it.first_cursor, 6)) for it in self.accounts[::2]]
        await asyncio.gather(*map(self.read_final_state, self.accounts))
        exit_code, output, _ = await self.cluster.run_command("reports", "list")
        self.write_entry({"type": "reports", "exit_code": exit_code, "items": list(map(json.loads, output.splitlines()))})
        deadline = time.monotonic() + 120
        while self.get_time() - self.last_event_time < 4 and time.monotonic() < deadline:
            await asyncio.sleep(0.5)
        for task in [*streams, monitor]:
            task.cancel()
        await asyncio.gather(*streams, return_exceptions=True)
        self.write_entry({"type": "phase", "name": "end", "end": self.get_time()})
