# The API differs from its documents

**Open.** Found by model testers of plain use and a model reviewer on real processes; K17 by reading. Each test asserts the promise and is expected to fail. No fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| L9 | A blocked account's message reaches a shared group. | Only direct conversations check blocks. | `block_stops_messages_in_a_shared_group` |
| K17 | A password from 0.3.0 in a mixed Unicode form matches only as typed. | A sign-in does not hash it again. | `password_that_was_stored_in_a_mixed_form_works_in_every_form_after_a_sign_in` |

A former member's `members: []` (L9) is no bug: a member reads from joining to leaving, and `list_roles` withholds the later members on purpose.
