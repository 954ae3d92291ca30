"""The bundle: one directory with everything that each machine of a run needs."""

import json
import shutil
import subprocess
import time
from argparse import Namespace
from dataclasses import asdict, dataclass
from pathlib import Path

PROGRAM_DIRECTORY = Path(__file__).resolve().parent


@dataclass(frozen=True)
class Plan:
    hosts: list[str]
    generators: list[str]
    scenario_name: str
    overrides: list[str]
    parts_port: int
    # The Unix time for which the hosts are preloaded, and at which they start.
    start_time: int

    @staticmethod
    def load(bundle: Path) -> "Plan":
        return Plan(**json.loads((bundle / "plan.json").read_text()))

    def list_scenario_arguments(self, bundle: Path) -> list[str]:
        options = [f"--set={override}" for override in self.overrides]
        return [str(bundle / "scenarios" / self.scenario_name), *options]

    def list_machines(self) -> list[str]:
        return list(dict.fromkeys(self.hosts + self.generators))


def create_bundle(bundle: Path, arguments: Namespace) -> Plan:
    """Creates a cluster in `bundle`, and copies the programs and scenarios there."""
    start_time = int(time.time()) + arguments.start_delay_s
    # With this epoch, every run sees the same positions of the satellites.
    overrides = [f"cluster.epoch_unix_ms={start_time * 1000}", *arguments.overrides]
    plan = Plan(
        hosts=arguments.hosts,
        generators=arguments.generators,
        scenario_name=arguments.scenario.name,
        overrides=overrides,
        parts_port=arguments.parts_port,
        start_time=start_time,
    )
    (bundle / "scenarios").mkdir(parents=True)
    for path in arguments.scenario.parent.glob("*.toml"):
        shutil.copy(path, bundle / "scenarios")
    for name in ("zimra", "zimra-bench"):
        shutil.copy(arguments.binaries / name, bundle)
    ignore = shutil.ignore_patterns("__pycache__")
    shutil.copytree(PROGRAM_DIRECTORY, bundle / PROGRAM_DIRECTORY.name, ignore=ignore)
    command = [str(bundle / "zimra-bench"), "init", *plan.list_scenario_arguments(bundle)]
    command += ["--hosts", ",".join(plan.hosts), "--output", str(bundle / "cluster")]
    subprocess.run(command, check=True)
    (bundle / "plan.json").write_text(json.dumps(asdict(plan), indent=2))
    return plan
