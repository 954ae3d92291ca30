"""Samples what a machine and one tree of its processes use, and computes rates from that."""

import json
import os
import shutil
import time
from dataclasses import asdict, dataclass
from pathlib import Path

SAMPLE_INTERVAL_S = 1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


@dataclass(frozen=True)
class Sample:
    time: float
    # Each counter's rate is reported under its name, so it is stored in that unit times seconds.
    counters: dict[str, float]
    gauges: dict[str, float]
    # The CPU time of each process of the tree in seconds, by process id.
    cpu_times_s: dict[str, float]


def list_children(pid: int) -> list[int]:
    try:
        paths = list(Path(f"/proc/{pid}/task").glob("*/children"))
        return [int(child) for path in paths for child in path.read_text().split()]
    except OSError:
        return []


def read_cpu_times(root_pid: int) -> dict[str, float]:
    """Reads the CPU time of the process `root_pid` and of its children."""
    cpu_times_s = {}
    for pid in [root_pid, *list_children(root_pid)]:
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            continue
        cpu_times_s[str(pid)] = (int(fields[11]) + int(fields[12])) / TICKS_PER_S
    return cpu_times_s


def read_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    times_s = {name: int(it) / TICKS_PER_S for name, it in zip(CPU_STATES, ticks, strict=False)}
    lines = [line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    devices = [list(map(int, row.split())) for name, _, row in lines if name.strip() != "lo"]

    def get_largest(column: int) -> int:
        # A sum would count the traffic of a tunnel or a bond twice.
        return max((device[column] for device in devices), default=0)

    return {
        "user_cores": times_s["user"] + times_s["nice"],
        "kernel_cores": times_s["system"] + times_s["irq"] + times_s["softirq"],
        "idle_cores": times_s["idle"] + times_s["iowait"],
        "steal_cores": times_s["steal"],
        "received_mbit_per_s": get_largest(0) * 8 / 1e6,
        "sent_mbit_per_s": get_largest(8) * 8 / 1e6,
        "kilopackets_per_s": (get_largest(1) + get_largest(9)) / 1e3,
    }


def read_gauges(directory: Path) -> dict[str, float]:
    rows = [line.split() for line in Path("/proc/meminfo").read_text().splitlines()]
    sizes_kib = {row[0]: int(row[1]) for row in rows}
    return {
        "memory_gb": (sizes_kib["MemTotal:"] - sizes_kib["MemAvailable:"]) * 1024 / 1e9,
        "disk_gb": shutil.disk_usage(directory).used / 1e9,
    }


def append_sample(path: Path, root_pid: int, directory: Path) -> None:
    sample = Sample(time.time(), read_counters(), read_gauges(directory), read_cpu_times(root_pid))
    with path.open("a") as file:
        print(json.dumps(asdict(sample)), file=file)


def load_samples(path: Path) -> list[Sample]:
    # The last line may be incomplete.
    return [Sample(**json.loads(line)) for line in path.read_text().split("\n")[:-1]]


def compute_rates(first: Sample, second: Sample) -> dict[str, float]:
    """Returns the rates between two samples, and the gauges of `second`."""
    interval_s = second.time - first.time
    cores = [
        (time_s - first.cpu_times_s.get(pid, 0)) / interval_s
        for pid, time_s in second.cpu_times_s.items()
    ]
    rates = {name: (it - first.counters[name]) / interval_s for name, it in second.counters.items()}
    processes = {"process_cores": sum(cores), "busiest_process_cores": max(cores, default=0)}
    return processes | rates | second.gauges
