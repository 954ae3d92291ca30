"""Drains one of three hosts, slows the disk of a second, and then destroys the disks of the third.

--control slows no disk.
"""

import shutil
import time

from lease_harness import LAGOS, Cluster, Writer, list_voters, log_event, run_script, wait_until


def create_cluster(arguments, directory):
    keys = "time_scale = 0.02\nworker_count = 1"
    return Cluster(arguments.binary, directory, arguments.base_port, keys=keys, host_count=3)


def run_scenario(cluster, arguments):
    def list_voter_hosts():
        return [cluster.hosts_by_satellite[it] for it in list_voters(cluster.get_cell_status())]

    cluster.start_satellites()
    cluster.wait_until_healthy()
    writer = Writer(cluster.start_terminal(), "ada")
    cluster.wait_until_healthy()
    satellites = cluster.list_host_satellites()
    drained_host = list_voter_hosts()[2]
    cluster.run_command("drain", "--host", drained_host).check_returncode()
    hosts = wait_until(
        "three voters are on two hosts",
        lambda: len(it := list_voter_hosts()) == 3 and drained_host not in it and it,
        60,
    )
    shared_host, second_host = max(hosts, key=hosts.count), min(hosts, key=hosts.count)
    writer.start()
    time.sleep(5)
    if not arguments.control:
        cluster.inject_fault("slow-disk", "--sync-delay-ms", 200, "--host", second_host, "--duration-ms", 20000)
    time.sleep(6)
    log_event(f"the voters are on {list_voter_hosts()}")
    cluster.kill_processes(satellites[shared_host] + satellites[second_host])
    writer.stop()
    for satellite in satellites[shared_host]:
        shutil.rmtree(cluster.get_disk_path(satellite))
    for satellite in satellites[second_host]:
        cluster.start_satellite(satellite)
    time.sleep(6)
    lost_count = len(satellites[shared_host])
    wait_until("both other hosts run", lambda: len(cluster.get_status()["unreachable"]) == lost_count, 40)
    result = cluster.run_command("recover", f"--at={LAGOS[0]},{LAGOS[1]}", "--accept-data-loss")
    if "no reachable satellite has a replica" in result.stderr or writer.list_lost_messages()[1]:
        print("BUG: acknowledged messages are lost with the disks of one host")
        return 1
    return 0


run_script(__doc__, create_cluster, run_scenario)
