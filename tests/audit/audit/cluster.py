"""Runs a cluster and its terminals through the `zimra` command."""

import fcntl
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
IDLE_TERMINAL_COUNT = 32


def format_target(name: str) -> str:
    """Returns the option that selects the cell of the location `name`."""
    latitude, longitude = LOCATIONS[name]
    return f"--at={latitude},{longitude}"


def list_terminal_arguments(location_name: str, port: int) -> list[str]:
    latitude, longitude = LOCATIONS[location_name]
    location_options = f"--latitude={latitude}", f"--longitude={longitude}"
    return ["terminal", *location_options, f"--http=127.0.0.1:{port}"]


class Cluster:
    def __init__(
        self, binary: Path, output_directory: Path, base_port: int, profile: str = PROFILE
    ):
        output_directory.mkdir()
        self.binary, self.base_port = binary, base_port
        self.data_directory = output_directory / "data"
        self.terminal_ports = [base_port + 100 + index for index in range(len(LOCATIONS))]
        first_idle_port = self.terminal_ports[-1] + 1
        self.idle_terminal_ports = range(first_idle_port, first_idle_port + IDLE_TERMINAL_COUNT)
        self.push_port = base_port + 99
        self.log_path = output_directory / "zimra.log"
        self.profile_path = output_directory / "profile.toml"
        self.profile_path.write_text(profile)
        self.environment = os.environ | {"ZIMRA_DATA_DIR": str(self.data_directory)}
        self.environment.setdefault("ZIMRA_LOG", "warn,zimra=debug")
        self.processes: dict[str, subprocess.Popen[str]] = {}

    def enable_push(self) -> None:
        """Permits a push service at `push_port`. It must precede the first start."""
        origins = f'origins = ["http://127.0.0.1:{self.push_port}"]'
        with self.profile_path.open("a") as profile:
            profile.write(f'[push]\n{origins}\ncontact = "mailto:operator@example.org"\n')

    def start_satellites(self) -> None:
        """A restart uses the data directory's own configuration."""
        options = [f"--profile={self.profile_path}", f"--base-port={self.base_port}"]
        options = [] if self.data_directory.exists() else options
        self.start_process("launcher", self.binary, "up", "--no-terminal", *options)

    def start_terminals(self) -> None:
        for name in LOCATIONS:
            self.start_terminal(name, self.binary)

    def start_terminal(self, name: str, binary: Path) -> int:
        """Starts or replaces the terminal at the location `name`, and returns its port."""
        if name in self.processes:
            self.kill_process(name)
        port = self.terminal_ports[[*LOCATIONS].index(name)]
        arguments = list_terminal_arguments(name, port)
        # Versions up to 0.3.0 always return receipts.
        if "--receipts" in subprocess.check_output([binary, "terminal", "--help"], text=True):
            arguments.append("--receipts")
        self.start_process(name, binary, *arguments)
        return port

    def start_idle_terminals(self) -> None:
        """They reconnect together, so Lagos's next holder starts its threads for terminals."""
        for index, port in enumerate(self.idle_terminal_ports):
            arguments = list_terminal_arguments("Lagos", port)
            self.start_process(f"idle terminal {index}", self.binary, *arguments)

    def start_process(self, name: str, binary: Path, *arguments: str) -> None:
        process = self.spawn_process(name, binary, *arguments)
        if not any(line.startswith("ready") for line in process.stdout or []):
            raise RuntimeError(f"{name} exited before it was ready; see {self.log_path}")

    def spawn_process(self, name: str, binary: Path, *arguments: str) -> subprocess.Popen[str]:
        with self.log_path.open("a") as log:
            self.processes[name] = subprocess.Popen(
                [binary, *arguments],
                env=self.environment,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
                process_group=0,
            )
        return self.processes[name]

    def kill_process(self, name: str) -> None:
        with self.processes.pop(name) as process:
            os.killpg(process.pid, signal.SIGKILL)

    def kill_satellites(self) -> None:
        """Returns once every satellite has released the lock on its directory."""
        self.kill_process("launcher")
        for directory in self.data_directory.glob("satellites/*/"):
            descriptor = os.open(directory, os.O_RDONLY)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            os.close(descriptor)

    def close(self) -> None:
        for name in list(self.processes):
            self.kill_process(name)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.binary), *arguments]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True)

    def require_success(self, *arguments: str) -> None:
        if (result := self.run_command(*arguments)).returncode != 0:
            raise RuntimeError(f"zimra {' '.join(arguments)} failed: {result.stderr}")

    def kill_satellite(self, satellite_id: int, duration_s: int = 3600) -> None:
        options = f"--satellite={satellite_id}", f"--duration-ms={1000 * duration_s}"
        self.require_success("fault", "kill", *options)

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def get_status(self, *options: str) -> Json:
        status: Json = json.loads(self.run_command("status", "--json", *options).stdout)
        return status

    def wait_until_healthy(self) -> None:
        result = self.run_command("status", "--wait-healthy", str(HEALTH_TIMEOUT_S))
        if result.returncode != 0:
            raise TimeoutError(f"unhealthy after {HEALTH_TIMEOUT_S} s:\n{result.stdout}")
