"""Tables of the phases, and of what each machine used during the measurement."""

import re
from pathlib import Path
from statistics import fmean

import usage
from phases import list_phase_rows

# A maximum is the highest mean of this many consecutive samples.
WINDOW_SAMPLE_COUNT = 5


def find_measurement(directory: Path) -> tuple[float, float]:
    """Returns the Unix times between which a generator under `directory` measured."""
    for path in sorted(directory.glob("*/load.log")):
        stages = re.findall(r"^(\S+) .* s: (?:measuring|reading every)", path.read_text(), re.M)
        if stages:
            return float(stages[0]), float(stages[1] if len(stages) > 1 else "inf")
    raise ValueError(f"no load.log under {directory} has reached its measurement")


def format_cell(values: list[float]) -> str:
    starts = range(max(1, len(values) - WINDOW_SAMPLE_COUNT + 1))
    maximum = max(fmean(values[start : start + WINDOW_SAMPLE_COUNT]) for start in starts)
    return f"{fmean(values):.1f}; {maximum:.1f}"


def format_summary(directory: Path) -> str:
    """`directory` has each machine's output directory."""
    return (
        f"{format_table(list_phase_rows(directory))}\n{format_table(list_machine_rows(directory))}"
    )


def list_machine_rows(directory: Path) -> list[list[str]]:
    start_time, end_time = find_measurement(directory)
    rows = [["Mean; maximum"]]
    paths = sorted(directory.glob("*/*.usage"), key=lambda it: (it.stem, len(str(it)), it))
    for path in paths:
        samples = [it for it in usage.load_samples(path) if start_time <= it.time <= end_time]
        if rates := usage.list_rates(samples):
            rows[0][1:] = rates[0]
            cells = [format_cell([rate[name] for rate in rates]) for name in rates[0]]
            rows.append([f"{path.parent.name} ({path.stem})", *cells])
    return rows


def format_table(rows: list[list[str]]) -> str:
    rows = [rows[0], ["---"] * len(rows[0]), *rows[1:]]
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)
