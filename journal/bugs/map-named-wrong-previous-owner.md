# The map named the wrong previous owner

web-14. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** A map opened after an owner's death showed an election from an earlier satellite.

**Cause.** A dead satellite reports no leases, and the page paired each lease with the newest that it knew.

**Fix.** A holder reports the number of the lease whose log it continues, and only that one is paired. Pairing consecutive numbers, the first attempt, left the
previous owner out after a failed election.

**Tests.** Seen to fail without the fix, in tests/browser/map.test.js: "an election after an unreported lease has no previous owner", which substitutes the list of leases.
