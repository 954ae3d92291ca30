# A message cursor was accepted for any conversation (clients-9)

**Found by** a model tester of the clients.

**Symptom.** A cursor of one conversation returned a page of another, instead of 400 `invalid_cursor`.

**Cause.** The cursor was the text `before-3`, which names no conversation.

**Fix.** It ends with the conversation's id, which the terminal compares. Cursors of earlier versions stay valid.

**Cost.** 23 more characters.

**Test.** `message_cursor_of_another_conversation_is_invalid`.
