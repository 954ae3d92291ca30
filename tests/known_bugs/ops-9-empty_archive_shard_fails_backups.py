#!/usr/bin/env python3
"""After two satellites are lost in turn, `zimra backup` fails because of an archive shard without data.

Both are first holders of an archive shard that no cell has used. All groups have three voters again.
With --control, the two satellites share no archive shard.
"""

import itertools
import time

from ops_harness import Cluster, create_account, require_request, run_test, wait_until


def select_satellites(shards, should_share_shard):
    """Returns two first holders that have, or do not have, one of `shards` in common."""
    holders = [holder for shard in shards for holder in shard["holders"]]
    for pair in itertools.combinations(dict.fromkeys(holders), 2):
        if any(set(pair) <= set(shard["holders"]) for shard in shards) == should_share_shard:
            return pair
    return None


def has_three_voters(cluster):
    status = cluster.get_status()
    return not status["unavailable"] and not status["under_replicated"]


def check_backup(arguments):
    profile = "emulation.enabled = false"
    with Cluster(arguments.binary, arguments.base_port, 3, profile, uses_nodes=True) as cluster:
        # While nothing runs, the status lists every shard with its first holders.
        shards = cluster.get_status()["under_replicated_archive_shards"]
        if not shards:
            shards = [{"holders": [21, 10, 5]}, {"holders": [25, 0, 11]}]
        cluster.start_hosts()
        cluster.wait_until_healthy()
        port = cluster.start_terminal()
        token = create_account(port, "amara")["token"]
        require_request(port, "POST", "/posts", token, {"text": "hello"})
        for satellite in select_satellites(shards, not arguments.control):
            cluster.destroy_satellites([satellite])
            time.sleep(15)
            wait_until(lambda: has_three_voters(cluster), 60, "every group has three voters")
            cluster.log(f"satellite {satellite} is lost, and every group has three voters")

        batch_count = cluster.get_status()["metrics"]["archive_batches_total"]
        exit_code, output = cluster.run_command("backup", cluster.get_path("backup"))
        return exit_code != 0, (
            f"with {batch_count} archived batches, the backup exits with {exit_code}: {output.splitlines()[-1]}"
        )


if __name__ == "__main__":
    run_test(check_backup)
