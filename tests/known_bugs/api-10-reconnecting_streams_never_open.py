#!/usr/bin/env python3
"""When many streams with a backlog reconnect over a slow downlink, half never open, and the link stays full.

A proxy limits the downlink to 1 Mbit/s. 400 members of a group, which has 16 new messages of 150 bytes, open their
streams within 2 s, and repeat after `Retry-After` plus jitter. The link carries all events in about 11 s. `--control`
opens 20 streams a second. Exits with 1 if a stream lacks a message after 90 s.
"""

import contextlib
import http.server
import random
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import (
    NO_HANDOFFS,
    EventStream,
    GroundLink,
    require_success,
    run_main,
    sign_up,
    start_cluster,
    start_thread,
    wait_until,
)

LINK_BITS_PER_SECOND, MEMBER_COUNT, MESSAGE_COUNT, LIMIT_S = 1_000_000, 400, 16, 90


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster, ThreadPoolExecutor(20) as executor:
        link, direct_port = GroundLink(options.base_port), cluster.start_terminal()
        members = list(executor.map(lambda index: sign_up(direct_port, f"member_{index}"), range(MEMBER_COUNT)))
        sender_token = sign_up(direct_port, "sender")["token"]
        body = {"title": "group", "member_ids": [it["account_id"] for it in members]}
        conversation_id = require_success(direct_port, "POST", "/conversations", sender_token, body)["conversation_id"]
        path = f"/conversations/{conversation_id}/messages"
        time.sleep(1)
        cursors = list(
            executor.map(
                lambda it: require_success(direct_port, "GET", "/conversations", it["token"])["since_cursor"], members
            )
        )
        for _ in range(MESSAGE_COUNT):
            require_success(direct_port, "POST", path, sender_token, {"text": "x" * 150})
        port, refusals, finished_streams = cluster.start_proxied_terminal(link), [], []
        require_success(port, "GET", "/accounts/me", sender_token)
        link.downlink.set_rate(LINK_BITS_PER_SECOND)
        start_time = time.monotonic()

        def read_backlog(index):
            time.sleep(index / 20 if options.control else 2 * index / MEMBER_COUNT)
            with contextlib.suppress(OSError, http.client.HTTPException):
                while time.monotonic() < start_time + LIMIT_S:
                    try:
                        stream = EventStream(port, members[index]["token"], f"?since={cursors[index]}")
                    except RuntimeError:
                        refusals.append(index)
                        time.sleep(1 + random.random())
                        continue
                    stream.connection.sock.settimeout(LIMIT_S)
                    message_count = 0
                    while message_count < MESSAGE_COUNT and (event := stream.read_event()):
                        message_count += event["event"] == "message"
                    if message_count == MESSAGE_COUNT:
                        return finished_streams.append(stream)
            return None

        for index in range(MEMBER_COUNT):
            start_thread(read_backlog, index)
        for _ in range(LIMIT_S // 10):
            if wait_until(lambda: len(finished_streams) == MEMBER_COUNT, 10):
                break
            print(
                f"{time.monotonic() - start_time:.0f} s: {len(finished_streams)} streams are complete, "
                f"{len(refusals)} refusals, {link.downlink.byte_count} bytes",
                flush=True,
            )
        finished_count, duration_s = len(finished_streams), time.monotonic() - start_time
    print(
        f"{finished_count} of {MEMBER_COUNT} streams had their backlog after {duration_s:.0f} s and "
        f"{link.downlink.byte_count} bytes, expected all"
    )
    return 0 if finished_count == MEMBER_COUNT else 1


if __name__ == "__main__":
    run_main(main, __doc__)
