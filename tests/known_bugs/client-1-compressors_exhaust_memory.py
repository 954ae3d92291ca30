#!/usr/bin/env python3
"""The compressors of unread replies count in no allowance, so one HTTP/2 connection holds gigabytes of a terminal.

One connection with a stream window of 0 requests 600 replies with `Accept-Encoding: br`: by default a feed page of
65 KB, or with `--anonymous` /openapi.json without a token. `--control` requests no coding.
Exits with 1 if the terminal's resident memory grows by over 150 MiB. The documented allowances total 48 MiB.
"""

import base64
import os
import time

from api_harness import NO_HANDOFFS, require_success, run_main, sign_up, start_cluster
from client_harness import Http2Connection, read_resident_mib

REQUEST_COUNT, LIMIT_MIB = 600, 150


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster:
        port, pid = cluster.start_terminal(), cluster.processes[-1].pid
        token = sign_up(port, "reader")["token"]
        for _ in range(4):
            require_success(port, "POST", "/posts", token, {"text": base64.b64encode(os.urandom(12000)).decode()})
        path = "/openapi.json" if options.anonymous else "/v1/feed"
        headers = {"accept-encoding": "identity" if options.control else options.coding}
        headers |= {} if options.anonymous else {"authorization": f"Bearer {token}"}
        start_mib, connection = read_resident_mib(pid), Http2Connection(port, stream_window_bytes=0)
        for _ in range(REQUEST_COUNT):
            connection.start_request("GET", path, headers)
            time.sleep(0.005)
        time.sleep(3)
        growth_mib = read_resident_mib(pid) - start_mib
        print(f"{connection.count_successes()} of {REQUEST_COUNT} unread replies have status 200")
        connection.close()
    print(f"the terminal grew by {growth_mib} MiB, expected at most {LIMIT_MIB}")
    return int(growth_mib > LIMIT_MIB)


def add_arguments(parser):
    parser.add_argument("--anonymous", action="store_true", help="request /openapi.json without a token")
    parser.add_argument("--coding", default="br", help="the value of Accept-Encoding")


if __name__ == "__main__":
    run_main(main, __doc__, add_arguments)
