# Requests, events and files failed each other on a terminal's link

Found by model testers of the HTTP API and of the clients, and by a model's review of the design (the lost ping). [The design](../link-scheduler.md) has the measurements and costs.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| api-19 | After 300 posts at 256 kbit/s, none was acknowledged any more | Every repeat entered the connection, behind the expired ones | Writes wait in the client, newest first, and leave the queue at their timeout | `burst_of_writes_drains` |
| H8 | A write of 16 KB at 64 kbit/s was never acknowledged | Each repeat was sent whole | A repeat joins the transfer | `upload_outlasts` |
| T15, api-9, api-8 | A large page, a burst of events, or photos after avatars failed others' writes | One queue, and a window that counted reserved bytes | Classes take turns in fragments, within a window of real bytes | `write_behind_a_slow_page`, `parts_of_files_fill`, `frames_of_a_stream_keep` |
| api-10, api-17 | Streams with a backlog never opened | The confirmation carried up to 48 KB | It has no events | `stream_opens_although` |
| api-18 | A page of an export never loaded | It has no `limit` to shorten | A repeat joins the transfer | `export_that_outlasts` |
| api-3, api-11, client-5 | Unreachable, small or many files held back all downloads | A first part reserved the whole window, in one queue | Each account has its own parts, and only real bytes use the link | `unanswered_parts_of_one_account`, `backlog_of_an_account` |
| D1 | One dropped ping limited reads for good | Only a pong ended the wait for it | It is repeated after 2 s, and pongs limit no reads | `lost_ping_is_repeated` |
