# Retry stored a post twice

Found by a model tester of the clients, in Chromium on real processes.

**Symptom.** After a lost reply and a suspension, a stored post was "Not sent", and Retry stored it again. A stored message kept its mark for good.

**Cause.** `suspended` says nothing about an earlier attempt, but Retry always took a new key.

**Fix.** Retry waits for the end of a suspension and repeats the old key. It takes a new one only if that is refused too. A refused entry whose message is stored is removed.

**Tests.** "Retry does not repeat a post that a suspension hid" and "a stored message is not marked as not sent" failed without the fix. Both substitute the 403; the tester's script, with a real suspension, passes.
