# Discarded parts returned with a holder that was down (files-14)

**Found by** a model tester of files. After a wrong hash, `missing_ranges` omitted a discarded part, and the next completion failed too.

**Cause.** Each holder discarded only its own parts, and the cell recorded nothing.

**Fix.** The cell counts an upload's discards before it answers 400. The count is part of each part's checksum, so an older block is absent on every holder. A wrapper carries it in the four calls about parts; an upload without a discard sends the same bytes as before.

**Rejected.** Assembling the file on the cell's holder needs no new call, but a holder that has completed it no longer lists the parts, so a failover would lose them.

**Cost.** One commit for each wrong hash.

**Test.** `discarded_parts_do_not_return_with_a_holder_that_was_down`.
