#!/usr/bin/env python3
"""Checks that an author who has removed a reply can list its notifications while one archive holder is up."""

import time

from daily_harness import LIMA, Account, run_check, run_cluster

PROFILE = "time_scale = 0.001\narchive_shard_count = 1\narchive_tail_age_s = 2\n"
HOLDER_IDS = [3, 10, 21]


def check_promise(arguments):
    with run_cluster(arguments.binary, arguments.base_port, PROFILE) as cluster:
        author, replier = Account(cluster, "author"), Account(cluster, "replier", LIMA)
        post_id = author.create_post("hello")
        reply_id = replier.create_post("an insult", reply_to=post_id)
        time.sleep(10)
        if len(author.call_route("GET", "/notifications")["items"]) != 1:
            raise RuntimeError("the author does not have one notification")
        author.call_route("DELETE", f"/posts/{post_id}/replies/{reply_id}")
        time.sleep(10)
        if author.call_route("GET", f"/posts/{post_id}/replies")["items"]:
            raise RuntimeError("the list of replies is not empty")
        for holder_id in HOLDER_IDS[: 1 if arguments.control else 2]:
            cluster.run_command("fault", "kill", f"--satellite={holder_id}", "--duration-ms=60000")
        time.sleep(4)
        status, page = author.send_request("GET", "/notifications", attempt_count=3)
    texts = [item.get("post", {}).get("text") for item in page.get("items", [])]
    return status != 200, f"the page gets {status}, and has the texts {texts}"


run_check(check_promise, __doc__, "one holder is down")
