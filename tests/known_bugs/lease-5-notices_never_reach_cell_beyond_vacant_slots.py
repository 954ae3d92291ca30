#!/usr/bin/env python3
"""Shows that a cell gets no post and no message while its three scheduled voters are lost.

Handoffs are 80 s apart, as in the `full` profile. Five neighbours in one plane are killed in turn,
each after the repair of the previous loss, and are not retired. The cells below them move to other
satellites, and keep serving their accounts. A distant account then posts, and sends each of those
accounts a message. Three lost satellites suffice for one tenure; the others cover handoffs.

With --control, each lost satellite is retired.

Exit code: 1 if the post or a message is not delivered within DELIVERY_TIMEOUT_S, 0 if all are,
2 if the setup failed.
"""

import concurrent.futures
import time

from lease_harness import Client, Cluster, create_key, get_elapsed_s, log_event, run_script, wait_until

# Consecutive owners of a cell, unless it changes plane.
LOST_SATELLITES = [26, 25, 24, 31, 30]
# Their scheduled owner at the creation of a cluster is satellite 25.
READER_LOCATIONS = [(43.91, -42.53), (25.56, -89.66), (43.22, -55.9), (40.92, -73.74), (34.11, -47.22)]
AUTHOR_LOCATION = (23.8, 90.4)
# The promise is 10 s.
DELIVERY_TIMEOUT_S = 30


def is_repaired(cluster):
    status = cluster.get_status()
    return not status["unavailable"] and not status["under_replicated"]


def create_reader(port, index, author):
    """Returns the token of a new follower of `author`, and the id of a group of the two in the author's cell."""
    client = Client(port)
    reader = client.sign_up(f"reader{index}", READER_LOCATIONS[index])
    client.require_success("PUT", f"/following/{author['account_id']}", reader["token"])
    body = {"member_ids": [reader["account_id"]], "title": "Hello"}
    group = client.require_success("POST", "/conversations", author["token"], body, create_key())
    return reader["token"], group["conversation_id"]


def measure_delivery(port, author_token, reader_token, conversation_id, post_id):
    """Sends a message, and returns the delays of the post and of that message, each None after the timeout."""
    client = Client(port)
    path = f"/conversations/{conversation_id}/messages"
    sequence = client.require_success("POST", path, author_token, {"text": "Hello"}, create_key())["sequence"]
    started_s, post_delay_s, message_delay_s = get_elapsed_s(), None, None
    while None in (post_delay_s, message_delay_s) and get_elapsed_s() - started_s < DELIVERY_TIMEOUT_S:
        time.sleep(0.5)
        posts = client.require_success("GET", "/feed", reader_token, timeout_s=20)["items"]
        rows = client.require_success("GET", "/conversations", reader_token, timeout_s=20)["items"]
        delay_s = round(get_elapsed_s() - started_s, 1)
        if post_delay_s is None and any(post["post_id"] == post_id for post in posts):
            post_delay_s = delay_s
        if message_delay_s is None and any(row["last_sequence"] == sequence for row in rows):
            message_delay_s = delay_s
    return post_delay_s, message_delay_s


def run_scenario(cluster, arguments):
    cluster.start_satellites()
    port = cluster.start_terminal()
    cluster.wait_until_healthy()
    client = Client(port)
    author = client.sign_up("author", AUTHOR_LOCATION)
    executor = concurrent.futures.ThreadPoolExecutor(len(READER_LOCATIONS))
    readers = list(executor.map(lambda index: create_reader(port, index, author), range(len(READER_LOCATIONS))))
    cluster.wait_until_healthy()
    for satellite in LOST_SATELLITES:
        cluster.kill_processes([satellite])
        time.sleep(1.5)
        wait_until("every group has three running voters", lambda: is_repaired(cluster), 30)
        if arguments.control:
            cluster.run_command("retire", "--satellite", satellite).check_returncode()
        log_event(f"satellite {satellite} is lost, and no group is unavailable or under-replicated")

    time.sleep(3)
    post_id = client.require_success("POST", "/posts", author["token"], {"text": "Hello"}, create_key())["post_id"]
    delays = list(executor.map(lambda reader: measure_delivery(port, author["token"], *reader, post_id), readers))
    for location, (post_delay_s, message_delay_s) in zip(READER_LOCATIONS, delays, strict=False):
        log_event(f"{location}: delay of the post {post_delay_s} s, and of the message {message_delay_s} s")
    status = cluster.get_status()
    log_event(
        f"zimra status: {len(status['unavailable'])} groups are unavailable; outbox age {status['outbox_age_ms']} ms"
    )
    late_count = sum(None in it for it in delays)
    if late_count:
        print(
            f"BUG: {late_count} of {len(delays)} readers in available cells lack the post or the message "
            f"after {DELIVERY_TIMEOUT_S} s"
        )
        return 1
    print(f"OK: all {len(delays)} readers got the post and the message")
    return 0


def create_cluster(arguments, directory):
    return Cluster(arguments.binary, directory, arguments.base_port, "time_scale = 0.125")


if __name__ == "__main__":
    run_script(__doc__, create_cluster, run_scenario)
