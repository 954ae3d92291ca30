"""Runs a benchmark scenario on several machines. See "Several machines" in docs/benchmarks.md."""

import inspect
import subprocess
import sys
from argparse import ArgumentParser, ArgumentTypeError, Namespace
from collections.abc import Callable
from pathlib import Path

from driver import Driver, Fault
from plan import create_bundle
from steps import FAULTS, Machine
from summary import format_summary

STEPS: dict[str, Callable[..., None]] = {
    "prepare": Machine.prepare_data,
    "start": Machine.start_processes,
    "wait-for-measurement": Machine.wait_for_measurement,
    "usage": Machine.print_usage,
    "profile": Machine.profile_machine,
    "inject-fault": Machine.inject_fault,
    "record-fault": Machine.record_fault,
    "wait-for-result": Machine.wait_for_result,
    "stop": Machine.stop_processes,
    "supervise": Machine.supervise_role,
}


def parse_names(text: str) -> list[str]:
    names = [name.strip() for name in text.split(",") if name.strip()]
    if not names or len(set(names)) < len(names):
        raise ArgumentTypeError(f"expected one or more distinct names, but got {text!r}")
    return names


def parse_fault(text: str) -> Fault:
    name, *times = text.split(":")
    if name not in FAULTS or len(times) != 2:
        raise ArgumentTypeError(f"expected {'|'.join(FAULTS)}:AT_S:DURATION_S, but got {text!r}")
    return Fault(name, *map(float, times))


def add_plan_arguments(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("scenario", type=Path, help="it may extend only files in its own directory")
    add("--hosts", type=parse_names, required=True, help="the satellites' machines, as A,B,C")
    add("--generators", type=parse_names, required=True, help="the load's machines")
    add("--output-directory", type=Path, required=True)
    add("--binaries", type=Path, default="target/release", help="has zimra and zimra-bench")
    add("--set", dest="overrides", action="append", default=[], metavar="KEY=VALUE")
    add("--parts-port", type=int, default=9000, help="the generators' port; default 9000")
    add("--start-delay-s", type=int, default=60, help="the time for copying and preloading")


def add_step_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--machine", required=True, help="its name in --hosts or --generators")
    parser.add_argument("--work-directory", type=Path, required=True, help="the measured disk")
    parser.add_argument("--output-directory", type=Path, required=True)
    steps = parser.add_subparsers(dest="step", required=True, metavar="STEP")
    for name, method in STEPS.items():
        step = steps.add_parser(name, help=method.__doc__)
        for parameter in list_parameters(method):
            choices = FAULTS if parameter.name == "name" else None
            step.add_argument(parameter.name, type=parameter.annotation, choices=choices)


def list_parameters(method: Callable[..., None]) -> list[inspect.Parameter]:
    return list(inspect.signature(method).parameters.values())[1:]


def parse_arguments() -> Namespace:
    parser = ArgumentParser(prog="multi_host", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="do a whole run")
    add_plan_arguments(run)
    add = run.add_argument
    add("--remote", default="ssh {machine}", help="runs its further argument in a machine's shell")
    add("--remote-directory", type=Path, required=True, help="gets a directory for each machine")
    add("--fault", type=parse_fault, action="append", default=[], metavar="NAME:AT_S:DURATION_S")
    add("--profile-at-s", type=float, help="when to profile the busiest host, with perf")
    add_plan_arguments(commands.add_parser("bundle", help="create only the bundle"))
    add_step_arguments(commands.add_parser("step", help="do one step, from a machine's bundle"))
    summarize = commands.add_parser("summarize", help="print what the machines used")
    summarize.add_argument("directory", type=Path, help="has each machine's output directory")
    arguments = parser.parse_args()
    if arguments.command == "run" and len(arguments.fault) > len(arguments.hosts):
        parser.error("each --fault needs a host of its own")
    return arguments


def run_command(arguments: Namespace) -> int:
    match arguments.command:
        case "run":
            return Driver(arguments).run_scenario(arguments.fault, arguments.profile_at_s)
        case "bundle":
            create_bundle(arguments.output_directory, arguments)
        case "step":
            method = STEPS[arguments.step]
            values = [getattr(arguments, parameter.name) for parameter in list_parameters(method)]
            directories = (arguments.work_directory, arguments.output_directory)
            method(Machine(arguments.machine, *directories), *values)
        case "summarize":
            print(format_summary(arguments.directory), end="")
    return 0


if __name__ == "__main__":
    try:
        sys.exit(run_command(parse_arguments()))
    except (OSError, RuntimeError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
