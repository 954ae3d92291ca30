"""Audits a cluster under faults. Exits with 1 for a safety violation, or 3 for timing alone."""

import argparse
import gc
import shutil
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from .annotations import probe_annotations
from .checks import SAFETY_CHECKS, TIMING_CHECKS
from .checks.blocks import check_withheld_content, remove_block_effects
from .checks.feeds import FEED_LAG_LIMIT_S
from .cluster import Cluster
from .faults import inject_faults
from .files import probe_files
from .history import History
from .limits import probe_limits
from .moderation import probe_moderation
from .outage import OUTAGE_PROFILE, probe_outage
from .push import probe_push
from .recorder import Device
from .refusals import probe_refusals
from .repeats import probe_repeats
from .starvation import inject_starved_faults
from .upgrade import probe_upgrade
from .visibility import probe_visibility
from .workload import Workload

DEFAULT_BINARY = Path(__file__).resolve().parents[3] / "target/debug/zimra"
PRINTED_VIOLATION_COUNT = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/audit/run", description=__doc__)
    parser.add_argument("--duration", type=float, default=60, help="seconds of faults (60)")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY, help="the zimra command")
    parser.add_argument("--old-binary", type=Path, help="an earlier release to upgrade from")
    parser.add_argument("--base-port", type=int, default=15000, help="first of 136 ports (15000)")
    parser.add_argument(
        "--starve",
        type=int,
        metavar="COUNT",
        help="pause and cut off owners while all satellites share one core with COUNT busy loops",
    )
    parser.add_argument("--history", type=Path, help="check this file, and start no cluster")
    return parser.parse_args()


def record_history(cluster: Cluster, history: History, arguments: argparse.Namespace) -> list[str]:
    """Fills `history`, and returns the violations of the probes, whose calls are not part of it."""
    has_push = not arguments.old_binary
    if has_push:
        cluster.enable_push()
    cluster.start_satellites()
    cluster.start_terminals()
    workload, violations = Workload(history, cluster.terminal_ports), list[str]()
    if arguments.old_binary:
        workload.run_users(lambda: time.sleep(arguments.duration))
        violations += probe_upgrade(cluster, workload, arguments.binary)
    cluster.start_idle_terminals()
    workload.stop_event.clear()
    with ThreadPoolExecutor(16) as executor:
        moderation = executor.submit(probe_moderation, cluster, workload.stop_event)
        annotations = executor.submit(
            probe_annotations, cluster.terminal_ports, workload.stop_event
        )
        refusals = executor.submit(probe_refusals, cluster.terminal_ports, workload.stop_event)
        visibility = executor.submit(probe_visibility, cluster, workload.stop_event)
        ports = cluster.terminal_ports
        files = executor.submit(probe_files, ports, cluster.data_directory, workload.stop_event)
        push_arguments = ports, cluster.push_port, workload.stop_event
        push = executor.submit(probe_push, *push_arguments) if has_push else None
        # A cluster that an earlier release has started needs `upgrade finalize` for these promises.
        is_new = not arguments.old_binary
        repeats = executor.submit(probe_repeats, ports, workload.stop_event) if is_new else None
        users, duration_s = workload.users, arguments.duration
        if (loop_count := arguments.starve) is None:
            workload.run_users(lambda: inject_faults(cluster, history, users, duration_s))
        else:
            workload.run_users(
                lambda: inject_starved_faults(cluster, history, users, loop_count, duration_s)
            )
    violations += annotations.result() + refusals.result() + visibility.result() + files.result()
    violations += push.result() if push else []
    violations += repeats.result() if repeats else []
    violations += moderation.result()
    workload.read_final_state(FEED_LAG_LIMIT_S)
    if not cluster.get_status()["metrics"]["archive_queries_total"]:
        raise RuntimeError("no read reached the archive; raise --duration")
    return [*violations, *probe_limits(Device(History(), cluster.terminal_ports))]


def print_counts(history: History) -> None:
    receipts = [call.body["receipt"] for call in history.calls if "receipt" in call.body]
    leases = {(receipt["cell"], receipt["lease_number"]) for receipt in receipts}
    print(
        f"{len(history.calls)} requests, {len(history.events)} events, "
        f"{len(history.faults)} faults, {len(leases)} leases with writes"
    )
    print("operations:", dict(Counter(call.operation for call in history.calls).most_common()))
    results = Counter(call.body.get("code", call.status) for call in history.calls)
    print("results:", dict(results.most_common()))


def report_violations(name: str, violations: Iterable[str]) -> int:
    descriptions = list(violations)
    print(f"{name}: {len(descriptions)} violations")
    for description in descriptions[:PRINTED_VIOLATION_COUNT]:
        print("   ", description)
    return len(descriptions)


def check_history(history: History) -> int:
    """Prints the result of every check, and returns the exit code."""
    print_counts(history)
    block_count = report_violations(
        "safety check_withheld_content", check_withheld_content(history)
    )
    history = remove_block_effects(history)
    safety_count, timing_count = (
        sum(report_violations(f"{kind} {check.__name__}", check(history)) for check in checks)
        for kind, checks in (("safety", SAFETY_CHECKS), ("timing", TIMING_CHECKS))
    )
    return 1 if safety_count or block_count else 3 if timing_count else 0


def main() -> int:
    arguments = parse_arguments()
    # A collection scans the whole history and stops every client, which would count as latency.
    gc.disable()
    if arguments.history:
        return check_history(History.read_file(arguments.history))
    output_directory = Path(tempfile.mkdtemp(prefix="zimra-audit-"))
    print(f"output in {output_directory}, which is kept after a failure", flush=True)
    history = History()
    first_binary, base_port = arguments.old_binary or arguments.binary, arguments.base_port
    with closing(Cluster(first_binary, output_directory / "faults", base_port)) as cluster:
        try:
            probe_violations = record_history(cluster, history, arguments)
        finally:
            history.log = cluster.read_log()
            history.write_file(output_directory / "history.json")
    exit_code = check_history(history)
    if report_violations("safety probes", probe_violations):
        exit_code = 1
    cluster = Cluster(arguments.binary, output_directory / "outage", base_port, OUTAGE_PROFILE)
    with closing(cluster):
        if report_violations("safety probe_outage", probe_outage(cluster)):
            exit_code = 1
    if exit_code == 0:
        shutil.rmtree(output_directory)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
