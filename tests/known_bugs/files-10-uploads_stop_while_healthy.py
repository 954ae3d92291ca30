#!/usr/bin/env python3
"""Two archive holders have 480 MiB free, which is above every documented limit.

An upload must succeed, or else `zimra status` must be unhealthy. The holders' directories are tmpfs
mounts in a private mount namespace (`unshare`), so the script needs root or unprivileged user
namespaces. With --control, they have 600 MiB free.
"""

import os
import shutil
import subprocess
import sys

from files_harness import FIRST_HOLDER_IDS, SetupError, create_uuid7, log_event, run_main

PROFILE = "archive_shard_count = 1\narchive_tail_age_s = 4\n"
# It exceeds the 40 s after which a failing holder is replaced with this profile.
RETRY_TIMEOUT_S = 100


def mount_disks(cluster, paths, size_mib):
    cluster.stop()
    for path in paths:
        copy_path = path.rename(cluster.root_directory / f"copy-{path.name}")
        path.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path]).returncode:
            raise SetupError("the tmpfs cannot be mounted")
        shutil.copytree(copy_path, path, dirs_exist_ok=True)
    cluster.start()
    cluster.wait_until_healthy()


def run_scenario(cluster, arguments):
    paths = [cluster.data_directory / f"satellites/{it}" for it in FIRST_HOLDER_IDS[:2]]
    try:
        mount_disks(cluster, paths, 600 if arguments.control else 480)
        token = cluster.create_account("amara")["token"]
        status_code, reply = cluster.send_with_retries(
            "POST",
            "/media?purpose=post&content_type=image/jpeg",
            token,
            os.urandom(1000),
            create_uuid7(),
            timeout_s=RETRY_TIMEOUT_S,
        )
        status = cluster.get_status()
    finally:
        cluster.stop()
        for path in paths:
            subprocess.run(["umount", "--lazy", path])
    summary = (
        f"status {status_code} {reply.get('code', '')}, healthy={status['healthy']}, "
        f"full_disk_count={status['full_disk_count']}, faults={status['faults']}"
    )
    log_event(summary)
    if status_code != 201 and status["healthy"]:
        return f"expected 201 or an unhealthy status; after {RETRY_TIMEOUT_S} s of retries got {summary}"
    return None


if __name__ == "__main__":
    if "ZIMRA_TEST_HAS_NAMESPACE" not in os.environ:
        options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
        if subprocess.run(["unshare", *options, "true"]).returncode:
            print("INCONCLUSIVE: a mount namespace is not available")
            sys.exit(2)
        os.execvpe(
            "unshare", ["unshare", *options, sys.executable, *sys.argv], os.environ | {"ZIMRA_TEST_HAS_NAMESPACE": "1"}
        )
    run_main(__doc__, run_scenario, PROFILE)
