"""Does a whole run, by calling the steps of each machine through a remote shell."""

import json
import re
import shlex
import subprocess
import sys
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from plan import PROGRAM_DIRECTORY, create_bundle
from summary import format_summary

PROFILE_DURATION_S = 5


@dataclass(frozen=True)
class Fault:
    name: str
    # From the end of the warm-up.
    at_s: float
    duration_s: float


class Driver:
    def __init__(self, arguments: Namespace) -> None:
        self.remote: list[str] = shlex.split(arguments.remote)
        self.remote_directory: Path = arguments.remote_directory
        self.output_directory: Path = arguments.output_directory
        self.plan = create_bundle(self.output_directory / "bundle", arguments)
        self.reporter = self.plan.generators[0]

    def run_scenario(self, faults: list[Fault], profile_at_s: float | None) -> int:
        """Returns the exit code of `zimra-bench run`."""
        self.map_machines(self.upload_bundle)
        try:
            self.map_machines(lambda machine: self.run_step(machine, "prepare"))
            self.map_machines(lambda machine: self.run_step(machine, "start"))
            self.run_step(self.reporter, "wait-for-measurement")
            self.run_events(faults, profile_at_s)
            exit_code = int(self.run_step(self.reporter, "wait-for-result"))
        finally:
            self.map_machines(self.collect_results)
            with suppress(FileNotFoundError):
                log = (self.output_directory / self.reporter / "load.log").read_text()
                print(re.sub(r"^\S+ ", "", log, flags=re.MULTILINE))
        summary = format_summary(self.output_directory)
        (self.output_directory / "machines.md").write_text(summary)
        print(summary)
        return exit_code

    def run_events(self, faults: list[Fault], profile_at_s: float | None) -> None:
        """Aims each fault at the busiest host that has had none."""
        start_time, hosts = time.monotonic(), list(self.plan.hosts)
        events: list[tuple[float, Fault | None]] = [(fault.at_s, fault) for fault in faults]
        events += [] if profile_at_s is None else [(profile_at_s, None)]
        for at_s, fault in sorted(events, key=lambda event: event[0]):
            time.sleep(max(0, start_time + at_s - time.monotonic()))
            host = self.find_busiest_host(hosts)
            print(f"{at_s} s: {fault.name if fault else 'profile'} on {host}", file=sys.stderr)
            if fault is None:
                # A machine that may not be profiled still gives a valid run.
                with suppress(subprocess.CalledProcessError):
                    self.run_step(host, "profile", PROFILE_DURATION_S)
                continue
            hosts.remove(host)
            fault_time = self.run_step(host, "inject-fault", fault.name, fault.duration_s)
            details = (fault.name, host, fault_time, fault.duration_s)
            self.run_step(self.reporter, "record-fault", *details)

    def find_busiest_host(self, hosts: list[str]) -> str:
        outputs = self.map_machines(lambda host: self.run_step(host, "usage"), hosts)
        cores = [json.loads(output)["process_cores"] for output in outputs]
        return hosts[cores.index(max(cores))]

    def upload_bundle(self, machine: str) -> str:
        parent, name = (shlex.quote(str(it)) for it in (self.remote_directory, machine))
        extract = f"mkdir -p {parent} && cd {parent} && mkdir {name} && tar -xC {name}"
        archive = shlex.join(["tar", "-cC", str(self.output_directory), "bundle"])
        return run_pipeline(archive, shlex.join(self.build_command(machine, extract)))

    def collect_results(self, machine: str) -> str:
        print(self.run_step(machine, "stop"), end="", file=sys.stderr)
        source, target = self.remote_directory / machine / "output", self.output_directory / machine
        target.mkdir()
        archive = self.build_command(machine, shlex.join(["tar", "-cC", str(source), "."]))
        return run_pipeline(shlex.join(archive), shlex.join(["tar", "-xC", str(target)]))

    def run_step(self, machine: str, *step: object) -> str:
        root = self.remote_directory / machine
        words = ["python3", root / "bundle" / PROGRAM_DIRECTORY.name, "step", "--machine", machine]
        words += ["--work-directory", root / "work", "--output-directory", root / "output", *step]
        command = self.build_command(machine, shlex.join(str(word).strip() for word in words))
        return subprocess.check_output(command, stdin=subprocess.DEVNULL, text=True)

    def build_command(self, machine: str, shell_command: str) -> list[str]:
        return [*(word.replace("{machine}", machine) for word in self.remote), shell_command]

    def map_machines(self, run: Callable[[str], str], names: list[str] | None = None) -> list[str]:
        """Waits for all machines, also if one fails."""
        names = names or self.plan.list_machines()
        with ThreadPoolExecutor(len(names)) as executor:
            futures = [executor.submit(run, name) for name in names]
        return [future.result() for future in futures]


def run_pipeline(producer: str, consumer: str) -> str:
    command = ["bash", "-o", "pipefail", "-c", f"{producer} | {consumer}"]
    return subprocess.check_output(command, stdin=subprocess.DEVNULL, text=True)
