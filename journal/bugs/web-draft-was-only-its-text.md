# A draft lost its files, quote, recording and edit

web-7 to web-10. Found by model testers of the web client.

**Symptom.** An edit became a second message, a caption went without its photo, and a recording was discarded.

**Cause.** Only the text was stored. The other parts were variables of one screen, and Send read them as they were at that instant.

**Fix.** The composer only shows a stored [draft](../web-client.md#drafts). A file joins it when it is chosen, and Send waits for its task.

**Tests.** Seen to fail without the fix: "an edit stays one, and returns the earlier draft", "Send waits for a photo that is being prepared", "a draft keeps its photo and quote", "Send ends a recording, and a reload keeps one".

**Cost.** A recording is written to the browser's cache every second.
