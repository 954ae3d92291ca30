"""Schemathesis hooks."""

import uuid

import schemathesis


@schemathesis.hook
def before_call(_context, case, _arguments):
    """Gives each valid post a new key, because a repeated key may return a deleted post."""
    if case.operation.label == "POST /v1/posts" and case.meta.generation.mode.is_positive:
        case.headers["Idempotency-Key"] = str(uuid.uuid4())


@schemathesis.hook
def before_load_schema(_context, document):
    """Generators need `int64`, but `after` and `before` take every unsigned 64-bit number."""
    for parameter in document["paths"]["/v1/conversations/{id}/messages"]["get"]["parameters"]:
        if parameter["name"] in ("after", "before"):
            del parameter["schema"]["format"]
