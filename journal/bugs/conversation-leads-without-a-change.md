# Two observations about blocks that break no promise

Leads of a model tester of conversations. Both were judged by reading the code and the manual.

| Observation | Why it stays |
|---|---|
| A reaction to a withheld message, and a quote of it, succeed. | A withheld record is readable with its number and kind, and a quote stores only that number. A block refuses an annotation "as it does a message", which in a group is only if it is with every other member. The reaction is withheld from the message's sender. The 404 is for a target outside the caller's membership. |
| A position that is reported during a block is not shared after its end. | Accounts with a block share nothing, and sharing such a position later is itself a leak, which was fixed for repeats. The block's end restores the sharing: the next report has the current position. |
