# A double click acted on two buttons

web-7. Found by a model tester of the web client and the map, in Chromium.

**Symptom.** Discard or Retry affected two messages, and Make admin promoted and demoted.

**Cause.** The first click put another button under the pointer, so disabling the clicked one did not help.

**Fix.** Buttons ignore a click that the browser counts as the second or later of a series.

**Tests.** Seen to fail without the fix, in tests/browser/input.test.js: the three tests of "a double click".
