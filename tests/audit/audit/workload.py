"""Users with several devices each, who use the API at random.

Every text is unique, so that the checker can trace it to its request. A user's follows, blocks,
profile changes and changes to its group are sequential, so each such value has a known write order.
"""

import itertools
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

from .cluster import LOCATIONS
from .history import Call, History, Json
from .recorder import RETRY_TIMEOUT_S, Device, EventStream, generate_key, wait_until

USER_COUNT = 8
DEVICE_COUNT = 3
MEAN_ACTION_INTERVAL_S = 0.05
FEED_POLL_INTERVAL_S = 0.3
PASSWORD = "audit password"
PHRASES = ["مرحبا بالعالم", "ሰላም ለዓለም", "ওহে বিশ্ব", "👩🏿‍🚀", "e\u0301 \r\n\t\0\u2028", '<b>"\\']

text_numbers = itertools.count()


def generate_text() -> str:
    return f" audit-text-{next(text_numbers)} {random.choice(PHRASES) * random.randint(1, 6)} "


@dataclass
class User:
    handle: str
    location_name: str
    devices: list[Device]
    feed_cursor: str
    first_event_cursor: str
    streams: list[EventStream]
    conversation_ids: list[str] = field(default_factory=list)
    own_group_id: str = ""
    toggles: list[tuple["itertools.cycle[str]", Json]] = field(default_factory=list)
    """For each relation that the user changes: its alternating operations and their arguments."""
    writes: list[Call] = field(default_factory=list)
    write_lock: threading.Lock = field(default_factory=threading.Lock)

    @property
    def account_id(self) -> str:
        return self.devices[0].account_id

    def list_parent_ids(self) -> list[str]:
        """Lists the posts that the user has replied to."""
        return sorted({call.arguments.get("reply_to", "") for call in self.writes} - {""})

    def replay_events(self) -> None:
        """Reads all events again, on the device that has had no stream."""
        stream = EventStream(self.devices[-1], self.first_event_cursor)
        self.streams.append(stream)
        description = f"a replay of the events of {self.handle}"
        wait_until(
            lambda: stream.is_stopped or stream.cursor == self.streams[0].cursor, description
        )

    def poll_feed(self) -> None:
        """Reads the feed by `since` to its end. One thread at a time calls this."""
        page: Json = {"has_more": True}
        while page["has_more"]:
            device = random.choice(self.devices)
            page = device.require_result("get_feed", since=self.feed_cursor, limit=10)
            self.feed_cursor = page["since_cursor"]


class Workload:
    def __init__(self, history: History, ports: list[int]):
        self.anonymous = Device(history, ports)
        self.stop_event = threading.Event()
        self.post_ids: list[str] = []
        with ThreadPoolExecutor(USER_COUNT) as executor:
            self.users = list(executor.map(self.create_user, range(USER_COUNT)))
            list(executor.map(self.create_relations, range(USER_COUNT)))

    def create_user(self, index: int) -> User:
        location_name = list(LOCATIONS)[index % len(LOCATIONS)]
        latitude, longitude = LOCATIONS[location_name]
        login = {"handle": f"user_{index}", "password": PASSWORD}
        open_session = self.anonymous.open_session
        devices = [open_session("sign_up", **login, latitude=latitude, longitude=longitude)]
        devices += [open_session("sign_in", **login) for _ in range(1, DEVICE_COUNT)]
        feed_cursor = devices[0].require_result("get_feed")["since_cursor"]
        event_cursor = devices[0].require_result("list_conversations")["since_cursor"]
        streams = [EventStream(device, event_cursor) for device in devices[:2]]
        return User(login["handle"], location_name, devices, feed_cursor, event_cursor, streams)

    def create_relations(self, index: int) -> None:
        """`others[3]` has the same home cell as the user, and the rest are on other continents."""
        user, *others = self.users[index:] + self.users[:index]
        device = user.devices[0]
        for author in others[0], others[3]:
            device.require_result("follow", account_id=author.account_id)
        for members in [others[0]], [others[2]], [others[3]], others[:4]:
            member_ids = [member.account_id for member in members]
            conversation = device.require_result("create_conversation", member_ids=member_ids)
            for member in user, *members:
                member.conversation_ids.append(conversation["conversation_id"])
                # That accepts the request, which a block would otherwise hide.
                row = {"conversation_id": conversation["conversation_id"], "sequence": 0}
                member.devices[0].require_result("mark_read", **row)
        user.own_group_id = conversation["conversation_id"]
        group = {"conversation_id": user.own_group_id}
        for operations, other, arguments in [
            (["follow", "unfollow"], others[1], {}),
            (["block", "unblock"], others[2], {}),
            (["remove_member", "add_member"], others[1 if index % 2 else 3], group),
        ]:
            arguments = arguments | {"account_id": other.account_id}
            user.toggles.append((itertools.cycle(operations), arguments))

    def run_users(self, foreground_task: Callable[[], None]) -> None:
        """Runs the users until `foreground_task` returns."""
        self.stop_event.clear()
        with ThreadPoolExecutor(USER_COUNT * (DEVICE_COUNT + 1)) as executor:
            tasks = [executor.submit(self.run_feed_poller, user) for user in self.users]
            actors = [Actor(self, user, device) for user in self.users for device in user.devices]
            tasks += [executor.submit(actor.run_actions) for actor in actors]
            try:
                foreground_task()
            finally:
                self.stop_event.set()
            for task in tasks:
                task.result()

    def run_feed_poller(self, user: User) -> None:
        while not self.stop_event.wait(FEED_POLL_INTERVAL_S):
            user.poll_feed()

    def read_final_state(self, delay_s: float) -> None:
        """Reads everything back, once deliveries have had `delay_s` to finish."""
        time.sleep(delay_s)
        with ThreadPoolExecutor(USER_COUNT) as executor:
            list(executor.map(read_user_state, self.users))
        for user in self.users:
            for stream in user.streams:
                stream.stop_stream()


def read_user_state(user: User) -> None:
    user.poll_feed()
    user.replay_events()
    device = user.devices[0]
    device.is_final = True
    device.read_items("list_posts", account_id=user.account_id)
    for conversation_id in set(user.conversation_ids):
        device.read_items("list_messages", conversation_id=conversation_id)
    for post_id in user.list_parent_ids():
        device.complete_request("list_replies", post_id=post_id, limit=200)
    device.require_result("list_conversations")
    for account_id in user.account_id, *(arguments["account_id"] for _, arguments in user.toggles):
        device.require_result("get_profile", account_id=account_id)


@dataclass
class Actor:
    """The actions of one device."""

    workload: Workload
    user: User
    device: Device

    def run_actions(self) -> None:
        weights = {
            self.send_message: 25.0,
            self.read_messages: 15,
            self.read_conversations: 10,
            self.create_post: 8,
            self.read_feed: 12,
            self.read_post: 6,
            self.delete_record: 4,
            self.toggle_relation: 3,
            self.update_profile: 2,
            self.set_title: 2,
            self.read_profile: 6,
            self.repeat_write: 6,
            self.reconnect_stream: 1,
            self.revoke_session: 0.2,
        }
        while not self.workload.stop_event.wait(random.expovariate(1 / MEAN_ACTION_INTERVAL_S)):
            random.choices(list(weights), list(weights.values()))[0]()

    def execute_write(self, operation: str, **arguments: Any) -> Call:
        """Completes a write. Sometimes another device sends a copy at the same time."""
        key = generate_key()
        with ThreadPoolExecutor(1) as executor:
            if random.random() < 0.15:
                device = random.choice(self.user.devices)
                executor.submit(device.send_request, operation, key, **arguments)
            call = self.device.complete_request(operation, key, **arguments)
        if call.is_success:
            self.user.writes.append(call)
        return call

    def repeat_write(self) -> None:
        """Retries a write of any age, or reuses its key with another text."""
        if self.user.writes:
            call = random.choice(self.user.writes)
            has_conflict = "text" in call.arguments and random.random() < 0.2
            change = {"text": generate_text()} if has_conflict else {}
            self.device.send_request(call.operation, call.key, **call.arguments | change)

    def send_message(self) -> None:
        conversation_id = random.choice(self.user.conversation_ids)
        self.execute_write("send_message", conversation_id=conversation_id, text=generate_text())
        # The acknowledgement can precede the commit of the sender's conversation list.
        device, choice = random.choice(self.user.devices), random.random()
        if choice < 0.2:
            allow_unresolved = random.choice(["true", "false"])
            device.send_request("list_conversations", allow_unresolved=allow_unresolved)
        elif choice < 0.3:
            device.send_request("get_conversation", conversation_id=conversation_id)

    def read_messages(self) -> None:
        conversation_id = random.choice(self.user.conversation_ids)
        query: Json = {"conversation_id": conversation_id, "limit": random.randint(1, 20)}
        if items := self.device.send_request("list_messages", **query).body.get("items"):
            query[random.choice(["after", "before"])] = random.randint(1, items[-1]["sequence"])
            self.device.send_request("list_messages", **query)

    def read_conversations(self) -> None:
        self.device.send_request("list_conversations")
        conversation_id = random.choice(self.user.conversation_ids)
        call = self.device.send_request("get_conversation", conversation_id=conversation_id)
        if last_sequence := call.body.get("last_sequence"):
            sequence = max(1, last_sequence - random.randrange(3))
            self.execute_write("mark_read", conversation_id=conversation_id, sequence=sequence)

    def create_post(self) -> None:
        parent_ids = self.workload.post_ids[random.choice([-10, -10, 0]) :]
        is_reply = parent_ids and random.random() < 0.3
        parent = {"reply_to": random.choice(parent_ids)} if is_reply else {}
        call = self.execute_write("create_post", text=generate_text(), **parent)
        if call.is_success:
            self.workload.post_ids.append(call.body["post_id"])
        if parent:
            device = random.choice(self.user.devices)
            device.send_request("list_replies", post_id=parent["reply_to"])

    def read_feed(self) -> None:
        call = self.device.send_request("get_feed", limit=random.randint(1, 20))
        while (cursor := call.body.get("next_cursor")) and random.random() < 0.4:
            call = self.device.send_request("get_feed", cursor=cursor)

    def read_post(self) -> None:
        if post_ids := self.workload.post_ids[-40:]:
            call = self.device.send_request("get_post", post_id=random.choice(post_ids))
            if call.is_success:
                author_id = call.body["author"]["account_id"]
                self.device.send_request("list_posts", account_id=author_id, limit=5)
            self.read_feed()

    def delete_record(self) -> None:
        writes = self.user.writes[-random.choice([10, 1000]) :]
        if records := [call.body for call in writes if "text" in call.arguments]:
            record = random.choice(records)
            if "post_id" in record:
                self.execute_write("delete_post", post_id=record["post_id"])
            else:
                arguments = {name: record[name] for name in ("conversation_id", "sequence")}
                self.execute_write("delete_message", **arguments)

    def toggle_relation(self) -> None:
        operations, arguments = random.choice(self.user.toggles)
        with self.user.write_lock:
            self.execute_write(next(operations), **arguments)

    def update_profile(self) -> None:
        with self.user.write_lock:
            name = f"ስም {next(text_numbers)}"
            self.execute_write("update_profile", display_name=name, bio=generate_text())

    def set_title(self) -> None:
        with self.user.write_lock:
            title = f"শিরোনাম {next(text_numbers)}"
            self.execute_write("set_title", conversation_id=self.user.own_group_id, title=title)

    def read_profile(self) -> None:
        account_ids = [arguments["account_id"] for _, arguments in self.user.toggles]
        account_id = random.choice([self.user.account_id, *account_ids])
        self.device.send_request("get_profile", account_id=account_id)
        self.device.send_request(random.choice(["list_following", "list_blocks"]))

    def reconnect_stream(self) -> None:
        random.choice(self.user.streams).close_connection()

    def revoke_session(self) -> None:
        login = {"handle": self.user.handle, "password": PASSWORD}
        device = self.workload.anonymous.open_session("sign_in", **login)
        stream = EventStream(device, device.require_result("list_conversations")["since_cursor"])
        device.send_request("get_feed")
        self.execute_write("revoke_session", session_id=device.session_id)
        device.send_request("get_feed")
        device.complete_request("create_post", generate_key(), text=generate_text())
        stream.thread.join(RETRY_TIMEOUT_S)
        if not stream.is_stopped:
            raise TimeoutError(f"the event stream of revoked session {device.session_id} is open")
