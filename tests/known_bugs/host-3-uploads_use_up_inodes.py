#!/usr/bin/env python3
"""Small uploads use up the inodes of all hosts, and then no message can be sent or file deleted.

Each of three hosts has 2 GiB and 1,500 inodes. Four accounts upload files of 1 byte until they are refused.
With --control, the hosts have enough inodes, and the uploads end at the reserve of bytes instead.
"""

import concurrent.futures
import http.client
import json
import os
import time

from host_harness import Client, Cluster, Writer, create_key, get_elapsed_s, log_event, run_script

LOCATIONS = [(6.52, 3.38), (-1.29, 36.82), (28.6, 77.2), (-23.5, -46.6)]
MAX_UPLOAD_COUNT = 1000
UPLOAD_RESERVE_BYTES = 512 << 20


def create_cluster(arguments, directory):
    return Cluster(arguments.binary, directory, arguments.base_port)


def upload_files(port, token, upload_count):
    """Returns the ids of the files that were stored before the first refusal."""
    media_ids, connection = [], http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    for _ in range(upload_count):
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": create_key(), "Content-Type": "image/jpeg"}
        connection.request("POST", "/v1/media?purpose=post", b"x", headers)
        response = connection.getresponse()
        body = response.read()
        if response.status != 201:
            log_event(f"an upload returned {response.status}: {json.loads(body)['code']}")
            break
        media_ids.append(json.loads(body)["media_id"])
    return media_ids


def run_scenario(cluster, arguments):
    paths = [cluster.directory / host for host in cluster.hosts]
    for path in paths:
        cluster.mount_file_system(path, f"size=2g,nr_inodes={100000 if arguments.control else 1500}")
    cluster.start_satellites()
    ports = [cluster.start_terminal(location) for location in LOCATIONS]
    cluster.wait_until_healthy()
    writers = [
        Writer(port, f"writer{index}", location, 0.05, 8000)
        for index, (port, location) in enumerate(zip(ports, LOCATIONS, strict=False))
    ]
    client = Client(ports[0])
    tokens = [client.sign_up(f"uploader{index}")["token"] for index in range(4)]
    if arguments.control:
        for path in paths:
            cluster.resize_file_system(path, free_bytes=UPLOAD_RESERVE_BYTES + (6 << 20))
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        media_ids_by_account = list(executor.map(lambda token: upload_files(ports[0], token, MAX_UPLOAD_COUNT), tokens))
    upload_count = sum(map(len, media_ids_by_account))
    capacities = [(it.f_bavail * it.f_frsize >> 20, it.f_favail) for it in map(os.statvfs, paths)]
    log_event(f"{upload_count} uploads; free MiB and inodes by host: {capacities}")
    log_event(f"the status is healthy: {cluster.get_status()['healthy']}")
    for writer in writers:
        writer.start()
    time.sleep(60)
    stall_durations = [round(writer.measure_longest_write_s(get_elapsed_s() - 60), 1) for writer in writers]
    read_statuses = [Client(it.client.port).send_request("GET", it.path + "?limit=1", it.token)[0] for it in writers]
    deletion_statuses = [
        client.send_request("DELETE", f"/media/{it}", tokens[0], key=create_key())[0]
        for it in media_ids_by_account[0][:3]
    ]
    log_event(f"longest sends: {stall_durations} s; reads: {read_statuses}; deletions of files: {deletion_statuses}")
    log_event(f"free inodes by host: {[os.statvfs(path).f_favail for path in paths]}")
    for writer in writers:
        writer.stop_event.set()
    if max(stall_durations) > 10:
        print(
            f"BUG: after {upload_count} uploads of 1 byte, other accounts' sends fail for up to "
            f"{max(stall_durations)} s"
        )
        return 1
    print("PROMISE HOLDS: the uploads were refused before they stopped other writes")
    return 0


run_script(__doc__, create_cluster, run_scenario)
