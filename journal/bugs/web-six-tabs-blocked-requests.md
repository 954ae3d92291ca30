# Six tabs blocked every request

web-15. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** Over plain HTTP, a send waited until a tab was closed.

**Cause.** Each tab's event stream took one of the browser's six connections to a host.

**Fix.** Tabs with equal cursors share one stream over a broadcast channel. A frozen tab delays the others' events by 4 s. Closing hidden tabs' streams was rejected, because six windows can be visible. So was a Web Lock: a frozen tab keeps it, and its next holder's cursor can be ahead of another tab's. My first version left the channel open, and a broadcast evicted the page from the back/forward cache, which an existing test caught.

**Tests.** Seen to fail without the fix, in tests/browser/sessions.test.js: "seven tabs send and receive over http, also as they close".
