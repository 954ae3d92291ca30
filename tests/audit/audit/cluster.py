"""Runs a cluster and its terminals through the `zimra` command."""

import json
import os
import signal
import subprocess
from pathlib import Path

from .history import Json

LOCATIONS = {
    "Lagos": (6.52, 3.38),
    "Dhaka": (23.81, 90.41),
    "Lima": (-12.05, -77.04),
    "Suva": (-18.14, 178.44),
}
# The `dev` profile, except that history reaches the archive within a short run.
PROFILE = "archive_tail_age_s = 3\n"
HEALTH_TIMEOUT_S = 90


class Cluster:
    def __init__(self, binary: Path, output_directory: Path, base_port: int):
        self.binary, self.base_port = binary, base_port
        self.terminal_ports = [base_port + 100 + index for index in range(len(LOCATIONS))]
        self.log_path = output_directory / "zimra.log"
        self.profile_path = output_directory / "profile.toml"
        self.environment = os.environ | {"ZIMRA_DATA_DIR": str(output_directory / "data")}
        self.environment.setdefault("ZIMRA_LOG", "warn,zimra=debug")
        self.processes: dict[str, subprocess.Popen[str]] = {}

    def start_satellites(self) -> None:
        self.profile_path.write_text(PROFILE)
        options = f"--profile={self.profile_path}", f"--base-port={self.base_port}"
        self.start_process("launcher", "up", "--no-terminal", *options)

    def start_terminals(self) -> None:
        for name, port in zip(LOCATIONS, self.terminal_ports, strict=True):
            latitude, longitude = LOCATIONS[name]
            options = f"--latitude={latitude}", f"--longitude={longitude}"
            self.start_process(name, "terminal", f"--http=127.0.0.1:{port}", *options)

    def start_process(self, name: str, *arguments: str) -> None:
        with self.log_path.open("a") as log:
            process = self.processes[name] = subprocess.Popen(
                [self.binary, *arguments],
                env=self.environment,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
                process_group=0,
            )
        if not any(line.startswith("ready") for line in process.stdout or []):
            raise RuntimeError(f"{name} exited before it was ready; see {self.log_path}")

    def kill_process(self, name: str) -> None:
        with self.processes.pop(name) as process:
            os.killpg(process.pid, signal.SIGKILL)

    def close(self) -> None:
        for name in list(self.processes):
            self.kill_process(name)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.binary), *arguments]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True)

    def get_status(self, *options: str) -> Json:
        status: Json = json.loads(self.run_command("status", "--json", *options).stdout)
        return status

    def wait_until_healthy(self) -> None:
        result = self.run_command("status", "--wait-healthy", str(HEALTH_TIMEOUT_S))
        if result.returncode != 0:
            raise TimeoutError(f"unhealthy after {HEALTH_TIMEOUT_S} s:\n{result.stdout}")
