"""Checks of conversations: the order of records, pages, rows, groups, invitations and event streams."""

import bisect
import itertools
from collections import Counter, defaultdict

from model import INFINITY, EarliestTimes, LowerBounds, Register

TOMBSTONES = {"deleted": ("text",), "deleted_annotation": ("edit", "reaction")}
ANNOTATIONS = ("edit", "reaction", "deleted_annotation")
APPENDS = ("send", "edit", "react", "unreact")
CONTENT_FIELDS = ("text", "title", "emoji", "attachments")
MAX_PASS_PAGE_COUNT = 100
ROW_OPERATIONS = ("get_conversation", "set_title", "create_conversation", "accept_invite")


def get_unique_content(fields):
    return fields.get("text") or fields.get("emoji") or fields.get("title")


class Log:
    """What all clients together have seen of one conversation."""

    def __init__(self, creation):
        self.creation, self.is_group = creation, "title" in creation.arguments
        self.founders = [creation.user, *creation.arguments["member_ids"]]
        self.records, self.writes, self.annotations = {}, {}, defaultdict(list)
        # `visible` lists each account's readable sequences. `roles` and `titles` are indexed by sequence.
        self.visible, self.roles, self.titles, self.joins = defaultdict(list), [], [], defaultdict(list)
        self.refused_accounts = set()
        # The sequence and the sender of each record that adds an account.
        self.additions = defaultdict(list)

    def get_peer(self, user):
        return self.founders[self.founders[0] == user]

    def can_read(self, user, sequence):
        visible = self.visible[user]
        index = bisect.bisect_left(visible, sequence)
        return index < len(visible) and visible[index] == sequence

    def may_show_annotation(self, user, sequence):
        """Returns whether `sequence` is an annotation from an absence of `user`, and not known to be of an unreadable message."""
        record, visible = self.records.get(sequence, {}), self.visible[user]
        return (
            record.get("kind") in ANNOTATIONS
            and bool(visible)
            and visible[0] < sequence < visible[-1]
            and (record.get("target_sequence") is None or self.can_read(user, record["target_sequence"]))
        )


class ConversationChecker:
    def __init__(self, history):
        self.history, self.expect_true, self.logs = history, history.expect_true, {}
        for write in history.writes["create_conversation"]:
            if write.result:
                self.logs.setdefault(write.result["conversation_id"], Log(write))
        self.rows = [(call, row) for call in history.successes["list_conversations"] for row in call["body"]["items"]]
        self.rows += [(call, call["body"]) for call in history.list_successes(*ROW_OPERATIONS)] + history.synchronized_rows
        self.rows = [
            (call, row)
            for call, row in self.rows
            if row["last_sequence"] is not None
            and self.expect_true(row["conversation_id"] in self.logs, "DU3 OR6 CV1: conversation_has_one_creation", row, call)
        ]
        self.views = [(call, call["body"], "result") for call in history.list_successes(*APPENDS)]
        self.views += [(call, it, "page") for call in history.successes["list_messages"] for it in call["body"]["items"]]
        self.views += [(call, it, "export") for call in history.successes["export"] for it in call["body"]["messages"]]
        self.views += [(call, row["last_message"], "row") for call, row in self.rows if row["last_message"]]
        self.views += [(event, event["body"], "event") for event in history.events if event["kind"] == "message"]
        self.views = [it for it in self.views if it[1]["conversation_id"] in self.logs]

    def run_checks(self):
        for check in (
            self.merge_logs,
            self.match_writes,
            self.replay_logs,
            self.check_deletions,
            self.check_views,
            self.check_pages,
            self.check_accepted_writes,
            self.check_refused_writes,
            self.check_invitations,
            self.check_positions,
            self.check_rows,
            self.check_row_settings,
            self.check_lists,
            self.check_list_order,
            self.check_repeated_rows,
            self.check_admissions,
            self.check_streams,
        ):
            check()

    def merge_logs(self):
        self.known_sequences, self.committed_sequences = LowerBounds(), LowerBounds()
        self.seen_times, self.positions = EarliestTimes(), defaultdict(set)
        for call, message, _source in self.views:
            conversation, sequence, kind = message["conversation_id"], message["sequence"], message["kind"]
            record = self.logs[conversation].records.setdefault(sequence, {"kind": kind})
            if record["kind"] in TOMBSTONES and kind in TOMBSTONES[record["kind"]]:
                record["kind"] = kind
            names = ["sender_id", "created_at"]
            if kind not in TOMBSTONES:
                names += [
                    "account_id",
                    "role",
                    "target_sequence",
                    *(() if message.get("withheld") else ("reply_to_sequence", *CONTENT_FIELDS)),
                ]
            is_equal = all(record.setdefault(it, message.get(it)) == message.get(it) for it in names)
            is_equal &= kind == record["kind"] or record["kind"] in TOMBSTONES.get(kind, ())
            self.expect_true(is_equal, "OR1 B13 B9 ED1 ED2 CV5 CV8 ER11: sequence_has_one_record", record, message, call)
            if "idempotency_key" in message:
                self.expect_true(message["sender_id"] == call["user"], "CV5: only_sender_sees_key", message, call)
                self.positions[message["idempotency_key"]].add((conversation, sequence))
            annotations = [it["sequence"] for it in [message.get("edit"), *message.get("reactions", ())] if it]
            self.known_sequences.add_value((call["user"], conversation), call["end"], max([sequence, *annotations]))
            self.seen_times.add_time((conversation, sequence), call["end"])
        for call, row in self.rows:
            self.known_sequences.add_value((call["user"], row["conversation_id"]), call["end"], row["last_sequence"])
        for conversation, log in self.logs.items():
            for sequence, record in log.records.items():
                self.committed_sequences.add_value(conversation, self.seen_times[conversation, sequence], sequence)
                if content := get_unique_content(record):
                    self.positions[content].add((conversation, sequence))

    def match_writes(self):
        contents = set()
        for write in self.history.list_writes(*APPENDS, "set_title"):
            content = get_unique_content(write.arguments)
            positions = self.positions[content] | self.positions[write.key]
            contents.add(content)
            self.expect_true(len(positions) <= 1, "OR1 OR6 B14: record_has_no_duplicate", write, positions)
            self.expect_true(write.is_possible or not positions, "DU3 DU4 OR19 OR21 OV1: refused_record_is_absent", write, positions)
            self.expect_true(positions or not write.successes, "DU1 DU2 B12 B21: acknowledged_record_exists", write)
            for conversation, sequence in positions:
                log, arguments = self.logs[conversation], write.arguments
                log.writes[sequence], record = write, log.records[sequence]
                is_equal = (conversation, record["sender_id"]) == (arguments["conversation"], write.user)
                if record["kind"] not in TOMBSTONES:
                    is_equal &= record["target_sequence"] == arguments.get("number")
                if record["kind"] == "text" and "text" in record:
                    media_ids = [[it["media_id"] for it in fields.get("attachments") or []] for fields in (record, arguments)]
                    is_equal &= (record["text"], record["reply_to_sequence"], media_ids[0]) == (
                        content,
                        arguments.get("reply_to_sequence"),
                        media_ids[1],
                    )
                self.expect_true(is_equal, "CV5 ED1 ED2 FI8 ER11: record_equals_its_write", write, record)
                if write.is_possible:
                    self.expect_true(
                        sequence > self.committed_sequences.get_bound(conversation, write.start),
                        "OR1 OR2: order_follows_real_time",
                        write,
                        sequence,
                    )
        # The negated sequence of the first record whose write starts after a negated time.
        self.future_sequences = LowerBounds(-INFINITY)
        for conversation, log in self.logs.items():
            self.expect_true(sorted(log.records) == list(range(1, len(log.records) + 1)), "OR1 OR2 B14 DU2: log_has_no_gap", conversation)
            for sequence, record in sorted(log.records.items()):
                self.expect_true(
                    get_unique_content(record) in contents | {None} if sequence not in log.writes else True,
                    "OR5 DU3: record_has_a_write",
                    conversation,
                    sequence,
                    record,
                )
                if record["kind"] in ("edit", "reaction"):
                    log.annotations[record["target_sequence"]].append(sequence)
                if sequence in log.writes:
                    self.future_sequences.add_value(conversation, -log.writes[sequence].start, -sequence)

    def list_possible_sequences(self, conversation, start, end):
        """Returns the lengths that the log can have had from `start` to `end`."""
        last = min(len(self.logs[conversation].roles) - 1, -self.future_sequences.get_bound(conversation, -end) - 1)
        return range(min(last, self.committed_sequences.get_bound(conversation, start)), last + 1)

    def list_possible_roles(self, conversation, account, start, end):
        return {self.logs[conversation].roles[it].get(account) for it in self.list_possible_sequences(conversation, start, end)}

    def replay_logs(self):
        history, budget, readers = self.history, Counter(), defaultdict(set)
        for write in history.list_writes("add_member", "remove_member", "accept_invite"):
            conversation = write.arguments.get("conversation") or write.context["conversation"]
            budget[conversation, write.user, write.arguments.get("account", write.user), write.operation == "remove_member"] += (
                write.is_possible
            )
        for call, message, _ in self.views:
            readers[message["conversation_id"], call["user"]].add(message["sequence"])
        for conversation, log in self.logs.items():
            roles = {it: "member" if index else "admin" for index, it in enumerate(log.founders)}
            title, span_starts = (log.creation.arguments.get("title"), log.creation.user), dict.fromkeys(roles, 1)
            log.roles, log.titles, spans = [roles], [title], defaultdict(list)
            for sequence in range(1, len(log.records) + 1):
                record = log.records.get(sequence, {"kind": "deleted", "sender_id": None})
                kind, sender, account = record["kind"], record["sender_id"], record.get("account_id")
                needs_admin = kind == "title_changed" or account not in (None, sender)
                is_succession = kind == "role_changed" and log.records.get(sequence + 1, {}).get("kind") == "member_removed"
                is_permitted = (
                    sender in roles
                    and (roles[sender] == "admin" or not needs_admin or is_succession)
                    or (kind, account) == ("member_added", sender)
                )
                self.expect_true(is_permitted, "CV4 CV7 IN3: sender_has_the_role", conversation, sequence, record)
                if kind in ("member_added", "member_removed"):
                    key = conversation, sender, account, kind == "member_removed"
                    budget[key] -= 1
                    # The account is the sender of its removal by a deletion, or by its cell's refusal (BL14).
                    self.expect_true(
                        (budget[key] >= 0 or key[3] and sender == account) and (account in roles) == key[3],
                        "OR10 OR16 CV8 IN3: group_change_applies_once",
                        conversation,
                        sequence,
                        record,
                    )
                if kind == "member_added":
                    log.additions[account].append((sequence, sender))
                if account:
                    roles = roles | {account: record["role"]}
                    span_starts.setdefault(account, sequence)
                    if kind == "member_removed":
                        del roles[account]
                        spans[account].append((span_starts.pop(account), sequence))
                    # An unconfirmed member (BL14) becomes an admin only after its confirmation.
                    time = self.seen_times[conversation, sequence]
                    if sequence == len(log.records) or not history.list_windows(time - 6, time):
                        self.expect_true("admin" in roles.values(), "CV24: group_has_an_admin", conversation, sequence, record)
                if kind == "title_changed":
                    title = record.get("title"), sender
                log.roles.append(roles)
                log.titles.append(title)
            for account, start in span_starts.items():
                spans[account].append((start, INFINITY))
            for account, account_spans in spans.items():
                for start, end in account_spans:
                    sequences = range(start, min(end, len(log.records)) + 1)
                    if end < INFINITY and readers[conversation, account].isdisjoint(sequences):
                        # BL14: the account's cell may have refused an unconfirmed addition.
                        if account in history.hideable_accounts or "following" in history.policies[account].get_values(0, INFINITY):
                            log.refused_accounts.add(account)
                            continue
                    log.visible[account] += sequences
                    log.joins[account].append(start - 1)
            for target, sequences in log.annotations.items():
                edits = [log.records[it] for it in sequences if log.records[it]["kind"] == "edit"]
                self.expect_true(
                    len(edits) <= 5 and sequences[-1] - target <= 1000, "ED7: annotations_are_within_limits", conversation, target
                )
                self.expect_true(
                    log.records[target]["kind"] in ("text", "deleted")
                    and all(it["sender_id"] == log.records[target]["sender_id"] for it in edits)
                    and all(log.can_read(log.records[it]["sender_id"], target) for it in sequences),
                    "ED6: annotation_has_a_permitted_target",
                    conversation,
                    target,
                )

    def check_deletions(self):
        """Computes when each record's deletion can have started, was acknowledged, and was known to each account."""
        history = self.history
        self.deletion_starts, self.deletion_acks, self.known_deletions = EarliestTimes(), EarliestTimes(), EarliestTimes()
        self.erasure_acks = EarliestTimes()
        for write in history.writes["delete_message"]:
            conversation, target = write.arguments["conversation"], write.arguments["number"]
            log = self.logs[conversation]
            # An edit that nobody has seen alive is known only by its write.
            edits = [it for it in log.annotations.get(target, ()) if log.records[it]["kind"] == "edit"]
            for sequence in [target, *edits] * write.is_possible:
                self.deletion_starts.add_time((conversation, sequence), write.start)
                self.deletion_acks.add_time((conversation, sequence), write.ack_time)
                self.known_deletions.add_time((write.user, conversation, sequence), write.ack_time)
        for conversation, log in self.logs.items():
            for sequence, record in log.records.items():
                write = log.writes.get(sequence)
                if record["kind"] == "deleted_annotation" and (not write or write.operation == "edit"):
                    self.deletion_starts.add_time(
                        (conversation, sequence), self.deletion_starts[conversation, write.arguments["number"]] if write else 0
                    )
                if record["sender_id"] in history.deletion_starts and record["kind"] in ("text", "deleted", *ANNOTATIONS):
                    self.deletion_starts.add_time((conversation, sequence), history.deletion_starts[record["sender_id"]])
                    self.erasure_acks.add_time((conversation, sequence), history.deletion_acks[record["sender_id"]])
        tombstones = [
            (call, message["conversation_id"], message["sequence"]) for call, message, _ in self.views if message["kind"] in TOMBSTONES
        ]
        tombstones += [
            (it, it["body"]["conversation_id"], it["body"]["deleted_sequence"])
            for it in history.events
            if it["body"].get("deleted_sequence")
        ]
        self.tombstone_times = EarliestTimes()
        for call, conversation, sequence in tombstones:
            self.expect_true(
                self.deletion_starts[conversation, sequence] < call["end"],
                "DU2 DU3 DU8 DE2: tombstone_has_a_deletion",
                conversation,
                sequence,
                call,
            )
            self.known_deletions.add_time((call["user"], conversation, sequence), call["end"])
            self.tombstone_times.add_time((conversation, sequence), call["end"])
        self.collect_file_deletions()

    def collect_file_deletions(self):
        """Computes when the deletion of each file's message can have started, when the file must be absent, and when the message was."""
        history, file_acks = self.history, EarliestTimes()
        for write in history.writes["delete_message"]:
            conversation, target = write.arguments["conversation"], write.arguments["number"]
            # Only the deletion by an admin or operator may skip the unreachable cell of the sender.
            if self.logs[conversation].records[target]["sender_id"] == write.user or not history.list_windows(
                write.start - 6, write.ack_time
            ):
                file_acks.add_time((conversation, target), write.ack_time)
        history.message_deletions, history.record_deletion_times = {}, EarliestTimes()
        for conversation, log in self.logs.items():
            for sequence, write in log.writes.items():
                key = conversation, sequence
                for attachment in write.arguments.get("attachments", ()):
                    history.message_deletions[attachment["media_id"]] = self.deletion_starts[key], file_acks[key]
                    history.record_deletion_times.add_time(attachment["media_id"], min(self.deletion_acks[key], self.tombstone_times[key]))

    def check_live_content(self, call, conversation, sequence, source):
        """`call` has shown the content of a record."""
        key = conversation, sequence
        if key not in self.deletion_starts:
            return
        name = (
            "RD1 RD2 CV29: stream_has_no_known_deleted_text" if source == "event" else "RD1 RD2 B15 B16 DE2 ED5: deleted_text_stays_deleted"
        )
        self.expect_true(
            self.known_deletions[call["user"], conversation, sequence] > call["start"], name, conversation, sequence, source, call
        )
        if source == "page":
            self.expect_true(self.deletion_acks[key] > call["start"], "DE2 ED5: page_has_tombstone_at_once", conversation, sequence, call)
        if call["start"] > self.history.phases["final"]:
            self.expect_true(
                min(self.deletion_acks[key], self.erasure_acks[key]) == INFINITY,
                "DE2 DE6 ED5 SF6 DU10: final_state_has_no_deleted_text",
                conversation,
                sequence,
                call,
            )
        else:
            self.expect_true(
                self.deletion_acks[key] > self.history.get_lag_limit(call["start"]),
                "RD3: late deletion_within_10_s",
                conversation,
                sequence,
                call,
            )

    def check_views(self):
        history = self.history
        for call, message, source in self.views:
            user, conversation, sequence, kind = call["user"], message["conversation_id"], message["sequence"], message["kind"]
            log, sender = self.logs[conversation], message["sender_id"]
            self.expect_true(log.can_read(user, sequence), "CV7 AC18 BL14: reader_is_a_member", message, call)
            if source == "result" or kind in TOMBSTONES:
                continue
            self.check_live_content(call, conversation, sequence, source)
            is_empty = not any(message.get(it) for it in (*CONTENT_FIELDS, "edit"))
            if kind == "edit" and not log.can_read(user, message["target_sequence"]):
                self.expect_true(message.get("withheld") and is_empty, "CV7 ED2: edit_of_unreadable_message_is_withheld", message, call)
            elif message.get("withheld"):
                self.expect_true(
                    is_empty and log.is_group and history.may_be_blocked(user, sender, call["start"], call["end"]),
                    "BL1 BL4 BL7: withheld_record_has_a_block",
                    message,
                    call,
                )
            elif log.is_group and (user, sender) in history.blocked_pairs and "account_id" not in message:
                # An event is built at some time after both its stream and its write have started.
                start = (
                    max(call["start"], log.writes[sequence].start if sequence in log.writes else 0) if source == "event" else call["start"]
                )
                self.expect_true(not history.is_blocked(user, sender, start, call["end"]), "BL1 BL4: block_withholds_record", message, call)
            if kind == "text" and source in ("page", "row"):
                self.check_annotations(call, message, source)

    def check_annotations(self, call, message, source):
        user, conversation, target = call["user"], message["conversation_id"], message["sequence"]
        log, history = self.logs[conversation], self.history
        if not log.annotations.get(target) and "edit" not in message and "reactions" not in message:
            return
        known = self.known_sequences.get_bound((user, conversation), call["start"])
        if source == "page":
            known = max(known, call["body"]["items"][-1]["sequence"])
        shown = {("reaction", it["account_id"]): (it["sequence"], it["emoji"]) for it in message.get("reactions", ())}
        self.expect_true(len(shown) == len(message.get("reactions", ())), "ED3: account_has_one_reaction", message, call)
        if "edit" in message:
            shown["edit", message["sender_id"]] = message["edit"]["sequence"], message["edit"]["text"]
        latest, later_removals = {}, set()
        for sequence in log.annotations.get(target, ()):
            record = log.records[sequence]
            if sequence <= known:
                latest[record["kind"], record["sender_id"]] = sequence
            elif not get_unique_content(record):
                later_removals.add((record["kind"], record["sender_id"]))
        # A member that is added again also sees the annotations from its absence, but none after its last departure.
        visible = log.visible[user]
        end_index = bisect.bisect_right(visible, self.list_possible_sequences(conversation, call["end"], call["end"])[-1])
        view_end = visible[end_index - 1] if end_index else 0
        for (kind, sender), (sequence, content) in shown.items():
            record = log.records.get(sequence, {})
            # A record that was erased before anybody read it has no known content.
            is_equal = record.get("kind") == "deleted_annotation" or (
                record.get("target_sequence"),
                get_unique_content(record) or content,
            ) == (target, content)
            self.expect_true(
                is_equal and record["sender_id"] == sender and sequence <= view_end, "ED3 CV7: shown_annotation_is_a_record", message, call
            )
            # The erasure of a deleted account takes its newest records first.
            if history.deletion_starts[sender] > call["end"]:
                self.expect_true(
                    sequence >= latest.get((kind, sender), 0), "ED3 ED4 RD1 RD2: shown_annotation_is_the_latest", message, call
                )
            self.check_live_content(call, conversation, sequence, source)
            self.expect_true(
                not (log.is_group and history.is_blocked(user, sender, call["start"], call["end"])),
                "BL4: block_withholds_annotation",
                message,
                call,
            )
        for (kind, sender), sequence in latest.items():
            is_optional = (
                kind == "reaction"
                and source == "row"
                or (kind, sender) in later_removals
                or not get_unique_content(log.records[sequence])
                or history.deletion_starts[sender] < call["end"]
                or kind == "edit"
                and message.get("withheld")
                or log.is_group
                and history.may_be_blocked(user, sender, call["start"], call["end"])
            )
            if not is_optional:
                self.expect_true((kind, sender) in shown, "ED3 ED4 RD1 RD2: known_annotation_is_shown", sequence, message, call)

    def check_pages(self):
        final_sequences = defaultdict(list)
        for call in self.history.calls_by_operation["list_messages"] + self.history.calls_by_operation["get_conversation"]:
            user, conversation, query = call["user"], call["arguments"]["conversation"], call["arguments"] | call["context"]
            known, visible = self.known_sequences.get_bound((user, conversation), call["start"]), self.logs[conversation].visible[user]
            if call["status"] == 404:
                self.expect_true(known == 0, "RD2 CV7: known_conversation_is_found", call)
            if call["status"] != 200 or call["operation"] != "list_messages":
                continue
            actual = [it["sequence"] for it in call["body"]["items"]]
            if query.get("is_final"):
                final_sequences[user, conversation] += actual
                continue
            index = bisect.bisect_left(visible, query["after"] + 1 if "after" in query else actual[0] if actual else 0)
            self.expect_true(actual == visible[index : index + len(actual)], "CV6 CV7 OR1: page_is_contiguous", call)
            known_end = bisect.bisect_right(visible, min(known, query.get("before", INFINITY) - 1))
            if "after" not in query:
                is_complete = (
                    index + len(actual) >= known_end
                    and (index == 0 or call["body"]["next_cursor"])
                    and all(it < query.get("before", INFINITY) for it in actual)
                )
            else:
                is_complete = call["body"]["next_cursor"] or index + len(actual) >= known_end
            self.expect_true(is_complete, "RD1 RD2 RD5 B15 B16 CV6: page_has_known_records", known, call)
        for conversation, log in self.logs.items():
            for user, visible in list(log.visible.items()):
                if self.history.accounts[user]["kind"] != "guest":
                    self.expect_true(
                        final_sequences[user, conversation] == visible, "DU2 DU8 CV7 OR1 RD5 B13: final_pages_equal_log", user, conversation
                    )
            for account in log.roles[-1] if log.is_group else ():
                self.expect_true(
                    self.history.deletion_acks[account] == INFINITY, "DE7 BL13: deleted_account_leaves_group", account, conversation
                )
        exported = defaultdict(list)
        for call in self.history.successes["export"]:
            for message in call["body"]["messages"]:
                exported[call["user"], message["conversation_id"]].append(message["sequence"])
        for (user, conversation), sequences in final_sequences.items():
            records = self.logs[conversation].records
            own = [it for it in sequences if records[it]["sender_id"] == user and (conversation, it) not in self.tombstone_times]
            actual = exported[user, conversation]
            self.expect_true(
                set(own) <= set(actual) and len(actual) == len(set(actual)),
                "SF9: export_has_own_records",
                user,
                conversation,
                set(own) - set(actual),
            )

    def check_accepted_writes(self):
        history = self.history
        for conversation, log in self.logs.items():
            for sequence, write in log.writes.items():
                end = self.seen_times[conversation, sequence]
                others = [it for it in log.roles[sequence - 1] if it != write.user]
                if others and write.is_possible:
                    self.expect_true(
                        not all(history.is_blocked(write.user, it, write.start, end) for it in others),
                        "AC15 BL1 BL6 ED6 OR21: block_refuses_record",
                        write,
                    )
                if not log.is_group:
                    self.expect_true(history.deletion_acks[others[0]] > write.start, "DE8: deleted_peer_refuses_record", write)
                if "number" in write.arguments and write.is_possible:
                    target = conversation, write.arguments["number"]
                    self.expect_true(
                        min(self.deletion_acks[target], self.tombstone_times[target]) > write.start,
                        "ED6: deleted_target_refuses_annotation",
                        write,
                    )
        for write in history.list_writes(
            "add_member", "remove_member", "accept_invite", "create_invite", "revoke_invite", "delete_message"
        ):
            # An operator's takedown has no user.
            if not write.successes or not write.user:
                continue
            conversation, account = (
                write.arguments.get("conversation") or write.context["conversation"],
                write.arguments.get("account", write.user),
            )
            log, interval = self.logs[conversation], (write.start, write.ack_time)
            if write.operation == "delete_message":
                needs_admin = log.records[write.arguments["number"]]["sender_id"] != write.user
            else:
                needs_admin = write.operation != "accept_invite" and (write.operation, account) != ("remove_member", write.user)
            if needs_admin:
                self.expect_true(
                    log.is_group and "admin" in self.list_possible_roles(conversation, write.user, *interval),
                    "CV4 IN1 DE2 BL15: write_needs_an_admin",
                    write,
                )
            expected = {
                "remove_member": {None},
                "accept_invite": {"admin", "member"},
                "add_member": {write.arguments["role"]} if "role" in write.arguments else {"admin", "member"},
            }.get(write.operation)
            if expected:
                roles = self.list_possible_roles(conversation, account, *interval)
                self.expect_true(expected & roles, "DU2 CV4 IN3: acknowledged_group_change_applies", write, roles)

    def check_refused_writes(self):
        history = self.history
        for write, code, start, end in history.list_refusals(
            *APPENDS, "delete_message", "set_title", "add_member", "remove_member", "create_invite", "revoke_invite"
        ):
            user, conversation, target = write.user, write.arguments["conversation"], write.arguments.get("number")
            log, account = self.logs[conversation], write.arguments.get("account")
            sequences, roles = (
                self.list_possible_sequences(conversation, start, end),
                self.list_possible_roles(conversation, user, start, end),
            )
            is_outsider = None in roles or user in log.refused_accounts
            is_foreign = target and log.records[target]["sender_id"] != user
            if code == "not_found":
                is_justified = (
                    is_outsider
                    or account
                    and history.may_be_hidden(account, start, end)
                    or target
                    and write.operation != "delete_message"
                    and self.deletion_starts[conversation, target] < end
                )
            elif code == "forbidden":
                is_justified = (
                    write.operation == "edit"
                    and is_foreign
                    or write.arguments.get("role") == "member"
                    or write.operation not in APPENDS
                    and (is_foreign or not target)
                    and (roles != {"admin"} or not log.is_group)
                )
            elif code == "blocked" and account:
                # ER2 permits `blocked` for a deleted peer.
                is_justified = (
                    history.may_be_blocked(user, account, start, end)
                    or history.may_be_restricted(account, user, start, end)
                    or history.deletion_starts[account] < end
                )
            elif code == "blocked":
                is_justified = any(
                    all(
                        it == user or history.may_be_blocked(user, it, start, end) or history.deletion_starts[it] < end
                        for it in log.roles[sequence]
                    )
                    for sequence in sequences
                )
            else:
                edit_count = sum(it.operation == "edit" and it.arguments["number"] == target for it in log.writes.values())
                is_justified = (
                    code == "limit_exceeded"
                    and target
                    and (
                        edit_count >= 5
                        or sequences[-1] - target >= 1000
                        or end - log.writes.get(target, write).start > 800
                        or self.deletion_starts[conversation, target] < INFINITY
                    )
                )
            name = (
                "ED7 OR14 TA10: edit_limit_has_a_cause"
                if code == "limit_exceeded"
                else "CV4 CV7 ED6 BL1 BL6 BL9 BL13 BL15: refusal_has_a_cause"
            )
            self.expect_true(is_justified or history.deletion_starts[user] < end, name, write, roles)
        for write, code, start, end in history.list_refusals("create_conversation"):
            is_justified = any(
                history.may_be_hidden(it, start, end)
                if code == "not_found"
                else history.may_be_blocked(write.user, it, start, end) or history.may_be_restricted(it, write.user, start, end)
                for it in write.arguments["member_ids"]
            )
            self.expect_true(is_justified, "BL9 BL13 AC15: refused_creation_has_a_cause", write)
        for write, _, _, end in history.list_refusals("mark_read", "set_positions"):
            self.expect_true(history.deletion_starts[write.user] < end, "ED9 CV9 RD2: known_position_is_accepted", write)

    def check_invitations(self):
        history, registers, creations = self.history, defaultdict(lambda: Register(None)), {}
        for write in history.list_writes("create_invite", "revoke_invite"):
            token = (write.result or {}).get("invite_token")
            registers[write.arguments["conversation"]].add_write(write, token)
            creations[token] = write
        uses = [
            (it["user"], it, it["status"], it["start"], it["end"])
            for it in history.calls_by_operation["get_invite"]
            if it["status"] in (200, 404)
        ]
        uses += [(it.user, it.attempts[0], 200, it.start, it.ack_time) for it in history.writes["accept_invite"] if it.successes]
        uses += [
            (it.user, it.attempts[0], 404, start, end)
            for it, code, start, end in history.list_refusals("accept_invite")
            if code == "not_found"
        ]
        for user, call, status, start, end in uses:
            token, conversation = call["arguments"]["invite"], call["context"]["conversation"]
            log, creation, tokens = self.logs[conversation], creations[token], registers[conversation].get_values(start, end)
            inviter_roles = self.list_possible_roles(conversation, creation.user, start, end)
            if status == 200:
                self.expect_true(token in tokens and "admin" in inviter_roles, "IN1 IN4: ended_invitation_is_refused", call)
                absence = self.list_possible_sequences(conversation, creation.ack_time, start)
                certain = range(
                    self.list_possible_sequences(conversation, creation.ack_time, creation.ack_time)[-1],
                    absence and self.committed_sequences.get_bound(conversation, start) + 1,
                )
                has_left = any(user in log.roles[it] for it in certain) and self.list_possible_roles(conversation, user, start, end) == {
                    None
                }
                self.expect_true(not has_left or user in log.refused_accounts, "IN4: former_member_is_refused", call)
                if "member_count" in call["body"]:
                    sequences = self.list_possible_sequences(conversation, start, end)
                    self.expect_true(
                        call["body"]["title"] in {"", *(log.titles[it][0] for it in sequences)}, "IN2: invitation_has_the_title", call
                    )
            else:
                roles = [user in log.roles[it] for it in self.list_possible_sequences(conversation, creation.start, end)]
                is_justified = (
                    tokens != {token}
                    or inviter_roles != {"admin"}
                    or (True, False) in itertools.pairwise(roles)
                    or history.may_be_hidden(creation.user, history.get_lag_limit(start), end)
                    or history.deletion_starts[user] < end
                )
                self.expect_true(is_justified, "IN1 IN3 IN4 DU2: valid_invitation_is_accepted", call)

    def check_positions(self):
        history = self.history
        known, attempted, shared, repeated, shared_acks, known_shared = (LowerBounds() for _ in range(6))

        def add_read_position(write, conversation, sequence):
            if write.is_possible:
                known.add_value((write.user, conversation), write.ack_time, sequence)
                attempted.add_value((write.user, conversation), write.start, sequence)

        for write in history.writes["mark_read"]:
            add_read_position(write, write.arguments["conversation"], write.arguments["sequence"])
        for write in history.writes["set_positions"]:
            for item in write.arguments["items"] * write.is_possible:
                conversation, log = item["conversation_id"], self.logs[item["conversation_id"]]
                add_read_position(write, conversation, item["read_sequence"])
                peer = log.get_peer(write.user)
                if log.is_group:
                    continue
                sharing = history.read_sharing[write.user].get_values(write.start, write.end)
                end = history.get_settle_time(min(write.end, 1e9))
                is_certain = not history.may_be_blocked(write.user, peer, write.start, end) and history.deletion_starts[write.user] > end
                for name, sequence, values in ("delivered", item["delivered_sequence"], {True}), ("read", item["read_sequence"], sharing):
                    if True in values and not history.is_blocked(write.user, peer, write.start, write.end):
                        shared.add_value((peer, conversation, name), write.start, sequence)
                        repeated.add_value((peer, conversation, name), write.start, sequence)
                    elif write.attempts[-1]["end"] > write.end:
                        repeated.add_value((peer, conversation, name), write.end, sequence)
                    if values == {True} and is_certain:
                        shared_acks.add_value((peer, conversation, name), write.ack_time, sequence)
        for conversation, log in self.logs.items():
            for sequence, write in log.writes.items():
                if write.operation == "send":
                    add_read_position(write, conversation, min(sequence, write.arguments.get("read_sequence", sequence)))
            for sequence, record in log.records.items():
                if sequence not in log.writes and record["kind"] == "deleted":
                    attempted.add_value((record["sender_id"], conversation), 0, sequence)
            for user, joins in log.joins.items():
                attempted.add_value((user, conversation), 0, joins[0] if user not in log.refused_accounts else joins[-1])
        reads = [(call, row["conversation_id"], row["read_sequence"]) for call, row in self.rows]
        reads += [(it, it["body"]["conversation_id"], it["body"]["sequence"]) for it in history.events if it["kind"] == "read"]
        peer_reads = [
            (call, row["conversation_id"], name, row[f"peer_{name}_sequence"])
            for call, row in self.rows
            if row["kind"] == "direct"
            for name in ("delivered", "read")
        ]
        peer_reads += [
            (it, it["body"]["conversation_id"], name, it["body"][f"{name}_sequence"])
            for it in history.events
            if it["kind"] == "peer_position"
            for name in ("delivered", "read")
        ]
        for call, conversation, sequence in reads:
            known.add_value((call["user"], conversation), call["end"], sequence)
        for call, conversation, name, sequence in peer_reads:
            known_shared.add_value((call["user"], conversation, name), call["end"], sequence)
        for call, conversation, sequence in reads:
            key = call["user"], conversation
            self.expect_true(
                sequence <= attempted.get_bound(key, call["end"]),
                "CV9 CV12 DU3: read_position_has_a_write",
                conversation,
                sequence,
                attempted.get_bound(key, call["end"]),
                call,
            )
            if call["type"] == "call":
                self.expect_true(
                    sequence >= known.get_bound(key, call["start"]),
                    "CV9 CV12 ED9 OR11 RD1 RD2: read_position_never_falls",
                    conversation,
                    sequence,
                    known.get_bound(key, call["start"]),
                    call,
                )
        for call, conversation, name, sequence in peer_reads:
            key = call["user"], conversation, name
            if self.expect_true(
                sequence <= repeated.get_bound(key, call["end"]), "ED10 ED11 ED12: peer_position_was_shared", key, sequence, call
            ):
                self.expect_true(
                    sequence <= shared.get_bound(key, call["end"]),
                    "OR11 OR16 ED11 ED12: repeated_positions_share_nothing",
                    key,
                    sequence,
                    call,
                )
            if call["type"] == "call":
                self.expect_true(
                    sequence >= known_shared.get_bound(key, call["start"]), "ED10 RD2: peer_position_never_falls", key, sequence, call
                )
                self.expect_true(
                    sequence >= shared_acks.get_bound(key, history.get_lag_limit(call["start"])),
                    "ED10 RD3: late peer_position_within_10_s",
                    key,
                    sequence,
                    call,
                )

    def count_unread_bounds(self, call, row):
        """Returns the lowest count, the highest at any lag, the highest after known deletions, and the highest at the promised lag."""
        history, user, conversation = self.history, call["user"], row["conversation_id"]
        log, lag_limit, senders = self.logs[conversation], history.get_lag_limit(call["start"]), {}
        visible, minimum, maximum, known_maximum, timely_maximum = log.visible[user], 0, 0, 0, 0
        for sequence in visible[bisect.bisect_right(visible, row["read_sequence"]) : bisect.bisect_right(visible, row["last_sequence"])]:
            record, key = log.records[sequence], (conversation, sequence)
            sender = record["sender_id"]
            if record["kind"] not in ("text", "deleted") or sender == user:
                continue
            if sender not in senders:
                senders[sender] = (
                    log.is_group and history.may_be_blocked(user, sender, call["start"], call["end"]),
                    log.is_group and history.is_blocked(user, sender, lag_limit, call["end"]),
                )
            may_be_withheld, is_withheld = senders[sender]
            minimum += self.deletion_starts[key] > call["end"] and not may_be_withheld
            maximum += 1
            known_maximum += self.known_deletions[user, conversation, sequence] > call["start"]
            timely_maximum += not is_withheld and min(self.deletion_acks[key], self.tombstone_times[key]) > lag_limit
        return minimum, maximum, known_maximum, timely_maximum

    def check_rows(self):
        history, acknowledged, title_views, known_titles = self.history, LowerBounds(), [], LowerBounds()
        counts, negated_counts = [], LowerBounds(-INFINITY)
        for conversation, log in self.logs.items():
            for sequence, write in log.writes.items():
                acknowledged.add_value(conversation, write.ack_time, sequence)
        for call, row in self.rows:
            user, conversation, last = call["user"], row["conversation_id"], row["last_sequence"]
            log, is_final = self.logs[conversation], call["start"] > history.phases["final"]
            visible = log.visible[user]
            end_index = bisect.bisect_right(visible, last)
            if not self.expect_true(last == 0 or log.can_read(user, last), "CV2 CV7: row_ends_at_a_readable_record", row, call):
                continue
            self.expect_true(
                last >= self.known_sequences.get_bound((user, conversation), call["start"]),
                "RD1 RD2 B15 B16 RD7: last_sequence_never_falls",
                row,
                call,
            )
            required = INFINITY if is_final else acknowledged.get_bound(conversation, history.get_lag_limit(call["start"]))
            self.expect_true(
                end_index >= bisect.bisect_right(visible, required),
                "DU10: final_row_is_current" if is_final else "RD3: late row_within_10_s",
                row,
                call,
            )
            minimum, maximum, known_maximum, timely_maximum = self.count_unread_bounds(call, row)
            self.expect_true(row["unread_count"] >= minimum, "CV10 CV11 CV12 BL1: unread_count_has_every_message", minimum, row, call)
            if self.expect_true(row["unread_count"] <= maximum, "CV10 CV11 ED4: unread_count_has_only_others_messages", maximum, row, call):
                self.expect_true(
                    row["unread_count"] <= known_maximum, "CV10 RD1 RD2: unread_count_omits_known_deletions", known_maximum, row, call
                )
                self.expect_true(
                    row["unread_count"] <= timely_maximum,
                    "CV10 CV11 BL5: final_unread_count_is_exact" if is_final else "CV10 BL5: late unread_count_within_10_s",
                    timely_maximum,
                    row,
                    call,
                )
            if not log.is_group or not any((user, it) in history.blocked_pairs for it in log.visible):
                counts.append((call, (user, conversation, last, row["read_sequence"]), row["unread_count"]))
            if row["kind"] == "unavailable":
                self.expect_true(history.list_windows(call["start"] - 6, call["end"]), "RD8: late unavailable_row_has_a_fault", row, call)
                continue
            shown = next((visible[it] for it in range(end_index - 1, -1, -1) if log.records[visible[it]]["kind"] not in ANNOTATIONS), None)
            self.expect_true(
                (row["last_message"] or {}).get("sequence") == shown, "CV2 ED4 RD14: last_message_is_the_last_record", shown, row, call
            )
            if log.is_group:
                # A list can show the title of a later record than `last_sequence`.
                later = self.list_possible_sequences(conversation, call["end"], call["end"])[-1]
                titles = dict([log.titles[last]] + [log.titles[it] for it in visible[end_index : bisect.bisect_right(visible, later)]])
                if row["title"]:
                    is_permitted = row["title"] in titles and not history.is_blocked(user, titles[row["title"]], call["start"], call["end"])
                    title_views.append((call, conversation, min(self.positions[row["title"]], default=(None, 0))[1]))
                else:
                    is_permitted = any(history.may_be_blocked(user, it, call["start"], call["end"]) for it in titles.values())
                self.expect_true(is_permitted, "CV2 RD14 BL4: row_has_a_current_title", titles, row, call)
                if "members" in row:
                    actual = {it["account_id"]: it["role"] for it in row["members"]}
                    self.expect_true(
                        actual == (log.roles[last] if user in log.roles[last] else {}), "CV3: members_equal_the_log", row, call
                    )
            else:
                self.expect_true(row["peer"]["account_id"] == log.get_peer(user), "CV1: direct_row_has_its_peer", row, call)
        for call, conversation, sequence in title_views:
            known_titles.add_value((call["user"], conversation), call["end"], sequence)
        invitation_titles = LowerBounds()
        for call in history.successes["get_invite"]:
            user, conversation = call["user"], call["context"]["conversation"]
            # The row of a former member ends at its departure.
            if call["body"]["title"] and None not in self.list_possible_roles(conversation, user, call["start"], call["end"]):
                invitation_titles.add_value(
                    (user, conversation), call["end"], min(self.positions[call["body"]["title"]], default=(None, 0))[1]
                )
        for call, conversation, sequence in title_views:
            key = call["user"], conversation
            self.expect_true(
                sequence >= known_titles.get_bound(key, call["start"]), "RD14 RD2: title_never_goes_backward", conversation, call
            )
            self.expect_true(
                sequence >= invitation_titles.get_bound(key, call["start"]),
                "RD14 RD2 IN3: title_never_goes_backward_after_an_invitation",
                conversation,
                call,
            )
        for call, key, count in counts:
            negated_counts.add_value(key, call["end"], -count)
        for call, key, count in counts:
            self.expect_true(
                -count >= negated_counts.get_bound(key, call["start"]), "CV10 RD2: unread_count_never_rises_by_itself", key, count, call
            )
        pairs = Counter(frozenset(log.founders) for log in self.logs.values() if not log.is_group)
        self.expect_true(set(pairs.values()) <= {1}, "CV1: pair_has_one_conversation", pairs.most_common(1))

    def list_initiators(self, user, conversation, last_sequence, end):
        """Returns the peer, or each account that can be the last to have added `user` from `last_sequence` to the time `end`."""
        log = self.logs[conversation]
        if not log.is_group:
            return {log.get_peer(user)}
        additions = [(0, log.founders[0])] * (user in log.founders) + [it for it in log.additions[user] if it[0] - 1 in log.joins[user]]
        latest = self.list_possible_sequences(conversation, end, end)[-1]
        current = [adder for sequence, adder in additions if sequence <= last_sequence][-1:]
        return {*current, *(adder for sequence, adder in additions if last_sequence < sequence <= latest)}

    def record_acceptance(self, write):
        """Records the last sequence that the row is known to have had when `write` accepted it."""
        key = write.user, write.arguments["conversation"]
        sequence = write.arguments.get("sequence") or (write.result or {}).get("sequence", 0)
        self.accepted_sequences.add_value(key, write.ack_time, max(sequence, self.known_sequences.get_bound(key, write.first_start)))

    def is_accepted(self, user, conversation, start, end):
        """Returns whether `user` has accepted, before `start`, each membership that can have begun by `end`."""
        latest = self.list_possible_sequences(conversation, end, end)[-1]
        rejoin_sequence = max((it + 1 for it in self.logs[conversation].joins.get(user, [])[1:] if it < latest), default=0)
        return self.accepted_sequences.get_bound((user, conversation), start) >= rejoin_sequence

    def check_row_settings(self):
        history = self.history
        mutes, hidings = defaultdict(lambda: Register(None)), defaultdict(lambda: Register(False))
        hide_writes, self.accepted_sequences = defaultdict(list), LowerBounds(-1)
        for write in history.writes["set_row"]:
            key = write.user, write.arguments["conversation"]
            if "state" in write.arguments:
                hidings[key].add_write(write, write.arguments["state"] == "hidden")
                hide_writes[key] += [write] * (write.arguments["state"] == "hidden" and write.is_possible)
                if write.arguments["state"] == "active":
                    self.record_acceptance(write)
            else:
                mutes[key].add_write(write, (write.arguments["muted_until"] or "")[:19] or None)
        for write in history.list_writes("send", "mark_read"):
            self.record_acceptance(write)
        self.hidings, use_starts = hidings, EarliestTimes()
        for write in history.writes_by_id.values():
            conversations = [
                write.arguments.get("conversation"),
                write.context.get("conversation"),
                (write.result or {}).get("conversation_id"),
            ]
            for conversation in conversations + [it["conversation_id"] for it in write.arguments.get("items", ())]:
                use_starts.add_time((write.user, conversation), write.first_start)
        for call, row in self.rows:
            user, conversation, interval = call["user"], row["conversation_id"], (call["start"], call["end"])
            key = user, conversation
            initiators = self.list_initiators(user, conversation, row["last_sequence"], call["end"])
            self.expect_true(
                (row.get("muted_until", "")[:19] or None) in mutes[key].get_values(*interval),
                "BL12 BL17 RD1 OR16: mute_follows_writes",
                row,
                call,
            )
            if row["state"] == "hidden":
                is_hidden = True in hidings[key].get_values(*interval) and any(
                    it.start < call["end"] and row["last_sequence"] <= self.list_possible_sequences(conversation, it.start, it.end)[-1]
                    for it in hide_writes[key]
                )
                self.expect_true(
                    is_hidden or any(True in history.blocks[user, it].get_values(*interval) for it in initiators),
                    "BL7 BL10: hidden_row_has_a_cause",
                    row,
                    call,
                )
                self.expect_true(
                    call["operation"] != "list_conversations" or call["arguments"].keys() & {"since", "state"},
                    "BL11: list_omits_hidden_rows",
                    row,
                    call,
                )
            elif hidings[key].get_values(*interval) == {True}:
                start = max(it.start for it in hide_writes[key] if it.ack_time < call["start"])
                # The state can be that of a later record than `last_sequence`.
                self.expect_true(
                    self.list_possible_sequences(conversation, *interval)[-1] > self.known_sequences.get_bound(key, start),
                    "BL10 BL17: hidden_row_stays_hidden",
                    row,
                    call,
                )
            if row["state"] == "active" and use_starts[key] > call["end"]:
                is_followed = any(True in history.follows[user, it].get_values(*interval) for it in initiators)
                self.expect_true(
                    is_followed or "everyone" in history.policies[user].get_values(*interval),
                    "BL8 BL9: unused_active_row_has_a_cause",
                    initiators,
                    row,
                    call,
                )
            if row["state"] == "request":
                is_possible = any(
                    not self.is_accepted(*key, *interval)
                    and False in history.follows[user, it].get_values(*interval)
                    or it in history.deletion_starts
                    for it in initiators
                ) and history.policies[user].get_values(*interval) != {"everyone"}
                self.expect_true(is_possible, "BL8 BL9: request_has_a_cause", row, call)

    def check_lists(self):
        history, mirrors, final_rows, conversations = self.history, {}, defaultdict(list), defaultdict(EarliestTimes)
        for call, row in self.rows:
            conversations[call["user"]].add_time(row["conversation_id"], call["end"])
        for call in history.successes["list_conversations"]:
            user, rows = call["user"], call["body"]["items"]
            ids = [it["conversation_id"] for it in rows]
            self.expect_true(len(ids) == len(set(ids)), "CV2: list_has_no_duplicate", call)
            # Only an upgrade or a forced recovery permits such a row, and the audit has neither.
            self.expect_true(all(it["kind"] != "unresolved" for it in rows), "RD7 RD8 RD9 RD16: row_keeps_its_numbers", call)
            for row in rows:
                if call["context"].get("is_poll"):
                    mirrors[user, row["conversation_id"]] = row
                elif call["context"].get("is_final"):
                    final_rows[user, row["conversation_id"]].append(row)
            if not call["arguments"].keys() & {"since", "cursor", "state"} and not call["body"]["has_more"]:
                for conversation, time in conversations[user].items():
                    known = self.known_sequences.get_bound((user, conversation), call["start"])
                    may_be_hidden = True in self.hidings[user, conversation].get_values(call["start"], call["end"]) or any(
                        history.may_be_blocked(user, it, call["start"], call["end"])
                        for it in self.list_initiators(user, conversation, known, call["end"])
                    )
                    if time < call["start"] and not may_be_hidden:
                        self.expect_true(conversation in ids, "RD2 RD7: known_row_is_listed", conversation, call)
        page_counts = Counter()
        for call in history.successes["list_conversations"]:
            if call["context"].get("is_poll"):
                page_counts[call["user"]] = (page_counts[call["user"]] + 1) * call["body"]["has_more"]
                self.expect_true(page_counts[call["user"]] != MAX_PASS_PAGE_COUNT, "RD5 RD7: pass_by_since_ends", call)
        for key, rows in final_rows.items():
            self.expect_true(len(rows) == 1, "RD5 RD6: paging_returns_each_row_once", key)
            # RD8: an unavailable row is loaded again.
            names = ["last_sequence", "read_sequence", "unread_count", "muted_until", "state"]
            mirror = mirrors.get(key, {})
            if mirror.get("kind") != "unavailable":
                names += ["last_message", "title", "peer", "peer_delivered_sequence", "peer_read_sequence"]
            differences = [it for it in names if mirror.get(it) != rows[0].get(it)]
            self.expect_true(not differences, "CV2 CV25 BL5 BL11: list_by_since_converges", key, differences, mirror, rows[0])
        self.final_rows = final_rows

    def check_list_order(self):
        for call in self.history.successes["list_conversations"]:
            rows = [it for it in call["body"]["items"] if it["last_sequence"] and it["conversation_id"] in self.logs]
            for upper, lower in itertools.pairwise(rows):
                if write := self.logs[lower["conversation_id"]].writes.get(lower["last_sequence"]):
                    known = self.known_sequences.get_bound((call["user"], upper["conversation_id"]), write.first_start)
                    self.expect_true(known < upper["last_sequence"], "CV2 ED4: list_is_most_recent_first", upper, lower, call)

    def check_repeated_rows(self):
        """`since` may deliver an equal row only after a write that concerns it."""
        history, causes, previous = self.history, LowerBounds(-INFINITY), {}
        for write in history.writes_by_id.values():
            keys = [
                write.arguments.get("conversation"),
                write.context.get("conversation"),
                *(it["conversation_id"] for it in write.arguments.get("items", ())),
            ]
            if write.operation in ("block", "unblock", "set_profile", "suspend", "reinstate", "delete_account"):
                keys += [write.user, write.arguments.get("account")]
            # These change the state of an unused row, and two of them restore it.
            if write.operation in ("follow", "unfollow") or "conversations_from" in write.arguments:
                keys.append((write.user, write.arguments.get("account")))
            for key in filter(None, keys * write.is_possible):
                causes.add_value(key, write.start, history.get_settle_time(write.end) + 20 * (write.operation == "delete_account"))
        for call in history.successes["list_conversations"]:
            for row in call["body"]["items"] * bool(call["context"].get("is_poll")):
                key, log = (call["user"], row["conversation_id"]), self.logs.get(row["conversation_id"])
                if log and key in previous and previous[key][1] == row and row["kind"] != "unavailable":
                    keys = [
                        row["conversation_id"],
                        call["user"],
                        *(log.founders if not log.is_group else (it for it in log.visible if it in history.deletion_starts)),
                    ]
                    start = previous[key][0]["start"]
                    if not self.is_accepted(*key, start, call["end"]):
                        keys += [(call["user"], it) for it in (None, *self.list_initiators(*key, row["last_sequence"], call["end"]))]
                    has_cause = history.get_settle_time(log.creation.end) > start or any(
                        causes.get_bound(it, call["end"]) > start for it in keys
                    )
                    self.expect_true(has_cause, "CV25: since_repeats_no_unchanged_row", row, call)
                previous[key] = call, row

    def check_admissions(self):
        history, additions = self.history, defaultdict(list)
        for write in history.writes["add_member"]:
            additions[write.arguments["conversation"], write.user, write.arguments["account"]] += [write] * write.is_possible

        def is_unwilling(account, write):
            interval = write.start, history.get_settle_time(write.end) if history.list_windows(write.start - 6, write.end) else write.end
            is_restricted = history.policies[account].get_values(*interval) == {"following"} and history.follows[
                account, write.user
            ].get_values(*interval) == {False}
            return is_restricted or history.is_hidden(account, *interval) or history.is_blocked(account, write.user, *interval)

        for conversation, log in self.logs.items():
            for account in log.founders[1:] * log.is_group:
                if log.joins[account][:1] == [0] and self.known_sequences.get_bound((account, conversation), INFINITY):
                    self.expect_true(
                        not is_unwilling(account, log.creation),
                        "BL9 BL13 BL14 AC15: unwilling_account_reads_nothing",
                        account,
                        log.creation,
                    )
            for sequence, record in log.records.items():
                account = record.get("account_id")
                if (
                    record["kind"] == "member_added"
                    and account != record["sender_id"]
                    and sequence - 1 in log.joins[account]
                    and self.known_sequences.get_bound((account, conversation), INFINITY) >= sequence
                ):
                    writes = [
                        it
                        for it in additions[conversation, record["sender_id"], account]
                        if it.start < self.seen_times[conversation, sequence]
                        and sequence in self.list_possible_sequences(conversation, it.start, it.end)
                    ]
                    self.expect_true(
                        not all(is_unwilling(account, it) for it in writes),
                        "BL9 BL13 BL14 AC15: unwilling_account_reads_nothing",
                        conversation,
                        sequence,
                        writes,
                    )

    def check_streams(self):
        history, streams, settings_writes = self.history, defaultdict(list), Counter()
        for write in history.writes["set_row"]:
            settings_writes[write.user, write.arguments["conversation"]] += bool(write.successes)
        lists = {it["context"]["stream"]: it for it in history.successes["list_conversations"] if "stream" in it["context"]}
        for event in history.events:
            streams[event["user"], event["stream"]].append(event)
        for (user, name), events in streams.items():
            is_complete, has_cursor = name in ("live", "replay", "limited"), name in ("live", "replay", "limited", "guest")
            indexes, gap_ends, deletions, positions, joins = {}, defaultdict(int), Counter(), defaultdict(int), Counter()
            kinds, settings_events = (
                Counter(it["kind"] for it in events),
                Counter(it["body"]["conversation_id"] for it in events if it["kind"] == "settings"),
            )
            self.expect_true(kinds["ready"] <= name.startswith("revoked"), "CV16: only_new_stream_has_ready", user, name)
            for row in lists[name]["body"]["items"] if name in lists else ():
                if row["last_sequence"] is not None and row["conversation_id"] in self.logs:
                    indexes[row["conversation_id"]] = bisect.bisect_right(
                        self.logs[row["conversation_id"]].visible[user], row["last_sequence"]
                    )
                    positions["read", row["conversation_id"]] = row["read_sequence"]
            for event in events:
                kind, body = event["kind"], event["body"]
                conversation = body.get("conversation_id")
                if conversation and not self.expect_true(conversation in self.logs, "DU3 OR6 CV1: conversation_has_one_creation", event):
                    continue
                visible = self.logs[conversation].visible[user] if conversation else None
                if kind == "message":
                    index = bisect.bisect_left(visible, body["sequence"])
                    expected = indexes.get(conversation, 0 if has_cursor else index)
                    is_in_gap = body["sequence"] < gap_ends[conversation]
                    self.expect_true(
                        index == expected or is_in_gap,
                        "CV13 CV14 CV15 CV23 CV26 CV28 LE5: stream_has_no_gap_or_repeat",
                        visible[expected : expected + 1],
                        event,
                    )
                    indexes[conversation] = max(index + 1, expected)
                    write = self.logs[conversation].writes.get(body["sequence"])
                    if name == "live" and write and write.ack_time > event["start"] and not history.has_stall(event):
                        self.expect_true(
                            write.ack_time > history.get_lag_limit(event["end"]), "RD3 TA12: late event_within_10_s", write, event
                        )
                elif kind == "gap":
                    expected = indexes.get(conversation, 0)
                    self.expect_true(
                        name == "limited" and bisect.bisect_right(visible, body["after"]) <= expected,
                        "CV26: gap_follows_the_last_record",
                        event,
                    )
                    indexes[conversation] = max(expected, bisect.bisect_left(visible, body["before"]))
                    gap_ends[conversation] = max(gap_ends[conversation], body["before"])
                elif kind == "conversation" and body["deleted_sequence"]:
                    deletions[conversation, body["deleted_sequence"]] += 1
                    self.expect_true(deletions[conversation, body["deleted_sequence"]] == 1, "CV14 CV18: deletion_is_reported_once", event)
                    self.expect_true(
                        self.logs[conversation].can_read(user, body["deleted_sequence"])
                        or self.logs[conversation].may_show_annotation(user, body["deleted_sequence"]),
                        "CV7 CV18: deletion_is_of_a_readable_record",
                        event,
                    )
                elif kind == "conversation":
                    joins[conversation] += 1
                elif kind in ("read", "notifications_read", "peer_position", "notification"):
                    value, previous = (
                        body.get("sequence") or body["delivered_sequence"] + body["read_sequence"],
                        positions[kind, conversation],
                    )
                    is_next = value == previous + 1 if kind == "notification" and (has_cursor or previous) else value > previous
                    self.expect_true(is_next, "CV14 CV17 ED10 SO20: event_positions_rise", previous, event)
                    positions[kind, conversation] = value
            for conversation, log in self.logs.items() if is_complete else ():
                visible = log.visible.get(user)
                if not log.joins.get(user):
                    continue
                self.expect_true(
                    indexes.get(conversation, 0) == len(visible),
                    "CV13 CV14 CV23 DU10: stream_delivers_every_record",
                    user,
                    name,
                    conversation,
                    indexes.get(conversation),
                    len(visible),
                )
                self.expect_true(
                    joins[conversation] == len(log.joins[user]) or user in log.refused_accounts,
                    "CV18: stream_reports_each_join",
                    user,
                    name,
                    conversation,
                    joins[conversation],
                    log.joins[user],
                )
                self.expect_true(
                    settings_events[conversation] >= settings_writes[user, conversation],
                    "BL12: stream_reports_each_setting",
                    user,
                    name,
                    conversation,
                )
                for sequence in visible:
                    if (conversation, sequence) in self.tombstone_times:
                        self.expect_true(
                            deletions[conversation, sequence],
                            "CV18 ED5 DE6: stream_reports_each_deletion",
                            user,
                            name,
                            conversation,
                            sequence,
                        )
                for row in self.final_rows.get((user, conversation), ())[:1]:
                    self.expect_true(
                        max(positions["read", conversation], log.joins[user][0]) == row["read_sequence"],
                        "CV17: stream_reports_the_read_position",
                        user,
                        name,
                        positions["read", conversation],
                        row,
                    )
                    self.expect_true(
                        positions["peer_position", conversation]
                        == row.get("peer_delivered_sequence", 0) + row.get("peer_read_sequence", 0),
                        "ED10 ED11: stream_reports_peer_positions",
                        user,
                        name,
                        row,
                    )
            if is_complete:
                history.notification_positions[user, name] = positions["notification", None], positions["notifications_read", None]


def check_conversations(history):
    history.notification_positions = {}
    ConversationChecker(history).run_checks()


CHECKS = [check_conversations]
