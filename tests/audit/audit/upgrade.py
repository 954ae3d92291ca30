"""Upgrades an idle cluster as the changelog describes, and compares all reads before and after."""

import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

from .checks.feeds import FEED_LAG_LIMIT_S
from .checks.observations import group_values
from .cluster import HEALTH_TIMEOUT_S, Cluster, format_target
from .history import Call, History, Json
from .old_accounts import OldAccounts
from .probes import list_mismatches
from .recorder import SOCKET_TIMEOUT_S, Device, wait_until
from .workload import User, Workload

SAVED_CURSOR_COUNT = 50


def probe_upgrade(cluster: Cluster, workload: Workload, new_binary: Path) -> Iterator[str]:
    """Yields violations. Sessions and the cursors of event streams stay as they are."""
    history, old_binary = workload.anonymous.history, cluster.binary
    accounts = OldAccounts(cluster)
    # A block hides more from 0.6.0 on, so only that of `accounts` stays.
    for device in (user.devices[0] for user in workload.users):
        for account in device.read_items("list_blocks"):
            device.require_result("unblock", account_id=account["account_id"])
    time.sleep(FEED_LAG_LIMIT_S)
    old_reads = read_snapshot(workload)
    owner_id = cluster.get_status(format_target("Lagos"))["owner"]["id"]
    cluster.kill_satellites()
    history.upgrade_time_s = time.monotonic()
    old_directory = cluster.data_directory.with_name("old")
    # With `last-start.json`, a satellite of 0.5.0 or later refuses the copy as an unmarked restore.
    ignored_files = shutil.ignore_patterns("*.sock", "last-start.json")
    shutil.copytree(cluster.data_directory, old_directory, ignore=ignored_files)
    cluster.binary = new_binary
    cluster.start_satellites()
    old_port = cluster.terminal_ports[0]
    wait_until(lambda: "wire version" in read_readiness(old_port), "a refusal of the old terminal")
    cluster.start_terminals()
    for user, reads in zip(workload.users, old_reads, strict=True):
        device = Device(History(), user.devices[0].ports, user.devices[0].credentials)
        yield from compare_account(device, reads)
    print(f"compared {sum(map(len, old_reads))} reads across the upgrade", flush=True)
    yield from list_mismatches(accounts.compare_upgraded_accounts())
    cluster.wait_until_healthy()
    yield from probe_old_satellite(cluster, old_binary, old_directory, owner_id)
    cluster.kill_satellites()
    cluster.start_satellites()
    cluster.wait_until_healthy()


def compare_account(device: Device, old_reads: list[Call]) -> Iterator[str]:
    """Repeats one account's reads with their cursors, and compares the replies."""
    unread_sequences = group_values(
        (message["conversation_id"], message["sequence"])
        for call in old_reads
        if call.operation == "list_messages"
        for message in call.body["items"]
        if message["kind"] == "text" and message["sender_id"] != call.account_id
    )
    old_rows = {it.body["conversation_id"]: it.body for it in old_reads if "kind" in it.body}

    def count_unread(row: Json) -> int:
        return sum(it > row["read_sequence"] for it in unread_sequences[row["conversation_id"]])

    def convert_row(row: Json) -> Json:
        """Earlier releases could also count deletions, group changes and own messages."""
        return row | {"unread_count": count_unread(row)}

    # The recount changes its row, which a list by `since` must then return.
    recounted_ids = {key for key, row in old_rows.items() if convert_row(row) != row}
    feed_ids = {post["post_id"] for post in device.read_items("get_feed")}
    feed_pages = (call.body for call in old_reads if call.operation == "get_feed")
    is_version_0_3 = all("removed_post_ids" not in page for page in feed_pages)
    # The lists come first, since their counts must be right before any message is loaded.
    for old in sorted(old_reads, key=lambda call: call.operation != "list_conversations"):
        new = device.complete_request(old.operation, **old.arguments)
        expected, actual = old.body, new.body
        if old.is_success and new.is_success:
            if old.operation == "get_conversation":
                expected = convert_row(expected)
            elif old.operation == "list_conversations":
                expected = expected | {"items": list(map(convert_row, expected["items"]))}
                if "since" in old.arguments:
                    old_ids = {row["conversation_id"] for row in expected["items"]}
                    rows = [it for it in actual["items"] if it["conversation_id"] in old_ids]
                    new_ids = {row["conversation_id"] for row in actual["items"]}
                    if new_ids == old_ids | recounted_ids:
                        actual = actual | {"items": rows}
                    else:
                        yield f"{new} has the rows {new_ids}, expected {old_ids | recounted_ids}"
            elif old.operation == "get_feed" and is_version_0_3:
                removed_ids = [it for it in actual["removed_post_ids"] if it not in feed_ids]
                expected = expected | {"removed_post_ids": removed_ids}
            if old.operation in ("get_feed", "list_conversations"):
                expected, actual = (
                    resolve_cursors(device, old.operation, page, recounted_ids)
                    for page in (expected, actual)
                )
            if (
                is_version_0_3
                and old.operation == "list_conversations"
                and "cursor" in old.arguments
            ):
                # Its `next_cursor` lacks the first page's position, so `since` repeats rows.
                rows = [it for it in actual["since_cursor"] if it in expected["since_cursor"]]
                actual = actual | {"since_cursor": rows}
        if difference := find_difference(actual, expected):
            yield f"{new} differs from the old release's answer at {difference}"


def find_difference(actual: object, expected: object) -> str | None:
    """Describes the first difference, other than the members that a later release has added."""
    children: list[tuple[object, object, object]] = []
    if isinstance(actual, dict) and isinstance(expected, dict):
        children += [(name, actual.get(name, "absent"), it) for name, it in expected.items()]
    elif isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        children += zip(range(len(actual)), actual, expected, strict=True)
    elif actual != expected:
        return f": got {actual!r}, expected {expected!r}"
    for key, actual_child, expected_child in children:
        if difference := find_difference(actual_child, expected_child):
            return f"/{key}{difference}"
    return None


def resolve_cursors(device: Device, operation: str, page: Json, recounted_ids: set[str]) -> Json:
    """Replaces the cursors of `page`, whose encoding may change, with the items that they give."""

    def read_items(name: str, cursor: str | None) -> list[Json] | None:
        if cursor is None:
            return None
        items = device.require_result(operation, limit=200, **{name: cursor})["items"]
        return [
            it for it in items if name == "cursor" or it.get("conversation_id") not in recounted_ids
        ]

    return page | {
        "next_cursor": read_items("cursor", page["next_cursor"]),
        "since_cursor": read_items("since", page["since_cursor"]),
    }


def read_readiness(port: int) -> str:
    with closing(HTTPConnection("127.0.0.1", port, SOCKET_TIMEOUT_S)) as connection:
        connection.request("GET", "/readyz")
        return connection.getresponse().read().decode()


def read_snapshot(workload: Workload) -> list[list[Call]]:
    with ThreadPoolExecutor(len(workload.users)) as executor:
        return list(executor.map(read_account, workload.users))


def read_account(user: User) -> list[Call]:
    """Reads every list of `user`, and repeats a sample of its earlier reads that had a cursor."""
    first_device, history = user.devices[0], History()
    device = Device(history, first_device.ports, first_device.credentials)
    for conversation_id in sorted(set(user.conversation_ids)):
        device.read_items("list_messages", conversation_id=conversation_id)
    for name in "sessions", "following", "blocks", "conversations":
        device.read_items(f"list_{name}")
    device.read_items("list_posts", account_id=user.account_id)
    reads: list[tuple[str, Json]] = [("get_profile", {"account_id": user.account_id})]
    reads += [("get_feed", {"limit": 200})]
    reads += [("list_replies", {"post_id": post_id}) for post_id in user.list_parent_ids()]
    for conversation_id in sorted(set(user.conversation_ids)):
        reads += [("get_conversation", {"conversation_id": conversation_id})]
    for operation in "get_feed", "list_conversations":
        if next_cursor := device.require_result(operation, limit=2)["next_cursor"]:
            reads += [(operation, {"cursor": next_cursor})]
        calls = first_device.history.list_successes(operation)
        cursors = [
            call.body["since_cursor"] for call in calls if call.account_id == user.account_id
        ]
        sample = cursors[:: len(cursors) // SAVED_CURSOR_COUNT + 1]
        limit = {"limit": 200} if operation == "list_conversations" else {}
        reads += [(operation, {"since": cursor} | limit) for cursor in sample]
    for operation, arguments in reads:
        device.complete_request(operation, **arguments)
    return [call for call in history.calls if call.retry_after is None]


def probe_old_satellite(
    cluster: Cluster, old_binary: Path, old_directory: Path, satellite_id: int
) -> Iterator[str]:
    """Runs an old satellite on its upgraded directory, and then on its copy in `old_directory`."""
    arguments = "node", f"--satellite={satellite_id}"
    directory = cluster.data_directory / "satellites" / str(satellite_id)

    def get_error() -> str:
        return str(cluster.get_status()["satellites"][satellite_id].get("error") or "")

    cluster.kill_satellite(satellite_id)
    wait_until(get_error, f"satellite {satellite_id} to stop")
    files = read_files(directory)
    command = [str(old_binary), *arguments, f"--data-dir={cluster.data_directory}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=HEALTH_TIMEOUT_S)
    if result.returncode != 1 or "disk format" not in result.stderr:
        yield f"the old satellite did not refuse {directory}: {result.stderr}"
    if read_files(directory) != files:
        yield f"the old satellite changed {directory}"
    cluster.spawn_process("old satellite", old_binary, *arguments, f"--data-dir={old_directory}")
    wait_until(lambda: "wire version" in get_error(), "a refusal by the old satellite")
    wait_until(lambda: "wire version" in cluster.read_log(), "a refusal between the satellites")
    cluster.kill_process("old satellite")


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
