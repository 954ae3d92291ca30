"""Starts a cluster of several loopback hosts with its terminals, and injects faults into it."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

# Two neighbouring cells of Lagos, and one each in Dhaka, Lima, Jakarta and Nairobi.
HOMES = [(6.52, 3.38), (6.66, 3.3), (23.81, 90.41), (-12.05, -77.04), (-6.2, 106.85), (-1.29, 36.82)]
TERMINAL_LOCATIONS = [HOMES[0], HOMES[2], HOMES[3], HOMES[5]]
TERMINAL_PORT_OFFSET = 150

# P5 and availability are promised under each of these alone.
FAILOVER_FAULTS = [
    "kill",
    "pause",
    "power-loss",
    "cutoff",
    "cutoff --direction=inbound",
    "cutoff --direction=outbound",
    "full-disk",
    "link-cut",
    "failing-sync --store=log",
    "SIGKILL",
    "SIGSTOP",
    "host-kill",
    "host-pause",
    "host-power-loss",
    "host-cutoff",
    "host-drain",
]
# The cells may be slow until these end.
SLOWDOWN_FAULTS = [
    "slow-disk --sync-delay-ms=150",
    "slow-disk --sync-delay-ms=900",
    "link-throttle --bytes-per-second=30000",
    "clock-step --offset-ms=-4000",
    "clock-step --offset-ms=15000",
    "clock-step --offset-ms=172800000",
    "clock-step --offset-ms=-172800000",
    "cpu-throttle",
    "failing-sync --store=archive",
    "host-cutoff --direction=inbound",
    "host-cutoff --direction=outbound",
    "cpu-throttle --whole-host",
    "host-slow-disk --sync-delay-ms=300",
    "host-link-throttle --bytes-per-second=30000",
    "host-clock-step --offset-ms=7000",
]
TERMINAL_FAULTS = ["terminal-kill", "terminal-pause"]
# FM4 permits one of these at a time.
DISK_LOSS_FAULTS = [
    "empty-disk",
    "old-disk --age-ms=1500",
    "bit-flip --bit-count=24",
    "failing-read --store=log",
    "failing-read --store=archive",
]
# These run alone.
REPLACEMENT_FAULTS = ["host-empty-disks", "retire-and-admit"]
QUORUM_FAULTS = ["two-voters-SIGKILL", "two-voters-SIGSTOP", "two-voters-cutoff", "three-voters-power-loss"]
CLUSTER_FAULTS = ["cluster-kill", "cluster-power-loss", "cluster-pause"]
# About one of these starts every second, without waiting for a repair.
RAPID_FAULTS = ["kill", "pause", "SIGSTOP", "SIGKILL", "power-loss", "cutoff", "cutoff --direction=inbound", "cutoff --direction=outbound"]
STORAGE_FAULTS = [
    "power-loss",
    "power-loss",
    "host-power-loss",
    "cluster-power-loss",
    "two-voters-power-loss",
    "three-voters-power-loss",
    "failing-sync --store=log",
    "failing-sync --store=archive",
    "slow-disk --sync-delay-ms=400",
    "two-voters-slow-disk",
    "full-disk",
    "host-full-disk",
]


class SetupError(Exception):
    pass


class Cluster:
    def __init__(self, binary, base_port, directory, host_count, profile, generator):
        self.binary, self.base_port, self.directory, self.generator = binary, base_port, directory, generator
        self.hosts = [f"127.0.0.{11 + index}" for index in range(host_count)]
        self.ports = [base_port + TERMINAL_PORT_OFFSET + index for index in range(len(TERMINAL_LOCATIONS))]
        self.profile, self.processes, self.busy_targets = profile, {}, set()
        # While this is set, all faults aim at that cell.
        self.target_home, self.last_voters = None, {}
        self.operator_directory = os.path.join(directory, "data", "operator")

    def get_directory(self, name):
        return os.path.join(self.directory, "data", name)

    def start_process(self, name, *arguments):
        directory = self.get_directory(name)
        if not os.path.exists(directory):
            shutil.copytree(self.operator_directory, directory)
        with open(os.path.join(self.directory, f"{name}.log"), "a") as log:
            self.processes[name] = subprocess.Popen([self.binary, *arguments, "--data-dir", directory], stdout=log, stderr=log)

    def start_host(self, host):
        self.start_process(host, "up", "--host", host, "--no-terminal")

    def start_terminal(self, index):
        latitude, longitude = TERMINAL_LOCATIONS[index]
        self.start_process(
            f"terminal-{index}",
            "terminal",
            "--receipts",
            f"--latitude={latitude}",
            f"--longitude={longitude}",
            f"--http=127.0.0.1:{self.ports[index]}",
        )

    async def run_command(self, *arguments, name="operator"):
        command = [self.binary, *map(str, arguments), "--data-dir", self.get_directory(name)]
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=400)
        return result.returncode, result.stdout, result.stderr

    async def get_status(self, *arguments):
        return json.loads((await self.run_command("status", "--json", *arguments))[1] or "{}")

    async def wait_until_healthy(self, timeout_s=150):
        exit_code, output, _ = await self.run_command("status", "--wait-healthy", timeout_s)
        return exit_code == 0, output

    async def start_cluster(self):
        profile_path = os.path.join(self.directory, "profile.toml")
        with open(profile_path, "w") as file:
            file.write(self.profile)
        os.makedirs(os.path.dirname(self.operator_directory), exist_ok=True)
        command = [
            self.binary,
            "init",
            "--hosts",
            ",".join(self.hosts),
            "--profile",
            profile_path,
            "--base-port",
            str(self.base_port),
            "--output",
            self.operator_directory,
        ]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode:
            raise SetupError(f"zimra init exited with {result.returncode}: {result.stderr}")
        for host in self.hosts:
            self.start_host(host)
        is_healthy, output = await self.wait_until_healthy(90)
        if not is_healthy:
            raise SetupError(f"the new cluster is unhealthy after 90 s: {output}")
        for index in range(len(self.ports)):
            self.start_terminal(index)
        await asyncio.sleep(1)

    def list_children(self, name):
        pid, children = self.processes[name].pid, []
        try:
            for task in os.listdir(f"/proc/{pid}/task"):
                with open(f"/proc/{pid}/task/{task}/children") as file:
                    children += map(int, file.read().split())
        except OSError:
            pass
        return children

    def signal_satellites(self, pids, signal_number):
        """Signals only those of `pids` that are children of this cluster's launchers."""
        own_pids = {pid for host in self.hosts if host in self.processes for pid in self.list_children(host)}
        for pid in own_pids.intersection(pids):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def kill_process(self, name):
        """The satellites of a launcher end with it."""
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def stop_cluster(self):
        for name in list(self.processes):
            self.kill_process(name)
        time.sleep(0.5)

    async def inject_host_fault(self, kind, options, hosts, duration_s):
        if kind == "kill" or kind == "empty-disks":
            for host in hosts:
                self.kill_process(host)
            await asyncio.sleep(max(duration_s, 0.7))
            for host in hosts:
                if kind == "empty-disks":
                    shutil.rmtree(self.get_directory(host))
                self.start_host(host)
        elif kind == "pause":
            pids = [pid for host in hosts for pid in self.list_children(host)]
            self.signal_satellites(pids, signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            self.signal_satellites(pids, signal.SIGCONT)
        elif kind == "drain":
            exit_code, _, error = await self.run_command("drain", "--host", hosts[0], "--timeout", 40)
            if exit_code:
                await self.run_command("drain", "--host", hosts[0], "--undo")
                return error
            await self.inject_host_fault("kill", [], hosts, 1)
        else:
            arguments = ["fault", kind, *options, f"--duration-ms={int(duration_s * 1000)}"]
            await asyncio.gather(*(self.run_command(*arguments, "--host", host, name=host) for host in hosts))
            await asyncio.sleep(duration_s)
        return ""

    async def inject_fault(self, description, duration_s):
        """Injects the fault and waits for its end. Returns its target, and an error message if it was not injected."""
        kind, *options = description.split()
        generator = self.generator
        if kind.startswith(("terminal-", "host-", "cluster-")):
            scope, _, kind = kind.partition("-")
            names = [f"terminal-{index}" for index in range(len(self.ports))] if scope == "terminal" else self.hosts
            names = [name for name in names if name not in self.busy_targets]
            if not names:
                return "", "every target has a fault"
            names = names if scope == "cluster" else [generator.choice(names)]
            self.busy_targets.update(names)
            error = ""
            if scope != "terminal":
                error = await self.inject_host_fault(kind, options, names, duration_s)
            elif kind == "kill":
                self.kill_process(names[0])
                await asyncio.sleep(duration_s)
                self.start_terminal(int(names[0][-1]))
                await asyncio.sleep(0.5)
            else:
                self.processes[names[0]].send_signal(signal.SIGSTOP)
                await asyncio.sleep(duration_s)
                self.processes[names[0]].send_signal(signal.SIGCONT)
            self.busy_targets.difference_update(names)
            return ",".join(names), error
        location = "--at={},{}".format(*self.target_home or generator.choice(HOMES))
        status = await self.get_status(location)
        if status.get("owner"):
            self.last_voters[location] = [status["owner"], *status["replicas"]]
        elif location not in self.last_voters:
            return location, "the cell has no owner"
        voters = self.last_voters[location]
        if (status.get("next_handoff_ms") or 10_000) < 3000:
            await asyncio.sleep(max(0, status["next_handoff_ms"] / 1000 - generator.uniform(0, 0.25)))
        if "-voters-" in kind:
            count, _, kind = kind.split("-", 2)
            targets = voters if count == "three" else generator.sample(voters, min(2, len(voters)))
        elif generator.random() < (0.7 if "archive" in description else 0.2) and not kind.startswith("SIG"):
            # Archive holders, directory voters and standbys are anywhere.
            targets = [{"id": generator.randrange(32)}]
        else:
            targets = [generator.choice([voters[0]] * 3 + voters[1:])]
        names = ",".join(str(target["id"]) for target in targets)
        if kind == "retire-and-admit":
            exit_code, _, error = await self.run_command("retire", "--satellite", names)
            if exit_code:
                return names, error
            await self.wait_until_healthy(60)
            return names, (await self.run_command("admit", "--satellite", names))[2]
        if kind.startswith("SIG"):
            pids = [target["pid"] for target in targets]
            self.signal_satellites(pids, getattr(signal, kind))
            await asyncio.sleep(duration_s)
            self.signal_satellites(pids, signal.SIGCONT)
            return names, ""
        arguments = ["fault", kind, *options, f"--duration-ms={int(duration_s * 1000)}"]
        results = await asyncio.gather(*(self.run_command(*arguments, "--satellite", it["id"]) for it in targets))
        await asyncio.sleep(duration_s)
        return names, "".join(error for exit_code, _, error in results if exit_code).strip()

    def generate_fault_plan(self, mode):
        """Yields the faults of one window at a time. Each list is shuffled, so that every kind occurs."""

        def cycle_kinds(kinds):
            while True:
                yield from self.generator.sample(kinds, len(kinds))

        single = cycle_kinds(FAILOVER_FAULTS + SLOWDOWN_FAULTS + TERMINAL_FAULTS + DISK_LOSS_FAULTS + REPLACEMENT_FAULTS)
        lossless = cycle_kinds([it for it in FAILOVER_FAULTS + SLOWDOWN_FAULTS + TERMINAL_FAULTS if it != "host-drain"])
        severe = cycle_kinds(QUORUM_FAULTS * 3 + CLUSTER_FAULTS)
        disk_losses = cycle_kinds(DISK_LOSS_FAULTS)
        rapid = cycle_kinds(RAPID_FAULTS)
        storage = cycle_kinds(STORAGE_FAULTS)
        while True:
            self.target_home = self.generator.choice(HOMES + [None] * 4)
            if mode == "disks" or mode == "mixed" and self.generator.random() < 0.1:
                yield [next(storage) for _ in range(self.generator.randint(1, 3))] + [next(disk_losses)]
                continue
            if mode == "rapid" or mode == "mixed" and self.generator.random() < 0.1:
                yield [next(rapid) for _ in range(20)]
                continue
            if mode == "outages" or mode == "mixed" and self.generator.random() < 0.1:
                yield [self.generator.choice(QUORUM_FAULTS[:3]) for _ in range(self.generator.choice([1, 1, 2, 5]))] + [next(rapid)]
                continue
            if mode == "single" or mode == "mixed" and self.generator.random() < 0.5:
                yield [next(single)]
                continue
            kinds = [next(lossless) for _ in range(self.generator.randint(1, 3))]
            kinds += [next(severe)] if self.generator.random() < 0.7 else [next(lossless)]
            yield kinds + [next(disk_losses)] * (self.generator.random() < 0.5)
