# An `@` after a letter that is not ASCII was a mention

feed-11. Found by a model tester of feeds.

**Symptom.** `josé@gmail.com` notified the account `gmail`, and `@bobé` notified `bob`.

**Cause.** The parser tested single bytes.

**Fix.** It tests the characters on both sides against fixed ranges, since `char::is_alphanumeric` changes with the compiler and replay must not. In scripts without spaces a mention may adjoin a word, unless a domain follows.

**Cost.** None.

**Tests.** Seen to fail without the fix: `at_sign_within_a_word_of_any_script_mentions_nobody`.
