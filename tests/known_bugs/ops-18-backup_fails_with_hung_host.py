#!/usr/bin/env python3
"""`zimra backup` fails while the disk of one of three hosts hangs. With --control, that host is stopped."""

import time

from ops_harness import Cluster, create_account, require_request, run_test


def check_backup(arguments):
    with Cluster(arguments.binary, arguments.base_port, 3) as cluster:
        cluster.start_hosts()
        cluster.wait_until_healthy()
        port = cluster.start_terminal()
        require_request(port, "POST", "/posts", create_account(port, "amara")["token"], {"text": "hello"})
        if arguments.control:
            cluster.stop_host(2)
        else:
            options = ["--sync-delay-ms", "600000", "--duration-ms", "600000"]
            cluster.require_command("fault", "slow-disk", "--host", cluster.hosts[2], *options)
        time.sleep(8)
        exit_code, output = cluster.run_command("backup", cluster.get_path("backup"))
        return exit_code != 0, f"the backup exits with {exit_code}: {output.splitlines()[-1]}"


if __name__ == "__main__":
    run_test(check_backup)
