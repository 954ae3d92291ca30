# Edits, reactions and shared positions

## The problem

Records are archived within minutes, and only a deletion ever changes one. A page must still show each message with
its current text and reactions, a deletion must erase the message's edits, and a cell may hold only its working set,
because every handoff copies it.

## Finding the annotations of a page

| Option | State in the cell | Verdict |
|---|---|---|
| Rewrite the message | None | The archive would need a second kind of update, with repair and recovery for it. |
| The app collects annotations while it pages backward | None | Wrong for a page that `before` selects, such as that of a quote. |
| An index of all annotations | About 3 bytes each, for good: an estimated 6 KB an account and year | Grows without bound. |
| Scan 64 records, and index the others | An estimated 160 bytes an account and year | Two mechanisms, and large groups fill the index. |
| **Store the greatest distance, and limit it to 1,000** | About 11 bytes for a conversation that has any | Chosen. |

The cost is a limit: a message with 1,000 later records takes no reaction. One late reaction also makes every older page
of its conversation read up to 1,000 further records, in the same round trip. That cost was not measured.

A tombstone has only a hash, so an erased edit first looked like a second deleted message. An annotation's payload now
starts with two bytes that no encoder writes, and its hash with a fixed prefix. Marking the idempotency key instead would
have cost every reaction a search of the archive.

## An edit that races with a deletion

The message may be archived, so the proposer reads it, and the cell forgets a deletion once the archive has it. The first
version refused an edit with a retry signal if the conversation's deletion count had changed since that read. In the
simulator, 2 of 120 seeds then had a retry signal without a fault. The edit is now outdated only if the partition has also
stored a batch meanwhile, and the handler then reads again by itself. Testing only for batches with erasures was wrong: a
message that is deleted in the tail is archived as a tombstone, with no erasure.

A forced recovery repeats the erasures that archive holders report, and at first left the edits readable: those that the lost
history had erased in its tail are in no report. The command now erases the edits in the tail, and the holder first reads
the archived ones, because a full batch can end between a message and its edit.

## Positions

A position is the version of an outbox topic, so the sender's cell stores nothing, updates merge, and they share the calls
and commands of post notices. The write stores no success record, unlike `PUT /read`. Sends and `PUT /read` share nothing:
otherwise every send of an earlier program would cost a notice, and reveal reads that its users never chose to share.

## A send that keeps unread messages

Five paths tell a sender's cell of its own message, and each raises the read position. A flag in the record would be lost
with its deletion, and a topic of its own would need a backlog entry for each message. So the first send with
`read_sequence` detaches the row, at one further commit. The row then excludes own messages, and recounts if an update
passes others with one.

## Catching up at 64 kbit/s

1,000 missed messages with 67 KB of text in 20 conversations, and then a new one. Bytes were counted on a local socket up
to the new message, and the time is that of a link of 8,000 bytes a second.

| Stream | Bytes | New message after |
|---|---|---|
| Plain | 276,492 | 34.6 s |
| gzip | 71,569 | 9.0 s |
| gzip, `backlog_limit=20` | 23,686 | 2.9 s |
| gzip, `backlog_limit=5` | 8,906 | 1.1 s |
| gzip, `backlog_limit=1` | 3,316 | 0.4 s |

Without a limit, a new message cannot overtake: the whole backlog fits in the sockets' buffers before it exists.

A compressor for each stream would take gigabytes for 20,000 streams. Each piece is instead compressed alone, by its
thread's compressor. A dictionary of the stream's last text would shrink single events further, but would let someone who
sends messages and observes packet sizes test guesses about other conversations.
