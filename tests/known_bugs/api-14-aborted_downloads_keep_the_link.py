#!/usr/bin/env python3
"""Downloads whose HTTP/1.1 connection was reset keep filling the terminal's downlink for minutes.

A proxy limits the downlink to 512 kbit/s. One account requests 20 files of 1 MiB, and resets each connection after 50
ms, as when a user scrolls past photos. 10 s later another account downloads 100 KB, which needs 1.6 s of the link.
`--control` leaves the aborted requests out. Exits with 1 if that download takes over 8 s.
"""

import os
import socket
import struct
import time

from api_harness import (
    NO_HANDOFFS,
    GroundLink,
    require_success,
    run_main,
    send_request,
    sign_up,
    start_cluster,
    upload_file,
)

LINK_BITS_PER_SECOND, ABORTED_COUNT, LIMIT_S = 512_000, 20, 8


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster:
        link, direct_port = GroundLink(options.base_port), cluster.start_terminal()
        token, other_token = (sign_up(direct_port, it)["token"] for it in ("reader", "other"))
        large_id, small_id = (upload_file(direct_port, token, os.urandom(it)) for it in (1 << 20, 100_000))
        port = cluster.start_proxied_terminal(link)
        require_success(port, "GET", "/accounts/me", token)
        link.downlink.set_rate(LINK_BITS_PER_SECOND)
        for _ in range(0 if options.control else ABORTED_COUNT):
            with socket.create_connection(("127.0.0.1", port)) as connection:
                connection.sendall(
                    f"GET /v1/media/{large_id} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
                )
                time.sleep(0.05)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        time.sleep(5)
        start_bytes = link.downlink.byte_count
        time.sleep(5)
        print(
            f"in 5 s without an open HTTP connection, the downlink carried {link.downlink.byte_count - start_bytes} "
            f"bytes"
        )
        start_time = time.monotonic()
        status, _ = send_request(port, "GET", f"/media/{small_id}", other_token, timeout_s=120)
        duration_s = time.monotonic() - start_time
    print(f"the other account's download got {status} after {duration_s:.1f} s, expected 200 within {LIMIT_S} s")
    return 0 if status == 200 and duration_s <= LIMIT_S else 1


if __name__ == "__main__":
    run_main(main, __doc__)
