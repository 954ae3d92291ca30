"""Subscribes to pushes while satellites fail, and records what a push service receives."""

import itertools
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .history import History
from .probes import Comparison, list_mismatches, sign_up
from .recorder import Device, wait_until
from .workload import PASSWORD

# The generator of the curve P-256 is a valid public key.
PUBLIC_KEY = (
    "BGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU"
)
KEYS = {"p256dh": PUBLIC_KEY, "auth": "A" * 22}


def probe_push(ports: list[int], push_port: int, stop_event: threading.Event) -> list[str]:
    """Replaces a reader's subscription before each message. Returns the violations."""
    paths: list[str] = []

    class PushHandler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            paths.append(self.path)
            self.send_response_only(201)
            self.end_headers()

    anonymous, comparisons = Device(History(), ports), list[Comparison]()
    sender, reader = (sign_up(anonymous, f"push_{name}", name) for name in ("Lagos", "Lima"))
    revoked = anonymous.open_session("sign_in", handle="push_Lima", password=PASSWORD)
    origin = f"http://127.0.0.1:{push_port}"
    for device, path in (sender, "sender"), (revoked, "revoked"):
        device.require_result("subscribe_to_push", endpoint=f"{origin}/{path}", keys=KEYS)
    reader.require_result("revoke_session", session_id=revoked.session_id)
    # A request causes no push.
    reader.require_result("update_settings", conversations_from="everyone")
    row = sender.require_result("create_conversation", member_ids=[reader.account_id])
    with ThreadingHTTPServer(("127.0.0.1", push_port), PushHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for index in itertools.count():
            endpoint = f"{origin}/reader/{index}"
            reader.require_result("subscribe_to_push", endpoint=endpoint, keys=KEYS)
            sender.require_result("send_message", conversation_id=row["conversation_id"], text="a")
            is_stopping = stop_event.wait(1)
            stored_endpoint = reader.require_result("get_push_status")["endpoint"]
            comparisons.append(("endpoint of a subscription", stored_endpoint, endpoint))
            if is_stopping:
                break
        wait_until(lambda: paths, "a push")
        server.shutdown()
    print(f"the probe of pushes received {len(paths)}", flush=True)
    comparisons.append(("recipients of pushes", {it.split("/")[1] for it in paths}, {"reader"}))
    return list(list_mismatches(comparisons))
