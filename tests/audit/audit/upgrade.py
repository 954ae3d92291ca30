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
from .cluster import HEALTH_TIMEOUT_S, Cluster, format_target
from .history import Call, History, Json
from .recorder import SOCKET_TIMEOUT_S, Device, wait_until
from .workload import User, Workload

SAVED_CURSOR_COUNT = 50


def probe_upgrade(cluster: Cluster, workload: Workload, new_binary: Path) -> Iterator[str]:
    """Yields violations. Sessions and the cursors of event streams stay as they are."""
    history, old_binary = workload.anonymous.history, cluster.binary
    time.sleep(FEED_LAG_LIMIT_S)
    # A first read can commit what it learns from another cell, which advances `since_cursor`.
    read_snapshot(workload)
    old_reads = read_snapshot(workload)
    owner_id = cluster.get_status(format_target("Lagos"))["owner"]["id"]
    cluster.kill_satellites()
    history.upgrade_time_s = time.monotonic()
    old_directory = cluster.data_directory.with_name("old")
    shutil.copytree(cluster.data_directory, old_directory, ignore=shutil.ignore_patterns("*.sock"))
    cluster.binary = new_binary
    cluster.start_satellites()
    old_port = cluster.terminal_ports[0]
    wait_until(lambda: "wire version" in read_readiness(old_port), "a refusal of the old terminal")
    cluster.start_terminals()
    for old, new in zip(old_reads, read_snapshot(workload), strict=True):
        if not is_preserved(old, new):
            yield f"{new} returned {new.body}, but before the upgrade {old.body}"
    print(f"compared {len(old_reads)} reads across the upgrade", flush=True)
    cluster.wait_until_healthy()
    yield from probe_old_satellite(cluster, old_binary, old_directory, owner_id)
    cluster.kill_satellites()
    cluster.start_satellites()
    cluster.wait_until_healthy()


def is_preserved(old: Call, new: Call) -> bool:
    """Compares two reads. Once it is read, an old deletion or group change no longer counts as
    unread. That changes its row, which a list by `since` then returns."""
    if not (old.is_success and new.is_success):
        return old.body == new.body
    if old.operation == "get_feed":
        # The cursors' content has changed, and the saved ones test that old cursors still work.
        return all(old.body[name] == new.body[name] for name in ("items", "has_more"))
    if old.operation == "get_conversation":
        return is_row_preserved(old.body, new.body)
    if old.operation != "list_conversations":
        return old.body == new.body
    old_rows, new_rows = old.body["items"], new.body["items"]
    if "since" in old.arguments:
        old_ids = {row["conversation_id"] for row in old_rows}
        new_rows = [row for row in new_rows if row["conversation_id"] in old_ids]
    return len(old_rows) == len(new_rows) and all(map(is_row_preserved, old_rows, new_rows))


def is_row_preserved(old: Json, new: Json) -> bool:
    is_count_valid: bool = new["unread_count"] <= old["unread_count"]
    return is_count_valid and new | {"unread_count": old["unread_count"]} == old


def read_readiness(port: int) -> str:
    with closing(HTTPConnection("127.0.0.1", port, SOCKET_TIMEOUT_S)) as connection:
        connection.request("GET", "/readyz")
        return connection.getresponse().read().decode()


def read_snapshot(workload: Workload) -> list[Call]:
    with ThreadPoolExecutor(len(workload.users)) as executor:
        return [call for calls in executor.map(read_account, workload.users) for call in calls]


def read_account(user: User) -> list[Call]:
    """Reads every list of `user`, and repeats a sample of its earlier reads that had a cursor."""
    first_device, history = user.devices[0], History()
    device = Device(history, first_device.ports, first_device.credentials)
    for name in "sessions", "following", "blocks", "conversations":
        device.read_items(f"list_{name}")
    device.read_items("list_posts", account_id=user.account_id)
    reads: list[tuple[str, Json]] = [("get_profile", {"account_id": user.account_id})]
    reads += [("get_feed", {"limit": 200})]
    reads += [("list_replies", {"post_id": post_id}) for post_id in user.list_parent_ids()]
    for conversation_id in sorted(set(user.conversation_ids)):
        device.read_items("list_messages", conversation_id=conversation_id)
        reads += [("get_conversation", {"conversation_id": conversation_id})]
    for operation in "get_feed", "list_conversations":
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
