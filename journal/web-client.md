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
