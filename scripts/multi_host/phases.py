"""A table of when the machines finished each phase, and of how they spent their time until then."""

import math
import re
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

import usage

GENERATOR_PHASES = ["session start", "load", "read-back", "settled reads"]
# The counters that are shown as shares of a machine's cores, by heading.
SHARES = {
    "Computing": "computing_cores",
    "System calls": "system_call_cores",
    "Disk threads": "disk_thread_cores",
    "Other programs, interrupts": "other_cores",
    "Stolen": "steal_cores",
    "Idle": "idle_cores",
    "Run queue": "run_queue_cores",
}


@dataclass(frozen=True)
class Phase:
    name: str
    # The roles whose usage is shown. The first is that of the machines in `end_times`.
    roles: list[str]
    start_time: float
    end_times: dict[str, float]

    def find_end_time(self, share: float) -> float:
        """Returns the Unix time at which `share` of the machines had finished."""
        return sorted(self.end_times.values())[math.ceil(share * len(self.end_times)) - 1]


def find_line_times(directory: Path, role: str, pattern: str) -> dict[str, float]:
    """Returns the time of the first line with `pattern` in each machine's log of `role`."""
    paths = directory.glob(f"*/{role}.log")
    matches = {path: re.search(rf"^(\d\S+) .*{pattern}", path.read_text(), re.M) for path in paths}
    return {path.parent.name: float(match[1]) for path, match in matches.items() if match}


def list_phases(directory: Path) -> list[Phase]:
    """Lists the phases that any machine has finished."""

    def find_start_time(role: str, pattern: str) -> float:
        return min(find_line_times(directory, role, pattern).values(), default=math.inf)

    start_time = find_start_time("preload", "started")
    phases = [
        Phase("preload", ["preload"], start_time, find_line_times(directory, "preload", "exit"))
    ]
    logs = "".join(path.read_text() for path in directory.glob("*/load.log"))
    poll_time = find_start_time("load", "waiting for the cluster")
    delays_s = re.findall(r"(\S+) was healthy after (\S+) s", logs)
    end_times = {host: poll_time + float(delay_s) for host, delay_s in delays_s}
    phases.append(
        Phase("start", ["satellites"], find_start_time("satellites", "started"), end_times)
    )
    start_patterns = ["warming up", "measuring", "finished: load", "finished: read-back"]
    for name, pattern in zip(GENERATOR_PHASES, start_patterns, strict=True):
        end_times = find_line_times(directory, "load", f"finished: {name}")
        phases.append(
            Phase(name, ["load", "satellites"], find_start_time("load", pattern), end_times)
        )
    return [phase for phase in phases if phase.end_times]


def compute_shares(path: Path, start_time: float, end_time: float) -> list[float] | None:
    """Returns the percentages of SHARES and of the disk's busy time, from the samples in `path`."""
    margin_s = usage.SAMPLE_INTERVAL_S
    samples = [
        it for it in usage.load_samples(path) if start_time <= it.time <= end_time + margin_s
    ]
    rates = usage.list_rates(samples)
    if not rates:
        return None
    means = {name: fmean(rate[name] for rate in rates) for name in rates[0]}
    busy_cores = means["user_cores"] + means["kernel_cores"]
    own_cores = sum(means[name] for name in usage.THREAD_COUNTERS if name != "run_queue_cores")
    means["other_cores"] = max(0, busy_cores - own_cores)
    core_count = own_cores + sum(means[f"{it}_cores"] for it in ("other", "steal", "idle"))
    return [100 * means[name] / core_count for name in SHARES.values()] + [
        means["disk_busy_percent"]
    ]


def list_share_rows(directory: Path, phase: Phase, last_machine: str) -> list[list[str]]:
    """The mean of all machines is that up to the 90%, and the last machine's is that to its end."""
    rows = []
    selections = [(f"all ({role})", f"*/{role}.usage", 0.9) for role in phase.roles]
    selections.append((last_machine, f"{last_machine}/{phase.roles[0]}.usage", 1))
    for name, pattern, share in selections:
        interval = (phase.start_time, phase.find_end_time(share))
        shares = [it for path in directory.glob(pattern) if (it := compute_shares(path, *interval))]
        if shares:
            rows.append([name, *(f"{fmean(column):.0f}" for column in zip(*shares, strict=True))])
    return rows


def list_phase_rows(directory: Path) -> list[list[str]]:
    """`directory` has each machine's output directory."""
    rows = [
        ["Phase", "Half; 90%; last, s", "Machines", *(f"{it}, %" for it in [*SHARES, "Disk busy"])]
    ]
    for phase in list_phases(directory):
        times_s = [f"{phase.find_end_time(it) - phase.start_time:.0f}" for it in (0.5, 0.9, 1)]
        heading = [f"{phase.name} ({len(phase.end_times)} finished)", "; ".join(times_s)]
        last_machine = max(phase.end_times, key=phase.end_times.__getitem__)
        for row in list_share_rows(directory, phase, last_machine) or [[""] * (len(rows[0]) - 2)]:
            rows.append(heading + row)
            heading = ["", ""]
    return rows
