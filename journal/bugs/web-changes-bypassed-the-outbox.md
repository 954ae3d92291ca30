# Edits, likes and settings were lost or reordered offline

web-2, web-3, web-4. Found by model testers of the web client.

**Symptom.** The first of two edits won. A reload lost an edit, reaction or like, and a setting looked saved.

**Cause.** Each had its own retry loop in memory, or none.

**Fix.** `sendChange` puts every write that needs no password and no result into the [outbox](../web-client.md#one-outbox-for-all-writes). The loops are gone.

**Tests.** Seen to fail without the fix: "a later edit does not overtake an earlier one", "changes survive a reload without a terminal", "a setting is saved after its screen has closed", "a refused edit keeps its text on every screen", "a deletion waits for the connection".

**Cost.** A change of a conversation waits for its earlier messages, and delays later ones.
