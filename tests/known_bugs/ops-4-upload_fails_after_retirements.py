#!/usr/bin/env python3
"""After two completed retirements, the first upload in a cell stalls until its next inspection.

Two satellites that are first holders of one archive shard are retired, one after the other, each
followed by `zimra status --wait-healthy`. Accounts in cells of that shard that have archived
nothing then upload a file. With --control, only one satellite is retired.
"""

import glob
import os
import time

from ops_harness import (
    LAGOS,
    Cluster,
    create_account,
    generate_key,
    require_request,
    run_test,
    send_request,
    wait_until,
)

# The length of the prefix of an H3 index that names its ancestor of resolution 3.
ANCESTOR_PREFIX_LENGTH = 6
UPLOAD_PATH = "/media?purpose=post"


def list_file_holders(cluster):
    return [
        it["id"]
        for it in cluster.satellites
        if glob.glob(os.path.join(cluster.get_satellite_directory(it["id"]), "media/*-*/*"))
    ]


def list_neighbour_locations(cluster):
    """Returns locations in three other cells with the archive shard of the cell of LAGOS."""
    own_cell, offsets = cluster.get_cell_status(LAGOS)["cell"], (-0.3, -0.15, 0, 0.15, 0.3)
    locations = [(LAGOS[0] + north, LAGOS[1] + east) for north in offsets for east in offsets]
    locations_by_cell = {cluster.get_cell_status(it)["cell"]: it for it in locations}
    return [
        location
        for cell, location in locations_by_cell.items()
        if cell != own_cell and cell.startswith(own_cell[:ANCESTOR_PREFIX_LENGTH])
    ][:3]


def measure_upload_outage(cluster, port, token):
    """Repeats one upload for up to 60 s. Returns the time until its success, and the errors."""
    start_time, key, content, errors = time.monotonic(), generate_key(), os.urandom(2000), []
    while time.monotonic() - start_time < 60:
        status, reply = send_request(port, "POST", UPLOAD_PATH, token, content, key)
        if status == 201:
            break
        errors.append(f"{status} {reply.get('code')}: {reply.get('detail')}")
        time.sleep(0.3)
    duration_s = time.monotonic() - start_time
    cluster.log(f"the upload took {duration_s:.1f} s, with {len(errors)} errors {errors[:1]}")
    return duration_s, errors


def check_uploads(arguments):
    with Cluster(arguments.binary, arguments.base_port, 3, "emulation.enabled = false") as cluster:
        cluster.start_hosts()
        cluster.wait_until_healthy()
        port = cluster.start_terminal()
        token = create_account(port, "amara", LAGOS)["token"]
        require_request(port, "POST", UPLOAD_PATH, token, os.urandom(2000))
        wait_until(lambda: len(list_file_holders(cluster)) == 3, 10, "three satellites have the file")
        for satellite in list_file_holders(cluster)[: 1 if arguments.control else 2]:
            cluster.require_command("retire", "--satellite", str(satellite), "--timeout", "60")
            cluster.wait_until_healthy()
            cluster.log(f"satellite {satellite} is retired, and the cluster is healthy")

        outages = []
        for index, location in enumerate(list_neighbour_locations(cluster)):
            token = create_account(port, f"neighbour{index}", location)["token"]
            cluster.wait_until_healthy()
            duration_s, errors = measure_upload_outage(cluster, port, token)
            if duration_s > 4:
                outages.append(round(duration_s, 1))
        if outages:
            return True, f"in a healthy cluster, uploads of 2,000 bytes took {outages} s"
        return False, "no upload took over 4 s"


if __name__ == "__main__":
    run_test(check_uploads)
