"""Indexes a recorded history: logical writes, fault windows, and the possible states of registers at any time.

Assumption: an unanswered write that is never repeated takes effect at most SETTLE_TIME_S after the cluster is next healthy.
Only checks of overwritten values rely on it.
"""

import bisect
import itertools
from collections import Counter, defaultdict

from cluster import DISK_LOSS_FAULTS, FAILOVER_FAULTS, REPLACEMENT_FAULTS, TERMINAL_FAULTS

INFINITY = float("inf")
SETTLE_TIME_S = 12
SINGLE_FAULTS = FAILOVER_FAULTS + DISK_LOSS_FAULTS + REPLACEMENT_FAULTS + TERMINAL_FAULTS


def is_success(call):
    return 200 <= call["status"] < 300


def is_indefinite(call):
    return call["status"] in (0, 500) or call["body"].get("code") == "outcome_unknown"


def is_final_refusal(call):
    """A revoked token and a suspension refuse an attempt without regard to earlier ones."""
    if call["body"].get("code") == "suspended":
        return call["body"].get("field") == "Idempotency-Key"
    return call["status"] in (400, 403, 404, 422) and not call.get("races_with_deletion")


class Write:
    """All attempts with one key. It can take effect from `start` to `end`, and is first acknowledged at `ack_time`."""

    def __init__(self, attempts, get_settle_time):
        first = attempts[0]
        self.attempts, self.operation, self.user, self.key = attempts, first["operation"], first["user"], first["key"]
        self.arguments, self.context, self.first_start = first["arguments"], first["context"], first["start"]
        self.successes = [it for it in attempts if is_success(it)]
        self.result = self.successes[0]["body"] if self.successes else None
        self.ack_time = min((it["end"] for it in self.successes), default=INFINITY)
        indefinite = [it for it in attempts if is_indefinite(it)]
        self.is_possible = bool(self.successes) or bool(indefinite) and not any(map(is_final_refusal, attempts))
        self.start = min((it["start"] for it in self.successes + indefinite), default=INFINITY)
        self.end = self.ack_time if self.successes or not indefinite else get_settle_time(max(it["end"] for it in indefinite))

    def __repr__(self):
        attempts = [(it["start"], it["end"], it["status"], it["body"].get("code")) for it in self.attempts[:8]]
        return f"Write({self.operation} by {self.user} {self.arguments} key={self.key} {attempts})"


class LowerBounds:
    """For each key, the highest value that was added with an earlier time. All values precede the first query."""

    def __init__(self, default=0):
        self.observations, self.indexes, self.default = defaultdict(list), {}, default

    def add_value(self, key, time, value):
        self.observations[key].append((time, value))

    def get_bound(self, key, time):
        if key not in self.indexes:
            observations = sorted(self.observations[key])
            self.indexes[key] = [it[0] for it in observations], list(itertools.accumulate((it[1] for it in observations), max))
        times, maxima = self.indexes[key]
        index = bisect.bisect_left(times, time)
        return maxima[index - 1] if index else self.default


class EarliestTimes(dict):
    def add_time(self, key, time):
        if time < self.get(key, INFINITY):
            self[key] = time

    def __missing__(self, key):
        return INFINITY


class Register:
    """A value that concurrent and unanswered writes overwrite."""

    def __init__(self, initial_value):
        self.changes, self.starts = [(-INFINITY, -INFINITY, True, initial_value)], None

    def add_write(self, write, value):
        if write.is_possible:
            self.changes.append((write.start, write.end, bool(write.successes), value))

    def get_values(self, start, end):
        """Returns each value that the register can have had at some instant from `start` to `end`."""
        if len(self.changes) == 1:
            return {self.changes[0][3]}
        if self.starts is None:
            self.changes.sort(key=lambda it: it[0])
            self.starts, self.barriers = [it[0] for it in self.changes], LowerBounds(-INFINITY)
            self.latest_ends = list(itertools.accumulate((it[1] for it in self.changes), max))
            for change in self.changes:
                if change[2]:
                    self.barriers.add_value(None, change[1], change[0])
        barrier, index, values = self.barriers.get_bound(None, start), bisect.bisect_left(self.starts, end) - 1, set()
        while index >= 0 and self.latest_ends[index] >= barrier:
            if self.changes[index][1] >= barrier:
                values.add(self.changes[index][3])
            index -= 1
        return values


class History:
    def __init__(self, entries):
        self.entries, self.violations, self.check_counts = defaultdict(list), defaultdict(list), Counter()
        for entry in entries:
            self.entries[entry["type"]].append(entry)
        self.calls, self.events = sorted(self.entries["call"], key=lambda it: it["start"]), self.entries["event"]
        self.remove_unknown_conversations()
        self.accounts = {it["id"]: it for it in self.entries["account"]}
        self.ids_by_handle = {it["handle"]: it["id"] for it in self.entries["account"]}
        self.phases = {it["name"]: it["end"] for it in self.entries["phase"]}
        self.windows = self.entries["window"]
        self.untimed_windows = [
            it for it in reversed(self.windows) if len(it["faults"]) > 1 or it["faults"][0]["kind"] not in SINGLE_FAULTS
        ]
        self.stall_ends = LowerBounds(-INFINITY)
        for stall in self.entries["stall"]:
            self.stall_ends.add_value(None, stall["start"], stall["end"])
        self.successes, self.calls_by_operation, attempts = defaultdict(list), defaultdict(list), defaultdict(list)
        deletion_starts = {it["user"]: it["start"] for it in reversed(self.calls) if it["operation"] == "delete_account"}
        for call in self.calls:
            # A write that passed authentication just before its account's deletion gets 404, whatever became of earlier attempts.
            call["races_with_deletion"] = call["status"] == 404 and deletion_starts.get(call["user"], INFINITY) < call["end"]
            self.calls_by_operation[call["operation"]].append(call)
            if is_success(call):
                self.successes[call["operation"]].append(call)
            if call["write"]:
                attempts[call["write"]].append(call)
        self.writes, self.writes_by_id = defaultdict(list), {}
        for number, copies in attempts.items():
            self.writes_by_id[number] = write = Write(copies, self.get_settle_time)
            self.writes[write.operation].append(write)
        self.build_registers()
        self.synchronized_rows = self.list_synchronized_rows()

    def remove_unknown_conversations(self):
        """No other check can model a conversation whose creation was refused, so its requests are left out."""
        known = {it["body"]["conversation_id"] for it in self.calls if it["operation"] == "create_conversation" and is_success(it)} | {None}

        def is_known(call):
            ids = {
                call["arguments"].get("conversation"),
                call["context"].get("conversation"),
                *(it["conversation_id"] for it in call["arguments"].get("items", ())),
            }
            return ids == {None} or self.expect_true(ids <= known, "DU3 OR6 CV1: conversation_has_one_creation", call)

        self.calls = list(filter(is_known, self.calls))

    def list_synchronized_rows(self):
        """After a complete pass by `since`, each row that a client has kept is a read that may lag by 10 s."""
        mirrors, rows = defaultdict(dict), []
        for index, call in enumerate(it for it in self.successes["list_conversations"] if it["context"].get("is_poll")):
            mirror = mirrors[call["user"]]
            mirror |= {it["conversation_id"]: (call["end"], it) for it in call["body"]["items"]}
            if not call["body"]["has_more"] and index % 3 == 0:
                read = call | {"operation": "synchronize", "start": self.get_lag_limit(call["start"]), "body": {}}
                rows += [
                    (read, row)
                    for time, row in mirror.values()
                    if read["start"] - 40 < time < read["start"] and row["kind"] in ("direct", "group")
                ]
        return rows

    def list_writes(self, *operations):
        return [write for operation in operations for write in self.writes[operation]]

    def list_successes(self, *operations):
        return [call for operation in operations for call in self.successes[operation]]

    def expect_true(self, condition, name, *evidence):
        """`name` is the promise ids, a colon and the check. A check of a time limit has `late` as its first word."""
        self.check_counts[name] += 1
        if not condition:
            self.violations[name].append(evidence)
        return condition

    def get_settle_time(self, time):
        for window in self.windows:
            if window["start"] <= time + SETTLE_TIME_S and time < window["end"]:
                time = window["end"] if len(window["faults"]) > 1 or window["start"] <= time else time
        return time + SETTLE_TIME_S

    def get_lag_limit(self, time, lag_s=10):
        """Returns the time before which others' writes must be visible at `time`. P5 covers one fault at a time."""
        limit = time - lag_s
        for window in self.untimed_windows:
            if window["start"] < time and limit < window["end"]:
                limit = min(limit, window["start"] - lag_s)
        return limit

    def list_windows(self, start, end):
        return [it for it in self.windows if it["start"] < end and start < it["end"]]

    def has_stall(self, call):
        return self.stall_ends.get_bound(None, call["end"]) > call["start"]

    def build_registers(self):
        self.blocks, self.follows, self.suspensions = (defaultdict(lambda: Register(False)) for _ in range(3))
        self.deletion_starts, self.deletion_acks = EarliestTimes(), EarliestTimes()
        for write in self.list_writes("block", "unblock"):
            user, other = write.user, write.arguments["account"]
            self.blocks[user, other].add_write(write, write.operation == "block")
            if write.operation == "block":
                self.follows[user, other].add_write(write, False)
                self.follows[other, user].add_write(write, False)
        for write in self.list_writes("follow", "unfollow"):
            self.follows[write.user, write.arguments["account"]].add_write(write, write.operation == "follow")
        for write in self.list_writes("suspend", "reinstate"):
            self.suspensions[write.arguments["account"]].add_write(write, write.operation == "suspend")
        for write in self.writes["delete_account"]:
            self.deletion_starts.add_time(write.user, write.start)
            self.deletion_acks.add_time(write.user, write.ack_time)
        self.blocked_pairs = {pair for user, other in self.blocks for pair in [(user, other), (other, user)]}
        self.hideable_accounts = set(self.suspensions) | set(self.deletion_starts)
        self.policies, self.read_sharing = defaultdict(lambda: Register("requests")), defaultdict(lambda: Register(True))
        for write in self.writes["set_settings"]:
            for name, registers in ("conversations_from", self.policies), ("share_read_position", self.read_sharing):
                if name in write.arguments:
                    registers[write.user].add_write(write, write.arguments[name])

    def may_be_blocked(self, user, other, start, end):
        return (user, other) in self.blocked_pairs and any(
            True in self.blocks[it].get_values(start, end) for it in [(user, other), (other, user)]
        )

    def is_blocked(self, user, other, start, end):
        """Returns whether a block certainly lasts from `start` to `end`."""
        return (user, other) in self.blocked_pairs and any(
            self.blocks[it].get_values(start, end) == {True} for it in [(user, other), (other, user)]
        )

    def may_be_hidden(self, account, start, end):
        return account in self.hideable_accounts and (
            self.deletion_starts[account] < end or True in self.suspensions[account].get_values(start, end)
        )

    def is_hidden(self, account, start, end):
        return account in self.hideable_accounts and (
            self.deletion_acks[account] < start or self.suspensions[account].get_values(start, end) == {True}
        )

    def may_be_restricted(self, account, adder, start, end):
        return "following" in self.policies[account].get_values(start, end) and False in self.follows[account, adder].get_values(start, end)

    def list_refusals(self, *operations):
        """Yields the first refusal of each write by a rule of its target, with the interval in which that was decided."""
        for write in self.list_writes(*operations):
            refusals = [it for it in write.attempts if is_final_refusal(it) and it["body"]["code"] != "suspended"]
            if refusals:
                call = min(refusals, key=lambda it: it["end"])
                # `check_files` covers the refusal of a deleted attachment.
                if call["status"] == 404 and call["body"].get("field") == "attachments":
                    continue
                yield write, call["body"]["code"], write.first_start, call["end"]
