#!/usr/bin/env python3
"""`zimra backup` waits for 10 minutes for one satellite whose disk has no free block.

With --control, that disk has 100 MiB free, which also counts as full.
"""

import os
import subprocess
import time

from host_harness import Cluster, Writer, list_voters, log_event, run_script, wait_until

BACKUP_TIMEOUT_S = 90


def create_cluster(arguments, directory):
    return Cluster(arguments.binary, directory, arguments.base_port)


def run_scenario(cluster, arguments):
    for satellite in range(cluster.satellite_count):
        cluster.mount_file_system(cluster.get_disk_path(satellite), "size=2g")
    cluster.start_satellites()
    port = cluster.start_terminal()
    cluster.wait_until_healthy()
    writers = [Writer(port, f"writer{index}", interval_s=0.02, text_bytes=8000) for index in range(12)]
    for writer in writers:
        writer.start()
    time.sleep(2)
    satellite = wait_until("the cell has voters", lambda: list_voters(cluster.get_cell_status()), 10)[0]
    # Like another program that fills the disk, this takes whatever the satellite frees.
    for _ in range(100):
        cluster.resize_file_system(cluster.get_disk_path(satellite), free_bytes=100 << 20 if arguments.control else 0)
        time.sleep(0.02)
    for writer in writers:
        writer.stop()
    time.sleep(12)
    log_event(
        f"the disk of satellite {satellite} has {os.statvfs(cluster.get_disk_path(satellite)).f_bavail} free blocks"
    )
    try:
        result = cluster.run_command("backup", cluster.directory / "backup", timeout_s=BACKUP_TIMEOUT_S)
    except subprocess.TimeoutExpired as error:
        print(
            f"BUG: after {BACKUP_TIMEOUT_S} s, `zimra backup` still prints {error.stderr.decode().splitlines()[-1]!r}"
        )
        return 1
    log_event(f"`zimra backup` exited with {result.returncode}: {result.stderr.splitlines()[-1]}")
    print("PROMISE HOLDS: the backup omitted the satellite" if result.returncode == 0 else "BUG: the backup failed")
    return int(result.returncode != 0)


run_script(__doc__, create_cluster, run_scenario)
