# A stream whose first batch took over 1 s never opened

clients-5. Found by a model tester of the clients.

**Symptom.** With routes of 150 ms and an archived cursor, every attempt at an idle terminal got 503 after 4 s.

**Cause.** The client cancelled an unconfirmed subscription after 1 s, and gave the next satellite the same 1 s.

**Fix.** Each abandoned subscription gives the next four times as long, up to 64 s. A refusal or a lost connection still moves the stream, and a connection that does not open still gets 1 s.

Through a terminal, whose reads have 4 s, a first batch of over 3 s still got 503. So the first frame now waits for no record. It still waits for archived changes, because that read finds an expired cursor, and the 410 must precede the stream.

**Tests.** `stream_opens_although_every_satellite_confirms_slowly` and `first_frame_of_a_stream_waits_for_no_record` fail without the fixes.

## The second was lost

web5-7. A model tester found that one paused satellite takes a first batch beyond those 3 s. The client now keeps the first subscription when it starts another, and uses whichever
answers first, so a batch has the whole timeout. In the script, the streams opened, at least one only at its third attempt.
`first_batch_may_take_the_whole_timeout` fails without the fix.

## A slow archive

A stream whose archived positions took over 4 s to read still got 503. Now its first frame waits at most 1 s for them.

**Cost.** In that case the read starts again, and an expired cursor is an `error` event instead of a 410.

**Tests.** `stream_opens_before_a_slow_archive_has_returned_its_position` fails without the fix. It replaces the client's expected failure, whose mock satellite sent nothing for the whole timeout.
No client can tell that from an outage, for which `outage_fails_opening_stream_but_not_open_one` requires an error.
