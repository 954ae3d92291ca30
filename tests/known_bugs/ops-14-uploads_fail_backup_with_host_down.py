#!/usr/bin/env python3
"""With one of three hosts down, `zimra backup` fails while users of further cells upload files.

Every 3 s, an account in another of 30 cells uploads a file, which both running archive holders sync.
With --control, those accounts post a text instead.
"""

import os
import signal
import time

from ops_harness import Cluster, create_account, require_request, run_test, wait_until

CELL_COUNT = 30
WRITE_INTERVAL_S = 3


def has_quorums(cluster):
    status = cluster.get_status()
    groups = status["under_replicated"]
    return not status["unavailable"] and not any(group["unreachable"] for group in groups)


def check_backup(arguments):
    with Cluster(arguments.binary, arguments.base_port, 3, "emulation.enabled = false") as cluster:
        cluster.start_hosts()
        cluster.wait_until_healthy()
        port = cluster.start_terminal()
        tokens = [create_account(port, f"user{index}", (index - 10, 3 * index))["token"] for index in range(CELL_COUNT)]
        cluster.stop_host(2, signal.SIGKILL)
        time.sleep(15)
        wait_until(lambda: has_quorums(cluster), 60, "every group has replaced its lost voter")

        backup = None
        for token in tokens:
            if arguments.control:
                require_request(port, "POST", "/posts", token, {"text": "hello"})
            else:
                require_request(port, "POST", "/media?purpose=post", token, os.urandom(2000))
            backup = backup or cluster.spawn_command("backup", cluster.get_path("backup"))
            time.sleep(WRITE_INTERVAL_S)
            if backup.poll() is not None:
                break
        was_running = backup.poll() is None
        output = backup.communicate()[0]
        return (
            backup.returncode != 0 or was_running,
            f"the backup exits with {backup.returncode}: {output.splitlines()[-1]}",
        )


if __name__ == "__main__":
    run_test(check_backup)
