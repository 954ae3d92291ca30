# A frozen tab stopped the events of the active one

clients9-7. Found by a model tester of the clients, in Chromium. A regression of [the shared stream](web-six-tabs-blocked-requests.md) that was never released.

**Symptom.** While the newer of two tabs was frozen, the other showed no new message within 60 s.

**Cause.** A frozen page reads no stream, but its broadcast handler still runs. It answered every attempt of the other tab to lead. The existing test paused the debugger, which stops that handler too.

**Fix.** A tab closes its channel and stream at `freeze`, and opens them at `resume`.

**Test.** "a frozen tab closes its stream, and leaves the lead to another" failed before. It emulates the freeze, which Playwright prevents. The tester's script uses a real one, and passes too.
