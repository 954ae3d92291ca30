#!/usr/bin/env python3
"""Restarts keep the snapshots of an interrupted backup beyond 2 minutes, and create new ones.

`zimra backup` is interrupted. One host restarts 60 s later, and another after 128 s, as in a rolling
restart. With --control, no host restarts.
"""

import glob
import signal
import time

from ops_harness import Cluster, SetupError, create_account, run_test, wait_until


def count_snapshots(cluster):
    """Returns the number of snapshots on each host."""
    return [
        len(glob.glob(cluster.get_path(f"host-{index}/satellites/*/snapshot-*"))) for index in range(len(cluster.hosts))
    ]


def check_snapshots(arguments):
    with Cluster(arguments.binary, arguments.base_port, 3, "emulation.enabled = false") as cluster:
        cluster.start_hosts()
        cluster.wait_until_healthy()
        create_account(cluster.start_terminal(), "amara")
        backup = cluster.spawn_command("backup", cluster.get_path("backup"), "--max-mib-per-second", "1")
        wait_until(lambda: sum(count_snapshots(cluster)) > 0, 10, "a snapshot exists")
        time.sleep(1)
        backup.send_signal(signal.SIGKILL)
        backup.communicate()
        start_time = time.monotonic()
        if backup.returncode == 0:
            raise SetupError("the backup ended before its interruption")

        for index, restart_time_s in enumerate((60, 128)):
            time.sleep(max(0, start_time + restart_time_s - time.monotonic()))
            cluster.log(f"snapshots by host after {restart_time_s} s: {count_snapshots(cluster)}")
            if not arguments.control:
                cluster.stop_host(index)
                cluster.start_host(index)
        time.sleep(15)
        counts = count_snapshots(cluster)
        return sum(counts) > 0, f"snapshots by host 143 s after the interruption: {counts}"


if __name__ == "__main__":
    run_test(check_snapshots)
