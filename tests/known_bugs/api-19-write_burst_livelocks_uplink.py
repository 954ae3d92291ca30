#!/usr/bin/env python3
"""After a burst of small writes on a slow uplink, most are never acknowledged, and the link stays full.

A proxy limits the uplink to 256 kbit/s. 300 accounts each send one post of 1,000 bytes within 2 s, as after an outage,
and repeat it with its key after `Retry-After` plus jitter. The link carries all of them in about 11 s. `--control`
spreads them over 15 s. Exits with 1 if a post is unacknowledged after 90 s.
"""

import contextlib
import http.server
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import (
    NO_HANDOFFS,
    GroundLink,
    generate_key,
    require_success,
    run_main,
    send_request,
    sign_up,
    start_cluster,
    start_thread,
    wait_until,
)

LINK_BITS_PER_SECOND, ACCOUNT_COUNT, TEXT_BYTES, LIMIT_S = 256_000, 300, 1000, 90


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster, ThreadPoolExecutor(20) as executor:
        link, direct_port = GroundLink(options.base_port), cluster.start_terminal()
        tokens = list(
            executor.map(lambda index: sign_up(direct_port, f"author_{index}")["token"], range(ACCOUNT_COUNT))
        )
        port, failures, acknowledged_indexes = cluster.start_proxied_terminal(link), [], []
        require_success(port, "GET", "/accounts/me", tokens[0])
        link.uplink.set_rate(LINK_BITS_PER_SECOND)
        start_time = time.monotonic()

        def send_post(index):
            time.sleep((15 if options.control else 2) * index / ACCOUNT_COUNT)
            key = generate_key()
            with contextlib.suppress(OSError, http.client.HTTPException):
                while time.monotonic() < start_time + LIMIT_S:
                    status, reply = send_request(port, "POST", "/posts", tokens[index], {"text": "x" * TEXT_BYTES}, key)
                    if status < 300:
                        return acknowledged_indexes.append(index)
                    failures.append(reply["code"])
                    time.sleep(max(1, math.ceil(reply["retry_after_ms"] / 1000)) + random.random())
            return None

        for index in range(ACCOUNT_COUNT):
            start_thread(send_post, index)
        while (
            not wait_until(lambda: len(acknowledged_indexes) == ACCOUNT_COUNT, 10)
            and time.monotonic() < start_time + LIMIT_S
        ):
            print(
                f"{time.monotonic() - start_time:.0f} s: {len(acknowledged_indexes)} posts are acknowledged; "
                f"{len(failures)} retry signals {set(failures)}, {link.uplink.byte_count} bytes",
                flush=True,
            )
        acknowledged_count, duration_s = len(acknowledged_indexes), time.monotonic() - start_time
    print(
        f"{acknowledged_count} of {ACCOUNT_COUNT} posts were acknowledged after {duration_s:.0f} s and "
        f"{link.uplink.byte_count} bytes, expected all"
    )
    return 0 if acknowledged_count == ACCOUNT_COUNT else 1


if __name__ == "__main__":
    run_main(main, __doc__)
