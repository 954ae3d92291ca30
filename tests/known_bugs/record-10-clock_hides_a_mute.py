#!/usr/bin/env python3
"""Exits with 1 if a read omits an acknowledged mute while its holder's clock is ahead."""

import argparse
import asyncio
import pathlib
import random
import sys
import tempfile
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "promise_audit"))
from cluster import HOMES, Cluster
from recorder import Account, Recorder


async def run_test(options, directory):
    cluster = Cluster(
        options.binary,
        options.base_port,
        directory,
        3,
        "[password_hash]\nmemory_kib = 1024\niteration_count = 1\n",
        random.Random(1),
    )
    recorder, mute_ends = Recorder(cluster, directory + "/history", 1, 0, "mixed"), []

    async def send_write(user, operation, arguments):
        return await recorder.complete_request(user, operation, arguments, key=recorder.generate_key())

    try:
        await cluster.start_cluster()
        user, peer = Account("user_a", HOMES[0], "stable"), Account("user_b", HOMES[0], "stable")
        for account in user, peer:
            await recorder.create_account(account, 1)
        row = {
            "conversation": (await send_write(user, "create_conversation", {"member_ids": [peer.id]}))["body"][
                "conversation_id"
            ]
        }
        await send_write(
            user, "set_row", row | {"muted_until": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 7200))}
        )
        for phase in "before", "during", "after":
            if phase == "during":
                owner = (await cluster.get_status("--at={},{}".format(*user.home)))["owner"]["id"]
                await cluster.run_command(
                    "fault", "clock-step", "--offset-ms=172800000", "--duration-ms=3000", "--satellite", owner
                )
            await asyncio.sleep(4 * (phase == "after"))
            mute_ends.append(
                (await recorder.complete_request(user, "get_conversation", row))["body"].get("muted_until")
            )
            print(phase, mute_ends[-1])
    finally:
        cluster.stop_cluster()
    return None in mute_ends


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--binary", required=True)
parser.add_argument("--base-port", type=int, default=23000)
with tempfile.TemporaryDirectory() as directory:
    sys.exit(int(asyncio.run(run_test(parser.parse_args(), directory))))
