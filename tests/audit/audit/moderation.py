"""Reports, removes and exports text while satellites fail, and checks that each happens once."""

import itertools
import json
import threading
from collections.abc import Iterator

from .cluster import Cluster
from .history import History, Json
from .probes import Comparison, create_group, list_mismatches, sign_up
from .recorder import Device, generate_key, wait_until

# An account makes at most 20 reports at once.
MAX_ROUND_COUNT = 20
ROUND_INTERVAL_S = 2


def probe_moderation(cluster: Cluster, stop_event: threading.Event) -> list[str]:
    """Runs rounds until `stop_event`, and returns the violations."""
    probe, violations = ModerationProbe(cluster), list[str]()
    for index in range(MAX_ROUND_COUNT):
        violations += list_mismatches(probe.compare_round(index))
        if stop_event.wait(ROUND_INTERVAL_S):
            break
    stop_event.wait()
    violations += list_mismatches(probe.compare_records())
    print(f"the moderation probe made {len(probe.texts)} reports", flush=True)
    return violations


class ModerationProbe:
    def __init__(self, cluster: Cluster):
        self.cluster, anonymous = cluster, Device(History(), cluster.terminal_ports)
        self.admin = sign_up(anonymous, "reporter", "Lagos")
        self.sender = sign_up(anonymous, "reported", "Dhaka")
        self.group: Json = {"conversation_id": create_group(self.admin, self.sender)}
        self.texts: list[str] = []

    def run_command(self, *arguments: str) -> list[str]:
        """Repeats a command until it succeeds, and returns its lines."""
        lines: list[str] = []

        def try_command() -> bool:
            result = self.cluster.run_command(*arguments)
            lines[:] = result.stdout.splitlines()
            return result.returncode == 0

        wait_until(try_command, f"the success of zimra {arguments}")
        return lines

    def compare_round(self, index: int) -> Iterator[Comparison]:
        self.texts.append(text := f"abuse {index}")
        sequence = self.sender.require_result("send_message", **self.group, text=text)["sequence"]
        message, key = self.group | {"sequence": sequence}, generate_key()
        self.admin.require_result("create_report", key=key, **message, reason="spam")
        if index % 2:
            self.admin.require_result("delete_message", **message)
        else:
            self.run_command(
                "take-down",
                *(f"--{name.replace('_', '-')}={value}" for name, value in message.items()),
            )
        repeat = self.admin.complete_request("create_report", key, **message, reason="spam")
        yield f"status of {repeat}", repeat.status, 204
        page = self.sender.require_result("list_messages", **self.group, limit=1)
        yield f"kind of message {sequence}", page["items"][0]["kind"], "deleted"

        post_id = self.admin.require_result("create_post", text="post")["post_id"]
        reply_id = self.sender.require_result("create_post", text=text, reply_to=post_id)["post_id"]
        self.admin.require_result("remove_reply", post_id=post_id, reply_id=reply_id)
        yield f"replies to {post_id}", self.sender.read_items("list_replies", post_id=post_id), []

    def compare_records(self) -> Iterator[Comparison]:
        reports = map(json.loads, self.run_command("reports", "list"))
        yield "evidence", sorted(it["texts"][0] for it in reports), sorted(self.texts)
        targets = (json.loads(line)["target"] for line in self.run_command("operator-log"))
        sequences = {it["sequence"] for it in targets if "sequence" in it}
        yield "logged takedowns", sequences, set(range(1, len(self.texts) + 1, 2))
        pages = map(json.loads, self.run_command("export-account", "reported"))
        posts = itertools.chain.from_iterable(page["posts"] for page in pages)
        yield "exported posts", [post["text"] for post in posts], self.texts[::-1]
