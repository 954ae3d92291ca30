#!/usr/bin/env python3
"""One account's large reply fails another's page of 25 KB at 1 Mbit/s. The control omits the large read."""

import os
import time

from api_harness import (
    NO_HANDOFFS,
    GroundLink,
    require_success,
    run_main,
    send_request,
    sign_up,
    start_cluster,
    start_thread,
)


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster:
        direct_port, link = cluster.start_terminal(), GroundLink(options.base_port)
        link.uplink.set_rate(1e6)
        link.downlink.set_rate(1e6)
        port = cluster.start_proxied_terminal(link)
        heavy_user, other_user = sign_up(direct_port, "heavy"), sign_up(direct_port, "other")

        def create_post(user, size_bytes):
            return require_success(
                direct_port, "POST", "/posts", user["token"], {"text": os.urandom(size_bytes // 2).hex()}
            )["post_id"]

        post_ids = [create_post(heavy_user, 16000) for _ in range(100)]
        for _ in range(20):
            create_post(other_user, 1200)
        deadline, results = time.monotonic() + 22, []

        def run_large_reads():
            while time.monotonic() < deadline and not options.control:
                send_request(port, "GET", "/posts?ids=" + ",".join(post_ids), heavy_user["token"])
                time.sleep(1)

        start_thread(run_large_reads)
        time.sleep(0.5)
        while (start_time := time.monotonic()) < deadline:
            status, _ = send_request(
                port, "GET", f"/accounts/{other_user['account_id']}/posts?limit=20", other_user["token"]
            )
            results.append((status, round(time.monotonic() - start_time, 1)))
            time.sleep(0.5)
    print(results)
    failure_count = sum(status != 200 for status, _ in results)
    print(f"BUG: {failure_count} of {len(results)} pages of another account failed" if failure_count else "PASS")
    return int(failure_count > 0)


run_main(main, __doc__)
