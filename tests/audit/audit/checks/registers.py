"""Checks of follows, blocks and profiles, each of which is a register with one sequential writer.

A write takes effect between its first attempt and its first acknowledgement. Later attempts are
late duplicates, which must change nothing.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from ..history import History
from .observations import RunningMaximum, group_values

RELATION_WRITES = {
    "follow": ("following", True),
    "unfollow": ("following", False),
    "block": ("blocked", True),
    "unblock": ("blocked", False),
}

RELATION_LISTS = {"list_following": "following", "list_blocks": "blocked"}

RegisterKey = tuple[str, str, str]
"""The profile field, the account that writes it, and the account whose profile shows it."""


@dataclass
class Register:
    """Version 0 is the initial value, and version n that of the nth write."""

    values: list[object] = field(default_factory=lambda: [False])
    start_times: list[float] = field(default_factory=list)
    end_times: list[float] = field(default_factory=list)

    def list_versions(self, value: object, start_s: float, end_s: float) -> list[int]:
        """Lists the versions with `value` that may have been current within the interval."""
        first = bisect.bisect_left(self.end_times, start_s)
        last = bisect.bisect_right(self.start_times, end_s)
        return [version for version in range(first, last + 1) if self.values[version] == value]

    def list_periods(self, value: object) -> Iterator[tuple[float, float, float]]:
        """Lists the start and end of each write of `value`, and the start of the next write."""
        next_starts = [*self.start_times[1:], float("inf")]
        for index, written_value in enumerate(self.values[1:]):
            if written_value == value:
                yield self.start_times[index], self.end_times[index], next_starts[index]


def build_registers(history: History) -> defaultdict[RegisterKey, Register]:
    calls = list(history.list_calls("update_profile", *RELATION_WRITES))
    calls.sort(key=lambda call: call.start_s)
    registers: defaultdict[RegisterKey, Register] = defaultdict(Register)
    for attempts in group_values((call.key, call) for call in calls).values():
        first = attempts[0]
        name, value = RELATION_WRITES.get(first.operation) or ("bio", first.arguments["bio"])
        target_id = first.arguments.get("account_id", first.account_id)
        register = registers[name, first.account_id, target_id]
        register.values.append(value)
        register.start_times.append(first.start_s)
        end_times = (call.end_s for call in attempts if call.is_success)
        register.end_times.append(min(end_times, default=float("inf")))
    return registers


def check_profile_reads(history: History) -> Iterator[str]:
    """P3: `following`, `blocked` and `bio` show the last write, and never go backward."""
    registers, reads = build_registers(history), []
    for call in history.list_successes("get_profile"):
        target_id = call.body["account_id"]
        for name in "following", "blocked", "bio":
            if name == "bio" and call.body[name] is None:
                continue  # `remove_block_effects` has found that a block may hide it.
            key = name, target_id if name == "bio" else call.account_id, target_id
            value = call.body[name] or False
            if versions := registers[key].list_versions(value, call.start_s, call.end_s):
                reads.append(((call.account_id, key), call, versions))
            else:
                yield f"{call}: {name} is {value!r}, which no current write set"
    seen = RunningMaximum((key, call.end_s, versions[0]) for key, call, versions in reads)
    for reader_key, call, versions in reads:
        if versions[-1] < seen.get_value_before(reader_key, call.start_s):
            yield f"{call}: {reader_key[1]} went back to version {versions[-1]}"


def check_account_lists(history: History) -> Iterator[str]:
    """P3: a list of follows or blocks has the account of each current one once, and no other."""
    registers = build_registers(history)
    target_ids = group_values(((name, writer_id), target) for name, writer_id, target in registers)
    for call in history.list_successes(*RELATION_LISTS):
        name = RELATION_LISTS[call.operation]
        listed_ids = [account["account_id"] for account in call.body["items"]]
        for target_id in {*listed_ids, *target_ids[name, call.account_id]}:
            register = registers[name, call.account_id, target_id]
            count = listed_ids.count(target_id)
            if count > 1 or not register.list_versions(count == 1, call.start_s, call.end_s):
                yield f"{call} lists {target_id} {count} times"


def check_blocks(history: History) -> Iterator[str]:
    """A direct message or reply is refused as `blocked` if, and only if, there is a block."""
    registers = build_registers(history)
    account_ids = {
        call.body["post_id"]: {call.account_id} for call in history.list_successes("create_post")
    }
    for call in history.list_successes("create_conversation"):
        account_ids[call.body["conversation_id"]] = {call.account_id, *call.arguments["member_ids"]}
    calls = list(history.list_calls("send_message", "create_post"))
    starts = group_values((call.key, call.start_s) for call in calls)
    for call in calls:
        target_id = call.arguments.get("conversation_id") or call.arguments.get("reply_to")
        blocks = [
            registers["blocked", blocker_id, blocked_id]
            for other_id in account_ids.get(target_id, set()) - {call.account_id}
            for blocker_id, blocked_id in ((call.account_id, other_id), (other_id, call.account_id))
            if len(account_ids[target_id]) <= 2
        ]
        interval = min(starts[call.key]), call.end_s
        if call.is_success and not all(block.list_versions(False, *interval) for block in blocks):
            yield f"{call} succeeded during a block"
        is_refused = call.body.get("code") == "blocked"
        if is_refused and not any(block.list_versions(True, *interval) for block in blocks):
            yield f"{call} was refused without a block"


def check_feed_authors(history: History) -> Iterator[str]:
    """A feed has posts only of its reader and of accounts that the reader follows."""
    registers = build_registers(history)
    for call in history.list_successes("get_feed"):
        author_ids = {post["author"]["account_id"] for post in call.body["items"]}
        for author_id in author_ids - {call.account_id}:
            register = registers["following", call.account_id, author_id]
            if not register.list_versions(True, call.start_s, call.end_s):
                yield f"{call} has a post of {author_id}, who is not followed"
