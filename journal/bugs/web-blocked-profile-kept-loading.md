# A blocked profile kept its posts, and then loaded without end

web-16. Found by model testers of the web client.

**Symptom.** Follow and Message were still offered, and a 404 came every 3 s.

**Cause.** `loadPosts` returned the same for a hidden list as for an unreachable one, which keeps the screen.

**Fix.** It tells them apart. The profile shows a notice, and requests no posts during the user's own block.

**Tests.** Seen to fail without the fix: "a block removes the profile's posts and actions".

**Cost.** None.
