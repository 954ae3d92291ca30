#!/usr/bin/env python3
"""Shows that a cell never replaces a lost voter if the replacement's syncs take 75 ms.

The cluster has three hosts, and handoffs 80 s apart as in the `full` profile. Each `fdatasync` of the third host takes
SYNC_DELAY_MS longer, which is below the 100 ms from which a disk counts as slow, so `zimra status` is healthy. One cell
gets about 200 messages a second. Its voter on the third host is killed, and the script waits REPAIR_TIMEOUT_S for three
running voters. It then kills the holder, and waits for one more acknowledgement.

strace adds the delay. `zimra fault slow-disk` cannot: it waits before it takes a batch, so its
acknowledgements cover newer entries than those of a disk that is slow.

With --control, the syncs take CONTROL_SYNC_DELAY_MS longer.

Exit code: 1 if the cell stays at two voters, 0 if it returns to three, 2 if the setup failed.
"""

import shutil
import time

from lease_harness import Cluster, Writer, get_elapsed_s, list_voters, log_event, run_script, wait_until

SYNC_DELAY_MS, CONTROL_SYNC_DELAY_MS = 75, 10
WRITER_COUNT = 10
REPAIR_TIMEOUT_S = 30
# Any interval of about 100 ms without a commit, as on a busy machine, lets the replacement catch up.
ATTEMPT_COUNT = 3
FAILOVER_TIMEOUT_S = 10


def find_slow_follower(cluster, slow_satellites):
    status = cluster.get_cell_status()
    voters = list_voters(status)
    is_stable = len(voters) == 3 and not status["unreachable"] and status["next_handoff_ms"] > 3000
    return [voter for voter in voters[1:] if is_stable and voter in slow_satellites]


def is_voter_replaced(cluster, slow_satellites):
    """Kills the follower among `slow_satellites`. If it is replaced within REPAIR_TIMEOUT_S, this restarts it."""
    cluster.wait_until_healthy()
    lost_voter = wait_until("a follower on the third host", lambda: find_slow_follower(cluster, slow_satellites), 60)[0]
    cluster.kill_processes([lost_voter])
    killed_at_s = get_elapsed_s()
    log_event(f"the cluster was healthy; killed the follower {lost_voter}")
    while get_elapsed_s() - killed_at_s < REPAIR_TIMEOUT_S:
        time.sleep(3)
        status = cluster.get_cell_status()
        voters = list_voters(status)
        log_event(f"voters {voters}, learners {status['learners']}, unreachable {status['unreachable']}")
        if voters and lost_voter not in voters:
            cluster.start_satellite(lost_voter)
            return True
    return False


def run_scenario(cluster, arguments):
    if not shutil.which("strace"):
        raise RuntimeError("this script needs strace")
    slow_satellites = cluster.list_host_satellites()[cluster.hosts[-1]]
    cluster.set_sync_delay(slow_satellites, CONTROL_SYNC_DELAY_MS if arguments.control else SYNC_DELAY_MS)
    cluster.start_satellites()
    port = cluster.start_terminal()
    cluster.wait_until_healthy()
    writers = [
        Writer(port, f"writer{index}x", interval_s=0.01 + 0.005 * index).start() for index in range(WRITER_COUNT)
    ]
    time.sleep(2)
    if all(is_voter_replaced(cluster, slow_satellites) for _ in range(ATTEMPT_COUNT)):
        print(f"OK: each of {ATTEMPT_COUNT} lost voters was replaced within {REPAIR_TIMEOUT_S} s")
        return 0

    holder = wait_until("a holder", lambda: list_voters(cluster.get_cell_status()), 10)[0]
    cluster.kill_processes([holder])
    time.sleep(FAILOVER_TIMEOUT_S)
    silence_s = get_elapsed_s() - max(writer.acknowledgements[-1].ended_s for writer in writers)
    print(
        f"BUG: the lost voter was not replaced in {REPAIR_TIMEOUT_S} s; after the holder was killed too, the cell is "
        f"{cluster.get_cell_status()['state']}, and no write has been acknowledged for {silence_s:.0f} s"
    )
    return 1


def create_cluster(arguments, directory):
    return Cluster(arguments.binary, directory, arguments.base_port, "time_scale = 0.125", host_count=3)


if __name__ == "__main__":
    run_script(__doc__, create_cluster, run_scenario)
