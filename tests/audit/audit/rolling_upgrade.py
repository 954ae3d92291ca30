"""Upgrades four hosts in turn under load and faults, returns one, and finalizes the upgrade."""

import argparse
import gc
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from .__main__ import DEFAULT_BINARY, check_history, report_violations
from .checks.feeds import FEED_LAG_LIMIT_S
from .cluster import HEALTH_TIMEOUT_S, Cluster, format_target
from .history import RETRY_STATUSES, Call, History
from .recorder import wait_until
from .releases import build_previous_release, build_ungated_release
from .workload import Workload

HOSTS = [f"127.0.0.{index}" for index in range(1, 5)]
STEP_DURATION_S = 4
"""How long users are served by each mix of releases."""
OUTAGE_DURATION_S = 2
"""How long after a host's stop an attempt can still be lost on one of its satellites."""
UNDECODABLE_TEXT = "malformed frame"


class HostCluster(Cluster):
    """Each host has its own launcher and data directory. Commands use `binary`."""

    def start_satellites(self) -> None:
        self.outage_starts: list[float] = []
        options = f"--profile={self.profile_path}", f"--base-port={self.base_port}"
        self.require_success(
            "init", f"--hosts={','.join(HOSTS)}", *options, f"--output={self.data_directory}"
        )
        for host in HOSTS:
            self.spawn_process(host, self.binary, *self.list_host_arguments(host))
        self.wait_until_healthy()

    def list_host_arguments(self, host: str) -> list[str]:
        profile, directory = self.data_directory / "cluster.toml", self.get_host_directory(host)
        return [
            "up",
            "--no-terminal",
            f"--profile={profile}",
            f"--host={host}",
            f"--data-dir={directory}",
        ]

    def get_host_directory(self, host: str) -> Path:
        return self.data_directory.with_name(host)

    def stop_host(self, host: str) -> None:
        self.require_success("drain", f"--host={host}")
        self.outage_starts.append(time.monotonic())
        with self.processes.pop(host) as process:
            process.terminate()

    def start_host(self, host: str, binary: Path) -> None:
        self.spawn_process(host, binary, *self.list_host_arguments(host))

    def restart_host(self, host: str, binary: Path) -> None:
        self.stop_host(host)
        self.start_host(host, binary)
        self.wait_until_healthy()
        time.sleep(STEP_DURATION_S)
        print(self.run_command("upgrade", "status").stdout.replace("\n", " "), flush=True)


class Upgrade:
    """The operator's steps. It records the times of its faults, which alone may cause errors."""

    def __init__(self, cluster: HostCluster, next_binary: Path):
        self.cluster, self.binary, self.next_binary = cluster, cluster.binary, next_binary
        self.fault_times: list[tuple[float, float]] = []
        self.violations: list[str] = []

    def run_steps(self) -> None:
        cluster = self.cluster
        for host in HOSTS[:2]:
            cluster.restart_host(host, self.next_binary)
        self.inject_fault("power-loss", format_target("Lagos"))
        self.inject_fault("pause", format_target("Lima"))
        cluster.binary = self.next_binary
        self.expect_refusal(cluster.run_command("upgrade", "finalize"), f"{HOSTS[3]} run release")
        for host in HOSTS[2:]:
            cluster.restart_host(host, self.next_binary)
        cluster.restart_host(HOSTS[0], self.binary)
        cluster.restart_host(HOSTS[0], self.next_binary)
        cluster.stop_host(HOSTS[1])
        self.expect_refusal(cluster.run_command("upgrade", "finalize"), "do not answer")
        cluster.start_host(HOSTS[1], self.next_binary)
        cluster.wait_until_healthy()
        cluster.require_success("upgrade", "finalize")
        self.inject_fault("power-loss", format_target("Lagos"))
        cluster.stop_host(HOSTS[0])
        command = [str(self.binary), *cluster.list_host_arguments(HOSTS[0])]
        result = subprocess.run(command, capture_output=True, text=True, timeout=HEALTH_TIMEOUT_S)
        self.expect_refusal(result, "zimra upgrade finalize")
        cluster.start_host(HOSTS[0], self.next_binary)
        cluster.wait_until_healthy()

    def inject_fault(self, *arguments: str) -> None:
        start_s = time.monotonic()
        self.cluster.require_success("fault", *arguments, "--duration-ms=2000")
        self.cluster.wait_until_healthy()
        self.fault_times.append((start_s, time.monotonic()))

    def expect_refusal(self, result: subprocess.CompletedProcess[str], expected: str) -> None:
        if result.returncode != 1 or expected not in result.stderr:
            self.violations.append(f"expected a refusal with {expected!r}: {result}")

    def is_outcome_undecidable(self, history: History, call: Call) -> bool:
        """Whether a stop may have lost an attempt of a write with a revoked token.

        Its other attempts get 401, which says nothing of the lost one. The repeat must get 401.
        """
        revocations = history.list_successes("revoke_session")
        return (
            call.body.get("code") == "outcome_unknown"
            and any(
                it.arguments["session_id"] == call.session_id and it.end_s < call.start_s
                for it in revocations
            )
            and any(
                start <= call.end_s and call.start_s <= start + OUTAGE_DURATION_S
                for start in self.cluster.outage_starts
            )
            and any(it.key == call.key and it.status == 401 for it in history.calls)
        )

    def list_violations(self, history: History) -> list[str]:
        errors = [
            f"{call} failed without a fault"
            for call in history.calls
            if call.status in RETRY_STATUSES
            and not any(
                call.start_s <= end and start <= call.end_s for start, end in self.fault_times
            )
            and not self.is_outcome_undecidable(history, call)
        ]
        lines = [it for it in history.log.splitlines() if UNDECODABLE_TEXT in it]
        return [*self.violations, *lines, *errors]


def check_upgrade(cluster: HostCluster, next_binary: Path) -> int:
    """Returns the exit code."""
    history, upgrade = History(), Upgrade(cluster, next_binary)
    cluster.start_satellites()
    cluster.start_terminals()
    workload = Workload(history, cluster.terminal_ports)
    # Only the first sign-ups of a cell may need a retry.
    upgrade.fault_times.append((0, time.monotonic()))
    workload.run_users(upgrade.run_steps)
    cluster.start_terminals()
    upgrade.fault_times.append((time.monotonic(), float("inf")))
    workload.read_final_state(FEED_LAG_LIMIT_S)
    history.log = cluster.read_log()
    exit_code = check_history(history)
    return (
        1 if report_violations("rolling upgrade", upgrade.list_violations(history)) else exit_code
    )


def check_ignored_gate(cluster: HostCluster, next_binary: Path) -> None:
    """Fails unless a release that logs its new command too early causes a violation."""
    cluster.start_satellites()
    cluster.start_terminals()
    Workload(History(), cluster.terminal_ports)
    cluster.stop_host(HOSTS[0])
    cluster.start_host(HOSTS[0], next_binary)
    upgrade = Upgrade(cluster, next_binary)
    wait_until(lambda: upgrade.list_violations(History(log=cluster.read_log())), "a violation")
    print("a release that ignores the gate is detected")


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/audit/rolling-upgrade", description=__doc__)
    parser.add_argument("--binary", type=Path, help="the earlier release (built from its commit)")
    parser.add_argument("--next-binary", type=Path, help="the later one (that of `cargo build`)")
    parser.add_argument("--base-port", type=int, default=15200, help="first of 104 ports (15200)")
    arguments = parser.parse_args()
    binary = arguments.binary or build_previous_release()
    gc.disable()
    directory = Path(tempfile.mkdtemp(prefix="zimra-upgrade-"))
    print(f"output in {directory}, which is kept after a failure", flush=True)
    with closing(HostCluster(binary, directory / "gated", arguments.base_port)) as cluster:
        if exit_code := check_upgrade(cluster, arguments.next_binary or DEFAULT_BINARY):
            return exit_code
    if not arguments.next_binary:
        with closing(HostCluster(binary, directory / "ungated", arguments.base_port)) as cluster:
            check_ignored_gate(cluster, build_ungated_release())
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
