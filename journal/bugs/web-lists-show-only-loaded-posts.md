# Side effects of showing only the posts of the latest load

Found by a model tester of the web client. The fixes that keep deleted posts off the screen caused all three, and were never released.

| Id | Symptom | State |
|---|---|---|
| By reading | `cursor_expired` on a later page stopped a list's refreshes. | The list now ends there. "a thread keeps refreshing after a cursor has expired" failed without that. |
| web8-3 | An acknowledged post is absent until the next load succeeds. | [Fixed](web-sent-post-left-the-screen.md) |
| web8-4 | A thread is empty while its first reply's cell is unreachable, and loses its scroll position. | Kept, and documented: the client cannot learn which replies were deleted meanwhile. |
