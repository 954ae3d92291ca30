"""Checks of every reply's status, latency and content, and of the log."""

import re
from collections.abc import Iterator

from ..history import History
from .observations import group_values

WRITE_LATENCY_LIMIT_S = 2
PASSWORD_OPERATIONS = "sign_up", "sign_in", "change_password"
EXPECTED_REFUSALS = {
    "send_message": ["blocked", "not_found", "idempotency_conflict"],
    "create_post": ["blocked", "not_found", "idempotency_conflict"],
    "get_post": ["not_found"],
    "list_replies": ["not_found"],
    "get_feed": ["cursor_expired"],
}
RETRY_CODES = "rate_limited", "overloaded", "unavailable", "outcome_unknown"


def check_statuses(history: History) -> Iterator[str]:
    """P5: every request gets a result, a refusal that the workload can cause, or a retry signal."""
    for call in history.calls:
        code = call.body.get("code")
        is_retry_signal = code in RETRY_CODES and call.retry_after is not None
        is_refusal = call.status == 401 or code in EXPECTED_REFUSALS.get(call.operation, [])
        if not (call.is_success or is_retry_signal or is_refusal):
            yield f"{call}: {call.body.get('detail')}"


def check_revocations(history: History) -> Iterator[str]:
    """A token works until its revocation is requested, and not after that is acknowledged."""
    revocations = group_values(
        (call.arguments["session_id"], call) for call in history.list_calls("revoke_session")
    )
    for call in history.calls:
        attempts = revocations[call.session_id]
        is_revoked = any(other.is_success and other.end_s < call.start_s for other in attempts)
        if call.is_success and is_revoked:
            yield f"{call} used a revoked session"
        if call.status == 401 and not any(other.start_s < call.end_s for other in attempts):
            yield f"{call} was refused, although its session is valid"


def check_secrets(history: History) -> Iterator[str]:
    """The log has no token, password or user's text, and no error names a cell."""
    logins = list(history.list_successes("sign_up", "sign_in"))
    secrets = {call.body["token"] for call in logins} | {"audit-text"}
    for secret in secrets | {call.arguments["password"] for call in logins}:
        if secret in history.log:
            yield f"the log contains {secret!r}"
    cells = {status["cell"] for status in history.cell_statuses}
    cell_pattern = re.compile("|".join(["CellId", *cells]))
    for call in history.calls:
        if not call.is_success and cell_pattern.search(str(call.body)):
            yield f"{call} names a cell: {call.body}"


def check_write_latency(history: History) -> Iterator[str]:
    """P5: a write without a password is answered within 2 s."""
    for call in history.calls:
        is_timed = call.key is not None and call.operation not in PASSWORD_OPERATIONS
        if is_timed and call.end_s - call.start_s > WRITE_LATENCY_LIMIT_S:
            yield f"{call} took {call.end_s - call.start_s:.3f} s"
