#!/usr/bin/env python3
"""On a downlink of 64 kbit/s, a stream whose backlog starts with long messages never opens.

An account has missed three messages of 16 KB, which need 6 s of the link. It resumes its stream up to five times,
each on an idle link. `--control` opens the stream before the messages are sent. Exits with 1 if it does not get them.
"""

import time

from api_harness import (
    NO_HANDOFFS,
    EventStream,
    GroundLink,
    create_direct_conversation,
    require_success,
    run_main,
    sign_up,
    start_cluster,
)

LINK_BITS_PER_SECOND, MESSAGE_COUNT, ATTEMPT_COUNT = 64_000, 3, 5


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster:
        link, direct_port = GroundLink(options.base_port), cluster.start_terminal()
        sender, reader = sign_up(direct_port, "sender"), sign_up(direct_port, "reader")
        path, token = create_direct_conversation(direct_port, sender, reader), reader["token"]
        query = (
            "?backlog_limit=10&since=" + require_success(direct_port, "GET", "/conversations", token)["since_cursor"]
        )
        port = cluster.start_proxied_terminal(link)
        require_success(port, "GET", "/accounts/me", token)
        link.downlink.set_rate(LINK_BITS_PER_SECOND)
        stream, message_count = EventStream(port, token, query) if options.control else None, 0
        for _ in range(MESSAGE_COUNT):
            require_success(direct_port, "POST", path, sender["token"], {"text": "x" * 16000})
        for _ in range(0 if stream else ATTEMPT_COUNT):
            try:
                stream = EventStream(port, token, query)
                break
            except RuntimeError as error:
                print(f"{error}; the link has carried {link.downlink.byte_count} bytes")
                time.sleep(6)
        deadline = time.monotonic() + 60
        while (
            stream and message_count < MESSAGE_COUNT and time.monotonic() < deadline and (event := stream.read_event())
        ):
            message_count += event["event"] == "message"
    print(
        f"the stream {'opened' if stream else 'never opened'}, and delivered {message_count} messages, expected "
        f"{MESSAGE_COUNT}"
    )
    return 0 if message_count == MESSAGE_COUNT else 1


if __name__ == "__main__":
    run_main(main, __doc__)
