# An acceptance by a read or a send had no event

api3-5. Found by a model tester of the API.

**Symptom.** Other devices got no `settings` event when a read or a send accepted a request. In an empty group they got no event at all.

**Cause.** Only a change of the row's settings logged one.

**Fix.** Each read, batch of positions and own message compares the row before and after, through `UnacceptedRow`. A row that was active anyway has no event.

**Cost.** One lookup in the table of unused rows for each of them.

**Test.** `read_or_send_that_accepts_a_request_has_one_settings_event`. Two tests of the event stream accept a request, and now expect the event too.
