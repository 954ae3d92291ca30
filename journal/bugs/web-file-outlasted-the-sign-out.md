# An unsent file stayed for the next user

web-5. Found by model testers of the web client.

**Symptom.** In 4 of 8 sign-outs, the file stayed in the cache `zimra.files`.

**Cause.** The reload interrupted its removal, after the only reference to it was gone.

**Fix.** A stored file names its session. The sign-out, and every start of a page, erase the files that belong to neither the current session nor an outbox.

**Tests.** Seen to fail without the fix: "no file outlasts the sign-out, even if that is interrupted".

**Cost.** One scan of that cache at each start.
