#!/usr/bin/env python3
"""Checks that the web client shows a message to which 50 members have reacted. It requires Chromium."""

import time

from daily_harness import Account, run_browser, run_check, run_cluster

# A low hash cost keeps the sign-ups short. It does not affect the result.
FAST_HASH_PROFILE = "[password_hash]\nmemory_kib = 64\niteration_count = 1\n"
MEMBER_COUNT, CONTROL_REACTION_COUNT = 50, 49
TEXT = "We won the final"


def check_promise(arguments):
    with (
        run_cluster(arguments.binary, arguments.base_port, FAST_HASH_PROFILE) as cluster,
        run_browser(cluster) as browser,
    ):
        sender, members = (
            Account(cluster, "sender"),
            [Account(cluster, f"member_{index}") for index in range(MEMBER_COUNT)],
        )
        path = sender.create_conversation(*members, title="Club")
        sequence = sender.send_message(path, TEXT)
        for member in members[:CONTROL_REACTION_COUNT] if arguments.control else members:
            member.call_route("PUT", f"{path}/messages/{sequence}/reaction", {"emoji": "\U0001f44d"})
        browser.open_screen()
        browser.submit_credentials(sender.handle)
        browser.open_screen("#/chat/" + path.split("/")[2])
        browser.wait_until("!!document.querySelector('[role=log]')")
        time.sleep(5)
        text = browser.evaluate_script("document.querySelector('[role=log]').innerText")
    return TEXT not in text, f"5 s after opening, the transcript has {ascii(text)}, expected {TEXT!r}"


run_check(check_promise, __doc__, "49 members react")
