"""The steps of a run on one machine. None of them contacts another machine's shell."""

import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import usage
from plan import PROGRAM_DIRECTORY, Plan
from profiles import record_profile

POLL_INTERVAL_S = 0.2
STOP_TIMEOUT_S = 30
USAGE_SAMPLE_COUNT = 4
ROLES = ("satellites", "load")
# For each fault: the arguments of `zimra fault`, and its keys in the file of `--host-faults`.
FAULTS: dict[str, tuple[list[str], dict[str, object]]] = {
    "power_loss": (["power-loss"], {"kind": "power_loss"}),
    "partition": (["cutoff"], {"kind": "cutoff"}),
    "cpu_throttle": (
        ["cpu-throttle", "--stopped-percent=50"],
        {"kind": "cpu_throttle", "stopped_percent": 50},
    ),
}


class Machine:
    """Each public method is one step."""

    def __init__(self, name: str, work_directory: Path, output_directory: Path) -> None:
        self.name = name
        self.bundle = PROGRAM_DIRECTORY.parent
        self.plan = Plan.load(self.bundle)
        if name not in self.plan.list_machines():
            raise ValueError(f"--machine is {name}, which is not in {self.bundle}/plan.json")
        self.work_directory = work_directory.resolve()
        self.output_directory = output_directory.resolve()
        self.cluster = self.work_directory / "cluster"
        self.faults_path = self.output_directory / "host-faults.jsonl"
        self.output_directory.mkdir(parents=True, exist_ok=True)

    def prepare_data(self) -> None:
        """Copies the cluster's configuration, and preloads this machine if it is a host."""
        shutil.copytree(self.bundle / "cluster", self.cluster)
        # A host must find its configuration after a real power loss.
        os.sync()
        if self.name in self.plan.hosts:
            if self._start_supervisor("preload").wait():
                log = self._get_path("preload", "log").read_text()
                raise RuntimeError(f"the preload of {self.name} failed:\n{log}")
            print(f"preloaded {self.plan.start_time - time.time():.0f} s before the start time")

    def start_processes(self) -> None:
        """Starts this machine's satellites or generators. It also restarts a host."""
        time.sleep(max(0, self.plan.start_time - time.time()))
        for role, names in zip(ROLES, (self.plan.hosts, self.plan.generators), strict=True):
            if self.name in names:
                self._start_supervisor(role)

    def supervise_role(self, role: str) -> None:
        """Runs the program of `role`, timestamps its output and samples its usage."""
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
        command = self._build_role_command(role)
        print(f"{time.time():.3f} started", flush=True)
        child = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        signal.signal(signal.SIGTERM, lambda *_: child.terminate())

        def copy_output() -> None:
            for line in child.stdout or ():
                print(f"{time.time():.3f} {line.decode(errors='replace')}", end="", flush=True)

        thread = threading.Thread(target=copy_output)
        thread.start()
        sampler = usage.Sampler(child.pid, self.work_directory)
        while child.poll() is None:
            sampler.append_sample(self._get_path(role, "usage"))
            time.sleep(usage.SAMPLE_INTERVAL_S)
        thread.join()
        print(f"{time.time():.3f} exit code {child.returncode}")
        sys.exit(child.returncode != 0)

    def wait_for_measurement(self) -> None:
        """Prints the Unix time at which the warm-up ended."""
        match = self._wait_for_line(r"(\S+) (?: *\S+ s: measuring|(exit code .*))")
        if match[2]:
            raise RuntimeError(f"the load ended before its measurement, with {match[2]}")
        print(match[1])

    def wait_for_result(self) -> None:
        """Prints the exit code of `zimra-bench run`."""
        print(self._wait_for_line(r"\S+ exit code (\S+)")[1])

    def print_usage(self) -> None:
        """Prints what this machine has used in the last seconds."""
        role = "satellites" if self.name in self.plan.hosts else "load"
        samples = usage.load_samples(self._get_path(role, "usage"))[-USAGE_SAMPLE_COUNT:]
        rates = usage.compute_rates(samples[0], samples[-1])
        print(json.dumps({name: round(value, 2) for name, value in rates.items()}))

    def profile_machine(self, duration_s: float) -> None:
        """Profiles all processes of this machine, and writes the result to profile.txt."""
        text = record_profile(self.work_directory / "perf.data", duration_s)
        with (self.output_directory / "profile.txt").open("a") as file:
            file.write(text)

    def inject_fault(self, name: str, duration_s: float) -> None:
        """Emulates a fault of this host, and prints the Unix time of its start."""
        command = [str(self.bundle / "zimra"), "fault", *FAULTS[name][0], "--host", self.name]
        command += ["--duration-ms", str(round(duration_s * 1000)), "--data-dir", str(self.cluster)]
        print(time.time())
        subprocess.run(command, check=True, stdout=sys.stderr)

    def record_fault(self, name: str, host: str, start_time: float, duration_s: float) -> None:
        """Tells the report about a fault. It runs on the first generator."""
        fault = {
            "name": f"host_{name}",
            "hosts": [host],
            "start_unix_ms": round(start_time * 1000),
            "end_unix_ms": round((start_time + duration_s) * 1000),
        }
        with self.faults_path.open("a") as file:
            print(json.dumps(fault | FAULTS[name][1]), file=file)

    def stop_processes(self) -> None:
        """Ends this machine's programs, and deletes its data except its histories."""
        for role in ("preload", *ROLES):
            with suppress(FileNotFoundError, ProcessLookupError):
                stop_supervisor(int(self._get_path(role, "pid").read_text()))
        shutil.rmtree(self.cluster, ignore_errors=True)
        for path in self.work_directory.glob("zimra-run-*.history"):
            print(f"{self.name} keeps its histories in {path}")

    def _start_supervisor(self, role: str) -> subprocess.Popen[bytes]:
        command = [sys.executable, str(PROGRAM_DIRECTORY), "step", "--machine", self.name]
        command += ["--work-directory", str(self.work_directory)]
        command += ["--output-directory", str(self.output_directory), "supervise", role]
        with self._get_path(role, "log").open("a") as log:
            supervisor = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        self._get_path(role, "pid").write_text(str(supervisor.pid))
        return supervisor

    def _get_path(self, role: str, extension: str) -> Path:
        return self.output_directory / f"{role}.{extension}"

    def _build_bench_command(self, subcommand: str, *options: str | Path) -> list[str]:
        arguments = self.plan.list_scenario_arguments(self.bundle)
        return [str(self.bundle / "zimra-bench"), subcommand, *arguments, *map(str, options)]

    def _build_role_command(self, role: str) -> list[str]:
        if role == "preload":
            options = ["--host", self.name, "--start-time", str(self.plan.start_time)]
            return self._build_bench_command("preload", "--data-dir", self.cluster, *options)
        if role == "satellites":
            options = ["--data-dir", str(self.cluster), "--host", self.name, "--no-terminal"]
            return [str(self.bundle / "zimra"), "up", *options]
        self.faults_path.touch()
        addresses = [f"{name}:{self.plan.parts_port}" for name in self.plan.generators]
        return self._build_bench_command(
            "run",
            f"--join={self.cluster}",
            f"--parts={','.join(addresses)}",
            f"--part={self.plan.generators.index(self.name)}",
            f"--host-faults={self.faults_path}",
            f"--temp-dir={self.work_directory}",
            f"--report={self.output_directory / 'report.json'}",
        )

    def _wait_for_line(self, pattern: str) -> re.Match[str]:
        pid = int(self._get_path("load", "pid").read_text())
        while True:
            was_running = is_supervisor(pid)
            text = self._get_path("load", "log").read_text()
            if match := re.search(f"^{pattern}$", text, re.MULTILINE):
                return match
            if not was_running:
                raise RuntimeError(f"the load's supervisor on {self.name} has ended:\n{text}")
            time.sleep(POLL_INTERVAL_S)


def is_supervisor(pid: int) -> bool:
    """Excludes a zombie, and another program that has got the id."""
    try:
        return b"supervise" in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
    except OSError:
        return False


def stop_supervisor(pid: int) -> None:
    if is_supervisor(pid):
        os.kill(pid, signal.SIGTERM)
    deadline = time.monotonic() + STOP_TIMEOUT_S
    while is_supervisor(pid):
        if time.monotonic() > deadline:
            os.killpg(pid, signal.SIGKILL)
        time.sleep(POLL_INTERVAL_S)
