#!/usr/bin/env python3
"""Downloads of files in an unreachable cell block all other downloads of their terminal.

Two voters of Lima's cell are paused. One account in Lagos asks for 12 avatars of that cell at once, as
a page of a feed does. Another account then downloads its own file, whose cell is healthy.
`--control` pauses the same satellites, but asks for no avatar. Exits with 1 if that download takes over 5 s.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import LIMA, NO_HANDOFFS, run_main, send_request, sign_up, start_cluster, upload_file

AVATAR_COUNT, LIMIT_S = 12, 5


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster, ThreadPoolExecutor(AVATAR_COUNT) as executor:
        port = cluster.start_terminal()
        far_token = sign_up(port, "far_owner", LIMA)["token"]
        reader_token, bystander_token = (sign_up(port, it)["token"] for it in ("reader", "bystander"))
        far_ids = [upload_file(port, far_token, os.urandom(4096), "avatar") for _ in range(AVATAR_COUNT)]
        own_id = upload_file(port, bystander_token, os.urandom(100_000))

        def measure_download(token, media_id):
            start_time = time.monotonic()
            status, _ = send_request(port, "GET", f"/media/{media_id}", token, timeout_s=120)
            return status, round(time.monotonic() - start_time, 1)

        cell = cluster.get_cell_status(LIMA)
        paused_pids = [cell["owner"]["pid"], cell["replicas"][0]["pid"]]
        for pid in paused_pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(3)
            first_result = measure_download(bystander_token, own_id)
            print(f"during the outage, the healthy file alone gets {first_result}")
            if first_result[0] != 200 or first_result[1] > LIMIT_S:
                raise RuntimeError(f"the healthy file got {first_result}, expected 200 within {LIMIT_S} s")
            avatars = [executor.submit(measure_download, reader_token, it) for it in far_ids if not options.control]
            time.sleep(0.5)
            status, duration_s = measure_download(bystander_token, own_id)
            print(f"the unreachable files got {sorted(it.result() for it in avatars)}")
        finally:
            for pid in paused_pids:
                os.kill(pid, signal.SIGCONT)
    print(
        f"the other account's download of a healthy file got {status} after {duration_s} s, expected 200 within "
        f"{LIMIT_S} s"
    )
    return 0 if status == 200 and duration_s <= LIMIT_S else 1


if __name__ == "__main__":
    run_main(main, __doc__)
