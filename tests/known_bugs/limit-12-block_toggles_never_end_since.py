#!/usr/bin/env python3
"""Checks that a pass by `since` ends while a stranger, who shares no conversation, toggles a block 5 times a second."""

import asyncio
import os
import time

from limit_harness import HIGH_LIMITS, Cluster, map_concurrently, print_progress, run_script

GROUP_COUNT = int(os.environ.get("GROUP_COUNT", 25_000))
TOGGLE_INTERVAL_S = 0.2
PASS_TIMEOUT_S = 30
SYNC_DELAY_MS = 20


async def check_promise(arguments):
    with Cluster(arguments, ["Lagos"], "time_scale = 0.001\n" + HIGH_LIMITS) as cluster:
        terminal = cluster.terminals[0]
        reader, stranger = await terminal.create_accounts("user", 2, "Lagos")
        creators = await terminal.create_accounts("creator", 8, "Lagos")
        await map_concurrently(
            lambda index: creators[index % 8].create_conversation([reader], "g"), range(GROUP_COUNT), 96
        )
        await asyncio.sleep(5)
        cursor = (await reader.call_route("GET", "/conversations?limit=1"))["since_cursor"]
        for voter_id in await cluster.list_voters("Lagos"):
            options = f"--satellite={voter_id}", f"--sync-delay-ms={SYNC_DELAY_MS}", "--duration-ms=60000"
            await cluster.run_command("fault", "slow-disk", *options)

        async def toggle_block():
            for index in range(2 if arguments.control else 10_000):
                await stranger.call_route("DELETE" if index % 2 else "PUT", f"/blocks/{reader.id}")
                await asyncio.sleep(TOGGLE_INTERVAL_S)

        task = asyncio.create_task(toggle_block())
        await asyncio.sleep(1)
        started_at, page_count, row_count, has_more = time.monotonic(), 0, 0, True
        while has_more and time.monotonic() - started_at < PASS_TIMEOUT_S:
            page = await reader.call_route("GET", f"/conversations?since={cursor}")
            cursor, has_more = page["since_cursor"], page["has_more"]
            page_count, row_count = page_count + 1, row_count + len(page["items"])
        task.cancel()
        summary = (
            f"{page_count} pages with {row_count} rows in {time.monotonic() - started_at:.1f} s, has_more={has_more}"
        )
        print_progress(summary)
        return summary if has_more else None


run_script(__doc__, "the stranger blocks and unblocks once", check_promise)
