# A failed expansion made live posts look deleted

**Found by** a model tester of the clients (`client-4`).

**Symptom.** On a slow link, `expand=true` gave 200 without any `original` or `parent`, at every repeat.

**Cause.** The terminal ignored every error of its second request, and the client did not shorten a page whose references had timed out.

**Fix.** The page fails with that error, also in the conversation list. Such a timeout shortens the session's next pages, as that of a page does.

**Tests.** `original_that_outlasts_its_timeout_does_not_look_deleted` and `pages_become_shorter_after_their_references_have_timed_out` failed before.
