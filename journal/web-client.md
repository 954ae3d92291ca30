# The web client's sessions, offline start and screens

## Problem

A new user's trial of 0.3.0 found that Sign out waited for the terminal, that Back showed the previous user's chat, that a
reload while offline lost the app, and that screens went stale or lost their position. Each has a browser test, and the
client grew from 57 KB to 78 KB, of a limit of 100. The rejected options below were not built.

## Sign out

The client removed the token after the revocation's reply, and then reloaded. A hanging terminal blocks both, so clearing the
token first is not enough: the old page stays on screen until the reload answers. The page now replaces its own content at
once, and does the same when it returns from the back/forward cache with other credentials in storage.

The revocation is one `keepalive` request. Storing it for retries would revoke more reliably, but would leave a working token
on a device that the user has just handed over. I chose the device.

Playwright turns the back/forward cache off, which is why the earlier tests missed the leak. With it on, the test failed in one
of two runs because the page was not restored at all. I infer that the service worker's activation evicted it: after the test
waited for that, it passed 10 of 10.

## Offline start

| Option | Verdict |
|---|---|
| `max-age` on the files | A reload revalidates the page regardless. |
| A service worker that tries the network first | A hanging terminal delays every load by a timeout, and files of two versions can mix. |
| **A service worker that serves one complete version from its cache** | Chosen. The cost is one load of the old version after an upgrade. |

It caches no API reply, so no user's data outlives a sign-out there. The content security policy forbade every Trusted Types
policy, and registration needs one. It now admits one name, whose policy returns a constant.

## Outbox

Entries were sorted by their UUIDv7 keys, and so by the device's clock. They now have a counter. Every tab could send every
entry, since keys make that safe, but each message would be sent once for each tab. A Web Lock for each path elects one tab,
and the browser passes it on when that tab closes.

## Scroll position

Keeping old screens alive would preserve everything, but every view would need a paused state and a refresh. Instead, one module
saves the first visible item and its offset, and presses "Show more" until that item is back. The views only gave their items ids.
An offset in pixels alone would shift with each new post.

## Unread badge

The API has no total, and any conversation may be unread, so the client loads the whole list in the background, 200 at a time.
That is one more request for most accounts, and 250 at the limit of 50,000 conversations. A total in the first page would remove
them, at the cost of a counter in the replicated inbox.

## Generated clients

`serde(flatten)` on a tagged enum becomes `allOf[oneOf, object]`, which is valid and which both generators failed on. Messages
and conversations are now plain objects with an enum `kind` and optional fields, with the same JSON. With `int64` in the schema,
Schemathesis objected that `before=2^63` is accepted. Refusing it would break an app for no gain, so its hook drops that format.

## Loading views later

The client reached 99 KB of its 100, and every new screen was part of the first load. Only the feed and the sign-in form now are.
The size test applies the same limit to the static imports of each view, since a link can open any of them first.

Loading a view only when it is opened has two faults. Without a service worker it would not open offline, and after an upgrade an old page would
import a module of the new version. So all views load in the background: at once if they are cached, and otherwise after the first reply of the API.
A page never repeats a failed import, so it reloads when such a view is opened and the terminal answers again.

The fixes below added about 12 KB to a chat, which had 200 bytes left. So the feed now loads like any other view, and a chat no longer pays for posts.
A chat's first load has 99 KB and the feed's 96.

## One outbox for all writes

Edits, reactions, likes, profiles and settings had five retry loops, and other writes had none. They are now entries with a `method`. The id in the path
is the target, so Leave follows the messages before it, and Block the follow. Screens show the server's state with the unsent changes on top, and keep no copy of either.

One rule, `isBlocked`, orders writes across targets: a change of who sees a write keeps its order with that write. It covers [members](bugs/web-member-change-overtook-a-file.md) and
[read positions](bugs/web-read-position-overtook-its-setting.md). Other changes do not wait for an upload, because later texts would wait with them.

| Option | Verdict |
|---|---|
| Merging unsent changes of one field | Rejected. An attempt without a reply can be stored after its successor. |
| The same storage as messages | Rejected. After an upgrade, a tab of 0.6.0 would send an edit with `POST`. |
| A toast for a refusal | Rejected. It ends after 5 s, and takes the text of an edit with it. |
| Requests with a password, new chats and invitations in the outbox | Rejected. The first must not be stored, and the screen needs the result of the others. |

## Drafts

A draft is in the tab's storage, and its files are in the outbox's cache. An edit is a part that covers the others, so ending it needs no saved copy.
A file joins the draft when it is chosen, and gets its details when it is stored. That fixes its order, lets Send wait on any later screen, and lets a page say that
a reload has interrupted it. Storing the original to resume its preparation would put up to tens of megabytes with a location into the cache, for a window of about a second.

## Likes and reposts

Counts do not say whose acts they include. The client assumes that the counts which it has at an acknowledgement lack that act, and that any later version has it. It then
reads the post four times in 11 s, the limit of that read's lag, and drops the assumption. So every error ends. Stopping at the first higher version would fail for a like that is undone at once.

A repost under a key derived from its original would be unique across devices. But a key's result is permanent, so neither an undone nor a refused repost could be repeated.
