"""Pauses and cuts off owners while the satellites lack CPU time, which prolongs read leases."""

import itertools
import os
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from .cluster import LOCATIONS, Cluster, format_target
from .faults import run_fault, start_fault
from .history import History
from .recorder import Device
from .workload import User

PAUSE_IN_CUTOFF = "pause during a cutoff"
OWNER_FAULTS = [
    PAUSE_IN_CUTOFF,
    "pause",
    "cutoff --direction=both",
    PAUSE_IN_CUTOFF,
    "cutoff --direction=inbound",
    "cutoff --direction=outbound",
]
# They end before, during and after an election that a grace period postpones to at most 3.5 s.
DURATION_RANGE_MS = 700, 6000
CUTOFF_EXTENSION_MS = 2000


def list_satellite_threads(cluster: Cluster) -> Iterator[Path]:
    """Lists the `/proc` directories of the threads of the launcher's child processes."""
    parent_line = f"PPid:\t{cluster.processes['launcher'].pid}\n"
    for directory in Path("/proc").glob("[0-9]*"):
        with suppress(ProcessLookupError, FileNotFoundError):
            if parent_line in (directory / "status").read_text(errors="replace"):
                yield from (directory / "task").iterdir()


def set_satellite_cores(cluster: Cluster, cores: set[int]) -> None:
    for directory in list_satellite_threads(cluster):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(directory.name), cores)


def read_thread_times(cluster: Cluster) -> tuple[Counter[Path], Counter[Path]]:
    """Returns each satellite thread's nanoseconds on a core and in a run queue."""
    running_ns, waiting_ns = Counter[Path](), Counter[Path]()
    for thread in list_satellite_threads(cluster):
        with suppress(ProcessLookupError, FileNotFoundError):
            fields = (thread / "schedstat").read_text().split()
            running_ns[thread], waiting_ns[thread] = map(int, fields[:2])
    return running_ns, waiting_ns


@contextmanager
def starve_satellites(cluster: Cluster, busy_loop_count: int) -> Iterator[None]:
    """Confines all satellites to one core, which they share with `busy_loop_count` processes."""
    all_cores = os.sched_getaffinity(0)
    shared_core = {max(all_cores)}
    with ExitStack() as stack:
        stack.callback(set_satellite_cores, cluster, all_cores)
        set_satellite_cores(cluster, shared_core)
        for _ in range(busy_loop_count):
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while 1: pass"]))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, shared_core)
        yield


def read_at_deposed_owner(
    cluster: Cluster, history: History, users: list[User], pause_ms: int
) -> None:
    """Pauses Lagos's owner during a cutoff, and then reads through the idle terminals.

    After either fault alone, an owner knows that its lease has ended. Busy terminals have left it.
    """
    if not (owner := cluster.get_status(format_target("Lagos"))["owner"]):
        return
    target = f"--satellite={owner['id']}"
    cutoff_ms = pause_ms + CUTOFF_EXTENSION_MS
    end_s = time.monotonic() + cutoff_ms / 1000
    start_fault(cluster, history, "cutoff --direction=both", cutoff_ms, target)
    run_fault(cluster, history, "pause", pause_ms, target)
    credentials = [user.devices[0].credentials for user in users if user.location_name == "Lagos"]
    with ThreadPoolExecutor(len(cluster.idle_terminal_ports)) as executor:
        for port in cluster.idle_terminal_ports:
            device = Device(history, [port], random.choice(credentials))
            executor.submit(device.send_request, random.choice(["get_feed", "list_conversations"]))
    time.sleep(max(0, end_s - time.monotonic()))


def inject_starved_faults(
    cluster: Cluster, history: History, users: list[User], busy_loop_count: int, duration_s: float
) -> None:
    """Prints each fault with the satellites' mean slowdown, which prolongs read leases from 4."""
    faults, end_s = itertools.cycle(OWNER_FAULTS), time.monotonic() + duration_s
    with starve_satellites(cluster, busy_loop_count):
        while time.monotonic() < end_s:
            fault, target = next(faults), format_target(random.choice([*LOCATIONS]))
            duration_ms = random.randint(*DURATION_RANGE_MS)
            initial_running_ns, initial_waiting_ns = read_thread_times(cluster)
            if fault == PAUSE_IN_CUTOFF:
                read_at_deposed_owner(cluster, history, users, duration_ms)
            else:
                run_fault(cluster, history, fault, duration_ms, target)
            running_ns, waiting_ns = read_thread_times(cluster)
            running_ns -= initial_running_ns
            waiting_ns -= initial_waiting_ns
            print(f"slowdown {1 + waiting_ns.total() / running_ns.total():.1f}", flush=True)
    if not history.faults:
        raise RuntimeError("no fault was injected; lower --starve")
    cluster.wait_until_healthy()
