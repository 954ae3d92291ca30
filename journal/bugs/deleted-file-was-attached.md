# A message or post with a deleted file got 201 (daily-3)

**Found by** a model tester of daily use. An app deleted a post and posted it again with the same `media_id`. Every reader got 404 for the file.

**Cause.** An attachment was checked only by decrypting its id.

**Fix.** The sender's cell reads the declarations. If one is deleted, it asks the record's cell to refuse the append. That stores the refusal, so no copy in flight is accepted later, and lets a repeat pass.

**Cost.** Nothing for a record without files, or just after the upload. Once the declaration is archived, a read from one archive holder.

**Test.** `deleted_file_is_refused_as_an_attachment_except_in_a_repeat`.
