#!/usr/bin/env python3
"""One account's burst of large groups stops its cell for seconds.

The 1,023 members of one cell are in 2,000 groups, which were created one at a time. One account then
creates 200 more at once, which is the default burst, and repeats each after a retry signal. Two unrelated
accounts of the cell exchange direct messages. Exits with 1 if more than 10 of their sends fail in three bursts.
"""

import asyncio
import json

from limit_harness import FAST_SIGN_UPS, Cluster, Probe, map_concurrently, print_progress, run_script

MEMBER_COUNT = 1023
BURST_LENGTH = 200
SETUP_CREATOR_COUNT = 10
BURST_COUNT = 3


async def check_promise(arguments):
    with Cluster(arguments, ["Lagos"], FAST_SIGN_UPS) as cluster:
        (terminal,) = cluster.terminals
        sender, recipient, *members = await terminal.create_accounts("member", 2 + MEMBER_COUNT, "Lagos")
        creators = await terminal.create_accounts("creator", SETUP_CREATOR_COUNT + BURST_COUNT, "Lagos")
        body = json.dumps({"member_ids": [it.id for it in members], "title": "title"}).encode()

        def create_group(creator):
            return creator.call_route("POST", "/conversations", body)

        await map_concurrently(create_group, creators[BURST_COUNT:] * BURST_LENGTH, 1)
        path = await sender.create_conversation([recipient])
        probe = Probe(lambda: sender.send_request("POST", f"{path}/messages", {"text": "text"}))
        await asyncio.sleep(5)
        print_progress("before the bursts:", probe.take_summary())
        failure_count = 0
        for creator in creators[:BURST_COUNT]:
            await map_concurrently(create_group, [creator] * BURST_LENGTH, 1 if arguments.control else BURST_LENGTH)
            await asyncio.sleep(3)
            print_progress("unrelated sends:", summary := probe.take_summary())
            failure_count += summary["failure_count"]
        await probe.stop()
        print_progress(f"largest satellite: {cluster.measure_usage()[1]} MiB")
        if failure_count > 10:
            return f"{failure_count} sends of an unrelated account failed, which is {failure_count / 10} s of them"
    return None


run_script(__doc__, "the groups are created one at a time", check_promise)
