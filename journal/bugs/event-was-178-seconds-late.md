# An event was reported 178 s late

F5. Seen once by a model tester, in a run where a region reconnected on lossy links and an owner failed. The cluster was overloaded for the last 55 s.
The run's scenario and history were not kept, so its cause is an inference.

**The checker misses no disconnect, but its number misled.** It reports a message that is still undelivered when a stream closes, and only if that stream has then been open for 10 s.
But it gave the time since the acknowledgement, which includes the time for which the device was offline. A message from the start of a disconnect of two minutes,
followed by the overload, gives 178 s. The violation was real, like the 63,127 late writes of that run, but of at most 55 s. A report now also says for how long the stream
was open. What counts as a violation is unchanged.

**Can a stream get stuck?** I read each wait without a timeout.

| Wait | Ends with | Result |
|---|---|---|
| A stream on the holder | A change of its account, or the end of the lease | Every command that logs a change wakes it. |
| A stream on a former holder | A step that waited for background admission | **Stuck for as long as an overload.** |
| The reply window | An acknowledgement | Unacknowledged bytes beyond a window always have a request in flight, and a busy worker's inbox keeps the answer. |
| A subscription without a first frame | A frame, an error, or a stall of its satellite | Admission and the inbox both refuse an overdue one. |
| A paused stream of the client | Its timer | It is armed in every state. |

Background work is never shed, has no deadline, and queues behind the cell's fan-out. The waiting streams had already left the table through which changes wake them,
so not even the return of the lease helped. A client leaves only when its primary satellite changes, and that run had 10,087 elections.
The steps now keep their pace and need no admission; the polls that they cause are admitted by the next holder.
This can explain a delay of the overload's length, but not a message from before it on an open stream.

**Tests.** `stream_leaves_a_former_holder_that_admits_no_background_work` fails without the fix. `every_stream_catches_up_after_any_sequence_of_faults` gives the client
random disconnects, cutoffs, refusals, late frames and pauses of the reader.
