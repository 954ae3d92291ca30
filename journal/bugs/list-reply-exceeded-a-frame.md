# A list of long, edited messages exceeded a frame (limit-3, chat-7)

**Found by** two model testers, of the documented limits and of conversations.

**Symptom.** A list had over 170 conversations of one other cell that each ended with a message and an edit of 16 KiB. All of them stayed `unavailable`.

**Cause.** One call fetched all rows of a cell, and each such row has three texts. The transport dropped the reply of 9.8 MB, and the caller took the timeout for an outage.

**Fix.** A call has at most 128 pages, which follows from the sizes of a frame and a text. That also covers the fetches of an event batch, whose 200 pages came within 1% of a frame.

**Cost.** A page with over 128 rows to fetch makes up to two calls to a cell, in parallel.

**Test.** `full_page_of_the_longest_edited_messages_of_one_cell_is_complete`.
