# A write searched the archive twice in series

Found by simulator seeds 45657 and 68046, after [another fix](retirement-repeated-a-request.md). It was a regression since 0.4.0, through [stored results](../stored-results.md).

**Symptom.** A post and a deletion got a retry signal at a planned handoff.

**Cause.** A send or post with a text key, or an old one, first searched the archive for a refusal of that key, and then for its record. A deletion read its archived message, and then searched for a refusal.
Each step took up to 400 ms, and a handoff repeated both.

**Fix.** The two share one round trip. A reply's also overlap with the read of its parent. The cell still decides whether a search is needed and complete, so no logged command has changed.

Of seeds 0-99,999, 9,004 have the full constellation and at most one fault at a time. Two of those failed before, and none afterwards. Those with a request over 1.3 s fell from 52 to 19.

**Cost.** The repeat of an archived message's deletion, and a write that was refused before, can make one needless search.

**Test.** `search_for_an_archived_refusal_adds_no_round_trip_to_a_send_or_a_deletion` fails for both writes without the fix.
