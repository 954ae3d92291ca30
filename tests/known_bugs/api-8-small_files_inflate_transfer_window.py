#!/usr/bin/env python3
"""After many small downloads, large ones overfill a terminal's downlink: they fail, and so do other accounts' writes.

A proxy limits the downlink to 5 Mbit/s. Eight accounts load one photo of 1 MiB, then 200 avatars of 1 KiB,
and then one photo each at the same time. Meanwhile another account posts 2 KB five times a second.
`--control` leaves the avatars out. Exits with 1 if a download or post fails.
"""

import os
import time
from collections import Counter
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
    upload_file,
)

LINK_BITS_PER_SECOND, READER_COUNT, AVATAR_COUNT, MAX_POST_COUNT = 5_000_000, 8, 200, 300


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster, ThreadPoolExecutor(20) as executor:
        link, direct_port = GroundLink(options.base_port), cluster.start_terminal()
        owner_token, author_token = (sign_up(direct_port, it)["token"] for it in ("owner", "author"))
        tokens = [sign_up(direct_port, f"reader_{index}")["token"] for index in range(READER_COUNT)]
        avatar_id, photo_id = (upload_file(direct_port, owner_token, os.urandom(it)) for it in (1024, 1 << 20))
        port = cluster.start_proxied_terminal(link)
        require_success(port, "GET", "/accounts/me", author_token)
        link.downlink.set_rate(LINK_BITS_PER_SECOND)

        def get_result(*arguments):
            status, reply = send_request(port, *arguments, timeout_s=120)
            return reply["code"] if status >= 400 else "ok"

        def start_download(media_id, index):
            return executor.submit(get_result, "GET", f"/media/{media_id}", tokens[index % READER_COUNT])

        require_success(port, "GET", f"/media/{photo_id}", tokens[0])
        avatars = [start_download(avatar_id, index) for index in range(0 if options.control else AVATAR_COUNT)]
        print(f"the avatars got {dict(Counter(it.result() for it in avatars))}")
        photos, posts = [start_download(photo_id, index) for index in range(READER_COUNT)], []
        while not all(it.done() for it in photos) and len(posts) < MAX_POST_COUNT:
            posts.append(
                executor.submit(get_result, "POST", "/posts", author_token, {"text": "x" * 2000}, generate_key())
            )
            time.sleep(0.2)
        photo_counts, post_counts = (Counter(it.result() for it in futures) for futures in (photos, posts))
    print(f"the photos got {dict(photo_counts)}, and the other account's posts {dict(post_counts)}; expected only ok")
    return 0 if set(photo_counts + post_counts) == {"ok"} else 1


if __name__ == "__main__":
    run_main(main, __doc__)
