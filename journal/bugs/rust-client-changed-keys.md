# The Rust client repeated a write with another key

web7-6. Found by a model tester of the clients, on real processes.

| Symptom | Cause | Fix | Test that failed without it |
|---|---|---|---|
| A post was stored twice after `outcome_unknown`, `suspended` and `with_key_of`. | Only retry signals had the key, so a new one was generated. | Every error of a write has it. | `account_methods_work` |
| So was one whose generated key came back as `IdempotencyKey::Text`. | The two forms were different keys. | The client parses the text. | `post_methods_work` |
| `with_batch_interval(Duration::MAX)` ended the client's task. | An `Instant` overflowed. | The interval is at most 136 years. | `longest_interval_does_not_overflow` |
