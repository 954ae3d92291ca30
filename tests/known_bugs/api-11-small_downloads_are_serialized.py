#!/usr/bin/env python3
"""A terminal downloads small files one at a time, however fast its link is.

An account in Dhaka has 200 files of 8 KiB. 20 accounts load ten each at once through a terminal in Lagos,
whose link is not limited. `--control` first downloads one file of 1 MiB, which enlarges the window.
Exits with 1 if a download takes over 4 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import DHAKA, NO_HANDOFFS, run_main, send_request, sign_up, start_cluster, upload_file

FILE_COUNT, READER_COUNT, FILE_BYTES, LIMIT_S = 200, 20, 8192, 4


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster, ThreadPoolExecutor(FILE_COUNT) as executor:
        port, owner_port = cluster.start_terminal(), cluster.start_terminal(DHAKA)
        owner_token = sign_up(owner_port, "owner", DHAKA)["token"]
        media_ids = [upload_file(owner_port, owner_token, os.urandom(FILE_BYTES)) for _ in range(FILE_COUNT)]
        large_id = upload_file(owner_port, owner_token, os.urandom(1 << 20))
        tokens = [sign_up(port, f"reader_{index}")["token"] for index in range(READER_COUNT)]

        def measure_download(index, media_id):
            start_time = time.monotonic()
            status, _ = send_request(port, "GET", f"/media/{media_id}", tokens[index % READER_COUNT], timeout_s=120)
            if status != 200:
                raise RuntimeError(f"GET /media returned {status}, expected 200")
            return time.monotonic() - start_time

        print(f"one file alone takes {[round(measure_download(0, it), 2) for it in media_ids[:4]]} s")
        if options.control:
            print(f"the file of 1 MiB took {measure_download(0, large_id):.2f} s")
        for _ in range(2):
            durations = sorted(executor.map(measure_download, range(FILE_COUNT), media_ids))
            print(f"median {durations[FILE_COUNT // 2]:.2f} s, maximum {durations[-1]:.2f} s")
    print(
        f"{FILE_COUNT} concurrent downloads of {FILE_BYTES} bytes took {durations[-1]:.1f} s, expected under {LIMIT_S}"
    )
    return 1 if durations[-1] > LIMIT_S else 0


if __name__ == "__main__":
    run_main(main, __doc__)
