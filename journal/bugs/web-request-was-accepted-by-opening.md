# Opening a request accepted it

web-1, daily-12. Found by model testers of the web client.

**Symptom.** The stranger saw "Read", Accept never appeared, and the chat stayed listed after Block.

**Cause.** The chat reported its read position whatever its `state` was, and the inbox guessed the next state.

**Fix.** Only an `active` conversation gets a read position, and only the server changes a state. The chat shows Accept, Hide and Block.

**Tests.** Seen to fail without the fix: "a request stays one until its recipient decides".

**Cost.** A request counts as unread until it is accepted or hidden.
