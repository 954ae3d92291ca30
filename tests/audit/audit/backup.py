"""Takes backups under load and faults, restores each, and compares it with the history.

A restore changes all ids, so a record is identified by its text, which is unique.
"""

import argparse
import gc
import math
import random
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from .__main__ import DEFAULT_BINARY, check_history, report_violations
from .checks.feeds import FEED_LAG_LIMIT_S, get_permanent_readers
from .checks.observations import get_deletion_times, get_record_id, list_observations
from .checks.writes import APPENDS
from .cluster import LOCATIONS, Cluster, format_target
from .faults import FAULTS, start_fault
from .history import History, Json
from .recorder import Device
from .workload import User, Workload

FAULT_DURATION_MS = 2000
LOAD_BETWEEN_BACKUPS_S = 3
SLOW_RATE_MIB = 4


@dataclass
class Backup:
    path: Path
    start_s: float
    end_s: float


def take_backup(cluster: Cluster, history: History, path: Path) -> Backup:
    """A fault of a cell's owner starts just before the cut, or during the download."""
    time.sleep(LOAD_BETWEEN_BACKUPS_S)
    fault = random.choice(FAULTS), FAULT_DURATION_MS, format_target(random.choice([*LOCATIONS]))
    if is_fault_first := random.random() < 0.5:
        start_fault(cluster, history, *fault)
    start_s = time.monotonic()
    arguments = "backup", str(path), f"--max-mib-per-second={SLOW_RATE_MIB}"
    process = cluster.spawn_process("backup", cluster.binary, *arguments)
    if not is_fault_first:
        time.sleep(random.uniform(0, 1))
        start_fault(cluster, history, *fault)
    print(cluster.processes.pop("backup").communicate()[0], end="", flush=True)
    if process.returncode != 0:
        raise RuntimeError(f"zimra backup failed; see {cluster.log_path}")
    backup = Backup(path, start_s, time.monotonic())
    time.sleep(FAULT_DURATION_MS / 1000)
    cluster.wait_until_healthy()
    return backup


class RestoredUser:
    """All that one user reads in the restored cluster."""

    def __init__(self, user: User, ports: list[int]):
        device = Device(History(), ports, user.devices[0].credentials)
        self.old_id = user.account_id
        self.profile = device.require_result("get_profile", account_id="me")
        self.posts = device.read_items("list_posts", account_id="me")
        self.feed = device.read_items("get_feed")
        self.followed_ids = [it["account_id"] for it in device.read_items("list_following")]
        self.rows = [
            (row, device.read_items("list_messages", conversation_id=row["conversation_id"]))
            for row in device.read_items("list_conversations")
        ]

    def list_records(self) -> list[Json]:
        return [*self.posts, *(message for _, messages in self.rows for message in messages)]


def check_cut(history: History, backup: Backup, users: list[RestoredUser]) -> Iterator[str]:
    """The backup has what was seen before it began, and what the author of a write had seen."""
    texts = {record["text"] for user in users for record in user.list_records()} - {None}
    starts: dict[tuple[str, str], float] = {}
    for call in history.list_calls(*APPENDS):
        write = call.account_id, call.arguments["text"]
        starts[write] = min(starts.get(write, math.inf), call.start_s)
    horizons = {user.old_id: backup.start_s for user in users}
    for (account_id, text), start_s in starts.items():
        if text in texts:
            horizons[account_id] = max(horizons[account_id], start_s)
            if start_s > backup.end_s:
                yield f"{text!r} was sent after the backup, but is in it"
    deletion_times = get_deletion_times(history)
    for account_id, _, end_s, record in list_observations(history):
        is_required = end_s < horizons[account_id] and record["text"] is not None
        is_live = deletion_times[get_record_id(record)] > backup.end_s
        if is_required and is_live and record["text"] not in texts:
            yield f"{account_id} saw {record} at {end_s:.3f}, before {horizons[account_id]:.3f}"
    deletions = history.list_successes("delete_message", "delete_post")
    deleted_ids = {get_record_id(it.arguments) for it in deletions if it.end_s < backup.start_s}
    for call in history.list_successes(*APPENDS):
        if get_record_id(call.body) in deleted_ids and call.arguments["text"] in texts:
            yield f"the record of {call} was deleted before the backup, but is in it"


def check_agreement(history: History, users: list[RestoredUser]) -> Iterator[str]:
    """The cells agree on conversations, follows and feeds."""
    post_ids = {post["post_id"] for user in users for post in user.posts}
    reader_ids = get_permanent_readers(history)
    for user in users:
        handle, account_id = user.profile["handle"], user.profile["account_id"]
        for row, messages in user.rows:
            last_sequence = max((it["sequence"] for it in messages), default=0)
            if row["last_sequence"] != last_sequence:
                yield f"{handle} has the row {row}, but messages up to {last_sequence}"
        follower_count = sum(account_id in other.followed_ids for other in users)
        if user.profile["follower_count"] != follower_count:
            yield f"{handle} has {follower_count} followers, but the profile {user.profile}"
        feed_ids = {post["post_id"] for post in user.feed}
        if unknown_ids := feed_ids - post_ids:
            yield f"the feed of {handle} has {unknown_ids}, which no author has"
        for author in users:
            is_reader = user.old_id in reader_ids[author.old_id]
            if is_reader and author.posts and author.posts[0]["post_id"] not in feed_ids:
                yield f"the feed of {handle} lacks the latest post {author.posts[0]}"


def check_restore(cluster: Cluster, history: History, backup: Backup, users: list[User]) -> int:
    """Returns the number of violations."""
    shutil.rmtree(cluster.data_directory)
    cluster.require_success("restore", str(backup.path))
    cluster.start_satellites()
    cluster.start_terminals()
    cluster.wait_until_healthy()
    time.sleep(FEED_LAG_LIMIT_S)
    restored = [RestoredUser(user, cluster.terminal_ports) for user in users]
    record_count = sum(len(user.list_records()) for user in restored)
    cluster.kill_satellites()
    violations = [*check_cut(history, backup, restored), *check_agreement(history, restored)]
    return report_violations(f"{backup.path.name}, with {record_count} records read", violations)


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/audit/backup", description=__doc__)
    parser.add_argument("--count", type=int, default=2, help="the number of backups (2)")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY, help="the zimra command")
    parser.add_argument("--base-port", type=int, default=15400, help="first of 104 ports (15400)")
    arguments = parser.parse_args()
    gc.disable()
    directory, history = Path(tempfile.mkdtemp(prefix="zimra-backup-")), History()
    print(f"output in {directory}, which is kept after a failure", flush=True)
    with closing(Cluster(arguments.binary, directory / "cluster", arguments.base_port)) as cluster:
        cluster.start_satellites()
        cluster.start_terminals()
        workload, backups = Workload(history, cluster.terminal_ports), list[Backup]()
        paths = [directory / f"backup-{index}" for index in range(arguments.count)]
        workload.run_users(
            lambda: backups.extend(take_backup(cluster, history, it) for it in paths)
        )
        workload.read_final_state(FEED_LAG_LIMIT_S)
        cluster.kill_satellites()
        history.log = cluster.read_log()
        history.write_file(directory / "history.json")
        exit_code = check_history(history)
        if sum(check_restore(cluster, history, backup, workload.users) for backup in backups):
            exit_code = 1
    if exit_code == 0:
        shutil.rmtree(directory)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
