"""A CPU profile of a whole machine, in cores by thread, by module and by symbol."""

import re
import subprocess
import time
from collections import Counter
from pathlib import Path

FREQUENCY_HZ = 299
ROW_COUNTS = {"threads": 20, "modules": 40, "symbols": 80}


def record_profile(data_path: Path, duration_s: float) -> str:
    """Uses the CPU clock, because virtual machines often have no performance counters."""
    heading = f"# {duration_s} s from {time.time():.0f}\n"
    command = ["perf", "record", "--all-cpus", "--quiet", "--no-buildid", "--event=cpu-clock"]
    command += [f"--freq={FREQUENCY_HZ}", f"--output={data_path}", "sleep", str(duration_s)]
    subprocess.run(command, check=True)
    command = ["perf", "report", "--stdio", "--quiet", "--sort=comm,symbol", "--show-nr-samples"]
    command += ["--field-separator=\t", f"--input={data_path}"]
    report = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    data_path.unlink()
    lines = []
    for title, counts in count_samples(report).items():
        lines.append(f"## {title}\n")
        for name, count in counts.most_common(ROW_COUNTS[title]):
            lines.append(f"{count / FREQUENCY_HZ / duration_s:6.3f} {name}\n")
    return heading + "".join(lines)


def count_samples(report: str) -> dict[str, Counter[str]]:
    counts = {title: Counter[str]() for title in ROW_COUNTS}
    for line in filter(None, report.splitlines()):
        _, count, thread, symbol = (field.strip() for field in line.split("\t")[:4])
        is_kernel, symbol = symbol.startswith("[k]"), symbol[4:]
        thread = re.sub(r"[-/:\d]+$", "", thread) + (" (kernel)" if is_kernel else "")
        counts["threads"][thread] += int(count)
        if not thread.startswith("swapper"):
            module = re.search(r"\w+::\w+", symbol)
            other = "kernel" if is_kernel else "C libraries and other programs"
            counts["modules"][module[0] if module else other] += int(count)
            counts["symbols"][symbol[:120]] += int(count)
    return counts
