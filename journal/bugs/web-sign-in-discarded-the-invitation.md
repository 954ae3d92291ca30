# Signing in discarded an invitation

web-11, daily-10. Found by model testers of the web client.

**Symptom.** The visitor got the feed instead of Join.

**Cause.** Every change of credentials went to `/`, to hide the previous user's screen.

**Fix.** A page without a previous user, and any invitation, reloads at its URL.

**Tests.** Seen to fail without the fix: "an invitation stays open through a sign-up".

**Cost.** None.
