#!/usr/bin/env python3
"""One reaction makes each page of a conversation read 1,000 further records.

A conversation has 1,200 messages of 16 KB, and one reaction to a message that is 999 records old. One
account then keeps 200 reads with `limit=1` in flight, which is a fifth of its allowance at the terminal.
An unrelated account of the cell reads the history of its own conversation meanwhile. Exits with 1 if
its reads fail, or if a satellite grows by over 500 MiB.
"""

import asyncio
import collections
import os
import time

from limit_harness import HIGH_LIMITS, Cluster, Probe, map_concurrently, print_progress, run_script

MESSAGE_COUNT = 1200
READ_CONCURRENCY = int(os.environ.get("READ_CONCURRENCY", 200))
DURATION_S = 15


async def check_promise(arguments):
    with Cluster(arguments, ["Lagos"], "archive_tail_age_s = 5\n" + HIGH_LIMITS) as cluster:
        (terminal,) = cluster.terminals
        author, reader, unrelated, peer = await terminal.create_accounts("user", 4, "Lagos")
        unrelated_path = await unrelated.create_conversation([peer])
        await map_concurrently(lambda _: unrelated.send_message(unrelated_path, "a" * 100), range(200), 16)
        path = await author.create_conversation([reader])
        await map_concurrently(lambda _: author.send_message(path, os.urandom(8000).hex()), range(MESSAGE_COUNT), 16)
        target_sequence = MESSAGE_COUNT if arguments.control else MESSAGE_COUNT - 998
        await reader.call_route("PUT", f"{path}/messages/{target_sequence}/reaction", {"emoji": "\N{THUMBS UP SIGN}"})

        history_probe = Probe(lambda: unrelated.send_request("GET", f"{unrelated_path}/messages?after=0"))
        send_probe = Probe(lambda: peer.send_request("POST", f"{unrelated_path}/messages", {"text": "text"}))
        await asyncio.sleep(15)
        baseline, initial_mib = history_probe.take_summary(), cluster.measure_usage()[1]
        print_progress("before the reads:", baseline, send_probe.take_summary(), f"{initial_mib} MiB")
        if baseline["failure_count"]:
            raise RuntimeError("the unrelated account's reads failed before the load")

        statuses, deadline, peak_mib = collections.Counter(), time.monotonic() + DURATION_S, initial_mib

        async def read_pages(index):
            while time.monotonic() < deadline:
                status, _ = await reader.send_request("GET", f"{path}/messages?limit=1&after={index % 200}")
                statuses[status] += 1
                await asyncio.sleep(1)

        readers = asyncio.gather(*map(read_pages, range(READ_CONCURRENCY)))
        while not readers.done():
            peak_mib = max(peak_mib, cluster.measure_usage()[1])
            await asyncio.sleep(0.2)
        await asyncio.gather(history_probe.stop(), send_probe.stop())
        history, sends = history_probe.take_summary(), send_probe.take_summary()
        print_progress("statuses of the reads with limit=1:", dict(statuses), f"largest satellite: {peak_mib} MiB")
        print_progress("unrelated history reads:", history)
        print_progress("unrelated sends:", sends)
        failure_count = history["failure_count"] + sends["failure_count"]
        if failure_count > 5 or peak_mib - initial_mib > 500:
            return f"{failure_count} unrelated requests failed, and a satellite grew to {peak_mib} MiB"
    return None


run_script(__doc__, "the reaction is to the newest message", check_promise)
