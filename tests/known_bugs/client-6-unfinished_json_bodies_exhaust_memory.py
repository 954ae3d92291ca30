#!/usr/bin/env python3
"""Unfinished JSON bodies count in no allowance, so a connection without a token holds 0.7 GiB of a terminal.

One HTTP/2 connection starts 2,000 `POST /v1/sessions`, and sends 255 KiB of each body without ending it.
`--control` ends each body. Exits with 1 if the terminal's resident memory grows by over 150 MiB.
"""

import time

from api_harness import NO_HANDOFFS, run_main, start_cluster
from client_harness import Http2Connection, read_resident_mib

REQUEST_COUNT, LIMIT_MIB = 2000, 150


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster:
        port, pid = cluster.start_terminal(), cluster.processes[-1].pid
        start_mib, connection = read_resident_mib(pid), Http2Connection(port)
        for _ in range(REQUEST_COUNT):
            stream_id = connection.start_request("POST", "/v1/sessions", has_body=True)
            connection.send_data(stream_id, b" " * (255 * 1024), is_last=options.control)
        time.sleep(2)
        growth_mib = read_resident_mib(pid) - start_mib
        print(f"{len(connection.headers)} of {REQUEST_COUNT} requests have an answer")
        connection.close()
    print(f"the terminal grew by {growth_mib} MiB, expected at most {LIMIT_MIB}")
    return int(growth_mib > LIMIT_MIB)


if __name__ == "__main__":
    run_main(main, __doc__)
