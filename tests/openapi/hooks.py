"""Schemathesis hooks."""

import uuid

import schemathesis


@schemathesis.hook
def before_call(_context, case, _arguments):
    """Gives each valid post a new key, because a repeated key may return a deleted post."""
    if case.operation.label == "POST /v1/posts" and case.meta.generation.mode.is_positive:
        case.headers["Idempotency-Key"] = str(uuid.uuid4())
