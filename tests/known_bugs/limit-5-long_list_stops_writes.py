#!/usr/bin/env python3
"""The lists of an account with 50,000 conversations fail other accounts' writes.

An account is in 50,000 groups, which is the documented limit, and blocks one account. It keeps 200
reads of `GET /conversations?limit=1` in flight for 15 s, which is a fifth of its allowance at the terminal.
Two unrelated accounts of the cell exchange direct messages. Exits with 1 if more than 5 of their sends fail.
"""

import asyncio
import collections
import os
import time

from limit_harness import Cluster, Probe, map_concurrently, print_progress, run_script

GROUP_COUNT = 50_000
READ_CONCURRENCY = int(os.environ.get("READ_CONCURRENCY", 200))
DURATION_S = 15


async def check_promise(arguments):
    with Cluster(arguments, ["Lagos"]) as cluster:
        (terminal,) = cluster.terminals
        creator, member, blocked, sender, recipient = await terminal.create_accounts("user", 5, "Lagos")
        await map_concurrently(lambda _: creator.create_conversation([member], "title"), range(GROUP_COUNT), 400)
        reader = recipient if arguments.control else member
        await reader.call_route("PUT", f"/blocks/{blocked.id}")
        path = await sender.create_conversation([recipient])
        probe = Probe(lambda: sender.send_request("POST", f"{path}/messages", {"text": "text"}))
        await asyncio.sleep(5)
        print_progress("before the lists:", baseline := probe.take_summary())
        if baseline["failure_count"]:
            raise RuntimeError("sends failed before the lists")
        statuses, deadline = collections.Counter(), time.monotonic() + DURATION_S

        async def load_lists(_):
            while time.monotonic() < deadline:
                status, _ = await reader.send_request("GET", "/conversations?limit=1")
                statuses[status] += 1
                await asyncio.sleep(0.1 if status == 200 else 1)

        await asyncio.gather(*map(load_lists, range(READ_CONCURRENCY)))
        await probe.stop()
        print_progress("statuses of the lists:", dict(statuses))
        print_progress("unrelated sends:", summary := probe.take_summary())
        if summary["failure_count"] > 5:
            return f"{summary['failure_count']} of {sum(summary['outcomes'].values())} unrelated sends failed"
    return None


run_script(__doc__, "an account with one conversation loads the lists", check_promise)
