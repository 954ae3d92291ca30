# A group's events disconnected a whole terminal

stress-5. Found by a model tester under stress.

**Symptom.** Ten messages of 16 KiB to 1,023 streams of one terminal made the satellite close that connection.

**Cause.** A stream waited only for its own account's window, and 1,023 windows exceed the transport's 32 MiB.

**Fix.** From 8 MiB unacknowledged on a connection, batches of events wait in one queue, in order. Replies do not wait there.

**Cost.** Another account's event waits behind at most one batch of each stream.

**Tests.** `events_of_many_accounts_wait_in_order_and_leave_room_for_replies` fails without the fix.
