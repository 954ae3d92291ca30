# `lists.test.js` failed once on a loaded machine

Seen by a model developer at a load average of 140 and nice 19. That run's output is lost, so the cause below is the likely one.

| Condition | Result |
|---|---|
| One core, beside one busy loop | 6 of 6 runs passed |
| One core, beside four | The one run passed |
| Nice 19, three runs at once on four cores with bursts of other load | All three failed, in several of the first seven subtests |

**Cause.** The starved satellite answered a request of the test's setup with 503 `overloaded`, which is correct. `ApiUser.callApi` requires a success at the first attempt, and those subtests make about 700 writes.

**Unchanged.** A retry there would hide a wrong 503 in every browser test. Run them at normal priority.
