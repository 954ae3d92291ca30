# A body that the schema permits was refused

B21. Found by Schemathesis, once it checked that valid requests are accepted.

**Symptom.** `null` as the optional body of `PATCH /accounts/me` or of a member's `PUT` got 400.

**Cause.** The schema of an optional body includes `null`, but the parser took only an object or nothing.

**Fix.** `null` is the empty object.

**Test.** `check_refusal_of_valid_request` in tests/openapi/hooks.py failed without the fix. It permits a 400 or 413 for a valid request only by a listed rule that
no schema can state. The hook that gives each post a new key stays, because a repeated key rightly returns its first result, even a post that was deleted since.
