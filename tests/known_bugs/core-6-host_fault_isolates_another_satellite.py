#!/usr/bin/env python3
"""On three hosts, `zimra fault cutoff --host` leaves cells unavailable for its whole duration, although two of their
voters run on the other hosts.

`zimra init` puts all four neighbours of satellite 14 on one other host, and a satellite with a fault relays no emulated
traffic. The script waits until satellite 14 is a voter of some cells, cuts that other host off for 12 s, and writes to
those cells from 3 s on. Each write must succeed. With --control, the same host's satellites are paused by SIGSTOP
instead, which leaves the emulated routes alone.
"""

import concurrent.futures
import json
import signal
import time

from core_harness import Cluster, SetupError, run_script, wait_until

PLANE_COUNT, SLOT_COUNT = 4, 8


def list_neighbours(satellite_id):
    plane, slot = divmod(satellite_id, SLOT_COUNT)
    return [
        (plane + planes) % PLANE_COUNT * SLOT_COUNT + (slot + slots) % SLOT_COUNT
        for planes, slots in [(0, 1), (0, -1), (1, 0), (-1, 0)]
    ]


def run_scenario(options):
    with Cluster(options) as cluster, concurrent.futures.ThreadPoolExecutor(20) as executor:
        locations = [(-30 + 3 * index, -170 + 17 * index) for index in range(20)]
        users = list(executor.map(lambda it: cluster.create_user(f"user_{it[0]}", it[1]), enumerate(locations)))
        satellites = json.loads(cluster.run_command("status", "--json", "--wait-healthy", 60))["satellites"]
        hosts = {it["id"]: it["host"] for it in satellites}
        enclosed_ids = [it for it in hosts if len({hosts[other] for other in list_neighbours(it)}) == 1]
        print(
            f"satellites whose four neighbours share a host: "
            f"{[(it, hosts[it], hosts[list_neighbours(it)[0]]) for it in enclosed_ids]}"
        )
        if not enclosed_ids:
            return None

        def select_users():
            statuses = executor.map(cluster.get_cell_status, locations)
            return [
                user
                for user, it in zip(users, statuses, strict=False)
                if it.get("owner")
                and it["next_handoff_ms"] > 2500
                and enclosed_ids[0] in [voter["id"] for voter in [it["owner"], *it["replicas"]]]
            ]

        if not (selected := wait_until(select_users, 90)):
            raise SetupError(f"satellite {enclosed_ids[0]} is no voter within 90 s")
        host = hosts[list_neighbours(enclosed_ids[0])[0]]
        if options.control:
            cluster.signal_satellites([it for it in satellites if it["host"] == host], signal.SIGSTOP)
        else:
            cluster.run_command("fault", "cutoff", "--host", host, "--duration-ms=12000")
        time.sleep(3)
        statuses = list(
            executor.map(
                lambda user: [user.send_request("POST", "/posts", {"text": "text"})[0] for _ in range(3)], selected
            )
        )
        print(f"statuses of three posts in each cell, from 3 s after the fault of {host}: {statuses}")
    failure_count = sum(201 not in it for it in statuses)
    return (
        f"{failure_count} of {len(statuses)} cells took no write during the fault of one host"
        if failure_count
        else None
    )


run_script(__doc__, run_scenario)
