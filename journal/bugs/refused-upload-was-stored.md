# A refused upload or part was stored (api-4, api-5, files-3, files-4)

**Found by** model testers of the API and of files. A part beyond the file's end got 400, and had replaced acknowledged bytes. `POST /media` got 429 or `unavailable` although it had stored the upload.

**Cause.** The client divides one request into several, and reported only the last one's error. Its dispatcher took a part for a read.

**Fix.** The client checks the part's start, and sends its last piece first and alone, which the satellite checks against the file's size. Once a step may have stored anything, every error but a final one becomes `outcome_unknown`.
The dispatcher reports an unanswered part, or one that found no two holders, in the same way. No frame changed, so this works with satellites of 0.6.0.

**Cost.** One more round trip for a `PUT` that is larger than one piece.

**Test.** `refused_part_changes_no_byte`, `upload_whose_completion_is_rate_limited_has_an_unknown_outcome`, `part_that_may_be_stored_has_unknown_outcome`.
