# A stream whose first batch took over 1 s never opened

clients-5. Found by a model tester of the clients.

**Symptom.** With routes of 150 ms and an archived cursor, every attempt at an idle terminal got 503 after 4 s.

**Cause.** The client cancelled an unconfirmed subscription after 1 s, and gave the next satellite the same 1 s.

**Fix.** Each abandoned subscription gives the next four times as long, up to 64 s. A refusal or a lost connection still moves the stream, and a connection that does not open still gets 1 s. An empty first frame before the archive is read was rejected: that read is what finds an expired cursor, and the 410 must precede the stream. A slow stream still opens 1 s later than it could, so through a terminal, whose reads have 4 s, a first batch of over 3 s still gets 503.

**Tests.** `stream_opens_although_every_satellite_confirms_slowly` fails without the fix.
