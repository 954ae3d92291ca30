"""Repeats writes from another session after later writes, while satellites fail and clocks step."""

import threading
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

from .history import History, Json
from .probes import Comparison, list_mismatches, send_message, sign_up
from .recorder import Device, generate_key, wait_until
from .workload import PASSWORD

HANDLE = "two_sessions"
MUTE_DURATION = timedelta(minutes=30)
"""Shorter than the steps of the clocks."""
REMEMBERED_POSITION_COUNT = 4


def probe_repeats(ports: list[int], stop_event: threading.Event) -> list[str]:
    """Runs rounds until `stop_event`. Returns the violations."""
    anonymous, violations = Device(History(), ports), list[str]()
    first, peer = sign_up(anonymous, HANDLE, "Lagos"), sign_up(anonymous, "their_peer", "Lima")
    row = first.require_result("create_conversation", member_ids=[peer.account_id])
    round_count = 0
    while not stop_event.wait(1):
        second = anonymous.open_session("sign_in", handle=HANDLE, password=PASSWORD)
        current = RepeatRound(first, second, peer, row["conversation_id"])
        violations += list_mismatches(current.compare_conversation())
        violations += list_mismatches(current.compare_like())
        violations += list_mismatches(current.compare_codes(anonymous))
        first = anonymous.open_session("sign_in", handle=HANDLE, password=PASSWORD)
        round_count += 1
    print(f"the probe of repeats from another session ran {round_count} rounds", flush=True)
    return violations


class RepeatRound:
    """`first` makes the writes, and `second` repeats them."""

    def __init__(self, first: Device, second: Device, peer: Device, conversation_id: str):
        self.first, self.second, self.peer = first, second, peer
        self.target: Json = {"conversation_id": conversation_id}

    def compare_conversation(self) -> Iterator[Comparison]:
        first, second, target = self.first, self.second, self.target
        end = (datetime.now(UTC) + MUTE_DURATION).strftime("%Y-%m-%dT%H:%M:%S.000Z")
        first.require_result("update_row", **target, muted_until=end)
        sequence, key = send_message(self.peer, target["conversation_id"]), generate_key()
        first.require_result("update_settings", share_read_position=False)
        private_items = [target | {"read_sequence": sequence}]
        first.require_result("set_positions", key=key, items=private_items)
        for _ in range(REMEMBERED_POSITION_COUNT):
            first.require_result("set_positions", items=[target])
        first.require_result("update_settings", share_read_position=True)
        second.require_result("set_positions", key=key, items=private_items)

        key = generate_key()
        own = first.require_result("send_message", key=key, **target, text="a", read_sequence=0)
        conflict = second.complete_request("send_message", key, **target, text="a")
        yield f"status of {conflict}", conflict.status, 409
        edit = second.complete_request("edit_message", **target, sequence=own["sequence"], text="b")
        yield f"status of {edit}", edit.status, 200
        second.require_result("update_row", **target, state="active")
        # A read omits the field while its holder's clock is ahead.
        wait_until(
            lambda: first.require_result("get_conversation", **target).get("muted_until") == end,
            f"a mute until {end}",
        )
        row = self.peer.require_result("get_conversation", **target)
        yield "peer_read_sequence after private reads", row["peer_read_sequence"], 0

    def compare_like(self) -> Iterator[Comparison]:
        post_id, key = self.peer.require_result("create_post", text="a")["post_id"], generate_key()
        self.first.require_result("like", key=key, post_id=post_id)
        conflict = self.second.complete_request("unlike", key, post_id=post_id)
        yield f"status of {conflict}", conflict.status, 409

    def compare_codes(self, anonymous: Device) -> Iterator[Comparison]:
        """Ends with a recovery, which revokes both sessions."""
        key = generate_key()
        ended = self.first.require_result("create_recovery_code", key=key, password=PASSWORD)
        current = self.first.require_result("create_recovery_code", password=PASSWORD)
        repeat = self.second.require_result("create_recovery_code", key=key, password=PASSWORD)
        yield "repeat of a code request", repeat, ended
        for code, expected in (ended, 401), (current, 201):
            call = anonymous.complete_request("recover", handle=HANDLE, password=PASSWORD, **code)
            yield f"status of {call}", call.status, expected
