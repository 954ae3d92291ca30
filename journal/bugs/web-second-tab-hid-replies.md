# A long thread omitted the replies that another tab had sent

web8-1. Found by a model tester of the web client.

**Cause.** A thread shows its user's new replies from their acknowledgements, which only the sending tab received.

**Fix.** That tab announces the reply's id through a `storage` event.

**Test.** "a thread shows the reply that another tab has sent" failed without the fix.
