#!/usr/bin/env python3
"""`zimra backup` fails while one of three hosts has a full disk, although that host has no voter left.

With --control, the same host is stopped before the backup, which leaves fewer copies.
"""

import time

from host_harness import Cluster, Writer, log_event, run_script, wait_until

LOCATIONS = [(6.52, 3.38), (-1.29, 36.82), (28.6, 77.2), (-23.5, -46.6)]


def create_cluster(arguments, directory):
    return Cluster(arguments.binary, directory, arguments.base_port, keys="archive_tail_age_s = 3600")


def run_scenario(cluster, arguments):
    host = cluster.hosts[0]
    satellites = set(cluster.list_host_satellites()[host])
    cluster.mount_file_system(cluster.directory / host, "size=2g")
    cluster.start_satellites()
    ports = [cluster.start_terminal(location) for location in LOCATIONS]
    cluster.wait_until_healthy()
    writers = [
        Writer(port, f"writer{index}", location).start()
        for index, (port, location) in enumerate(zip(ports, LOCATIONS, strict=False))
    ]
    time.sleep(2)
    for writer in writers:
        writer.stop()
    cluster.resize_file_system(cluster.directory / host, free_bytes=100 << 20)

    def has_host_no_voter():
        groups = cluster.get_status()["under_replicated"]
        # On two hosts, all four cells and both directory shards are under-replicated.
        return len(groups) == len(LOCATIONS) + 2 and all(satellites.isdisjoint(group["voters"]) for group in groups)

    wait_until("no group has a voter on the full host", has_host_no_voter, 60)
    if arguments.control:
        cluster.kill_processes(satellites)
    log_event("every cell and directory shard has three voters on the other hosts")
    # The limit makes the download outlast a satellite's check of its free space, as that of real data does.
    result = cluster.run_command("backup", cluster.directory / "backup", "--max-mib-per-second", 1, timeout_s=150)
    log_event(f"`zimra backup` exited with {result.returncode}: {result.stderr.splitlines()[-1]}")
    print("PROMISE HOLDS: the backup succeeded" if result.returncode == 0 else "BUG: the backup failed")
    return int(result.returncode != 0)


run_script(__doc__, create_cluster, run_scenario)
