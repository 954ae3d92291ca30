# Reports and export

**Problem.** Nobody could report or take down a post, and an operator could only suspend.

| Where reports are stored | Verdict |
|---|---|
| One cell for all | One listing and one order, but every report would depend on that cell. |
| The reported account's cell | A flood of reports would load the cell of its target, and the limit on reports needs the reporter's. |
| **The reporter's cell** | Chosen. It is an ordinary write with a local limit. A listing makes one call to each cell; I did not measure that with thousands of cells. |

A report is a record of a stream that belongs to the cell, so it moves to the archive and no account's erasure visits it. A handoff carries only the number and expiry of each open one.
The satellite copies the text, because a reporter's copy proves nothing.

**Files** were at first only named, so their owner could destroy the evidence. A copy would need a second upload path between cells, and a copy for each report of a popular post. Instead the owner's cell
stores a hold for each report, and every deletion passes one function, which hides a held file and postpones its tombstone. The hold follows the report's commit and precedes its acknowledgement:
in the other order, requests beyond the limit on reports would hold files for 90 days. That left a race, which [a short reservation](bugs/hold-did-not-follow-its-report.md) now closes.

**An export** is a sequence of ordinary reads with a cursor. A job that writes one file would need storage, an expiry and a resumption after each handoff. An operator's export runs the same
function in the account's cell, so it opens no session, and works during a suspension.
