#!/usr/bin/env python3
"""A burst of events for some accounts of a terminal fails the writes of another account.

A proxy limits the downlink to 5 Mbit/s. 100 members of a group have an event stream at that terminal, and the group
gets three messages of 16 KB through another terminal. Meanwhile an account outside the group posts 2 KB five times a
second. `--control` sends messages of 100 bytes. Exits with 1 if a post fails.
"""

import contextlib
import http.server
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from api_harness import (
    NO_HANDOFFS,
    EventStream,
    GroundLink,
    generate_key,
    require_success,
    run_main,
    send_request,
    sign_up,
    start_cluster,
    start_thread,
)

LINK_BITS_PER_SECOND, MEMBER_COUNT, MESSAGE_COUNT, POST_COUNT = 5_000_000, 100, 3, 75


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster, ThreadPoolExecutor(20) as executor:
        link, direct_port = GroundLink(options.base_port), cluster.start_terminal()
        members = list(executor.map(lambda index: sign_up(direct_port, f"member_{index}"), range(MEMBER_COUNT)))
        sender_token, author_token = (sign_up(direct_port, it)["token"] for it in ("sender", "author"))
        body = {"title": "group", "member_ids": [it["account_id"] for it in members]}
        conversation_id = require_success(direct_port, "POST", "/conversations", sender_token, body)["conversation_id"]
        path = f"/conversations/{conversation_id}/messages"
        port, event_names = cluster.start_proxied_terminal(link), []
        require_success(port, "GET", "/accounts/me", author_token)

        def read_events(stream):
            with contextlib.suppress(OSError, http.client.HTTPException):
                event_names.extend(event["event"] for event in iter(stream.read_event, None))

        for member in members:
            start_thread(read_events, EventStream(port, member["token"]))
        link.downlink.set_rate(LINK_BITS_PER_SECOND)
        time.sleep(2)
        start_bytes, posts = link.downlink.byte_count, []
        for _ in range(MESSAGE_COUNT):
            require_success(
                direct_port, "POST", path, sender_token, {"text": "x" * (100 if options.control else 16000)}
            )
        for _ in range(POST_COUNT):
            posts.append(
                executor.submit(
                    send_request, port, "POST", "/posts", author_token, {"text": "y" * 2000}, generate_key()
                )
            )
            time.sleep(0.2)
        counts = Counter(reply.get("code", "ok") for _, reply in (it.result() for it in posts))
        print(
            f"the streams got {event_names.count('message')} messages; the link carried "
            f"{link.downlink.byte_count - start_bytes} bytes"
        )
    print(f"the other account's posts got {dict(counts)}, expected only ok")
    return 0 if set(counts) == {"ok"} else 1


if __name__ == "__main__":
    run_main(main, __doc__)
