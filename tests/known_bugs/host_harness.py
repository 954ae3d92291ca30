"""Runs a Zimra cluster in private network and mount namespaces, and checks the messages of its clients.

Each host has a network namespace. The script's own namespace routes between them, and runs the terminals.
It needs root, `unshare`, `nsenter` and `ip`.
"""

import argparse
import collections
import concurrent.futures
import fcntl
import http.client
import json
import multiprocessing
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

LAGOS = (6.52, 3.38)
PASSWORD = "correct horse"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
START_TIME = time.monotonic()
# Cheap password hashes, and no rate limit.
COMMON_TABLES = """
[password_hash]
memory_kib = 8
iteration_count = 1
[limits]
account_writes = { per_second = 100000, burst = 100000 }
terminal_sign_ups = { per_second = 100000, burst = 100000 }
"""


def get_elapsed_s():
    return time.monotonic() - START_TIME


def log_event(text):
    print(f"{get_elapsed_s():7.1f} s  {text}", flush=True)


def wait_until(description, predicate, timeout_s, interval_s=0.3):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_s)
    raise TimeoutError(f"timeout after {timeout_s} s: {description}")


def run_ip(commands, prefix=()):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def enter_private_namespaces():
    """Executes the script again in new network and mount namespaces."""
    parent_namespace = os.environ.get("ZIMRA_PARENT_NAMESPACE")
    if parent_namespace in (None, os.readlink("/proc/self/ns/net")):
        if subprocess.run(["unshare", "-n", "-m", "true"]).returncode != 0:
            print("SETUP FAILED: cannot create network and mount namespaces")
            sys.exit(2)
        os.environ["ZIMRA_PARENT_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
    run_ip(["link set lo up"])
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for interface in ("all", "default"):
        Path(f"/proc/sys/net/ipv4/conf/{interface}/rp_filter").write_text("0")


def create_key():
    """Returns a UUIDv7, whose idempotency check needs no archive holder."""
    value = (time.time_ns() // 10**6) << 80 | int.from_bytes(os.urandom(10))
    value = value & ~(0xF << 76) & ~(3 << 62) | 7 << 76 | 2 << 62
    return str(uuid.UUID(int=value))


def list_voters(cell_status):
    """Returns the voters of an available cell, holder first."""
    if cell_status["state"] != "available":
        return []
    return [cell_status["owner"]["id"]] + [replica["id"] for replica in cell_status["replicas"]]


class Client:
    """One keep-alive connection to a terminal."""

    def __init__(self, port):
        self.port, self.connection = port, None

    def send_request(self, method, path, token=None, body=None, key=None):
        """Returns the HTTP status, or 0 without a response, and the decoded body."""
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        if key:
            headers["Idempotency-Key"] = key
        self.connection = self.connection or http.client.HTTPConnection("127.0.0.1", self.port, timeout=20)
        try:
            self.connection.request(method, "/v1" + path, body and json.dumps(body), headers)
            response = self.connection.getresponse()
            return response.status, json.loads(response.read() or "null")
        except (OSError, http.client.HTTPException):
            self.connection.close()
            self.connection = None
            return 0, None

    def require_success(self, method, path, token=None, body=None, key=None, timeout_s=60):
        deadline = time.monotonic() + timeout_s
        while True:
            status, result = self.send_request(method, path, token, body, key)
            if 200 <= status < 300:
                return result
            if time.monotonic() >= deadline:
                raise TimeoutError(f"{method} {path} returned {status} after {timeout_s} s: {result}")
            time.sleep(0.2)

    def sign_up(self, handle, location=LAGOS, timeout_s=60):
        body = {"handle": handle, "password": PASSWORD, "latitude": location[0], "longitude": location[1]}
        return self.require_success("POST", "/accounts", body=body, timeout_s=timeout_s)

    def list_messages(self, token, path, timeout_s=60):
        texts_by_sequence, last_sequence = {}, 0
        while True:
            page = self.require_success("GET", f"{path}?limit=200&after={last_sequence}", token, timeout_s=timeout_s)
            if not page["items"]:
                return texts_by_sequence
            texts_by_sequence |= {item["sequence"]: item["text"] for item in page["items"]}
            last_sequence = page["items"][-1]["sequence"]


class Cluster:
    """Runs each satellite with `zimra node`, and terminals with `zimra terminal`."""

    def __init__(self, binary, directory, base_port, keys="", tables="", host_count=3, satellite_count=32):
        self.binary, self.base_port, self.satellite_count = binary, base_port, satellite_count
        self.directory = Path(directory)
        self.data_directory = self.directory / "data"
        self.log_path = self.directory / "zimra.log"
        self.log = open(self.log_path, "a")  # noqa: SIM115
        self.processes, self.terminal_ports, self.command_prefixes = {}, [], {}
        # With --parent-pid, a satellite exits when the thread that started it ends.
        self.spawner = concurrent.futures.ThreadPoolExecutor(1)
        self.hosts = [f"10.9.{index}.2" for index in range(host_count)]
        self.mount_paths = []
        self.namespace_prefixes = {host: self.create_host_namespace(index) for index, host in enumerate(self.hosts)}
        profile_path = self.directory / "profile.toml"
        profile_path.write_text(keys + "\n" + COMMON_TABLES + tables)
        subprocess.run(
            [
                binary,
                "init",
                "--hosts",
                ",".join(self.hosts),
                "--profile",
                str(profile_path),
                "--base-port",
                str(base_port),
                "--output",
                str(self.data_directory),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.hosts_by_satellite = {it["id"]: it["host"] for it in self.get_status()["satellites"]}
        for host in self.hosts:
            shutil.copytree(self.data_directory, self.directory / host)

    def create_host_namespace(self, index):
        """Returns the command prefix that enters the new namespace."""
        process = self.spawner.submit(subprocess.Popen, ["unshare", "-n", "cat"], stdin=subprocess.PIPE).result()
        self.processes[f"namespace {index}"] = process
        path = f"/proc/{process.pid}/ns/net"
        wait_until("the namespace exists", lambda: os.readlink(path) != os.readlink("/proc/self/ns/net"), 5, 0.01)
        prefix = ["nsenter", f"--net={path}"]
        run_ip(
            [
                f"link add host{index} type veth peer name eth0 netns {process.pid}",
                f"addr add 10.9.{index}.1/24 dev host{index}",
                f"link set host{index} up",
            ]
        )
        run_ip(
            [
                "link set lo up",
                f"addr add 10.9.{index}.2/24 dev eth0",
                "link set eth0 up",
                f"route add default via 10.9.{index}.1",
            ],
            prefix,
        )
        return prefix

    def drop_packets(self, host_index_pairs, selector="", action="blackhole"):
        """Makes the router drop what the first host of each pair sends to the second."""
        run_ip(
            [
                f"rule add pref 100 from {self.hosts[source]} to {self.hosts[target]} {selector} {action}"
                for source, target in host_index_pairs
            ]
        )

    def restore_network(self):
        run_ip(["rule flush pref 100"])

    def mount_file_system(self, path, options):
        """Mounts a tmpfs at `path`, and copies the directory's content to it."""
        path.mkdir(parents=True, exist_ok=True)
        saved_path = shutil.copytree(path, self.directory / "saved")
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", str(path)], check=True)
        self.mount_paths.append(path)
        shutil.copytree(saved_path, path, dirs_exist_ok=True)
        shutil.rmtree(saved_path)

    def resize_file_system(self, path, free_bytes=None, free_inode_count=None):
        """Lowers or raises the limits of the tmpfs at `path`, so that it has the given free capacity."""
        for _ in range(50):
            statistics, options = os.statvfs(path), ["remount"]
            if free_bytes is not None:
                options.append(f"size={(statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize + free_bytes}")
            if free_inode_count is not None:
                options.append(f"nr_inodes={statistics.f_files - statistics.f_ffree + free_inode_count}")
            if subprocess.run(["mount", "-o", ",".join(options), str(path)], capture_output=True).returncode == 0:
                return
        raise RuntimeError(f"cannot remount {path} with {options}")

    def spawn_process(self, name, data_directory, *arguments):
        self.processes[name] = self.spawner.submit(
            subprocess.Popen,
            [*self.command_prefixes.get(name, []), self.binary, *arguments, "--data-dir", str(data_directory)],
            stdout=subprocess.DEVNULL,
            stderr=self.log,
        ).result()

    def start_satellite(self, satellite):
        self.command_prefixes[satellite] = self.namespace_prefixes[self.hosts_by_satellite[satellite]]
        self.spawn_process(
            satellite,
            self.directory / self.hosts_by_satellite[satellite],
            "node",
            "--satellite",
            str(satellite),
            "--parent-pid",
            str(os.getpid()),
        )

    def start_satellites(self):
        for satellite in range(self.satellite_count):
            self.start_satellite(satellite)

    def start_terminal(self, location=LAGOS):
        port = self.base_port + 150 + len(self.terminal_ports)
        self.terminal_ports.append(port)
        self.spawn_process(
            f"terminal {port}",
            self.data_directory,
            "terminal",
            "--receipts",
            f"--latitude={location[0]}",
            f"--longitude={location[1]}",
            f"--http=127.0.0.1:{port}",
        )
        return port

    def kill_processes(self, names):
        processes = [self.processes.pop(name) for name in list(names) if name in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def send_signal(self, names, signal_number):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def get_disk_path(self, satellite):
        return self.directory / self.hosts_by_satellite[satellite] / "satellites" / str(satellite)

    def run_command(self, *arguments, timeout_s=400):
        command = [self.binary, *map(str, arguments), "--data-dir", str(self.data_directory)]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)

    def inject_fault(self, *arguments):
        result = self.run_command("fault", *arguments)
        if result.returncode != 0:
            raise RuntimeError(f"zimra fault {arguments} exited with {result.returncode}: {result.stderr}")

    def get_status(self, *options):
        return json.loads(self.run_command("status", "--json", *options).stdout)

    def get_cell_status(self, location=LAGOS):
        return self.get_status(f"--at={location[0]},{location[1]}")

    def wait_until_healthy(self, timeout_s=60):
        return wait_until("the cluster is healthy", lambda: (it := self.get_status())["healthy"] and it, timeout_s)

    def list_host_satellites(self):
        satellites_by_host = collections.defaultdict(list)
        for satellite, host in self.hosts_by_satellite.items():
            satellites_by_host[host].append(satellite)
        return satellites_by_host

    def close(self):
        self.kill_processes(self.processes)
        for path in reversed(self.mount_paths):
            subprocess.run(["umount", "--lazy", str(path)])


def describe_problems(status):
    """Returns the lists of `zimra status --json` that make the cluster unhealthy."""
    problems = {key: status[key] for key in ("unreachable", "misconfigured", "unregistered") if status[key]}
    for key in ("unavailable", "under_replicated", "lagging_standbys"):
        if status[key]:
            problems[key] = [
                f"{group.get('cell', group.get('directory_shard'))} lease {group['lease_number']} holder "
                f"{group['holder']} "
                f"voters {group['voters']} learners {group['learners']} unreachable {group['unreachable']} "
                f"hosts {group['host_count']} standby {group['standby']}" + " rolled back" * group["is_rolled_back"]
                for group in status[key][:4]
            ] + [len(status[key])]
    if status["under_replicated_archive_shards"]:
        problems["archive_shard_count"] = len(status["under_replicated_archive_shards"])
    if status["faults"]:
        problems["faults"] = sorted({(fault["metric"], fault["satellite"]) for fault in status["faults"]})[:6]
    if status["outbox_age_ms"] > 10000:
        problems["outbox_age_ms"] = status["outbox_age_ms"]
    return problems


Acknowledgement = collections.namedtuple("Acknowledgement", "started_s ended_s sequence text receipt")


class Writer:
    """Sends messages to one group of one cell, and repeats each with its key until it has a result."""

    def __init__(self, port, handle, location=LAGOS, interval_s=0.1, text_bytes=0, read_port=None):
        self.client, self.handle, self.location = Client(port), handle, location
        self.reader = read_port and Client(read_port)
        self.interval_s, self.padding = interval_s, "x" * text_bytes
        self.token = self.client.sign_up(handle, location)["token"]
        peer_id = self.client.sign_up(handle + "b", location)["account_id"]
        body = {"member_ids": [peer_id], "title": handle}
        group = self.client.require_success("POST", "/conversations", self.token, body, create_key())
        self.path = f"/conversations/{group['conversation_id']}/messages"
        self.acknowledgements, self.failures, self.violations = [], [], []
        self.pending_since_s = None
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.send_messages, daemon=True)

    def start(self):
        self.thread.start()
        return self

    def stop(self):
        self.stop_event.set()
        self.thread.join()

    def send_messages(self):
        for index in range(10**6):
            if self.stop_event.wait(self.interval_s):
                return
            text, key = f"{self.handle} {index} {self.padding}".strip(), create_key()
            self.pending_since_s = get_elapsed_s()
            while not self.stop_event.is_set():
                attempt_start_s = get_elapsed_s()
                status, result = self.client.send_request("POST", self.path, self.token, {"text": text}, key)
                if status == 201:
                    self.acknowledgements.append(
                        Acknowledgement(
                            self.pending_since_s, get_elapsed_s(), result["sequence"], text, result.get("receipt")
                        )
                    )
                    self.check_read(result["sequence"], text)
                    break
                self.failures.append((attempt_start_s, get_elapsed_s(), status, (result or {}).get("code")))
                if status not in (0, 503):
                    self.violations.append(f"{get_elapsed_s():.1f} s: a send returned {status}: {result}")
                    break
                time.sleep(0.05)
            self.pending_since_s = None

    def check_read(self, sequence, text):
        if self.reader and sequence % 3 == 0:
            status, page = self.reader.send_request("GET", self.path + "?limit=1", self.token)
            if status == 200 and [(it["sequence"], it["text"]) for it in page["items"]] != [(sequence, text)]:
                self.violations.append(f"{get_elapsed_s():.1f} s: expected message {sequence}, got {str(page)[:200]}")
            elif status not in (0, 200, 503):
                self.violations.append(f"{get_elapsed_s():.1f} s: a read returned {status}: {page}")

    def measure_longest_write_s(self, since_s):
        """Returns the longest time from a write's first attempt to its result, among those after `since_s`."""
        durations = [it.ended_s - it.started_s for it in self.acknowledgements[-20000:] if it.ended_s >= since_s]
        if (pending_since_s := self.pending_since_s) is not None:
            durations.append(get_elapsed_s() - pending_since_s)
        return max(durations, default=0)

    def list_lost_messages(self):
        stored = Client(self.client.port).list_messages(self.token, self.path)
        return stored, [it for it in self.acknowledgements if stored.get(it.sequence) != it.text]

    def list_violations(self):
        """Checks P1, P2 and P4 against the stored history."""
        violations = list(self.violations)
        stored, lost = self.list_lost_messages()
        if lost:
            violations.append(f"{len(lost)} acknowledged messages are lost, first {str(lost[0])[:300]}")
        if sorted(stored) != list(range(1, len(stored) + 1)):
            violations.append("the sequence numbers have a gap")
        texts = [text for text in stored.values() if text]
        if len(set(texts)) != len(texts):
            violations.append("a message is stored twice")
        receipts = [it.receipt for it in self.acknowledgements]
        violations += [f"receipt with one copy: {it}" for it in receipts if len(set(it["stored_on"])) < 2]
        for previous, current in zip(receipts, receipts[1:], strict=False):
            if current["lease_number"] < previous["lease_number"] or (
                current["lease_number"] == previous["lease_number"] and current["holder"] != previous["holder"]
            ):
                violations.append(f"receipt {previous} was followed by {current}")
        return violations


def run_script(description, create_cluster, run_scenario, add_arguments=lambda parser: None):
    """Parses the arguments, runs the scenario in a temporary directory, and exits with its result."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--base-port", type=int, required=True)
    parser.add_argument("--control", action="store_true")
    add_arguments(parser)
    arguments = parser.parse_args()
    enter_private_namespaces()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory, cluster = tempfile.mkdtemp(prefix="zimra-host-"), None
    try:
        cluster = create_cluster(arguments, directory)
        exit_code = run_scenario(cluster, arguments)
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        exit_code = 2
    finally:
        if cluster:
            cluster.close()
            if log_copy := os.environ.get("LOG_COPY"):
                shutil.copy(cluster.log_path, log_copy)
        shutil.rmtree(directory, ignore_errors=True)
    sys.exit(exit_code)


def start_packet_filter(cluster, host_index_pairs, should_drop):
    """Routes the packets of each pair of hosts through a process that drops those that `should_drop` selects."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"filter0", IFF_TUN | IFF_NO_PI))

    def forward_packets():
        while True:
            packet = os.read(device, 65536)
            if not should_drop(packet):
                os.write(device, packet)

    process = multiprocessing.get_context("fork").Process(target=forward_packets, daemon=True)
    process.start()
    run_ip(
        ["link set filter0 up txqueuelen 10000", "route add default dev filter0 table 100"]
        + [
            f"rule add pref 100 iif host{source} to {cluster.hosts[target]} lookup 100"
            for source, target in host_index_pairs
        ]
    )
    return process
