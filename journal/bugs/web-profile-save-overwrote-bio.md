# Saving a name overwrote the bio

web-4. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** A bio from another device was replaced with the old one, and every save removed its line breaks.

**Cause.** The form sent both fields, and the bio was a one-line input.

**Fix.** It sends the edited fields, and those of a failed attempt. The bio is a text area.

**Tests.** Seen to fail without the fix, in tests/browser/input.test.js: "saving a profile changes only the edited fields".
