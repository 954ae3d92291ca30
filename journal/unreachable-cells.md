# Reads while another cell is unreachable

## Problem

Conversation lists and event streams already went on without a dead cell ([inbox-and-events.md](inbox-and-events.md)).
The audit found one case that still failed, and feeds, reply lists and lists of accounts gave 503 if any item was in
such a cell. Two rules limit the answer: a read never goes backward, and a missing post is never omitted.

## A send whose number only the dead cell knows

A far send is acknowledged once its message and its intent are committed ([send-intents.md](send-intents.md)). If the
sender's holder then fails, the sequence number exists only in the conversation's cell and on the device. No reachable
satellite can give a number that keeps P3.

| Option | Judgement |
|---|---|
| Commit the number before acknowledging | That is the serial commit, measured earlier at 65-68 ms for the local send p99, against 54-60 ms. |
| List the old numbers as `unavailable` | The sender can read a lower number than it was given. |
| Omit the row | Also a backward read. |
| List the row without numbers | Chosen. |

The row gets the position after the inbox's last one, without a commit. So it is first in the list and last in every
pass by `since`, and no state is added. Several such rows share that position, so they must fit in one page.

I first returned such rows to every caller, and assumed that only a double fault produces one. The first audit run had
one among 1,482 lists, and its checker crashed on the null. An application written for 0.2.0 could do the same. So the
row needs `allow_unresolved=true`, and without that the list still gives 503: integer numbers leave no other right answer.

An event stream without a cursor now starts anyway. At worst it later delivers the user's own earlier message.

## Feeds and reply lists

| Option | Judgement, by reasoning |
|---|---|
| Skip the post | `since` would pass it for good. |
| Return a placeholder with its id | It also serves the posts behind. But an application that ignores the marker shows an empty post and never loads it. |
| Keep bodies in the reader's cell | 200 bodies of about 150 bytes, against 4 KiB an account for a whole handoff. |
| End the page before the post | Chosen. It needs no new field, and every cursor keeps its meaning. |

A dead cell delivers no new post, so refreshes from the first page continue. What remains: a page that would start with
such a post gives 503, because an empty page looks like an empty feed, and the posts behind it wait.

The first item's cell is always called, even if it is marked unreachable. Otherwise an outdated mark would fail a
request that can succeed.

## Lists of accounts

The ids are in the reader's cell or the group's, and only the names are missing. They are empty, as they already were
for a lost account. I first did the same for the peer of a direct conversation. The web client loads an `unavailable`
conversation until that succeeds, and would then have kept it without a title. That read waits for the name.
