# A repeated upload got 404, and its key took another purpose (files-15)

**Found by** a model tester of files. After its file was deleted, the repeat of an acknowledged upload got 404. The same key with another `purpose` stored a second file.

**Cause.** A declaration's tombstone does not show whether the upload was complete. Each purpose has its own stream, and so had its own keys.

**Fix.** The deletion of an *incomplete* upload appends a marker, which is the rare case. Without one, the upload's writes return their results. The handler looks a key up in the other two streams, and the command checks their tails.

**Cost.** An archive search for the repeat of a deleted upload, and for a key that is not a fresh UUIDv7. An upload that was abandoned before the finalization has no marker, so its repeat returns the id of a deleted file.

**Test.** `repeat_of_a_complete_upload_returns_its_result_after_a_deletion_or_expiry`, `key_of_an_upload_is_refused_with_another_purpose`.
