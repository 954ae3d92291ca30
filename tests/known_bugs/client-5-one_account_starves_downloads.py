#!/usr/bin/env python3
"""One account's unread downloads delay every other account's download at its terminal, despite the allowances.

The terminal's downlink carries 100 Mbit/s. One HTTP/2 connection requests a file of 1 MiB 600 times, and reads no
reply. 5 s later, another account downloads a file of 1 MiB. `--control` makes 4 such requests.
Exits with 1 if the other account's download takes over 5 s.
"""

import os
import time

from api_harness import NO_HANDOFFS, GroundLink, run_main, send_request, sign_up, start_cluster, upload_file, wait_until
from client_harness import Http2Connection

LIMIT_S = 5


def measure_download(port, token, path):
    start_time = time.monotonic()
    status, _ = send_request(port, "GET", path, token, timeout_s=200)
    return status, round(time.monotonic() - start_time, 1)


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster:
        link, setup_port = GroundLink(options.base_port), cluster.start_terminal()
        port = cluster.start_proxied_terminal(link)
        tokens = [sign_up(setup_port, it)["token"] for it in ("busy_account", "bystander")]
        paths = ["/media/" + upload_file(setup_port, it, os.urandom(1 << 20)) for it in tokens]
        link.downlink.set_rate(100_000_000)
        print(f"alone, the other account's download gets {measure_download(port, tokens[1], paths[1])}")
        connection, request_count = Http2Connection(port, stream_window_bytes=0), 4 if options.control else 600
        for _ in range(request_count):
            connection.start_request("GET", "/v1" + paths[0], {"authorization": f"Bearer {tokens[0]}"})
        time.sleep(5)
        status, duration_s = measure_download(port, tokens[1], paths[1])
        wait_until(lambda: len(connection.headers) == request_count, 100)
        print(
            f"{connection.count_successes()} of {request_count} unread downloads got 200; the link carried "
            f"{link.downlink.byte_count >> 20} MiB"
        )
        connection.close()
    print(f"the other account's download got {status} after {duration_s} s, expected 200 within {LIMIT_S} s")
    return int(status != 200 or duration_s > LIMIT_S)


if __name__ == "__main__":
    run_main(main, __doc__)
