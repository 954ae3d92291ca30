# A display name went backward while its cell counted as unreachable

history9-3. Found by a model tester of request histories.

**Symptom.** During a partition, a post had its author's new name, and the reader's next conversation list had the old one.

**Cause.** Before a reply shows such a post, `refresh_names` fetches and commits the name. It skipped a cell that was marked as unreachable or timed out, although the post had come from there.

**Fix.** That call skips no cell, and its failure fails the read.

**Cost.** A read whose author's cell fails between the two calls gets a retry signal.

**Test.** `list_has_the_name_of_a_post_whose_cell_then_became_unreachable` fails without the fix.
