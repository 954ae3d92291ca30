"""Schemathesis hooks."""

import re
import uuid

import schemathesis

# The rules that the schema cannot state, as patterns for a problem's `detail`.
UNSTATED_RULES = [
    # The cluster issues ids and cursors.
    "not a value that this API returned",
    "cursor is malformed or belongs to another list",
    # Limits count bytes, not characters.
    "bytes long, but is",
    "exceeds the limit of",
    # Names need visible text.
    "^(display_name|title) ",
    # Fields depend on each other.
    "cannot be combined with",
    "is required with",
    "must name another account",
    "^Idempotency-Key: this header is required",
    # Values depend on the cluster's state.
    "^sequence must be at most",
    "cannot follow or block itself",
    "with this Idempotency-Key was refused",
    # JSON Schema counts 1.0 as an integer.
    "invalid type: floating point",
]


@schemathesis.hook
def before_call(_context, case, _arguments):
    """Gives each valid post a new key, because a repeated key may return a deleted post."""
    if case.operation.label == "POST /v1/posts" and case.meta.generation.mode.is_positive:
        case.headers["Idempotency-Key"] = str(uuid.uuid4())


@schemathesis.check
def check_refusal_of_valid_request(_context, response, case):
    """A request that matches the schema is invalid only by one of `UNSTATED_RULES`."""
    if case.meta and case.meta.generation.mode.is_positive and response.status_code in (400, 413):
        detail = response.json()["detail"]
        assert any(re.search(rule, detail) for rule in UNSTATED_RULES), detail
