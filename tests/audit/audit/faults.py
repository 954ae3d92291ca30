"""Injects one fault at a time around handoffs. Kills the whole cluster halfway and at the end."""

import itertools
import random
import time

from .cluster import LOCATIONS, Cluster
from .history import History

FAULTS = [
    "kill",
    "pause",
    "power-loss",
    "empty-disk",
    "old-disk",
    "bit-flip --bit-count=4",
    "slow-disk --sync-delay-ms=500",
    "full-disk",
    "cutoff --direction=both",
    "cutoff --direction=inbound",
    "cutoff --direction=outbound",
    "link-cut",
    "link-throttle --bytes-per-second=20000",
    "clock-offset --offset-ms=50",
    "clock-step --offset-ms=-2000",
]
HANDOFF_OFFSETS_MS = [-500, -100, -20, 0, 5, 20, 100]
DURATIONS_MS = [300, 1000, 2500]


def inject_faults(cluster: Cluster, history: History, duration_s: float) -> None:
    """Every kind occurs once before any repeats, and then at the other of owner and successor."""
    kinds = random.sample(FAULTS, len(FAULTS))
    faults = itertools.cycle(
        f"{kind} --successor" if (index + round_index) % 2 else kind
        for round_index in range(2)
        for index, kind in enumerate(kinds)
    )
    for _ in range(2):
        end_s = time.monotonic() + duration_s / 2
        while time.monotonic() < end_s:
            inject_fault(cluster, history, next(faults))
        kill_time_s = time.monotonic()
        cluster.kill_process("launcher")
        time.sleep(random.uniform(1, 12))
        cluster.start_satellites()
        history.outages.append((kill_time_s, time.monotonic()))
        cluster.wait_until_healthy()


def inject_fault(cluster: Cluster, history: History, fault: str) -> None:
    targets = [f"--at={latitude},{longitude}" for latitude, longitude in LOCATIONS.values()]
    statuses = {target: cluster.get_status(target) for target in random.sample(targets, 3)}
    history.cell_statuses.extend(statuses.values())
    target = min(statuses, key=lambda target: statuses[target]["next_handoff_ms"])
    offset_ms, duration_ms = random.choice(HANDOFF_OFFSETS_MS), random.choice(DURATIONS_MS)
    options = target, f"--handoff-offset-ms={offset_ms}", f"--duration-ms={duration_ms}"
    result = cluster.run_command("fault", *fault.split(), *options)
    print(f"{time.monotonic():.3f}", fault, *options, result.stderr.strip(), flush=True)
    if result.returncode == 0:
        history.faults.append({"fault": fault, "options": options, "time_s": time.monotonic()})
    time.sleep(duration_ms / 1000)
    cluster.wait_until_healthy()
