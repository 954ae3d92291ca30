# Controls did not fit or could not work, and hints misled

Smaller faults. Found by model testers of the web client.

**Symptom.** Buttons were under 26 px high or off the screen, and Enter published a post. A removed member had React, and a blocked chat a composer. A quote and the Title field were stale, offline screens were blank, and a limit of 72 minutes said "Wait a moment".

**Cause.** Fixed sizes, and elements that were filled once.

**Fix.** Sizes follow the font, and rows wrap. Those elements follow the conversation. A tab keeps its chats' titles and the last feed. A write that is limited for over a minute is refused with its delay.

**Tests.** Seen to fail without the fix: the tests of `phone.test.js`, each at its first fault, and "the quote of a draft follows its message's deletion".

**Cost.** The chat with a suspended account has no composer either, because the API answers as for a deleted one.
