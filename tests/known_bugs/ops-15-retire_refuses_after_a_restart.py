#!/usr/bin/env python3
"""`zimra retire` refuses a destroyed archive holder once another holder has restarted on its disk.

One holder of a cell's archive partition is destroyed. A second one then restarts with an intact
disk, so two current copies exist. With --control, nothing restarts.
"""

import glob
import os
import signal
import time

from ops_harness import Cluster, create_account, require_request, run_test, wait_until


def list_file_holders(cluster):
    return [
        it["id"]
        for it in cluster.satellites
        if glob.glob(os.path.join(cluster.get_satellite_directory(it["id"]), "media/*-*/*"))
    ]


def check_retirement(arguments):
    profile = "emulation.enabled = false"
    with Cluster(arguments.binary, arguments.base_port, 3, profile, uses_nodes=True) as cluster:
        cluster.start_hosts()
        cluster.wait_until_healthy()
        port = cluster.start_terminal()
        token = create_account(port, "amara")["token"]
        require_request(port, "POST", "/media?purpose=post", token, os.urandom(2000))
        wait_until(lambda: cluster.get_status()["metrics"]["archive_batches_total"] > 0, 40, "a batch is archived")
        cluster.wait_until_healthy()
        lost, restarted, _ = list_file_holders(cluster)

        cluster.destroy_satellites([lost])
        time.sleep(15)
        if not arguments.control:
            cluster.stop_processes([f"node-{restarted}"], signal.SIGKILL)
            cluster.start_satellites([restarted])
        time.sleep(5)
        cluster.log(f"satellite {lost} is destroyed; the file is on {list_file_holders(cluster)}")
        exit_code, output = cluster.run_command("retire", "--satellite", str(lost))
        return exit_code != 0, f"retire exits with {exit_code}: {output[:170]}"


if __name__ == "__main__":
    run_test(check_retirement)
