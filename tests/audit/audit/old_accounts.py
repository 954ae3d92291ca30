"""Accounts whose passwords, tokens, keys and suspension an earlier release has stored."""

import unicodedata
from collections.abc import Iterator

from .cluster import Cluster
from .history import History
from .probes import Case, Comparison, compare_statuses, sign_up
from .recorder import Device, generate_key, wait_until

PASSWORDS = {
    "old_ascii": " password with spaces ",
    "old_nfc": unicodedata.normalize("NFC", "pässwörd 비밀번호"),
    "old_nfd": unicodedata.normalize("NFD", "pässwörd 비밀번호"),
    "old_mixed": "p\u00e4sswo\u0308rd \u212b",
    # The NFC forms of these two are outside the limits of 8 to 1,024 bytes, so 0.4.0 refuses them.
    "old_shortest": "e\u0301" * 3,
    "old_longest": "\u0958" * 341,
}


class OldAccounts:
    def __init__(self, cluster: Cluster):
        self.cluster, self.anonymous = cluster, Device(History(), cluster.terminal_ports)
        self.devices: dict[str, Device] = {}
        refusals = {}
        for handle, password in PASSWORDS.items():
            call = self.anonymous.complete_request("sign_up", handle=handle, password=password)
            if call.is_success:
                self.devices[handle] = Device(History(), cluster.terminal_ports, call.body)
            else:
                refusals[handle] = call.status
        self.reader = self.devices["old_ascii"]
        is_version_0_3 = "removed_post_ids" not in self.reader.require_result("get_feed")
        expected = {} if is_version_0_3 else {"old_shortest": 400, "old_longest": 400}
        if refusals != expected:
            raise RuntimeError(f"the refused sign-ups are {refusals}, expected {expected}")
        login = {"handle": "old_ascii", "password": PASSWORDS["old_ascii"]}
        self.revoked = self.anonymous.open_session("sign_in", **login)
        self.reader.require_result("revoke_session", session_id=self.revoked.session_id)
        self.suspended = sign_up(self.anonymous, "old_suspended", "Dhaka")
        self.reader.require_result("follow", account_id=self.suspended.account_id)
        self.post_id = self.suspended.require_result("create_post", text="text")["post_id"]
        wait_until(self.list_feed, "the post of the account that will be suspended")
        cluster.require_success("suspend", "old_suspended")
        self.unblock = {"account_id": self.devices["old_nfc"].account_id, "key": generate_key()}
        self.reader.require_result("unblock", **self.unblock)
        self.reader.require_result("block", account_id=self.unblock["account_id"])

    def list_feed(self) -> list[str]:
        return [post["post_id"] for post in self.reader.read_items("get_feed")]

    def compare_upgraded_accounts(self) -> Iterator[Comparison]:
        cases: list[Case] = [(device, "get_feed", {}, 200) for device in self.devices.values()]
        for handle in self.devices:
            password = PASSWORDS[handle]
            for attempt, status in (password[1:], 401), (password, 201), (password, 201):
                cases += [
                    (self.anonymous, "sign_in", {"handle": handle, "password": attempt}, status)
                ]
        for handle, other in ("old_nfc", "old_nfd"), ("old_nfd", "old_nfc"):
            cases += [
                (self.anonymous, "sign_in", {"handle": handle, "password": PASSWORDS[other]}, 201)
            ]
        cases += [
            (self.revoked, "get_feed", {}, 401),
            (self.suspended, "get_feed", {}, 403),
            (self.reader, "get_post", {"post_id": self.post_id}, 404),
            (self.reader, "unblock", self.unblock, 204),
            (self.devices["old_nfc"], "follow", {"account_id": self.reader.account_id}, 403),
        ]
        yield from compare_statuses(cases)
        wait_until(lambda: not self.list_feed(), "a feed without the suspended account")
        self.cluster.require_success("suspend", "old_suspended", "--undo")
        wait_until(lambda: self.list_feed() == [self.post_id], "the reinstated account's post")
