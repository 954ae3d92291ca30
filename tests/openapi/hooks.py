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
    "^(display_name|title) must have a visible character$",
    "^(display_name|title) must have no line break, control character or direction override",
    "^emoji must (be an emoji|have a visible character|have no line break)",
    # A push subscription comes from a push service.
    "^keys.(p256dh|auth) must be",
    "^this cluster sends no pushes",
    "^recovery_code must have 32",
    "must have exactly one of account_id",
    "expected an RFC 3339 time before",
    # Fields depend on each other.
    "cannot be combined with",
    "is required with",
    "must name another account",
    "^Idempotency-Key: this header is required",
    "^content_type (must be one of|.* is not accepted for the purpose)",
    "^byte_count must be 1 to",
    "^prefix must have 3 to 30",
    "^(ids|handles) must have at most",
    "^a part (must start and end|at offset)",
    # Values depend on the cluster's state.
    "^sequence must be at most",
    "^media_id must name a file that the caller uploaded",
    "^the parts? (at offset|have another hash)",
    "cannot follow or block itself",
    "with this Idempotency-Key was refused",
    # JSON Schema counts 1.0 as an integer.
    "invalid type: floating point",
]

keys_by_post_id = {}
deleted_post_keys = set()


@schemathesis.hook
def before_call(_context, case, _arguments):
    """Replaces the key of a deleted post, whose repeat returns 201 for an id that gives 404."""
    is_post = case.operation.label == "POST /v1/posts"
    if is_post and str(case.headers.get("Idempotency-Key")).strip() in deleted_post_keys:
        case.headers["Idempotency-Key"] = str(uuid.uuid4())


@schemathesis.hook
def after_call(_context, case, response):
    if case.operation.label == "POST /v1/posts" and response.status_code == 201:
        keys_by_post_id[response.json()["post_id"]] = str(case.headers["Idempotency-Key"]).strip()
    elif case.operation.label == "DELETE /v1/posts/{id}" and response.status_code == 204:
        deleted_post_keys.add(keys_by_post_id.get(case.path_parameters["id"]))


@schemathesis.hook
def filter_failure(_context, failure, _case, _response):
    """`DELETE` only hides a conversation in the caller's list, so it stays readable."""
    is_use_after_free = type(failure).__name__ == "UseAfterFree"
    return not (is_use_after_free and failure.operation == "DELETE /v1/conversations/{id}")


@schemathesis.check
def check_refusal_of_valid_request(_context, response, case):
    """A request that matches the schema is invalid only by one of `UNSTATED_RULES`."""
    if case.meta and case.meta.generation.mode.is_positive and response.status_code in (400, 413):
        detail = response.json()["detail"]
        assert any(re.search(rule, detail) for rule in UNSTATED_RULES), detail
