#!/usr/bin/env python3
"""Exits with 1 if a group refuses a sender that has no block with one listed member."""

import argparse
import asyncio
import pathlib
import random
import signal
import sys
import tempfile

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
    recorder, statuses = Recorder(cluster, directory + "/history", 1, 0, "mixed"), []

    async def send_write(user, operation, arguments):
        return await recorder.complete_request(user, operation, arguments, key=recorder.generate_key())

    try:
        await cluster.start_cluster()
        for has_outage in False, True:
            users = [
                Account(f"user_{index}_{int(has_outage)}", HOMES[home], "stable")
                for index, home in enumerate([0, 0, 3])
            ]
            for user in users:
                await recorder.create_account(user, 1)
            creator, sender, remote = users
            status = await cluster.get_status("--at={},{}".format(*remote.home))
            pids = [it["pid"] for it in [status["owner"], *status["replicas"]]] * has_outage
            cluster.signal_satellites(pids, signal.SIGSTOP)
            group = (
                await send_write(creator, "create_conversation", {"member_ids": [sender.id, remote.id], "title": "t"})
            )["body"]
            await send_write(sender, "block", {"account": creator.id})
            call = await send_write(sender, "send", {"conversation": group["conversation_id"], "text": "hello"})
            code = call["body"].get("code", "")
            print(f"outage={has_outage} members={len(group['members'])} send={call['status']} {code}")
            statuses.append(call["status"])
            cluster.signal_satellites(pids, signal.SIGCONT)
    finally:
        cluster.stop_cluster()
    return statuses != [201, 201]


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--binary", required=True)
parser.add_argument("--base-port", type=int, default=23000)
with tempfile.TemporaryDirectory() as directory:
    sys.exit(int(asyncio.run(run_test(parser.parse_args(), directory))))
