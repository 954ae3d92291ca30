# An empty caption, long emoji and a mute until the year 9999 got 400 (daily-7, daily-8)

**Found by** a model tester of daily use.

| Input | Cause | Fix |
|---|---|---|
| An edit that removes a caption | The text was checked before the target was read. | The conversation's holder applies the rule of a send. The web client submits the empty edit. |
| 75 standard emoji of 35 bytes | The limit was 32 bytes. | It is 64. |
| `muted_until` of 9999-12-31 | The time library ends on the day before. A Rust client could also store such a time, which no reply could show. | Both directions clamp it. A terminal of 0.6.0 can show the clamped value. |

**Cost.** None.

**Tests.** `edit_can_remove_a_caption_and_a_reaction_can_be_the_longest_emoji`, `mute_until_the_end_of_time_ends_at_the_latest_time_that_a_reply_can_show`.
