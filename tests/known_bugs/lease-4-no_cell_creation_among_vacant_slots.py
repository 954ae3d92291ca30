#!/usr/bin/env python3
"""Shows that nobody can sign up in a new cell while adjacent satellites above it are lost.

Handoffs are 80 s apart, as in the `full` profile. Five neighbours in one plane are killed in turn,
each after the repair of the previous loss, and are not retired. Users then sign up in new cells
whose scheduled owner is the second of them, and repeat that for SIGN_UP_TIMEOUT_S. Four lost
satellites suffice for one tenure; the fifth covers a handoff during the run.

With --control, each lost satellite is retired.

Exit code: 1 if a sign-up never succeeds, 0 if all do, 2 if the setup failed.
"""

import concurrent.futures
import random
import time

from lease_harness import PASSWORD, Client, Cluster, get_elapsed_s, log_event, run_script, wait_until

# Consecutive owners of a cell, unless it changes plane.
LOST_SATELLITES = [26, 25, 24, 31, 30]
LOCATION_COUNT = 8
SIGN_UP_TIMEOUT_S = 45


def is_repaired(cluster):
    status = cluster.get_status()
    return not status["unavailable"] and not status["under_replicated"]


def find_locations(cluster):
    """Returns locations whose scheduled owner is the second of LOST_SATELLITES."""
    generator = random.Random(1)
    locations = []
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        for _ in range(30):
            batch = [(round(generator.uniform(-50, 50), 2), round(generator.uniform(-179, 179), 2)) for _ in range(20)]
            statuses = executor.map(cluster.get_cell_status, batch)
            locations += [
                it
                for it, status in zip(batch, statuses, strict=False)
                if status["scheduled_owner"] == LOST_SATELLITES[1]
            ]
            if len(locations) >= LOCATION_COUNT:
                return locations
    raise RuntimeError(f"found only {len(locations)} locations below satellite {LOST_SATELLITES[1]}")


def repeat_sign_up(port, index, location):
    """Returns the time until the sign-up succeeded, or None, and the refusals."""
    body = {"handle": f"user{index}", "password": PASSWORD, "latitude": location[0], "longitude": location[1]}
    started_s, refusals = get_elapsed_s(), []
    while get_elapsed_s() - started_s < SIGN_UP_TIMEOUT_S:
        status, result = Client(port).send_request("POST", "/accounts", body=body)
        if status == 201:
            return round(get_elapsed_s() - started_s, 1), refusals
        refusals.append(f"{status} {(result or {}).get('code')}")
        time.sleep(0.5)
    return None, refusals


def run_scenario(cluster, arguments):
    cluster.start_satellites()
    port = cluster.start_terminal()
    cluster.wait_until_healthy()
    Client(port).sign_up("amara")
    locations = find_locations(cluster)
    for satellite in LOST_SATELLITES:
        cluster.kill_processes([satellite])
        time.sleep(1.5)
        wait_until("every group has three running voters", lambda: is_repaired(cluster), 30)
        if arguments.control:
            cluster.run_command("retire", "--satellite", satellite).check_returncode()
        log_event(f"satellite {satellite} is lost, and no group is unavailable or under-replicated")
    with concurrent.futures.ThreadPoolExecutor(len(locations)) as executor:
        results = list(executor.map(lambda it: repeat_sign_up(port, *it), enumerate(locations)))
    for location, (duration_s, refusals) in zip(locations, results, strict=False):
        log_event(f"{location}: {f'succeeded after {duration_s} s' if duration_s is not None else 'failed'} {refusals}")
    failure_count = sum(duration_s is None for duration_s, _ in results)
    if failure_count:
        print(f"BUG: {failure_count} of {len(results)} sign-ups in new cells failed for {SIGN_UP_TIMEOUT_S} s")
        return 1
    print(f"OK: all {len(results)} sign-ups in new cells succeeded")
    return 0


def create_cluster(arguments, directory):
    return Cluster(arguments.binary, directory, arguments.base_port, "time_scale = 0.125")


if __name__ == "__main__":
    run_script(__doc__, create_cluster, run_scenario)
