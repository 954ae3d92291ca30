"""Beyond the fault model: a cell becomes unreachable, and is recovered from an outdated replica.

The writer's cell in Dhaka fails. The reader's cell in Lima keeps what it has learnt from it.
"""

import shutil
from collections.abc import Iterator

from .cluster import Cluster, format_target
from .history import History
from .outage_lists import OutageLists
from .outage_previews import OutagePreviews
from .probes import (
    Case,
    Comparison,
    compare_statuses,
    create_group,
    list_mismatches,
    send_message,
    sign_up,
)
from .recorder import Device, EventStream, wait_until
from .workload import PASSWORD

# The satellites almost stand still, so no handoff changes the voters.
OUTAGE_PROFILE = "time_scale = 0.001\n"
FIRST_RECOVERED_SEQUENCE = 1_000_000_001


def probe_outage(cluster: Cluster) -> Iterator[str]:
    """Yields violations."""
    cluster.start_satellites()
    outage = Outage(cluster)
    yield from list_mismatches(outage.compare_unreachable_cell())
    yield from list_mismatches(outage.lists.compare_unreachable_cell())
    yield from list_mismatches(outage.previews.compare_unreachable_cell())
    yield from list_mismatches(outage.compare_recovered_cell())
    yield from list_mismatches(outage.lists.compare_recovered_cell())
    yield from list_mismatches(outage.previews.compare_recovered_cell())


class Outage:
    def __init__(self, cluster: Cluster):
        """Leaves the cell with one running replica, which lacks everything named `lost_*`."""
        self.cluster, self.history = cluster, History()
        self.anonymous = Device(self.history, [cluster.start_terminal("Lima", cluster.binary)])
        self.reader = sign_up(self.anonymous, "reader", "Lima")
        self.writer = sign_up(self.anonymous, "writer", "Dhaka")
        follower = sign_up(self.anonymous, "follower", "Lima")
        self.lists = OutageLists(follower, self.writer, self.reader)
        self.previews = OutagePreviews(sign_up(self.anonymous, "member", "Lima"), self.writer)
        self.far_id = create_group(self.writer, self.reader)
        self.cursor = self.reader.require_result("list_conversations")["since_cursor"]
        send_message(self.writer, self.far_id)
        cluster.wait_until_healthy()
        survivor = cluster.get_status(format_target("Dhaka"))["owner"]
        copy = shutil.copytree(survivor["data_dir"], cluster.data_directory.with_name("copy"))

        self.lost_account = sign_up(self.anonymous, "lost", "Dhaka")
        self.near_id = create_group(self.reader, self.lost_account)
        self.lost_group_id = create_group(self.writer, self.reader)
        self.lost_post_id = self.writer.require_result("create_post", text="lost")["post_id"]
        self.lost_cursor = self.writer.require_result("get_feed")["since_cursor"]
        for conversation_id in self.far_id, self.lost_group_id:
            send_message(self.writer, conversation_id)
            self.reader.require_result("get_conversation", conversation_id=conversation_id)
        self.previews.write_lost_data(self.lost_account)
        self.lists.write_lost_data(self.lost_account)

        cell = cluster.get_status(format_target("Dhaka"))
        replica_ids = {it["id"] for it in [cell["owner"], *cell["replicas"], *cell["learners"]]}
        replica_ids.add(cell["standby"]["satellite"])
        other_ids = {it["id"] for it in cluster.get_status()["satellites"]} - replica_ids
        for replica_id in replica_ids:
            cluster.kill_satellite(replica_id)
        self.lists.interrupt_sends(cluster.kill_satellites)
        shutil.rmtree(survivor["data_dir"])
        shutil.move(copy, survivor["data_dir"])
        for number in other_ids | {survivor["id"]}:
            cluster.spawn_process(f"node {number}", cluster.binary, "node", f"--satellite={number}")

    def list_member_handles(self) -> list[str]:
        group = self.reader.require_result("get_conversation", conversation_id=self.near_id)
        return [member["handle"] for member in group["members"]]

    def list_rows(self) -> list[tuple[str, str, int, int]]:
        """Returns the reader's conversations, each with its kind and numbers."""
        return [
            (row["conversation_id"], row["kind"], row["last_sequence"], row["unread_count"])
            for row in self.reader.read_items("list_conversations")
        ]

    def wait_for_messages(self, message_count: int) -> list[tuple[str, int]]:
        """Returns the messages of the reader's event stream, once it has `message_count`."""

        def list_messages() -> list[tuple[str, int]]:
            messages = [event.data for event in self.history.events if event.name == "message"]
            return [(message["conversation_id"], message["sequence"]) for message in messages]

        wait_until(lambda: len(list_messages()) >= message_count, f"{message_count} messages")
        return list_messages()

    def compare_unreachable_cell(self) -> Iterator[Comparison]:
        self.stream = EventStream(self.reader, self.cursor)
        send_message(self.reader, self.near_id)
        call = self.reader.send_request("list_messages", conversation_id=self.far_id)
        yield "status of an unreachable conversation", call.status, 503
        expected = [
            (self.near_id, "group", 1, 0),
            (self.lost_group_id, "unavailable", 1, 1),
            (self.far_id, "unavailable", 2, 2),
        ]
        yield "list during the outage", self.list_rows(), expected
        yield "events during the outage", self.wait_for_messages(1), [(self.near_id, 1)]
        yield "members during the outage", self.list_member_handles(), ["", "reader"]
        self.stream.close_connection()

    def compare_recovered_cell(self) -> Iterator[Comparison]:
        self.cluster.require_success("recover", format_target("Dhaka"), "--accept-data-loss")
        reader, writer = self.reader, self.writer
        newcomer = sign_up(self.anonymous, "newcomer", "Dhaka")
        writer.require_result("create_post", text="new")
        sequence = send_message(writer, self.far_id)
        yield "first sequence number", sequence, FIRST_RECOVERED_SEQUENCE
        cases: list[Case] = [
            (self.lost_account, "get_feed", {}, 401),
            (reader, "get_profile", {"account_id": self.lost_account.account_id}, 404),
            (reader, "get_post", {"post_id": self.lost_post_id}, 404),
            (reader, "get_conversation", {"conversation_id": self.lost_group_id}, 404),
            (newcomer, "get_conversation", {"conversation_id": self.near_id}, 404),
            (writer, "get_feed", {"since": self.lost_cursor}, 410),
            (self.anonymous, "sign_up", {"handle": "lost", "password": PASSWORD}, 409),
        ]
        yield from compare_statuses(cases)
        expected_messages = [(self.near_id, 1), (self.far_id, 1), (self.far_id, sequence)]
        yield "events after the recovery", self.wait_for_messages(3), expected_messages
        expected_rows = [(self.far_id, "group", sequence, 2), (self.near_id, "group", 1, 0)]
        yield "list after the recovery", self.list_rows(), expected_rows
        messages = reader.read_items("list_messages", conversation_id=self.far_id)
        yield "history", [message["sequence"] for message in messages], [1, sequence]
        yield "members after the recovery", self.list_member_handles(), ["", "reader"]
        self.stream.stop_stream()
