#!/usr/bin/env python3
"""Checks that a user of the web client can view and hide a stranger's request without accepting it. It requires
Chromium.
"""

import time

from daily_harness import Account, PushService, run_browser, run_check, run_cluster

PUSH_DELAY_S = 8


def check_promise(arguments):
    service = PushService(arguments.base_port)
    with run_cluster(arguments.binary, arguments.base_port, service.profile) as cluster:
        user, stranger = Account(cluster, "recipient"), Account(cluster, "stranger")
        user.subscribe_to_push(f"{service.origin}/phone")
        path = stranger.create_conversation(user)
        stranger.send_message(path, "Cheap loans")
        conversation_id = path.split("/")[2]
        with run_browser(cluster) as browser:
            browser.open_screen()
            browser.submit_credentials(user.handle)
            # The list's row links to the chat, whose header links to the screen with Accept and Hide chat.
            if not arguments.control:
                browser.open_screen(f"#/chat/{conversation_id}")
                browser.wait_until("document.body.innerText.includes('Cheap loans')")
                time.sleep(2)
            browser.open_screen(f"#/members/{conversation_id}")
            browser.click_button("Hide chat")
            time.sleep(3)
        stranger.send_message(path, "Cheaper loans")
        time.sleep(PUSH_DELAY_S)
        state, read_sequence = (
            user.call_route("GET", path)["state"],
            stranger.call_route("GET", path)["peer_read_sequence"],
        )
    push_count = len(service.list_pushes("/phone"))
    summary = f"state={state}, push_count={push_count}, the stranger's peer_read_sequence={read_sequence}"
    return state == "active" or push_count > 0, f"after the stranger's next message: {summary}"


run_check(check_promise, __doc__, "the user opens the members screen by its URL, without the chat")
