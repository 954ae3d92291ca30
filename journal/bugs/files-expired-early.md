# A change of the retention deleted files early (files-7, ops-17)

Found by the model testers of files and of operations.

**Symptom.** After `message_retention_s` was lowered, or raised and set back, files gave 404 before their expiry. The completion of a live file could be erased too, after which repairs skipped that file.

**Cause.** A cell keeps one range of records for each expiry and stream. A later upload with the same expiry extended it over whatever lay between.

**Fix.** Only a stream's latest range grows, and the completion of a file from outside closes it. Another range with the same expiry takes the next free microsecond. The migration leaves each record in the last to expire of its ranges, and adds to a range the record after its end, which is normally its last completion.

**Cost.** One entry for each account with expiring files, and one more range for each change of the expiry. Overlapping ranges of 0.6.0 do not say which file is whose, so some of those files expire late. A completion of 0.6.0 that came after two later uploads with a shorter retention can still be erased.

**Tests.** Both tests of `zimra-social/tests/file_expiry.rs` fail without the fix. They try all 243 orders of five uploads with three expiries.
