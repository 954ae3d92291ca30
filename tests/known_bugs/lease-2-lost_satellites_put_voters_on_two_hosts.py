#!/usr/bin/env python3
"""Shows that a few lost satellites of one host make cells keep two of their voters on another host.

The cluster has three hosts, and handoffs 80 s apart as in the `full` profile. Four of the ten
satellites of one host are killed in turn, each after the repair of the previous loss. Holders then
avoid that host's six running satellites too. After OBSERVATION_DURATION_S, the script kills a host
that has two voters of a cell, and reads that cell's account.

With --control, the four lost satellites are spread over the three hosts.

Exit code: 1 if a cell stays on two hosts, 0 if none does, 2 if the setup failed.
"""

import concurrent.futures
import random
import time

from lease_harness import Client, Cluster, log_event, run_script, wait_until

CELL_COUNT = 60
LOST_SATELLITE_COUNT = 4
REPAIR_DURATION_S = 11
OBSERVATION_DURATION_S = 30
FAILOVER_TIMEOUT_S = 10


def create_cells(cluster, port):
    """Returns the token of one account in each of CELL_COUNT cells, by the cell's id."""
    generator = random.Random(1)
    locations = [
        (round(generator.uniform(-50, 50), 2), round(generator.uniform(-179, 179), 2)) for _ in range(CELL_COUNT)
    ]

    def create_cell(index):
        token = Client(port).sign_up(f"user{index}", locations[index])["token"]
        return cluster.get_cell_status(locations[index])["cell"], token

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        return dict(executor.map(create_cell, range(CELL_COUNT)))


def has_three_voters_everywhere(cluster):
    status = cluster.get_status()
    return not status["unavailable"] and not any(group["unreachable"] for group in status["under_replicated"])


def list_cells_on_two_hosts(cluster):
    groups = cluster.get_status()["under_replicated"]
    return {
        group["cell"]: group["voters"]
        for group in groups
        if "cell" in group and group["host_count"] < 3 and not group["unreachable"]
    }


def run_scenario(cluster, arguments):
    cluster.start_satellites()
    port = cluster.start_terminal()
    cluster.wait_until_healthy()
    tokens_by_cell = create_cells(cluster, port)
    cluster.wait_until_healthy()
    satellites_by_host = cluster.list_host_satellites()
    for index in range(LOST_SATELLITE_COUNT):
        host = cluster.hosts[index % 3 if arguments.control else 0]
        satellite = satellites_by_host[host][index]
        cluster.kill_processes([satellite])
        time.sleep(REPAIR_DURATION_S)
        wait_until("every group has three running voters", lambda: has_three_voters_everywhere(cluster), 30)
        log_event(f"satellite {satellite} of {host} is lost, and every group has three running voters again")

    voters_by_cell = list_cells_on_two_hosts(cluster)
    deadline = time.monotonic() + OBSERVATION_DURATION_S
    while voters_by_cell and time.monotonic() < deadline:
        log_event(f"{len(voters_by_cell)} of {len(tokens_by_cell)} cells have stayed on two hosts")
        time.sleep(5)
        voters_by_cell = {
            cell: voters for cell, voters in list_cells_on_two_hosts(cluster).items() if cell in voters_by_cell
        }
    if not voters_by_cell:
        print("OK: the voters of every cell are on three hosts")
        return 0

    cell, voters = next(iter(voters_by_cell.items()))
    hosts = [cluster.hosts_by_satellite[voter] for voter in voters]
    shared_host = max(hosts, key=hosts.count)
    cluster.kill_processes(satellites_by_host[shared_host])
    log_event(f"cell {cell} has the voters {voters} on {hosts}; killed {shared_host}")
    time.sleep(FAILOVER_TIMEOUT_S)
    status, _ = Client(port).send_request("GET", "/accounts/me", tokens_by_cell[cell])
    unavailable_count = sum("cell" in group for group in cluster.get_status()["unavailable"])
    print(
        f"BUG: {len(voters_by_cell)} of {len(tokens_by_cell)} cells kept two voters on one host for "
        f"{OBSERVATION_DURATION_S} s; {FAILOVER_TIMEOUT_S} s after the failure of one host, "
        f"{unavailable_count} cells are unavailable, and a read returns {status}"
    )
    return 1


def create_cluster(arguments, directory):
    return Cluster(arguments.binary, directory, arguments.base_port, "time_scale = 0.125", host_count=3)


if __name__ == "__main__":
    run_script(__doc__, create_cluster, run_scenario)
