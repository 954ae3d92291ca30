# Web Push

## The problem

A closed app learned of nothing. A push must cost accounts without a subscription nothing, survive the handoffs between a message and
its push, and never let a push service delay a request.

## Which sessions get one

| Option | Verdict |
|---|---|
| Those without a waiting poll when the message commits | Wrong: a stream has no waiting poll while it delivers, and a moved stream leaves one behind. |
| A replicated flag for each open stream | A commit for every connection and disconnection. |
| **Wait 1 s, and skip the sessions whose streams have read the inbox meanwhile** | Chosen. It also drops the push of a message that another device reads at once. A read [proved too little](bugs/unread-stream-suppressed-a-push.md), so a stream's position counts now. |

## Where a waiting push is

An outbox entry would survive a crash, for two more commits a message. A push only says that something is unread, and the next one
repeats that, so it is volatile. It stays on the worker that saw the message, which asks the present holder for the content. A handoff
therefore loses none, but the next holder starts its own interval of 30 s.

## Sending

A pool of blocking threads would have let one silent service occupy all of them, and at 100 ms a request, 8 threads post 80 pushes a second.
So one thread runs all requests concurrently, with a bound for each origin. The worker reads each result when its interval ends, and is not woken for it.
That thread's rate was not measured.

Users choose the endpoints, so a satellite would post to any address that they name. `push.origins` is therefore empty until an operator
fills it. The check accepts only letters, digits and hyphens in a host, so that no URL parser can find another host than the check did.

`web-push-native` encrypts. Its VAPID signer omits the port from the audience and signs every request, so `identity.rs` builds that token, once for each origin.
The browser test decrypts with `http_ece` and verifies with Node.js. No real push service was tried.
