# The map kept its state without a terminal

web-13. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** A stopped cluster kept its headline and leases, and a paused terminal was "Healthy" for 30 s.

**Cause.** A failed poll cleared only cells and roles. A poll may wait for satellites, so its timeout is long.

**Fix.** The history and summary are hidden while disconnected. While a poll is over 1 s old, the page probes `/healthz`, which needs no satellite, with a timeout of 2 s.

**Tests.** Seen to fail without the fix, in tests/browser/map.test.js: "the map shows no state while its terminal is paused" and "the map of a stopped cluster shows no satellite as up".
