# A queued send marked unseen messages as read

web-5. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** After an offline send went out, the two messages that the peer had written meanwhile were not counted as unread.

**Cause.** A send raises the read position to its own number, as the API promises, however long ago it was written.

**Fix.** The API is unchanged. If the conversation is not on the screen, the client reads the position before each attempt, and afterwards stores the numbers of others' messages between that and its own. They count as unread until shown. It costs one or two reads for each such send. Other devices still show 0, since the position did rise; changing that needs a new field in the API.

**Tests.** Seen to fail without the fix, in tests/browser/input.test.js: "messages that a queued send passes stay unread until shown".
