"""Samples what a machine and one tree of its processes use, and computes rates from that."""

import json
import os
import shutil
import time
from contextlib import suppress
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path

SAMPLE_INTERVAL_S = 1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
DISK_THREAD_PREFIXES = ("wal", "log-", "archive")
# The other threads' time in user space and in the kernel, and all threads' waits for a core.
THREAD_COUNTERS = ["computing_cores", "system_call_cores", "disk_thread_cores", "run_queue_cores"]

Times = dict[str, float]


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


def read_cpu_times(path: Path) -> tuple[str, float, float]:
    """Reads the name, the user time and the kernel time from the `stat` file at `path`."""
    head, _, tail = path.read_text().rpartition(")")
    fields = tail.split()
    return head.partition("(")[2], int(fields[11]) / TICKS_PER_S, int(fields[12]) / TICKS_PER_S


def read_thread_times(path: Path) -> Times:
    """Reads the times of the thread whose directory is `path`, by the names of THREAD_COUNTERS."""
    name, user_s, kernel_s = read_cpu_times(path / "stat")
    times_s = {"run_queue_cores": int((path / "schedstat").read_text().split()[1]) / 1e9}
    if name.startswith(DISK_THREAD_PREFIXES):
        return times_s | {"disk_thread_cores": user_s + kernel_s}
    return times_s | {"computing_cores": user_s, "system_call_cores": kernel_s}


def read_disk_counters() -> dict[str, float]:
    rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "disk_busy_percent": max((int(row[12]) for row in rows), default=0) / 10,
        "written_mb_per_s": max((int(row[9]) for row in rows), default=0) * 512 / 1e6,
    }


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


class Sampler:
    """Samples the process `root_pid` and its children. It adds up threads, because they end."""

    def __init__(self, root_pid: int, directory: Path) -> None:
        self.root_pid, self.directory = root_pid, directory
        self.sampled_at = time.time()
        self.thread_times_s: dict[Path, Times] = {}
        self.totals_s = dict.fromkeys(THREAD_COUNTERS, 0.0)

    def append_sample(self, path: Path) -> None:
        cpu_times_s, thread_times_s = {}, {}
        for pid in [self.root_pid, *list_children(self.root_pid)]:
            with suppress(OSError):
                cpu_times_s[str(pid)] = sum(read_cpu_times(Path(f"/proc/{pid}/stat"))[1:])
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    with suppress(OSError):
                        thread_times_s[thread] = read_thread_times(thread)
        gauges = self._add_threads(thread_times_s) | read_gauges(self.directory)
        counters = self.totals_s | read_counters() | read_disk_counters()
        sample = Sample(time.time(), *map(round_values, (counters, gauges, cpu_times_s)))
        with path.open("a") as file:
            print(json.dumps(asdict(sample)), file=file)

    def _add_threads(self, thread_times_s: dict[Path, Times]) -> dict[str, float]:
        """Returns the gauges of the thread that ran longest since the previous sample."""
        interval_s = max(time.time() - self.sampled_at, SAMPLE_INTERVAL_S)
        busiest_s = (0.0, 0.0)
        for thread, times_s in thread_times_s.items():
            previous_s = self.thread_times_s.get(thread, {})
            increases_s = {name: it - previous_s.get(name, 0) for name, it in times_s.items()}
            for name, increase_s in increases_s.items():
                self.totals_s[name] += increase_s
            queued_s = increases_s.pop("run_queue_cores")
            busiest_s = max(busiest_s, (sum(increases_s.values()), queued_s))
        self.sampled_at, self.thread_times_s = time.time(), thread_times_s
        return {
            "busiest_thread_cores": busiest_s[0] / interval_s,
            "busiest_thread_run_queue_cores": busiest_s[1] / interval_s,
        }


def round_values(values: dict[str, float]) -> dict[str, float]:
    return {name: round(value, 2) for name, value in values.items()}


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


def list_rates(samples: list[Sample]) -> list[dict[str, float]]:
    """Leaves out an interval with a restart, which resets the counters of threads."""
    rates = [compute_rates(*pair) for pair in pairwise(samples)]
    return [rate for rate in rates if rate["run_queue_cores"] >= 0]
