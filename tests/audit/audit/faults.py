"""Injects one fault at a time around handoffs. Kills the whole cluster halfway and at the end."""

import itertools
import os
import random
import signal
import time

from .cluster import LOCATIONS, Cluster, format_target
from .history import History
from .workload import User, generate_text

# It starts before the successor's cache is warmed, and so postpones the handoff.
WARMING_FAULT = "link-throttle --bytes-per-second=15000"
WARMING_OFFSET_MS, WARMING_DURATION_MS = -4000, 6000
FAULTS = [
    "kill",
    "pause",
    "power-loss",
    "empty-disk",
    "old-disk",
    "bit-flip --bit-count=4",
    "slow-disk --sync-delay-ms=500",
    "full-disk",
    "failing-sync --store=log",
    "failing-sync --store=archive",
    "failing-read --store=log",
    "failing-read --store=archive",
    "cutoff --direction=both",
    "cutoff --direction=inbound",
    "cutoff --direction=outbound",
    "link-cut",
    "link-throttle --bytes-per-second=20000",
    "clock-offset --offset-ms=50",
    "clock-step --offset-ms=-2000",
    "clock-step --offset-ms=172800000",
    "clock-step --offset-ms=-3600000",
]
HANDOFF_OFFSETS_MS = [-500, -100, -20, 0, 5, 20, 100]
DURATIONS_MS = [300, 1000, 2500]
KILLS_AFTER_SENDS_COUNT = 3
# These show which rare paths a run has reached. A satellite's restart resets its share.
PRINTED_METRICS = "late_handoffs_total", "send_intent_lookups_total", "started_worker_threads_total"


def inject_faults(cluster: Cluster, history: History, users: list[User], duration_s: float) -> None:
    """Every kind occurs once before any repeats, and then at the other of owner and successor."""
    kinds = random.sample(FAULTS, len(FAULTS))
    faults = itertools.cycle(
        f"{kind} --successor" if (index + round_index) % 2 else kind
        for round_index in range(2)
        for index, kind in enumerate(kinds)
    )
    for _ in range(2):
        for user in random.sample(users, KILLS_AFTER_SENDS_COUNT):
            kill_holder_after_send(cluster, history, user)
        inject_fault(cluster, history, WARMING_FAULT)
        print_metrics(cluster)
        end_s = time.monotonic() + duration_s / 2
        while time.monotonic() < end_s:
            inject_fault(cluster, history, next(faults))
        print_metrics(cluster)
        kill_time_s = time.monotonic()
        cluster.kill_satellites()
        time.sleep(random.uniform(1, 12))
        cluster.start_satellites()
        history.outages.append((kill_time_s, time.monotonic()))
        cluster.wait_until_healthy()


def print_metrics(cluster: Cluster) -> None:
    metrics = cluster.get_status()["metrics"]
    print({name: metrics.get(name) for name in PRINTED_METRICS}, flush=True)


def kill_holder_after_send(cluster: Cluster, history: History, user: User) -> None:
    """Kills the user's holder as soon as it acknowledges a send to another cell, and then lists."""
    status = cluster.get_status(format_target(user.location_name))
    for conversation_id in user.conversation_ids if status["owner"] else []:
        call = user.devices[0].complete_request(
            "send_message", conversation_id=conversation_id, text=generate_text()
        )
        if call.is_success and call.body["receipt"]["cell"] != status["cell"]:
            os.kill(status["owner"]["pid"], signal.SIGKILL)
            history.faults.append({"fault": "kill after a send", "time_s": time.monotonic()})
            user.devices[1].require_result("list_conversations")
            break
    cluster.wait_until_healthy()


def inject_fault(cluster: Cluster, history: History, fault: str) -> None:
    targets = list(map(format_target, LOCATIONS))
    statuses = {target: cluster.get_status(target) for target in random.sample(targets, 3)}
    history.cell_statuses.extend(statuses.values())
    target = min(statuses, key=lambda target: statuses[target]["next_handoff_ms"])
    offset_ms, duration_ms = random.choice(HANDOFF_OFFSETS_MS), random.choice(DURATIONS_MS)
    if fault.startswith(WARMING_FAULT):
        target = max(statuses, key=lambda target: statuses[target]["next_handoff_ms"])
        offset_ms, duration_ms = WARMING_OFFSET_MS, WARMING_DURATION_MS
    run_fault(cluster, history, fault, duration_ms, target, f"--handoff-offset-ms={offset_ms}")
    cluster.wait_until_healthy()


def run_fault(
    cluster: Cluster, history: History, fault: str, duration_ms: int, *options: str
) -> None:
    """Starts `fault`, and waits for its end."""
    start_fault(cluster, history, fault, duration_ms, *options)
    time.sleep(duration_ms / 1000)


def start_fault(
    cluster: Cluster, history: History, fault: str, duration_ms: int, *options: str
) -> None:
    options = *options, f"--duration-ms={duration_ms}"
    result = cluster.run_command("fault", *fault.split(), *options)
    print(f"{time.monotonic():.3f}", fault, *options, result.stderr.strip(), flush=True)
    if result.returncode == 0:
        history.faults.append({"fault": fault, "options": options, "time_s": time.monotonic()})
