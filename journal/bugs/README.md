# Bugs

Each entry gives a bug's symptom, its cause and its fix. Those that remain are [known issues](../../docs/known-issues.md), and
[design decisions](../README.md) have their own index. An id such as `core-1` or `K3` names the report that found the bug.

## Accounts and sessions

- [A deleted account joined groups and accepted messages](deleted-accounts-in-groups.md)
- [A message to a deleted account got 201](deleted-peer-accepted-a-message.md)
- [A deposed holder pushed to a revoked session](deposed-holder-pushed-to-a-revoked-session.md)
- [An evicted row repeated its events, and kept a deleted account's text](evicted-row-repeated-its-events.md)
- [An export had no current session](export-had-no-current-session.md)
- [A failed sign-up left a password hash for good](failed-sign-up-kept-its-hash.md)
- [A forwarded address with a port was ignored](forwarded-address-with-a-port.md)
- [A suspended member was a group's only admin, and titles bypassed a block](group-without-an-active-admin.md)
- [A guesser locked out everybody behind the same proxy](guesser-behind-a-proxy.md)
- [Each handoff reset the limit on searches](handoff-reset-the-search-limit.md)
- [A late 410 removed a new subscription](late-410-removed-a-new-subscription.md)
- [A deleted account with 10,000 follows stayed in follower counts for 25 s](many-follows-ended-slowly.md)
- [Muted messages repeated an old push](muted-messages-repeated-a-push.md)
- [A push counted what the lists omit](push-counted-what-lists-omit.md)
- [Pushes deviated from what services and browsers expect](push-protocol-deviations.md)
- [Another cell's outage dropped the pushes of notifications](outage-dropped-notification-pushes.md)
- [A message was pushed without its second](push-skipped-its-second.md)
- [A recovery deleted an account whose sign-up was interrupted](recovery-deleted-its-account.md)
- [A refused sign-in opened a session later](refused-sign-in-opens-a-session.md)
- [A repeat from another session or at another hash cost revived a recovery code](repeat-revived-a-recovery-code.md)
- [The repeats of a deletion failed other accounts' sign-ins](repeated-deletion-failed-sign-ins.md)
- [A password change with a former key ended no recovery code](reused-key-reused-a-salt.md)
- [Revocations without effect stored records at any rate](revocations-bypassed-the-write-limit.md)
- [A revoked token used its owner's allowance of reads](revoked-token-used-the-allowance.md)
- [One sign-in opened two sessions](sign-in-applied-twice.md)
- [Every attempt reused a silent connection](silent-push-connection-was-reused.md)
- [A replaced holder passed the write of a revoked token to another cell](stale-holder-passed-a-write-on.md)
- [A replaced holder stored the write of a revoked token in its own cell](stale-holder-passed-a-write-to-its-successor.md)
- [A starved machine completed no sign-in](starved-sign-ins.md)
- [A cell's data, the id key and a guessed key revealed a token](stored-hash-revealed-tokens.md)
- [A write that a suspension refused succeeded after the reinstatement](suspension-refusal-was-forgotten.md)

## Archive, disks and erasure

- [Small uploads used up the inodes, and the status hid refused uploads](uploads-used-up-the-inodes.md)
- [A host did not start on a full disk](host-did-not-start-on-a-full-disk.md)
- [Each status request visited every file](status-visited-every-file.md)
- [The first fix of shared files still lost some, and needed the archive](file-references-raced-their-messages.md)
- [The archive filled its disk, unnoticed, and was then unreadable](archive-filled-its-disk.md)
- [Two leads about an archive store on a full disk](archive-on-a-full-disk.md)
- [A write searched the archive twice in series](archive-searches-ran-in-series.md)
- [A candidate that copied a large batch of files counted as stalled (files-19)](candidate-timed-out-on-files.md)
- [A clock step hid every later stall of the archive](clock-step-hid-an-archive-stall.md)
- [One deletion made the purges of a host fill its disk (core3-1)](concurrent-purges.md)
- [`archive.corrupt` could leave no room for the repair](corrupt-files-blocked-repair.md)
- [A flipped bit in `fixed-keys.json` stopped a host (storage-8)](damaged-fixed-keys.md)
- [A change log discarded events that were not archived](discarded-changes.md)
- [Nothing repaired a store that its verification had discarded (core3-3)](discarded-store-was-not-repaired.md)
- [A dismissed candidate copied its partition again, and kept deleted text (files-18)](dismissed-candidate-copied-again.md)
- [A drain ignored the archive (operator-5)](drain-and-archive.md)
- [An emptied directory voter counted as a good disk](emptied-voter-counted-as-good.md)
- [A deleted account stayed in follower counts](erasure-delayed-follower-counts.md)
- [Unreachable member cells stopped an erasure, and all departures](erasure-has-no-time-limit.md)
- [The repeated erasure of a lost record stalled its partition](erasure-of-a-lost-record.md)
- [An erasure outran a slow member cell](erasure-outran-a-slow-cell.md)
- [An account's erasure overloaded the cell of its groups' members](erasure-overloaded-the-members-cell.md)
- [One account deletion stalled a cell](erasure-stalled-its-cell.md)
- [An account's erasure waited for another's](erasure-waited-for-another-account.md)
- [The verification of files read the page cache (files-16)](file-verification-read-the-cache.md)
- [A change of the retention deleted files early (files-7, ops-17)](files-expired-early.md)
- [A former holder with a full disk kept deleted files (files-5)](full-holder-kept-deleted-files.md)
- [A full tail refused repeats, and gave no retry delay](full-tail-refused-repeats.md)
- [An anonymous sign-in made an account's writes depend on the archive](future-key-of-a-guess.md)
- [Healing discarded an acknowledged file (files-1)](healing-discarded-a-file.md)
- [A holder with files is replaced slowly while a tenth of all frames is lost](healing-with-files-under-loss.md)
- [A reported file was no longer copied after its expiry (admin-1)](held-file-lost-its-completion.md)
- [An archive holder that never returned left two copies (K4)](holder-that-never-returns.md)
- [A directory voter that knew no commit counted as a bad disk](lagging-first-holder-was-a-bad-disk.md)
- [Deleted text outlasted a short retention (storage-4)](late-erasures.md)
- [Damage that no read met stayed on disk until a restart](latent-disk-damage.md)
- [A lease kept returning to a holder with a slow disk (limits10-1)](lease-returned-to-a-slow-disk.md)
- [The erasure of a long history waited for an unreachable cell](long-erasure-waited-for-an-unreachable-cell.md)
- [No repair copied a file whose completion was in a lost batch](lost-batch-left-a-file-unindexed.md)
- [A file whose completion a recovery had lost stayed for a day (K10)](lost-completion-kept-its-bytes.md)
- [One lost file kept its partition from replacing a holder (files-11)](lost-file-stopped-healing.md)
- [Tables outside the tree kept deleted text](orphaned-tables.md)
- [A partition that had lost every copy of a batch never archived again](partition-without-its-last-batch.md)
- [Parts of an upload shared disk blocks](parts-shared-disk-blocks.md)
- [The status was healthy while a new file lacked copies (files-13)](pending-files-were-volatile.md)
- [Deleted text outlasted its limit when a purge met a corrupt table](purge-of-corrupt-store.md)
- [A purge that lacked space stopped archiving](purge-stopped-archiving.md)
- [The purge timer stopped during a suspend](purge-timer-and-suspend.md)
- [A store larger than the free space was never purged](purge-without-space.md)
- [Replies and group changes from other cells grew a full tail](remote-writes-grew-a-full-tail.md)
- [Lost frames stalled an archive repair for minutes](repair-timeout-never-fell.md)
- [The repeat of a post in the tail can need the archive](repeat-in-the-tail-needs-the-archive.md)
- [Replacing hosts in turn lost all archived history (operator-1, storage-1)](replaced-hosts-lost-the-archive.md)
- [A command could store its result under another cell's account](result-of-another-cell.md)
- [A stall of a shared disk ended every lease](shared-disk-stall.md)
- [Silent archive holders were logged as a loss](silent-holders-were-logged-as-a-loss.md)
- [Handoffs skipped audits, and restarts reset their progress (storage-2, K1)](skipped-audits.md)
- [A command that did not decode was skipped](skipped-commands.md)
- [With two archive holders down, the third kept deleted text (operator12-1)](stalled-batch-kept-deleted-text.md)
- [A stray file discarded an archive store](stray-files-discarded-the-archive.md)
- [A directory shard on three empty disks started again empty (K3)](three-empty-directory-disks.md)
- [Each handoff suspended archiving, and nothing bounded the tail (stress-4)](unbounded-tail.md)
- [Replay discarded records that did not decode (K2)](undecodable-records.md)
- [A stream that nobody read suppressed a push](unread-stream-suppressed-a-push.md)
- [New directories were not made durable](unsynced-directories.md)
- [An unused spare copied a partition, and never got its erasures](unused-spare-took-a-copy.md)
- [A directory voter without its shard's first entry counted as a bad disk](voter-without-its-first-entry.md)
- [A wrapped command that did not decode crashed a satellite](wrapped-command-was-not-validated.md)

## Conversations and groups

- [A stranger's addition of a former member was active](addition-of-a-former-member-was-active.md)
- [A stranger's blocks kept a list by `since` from ending](block-toggles-prolonged-since.md)
- [A holder's fast clock hid a mute](fast-clock-hid-a-mute.md)
- [An unacknowledged message counted as unread for its sender](own-message-was-unread.md)
- [The erasure of a deleted account restored its replaced text and reactions](erasure-restored-replaced-annotations.md)
- [Two observations about blocks that break no promise](conversation-leads-without-a-change.md)
- [An edit revealed its message to a later member](edit-revealed-an-earlier-message.md)
- [A member who was added again saw a replaced text](rejoined-member-missed-annotations.md)
- [A list showed the original text after the takedown of an edit](list-lost-the-previous-edit.md)
- [A stream delivered a text whose tombstone a read had shown](read-overtook-a-deletion-notice.md)
- [A rename to a withheld title was dropped](rename-to-a-withheld-title.md)
- [A send with `read_sequence` made the conversation list unavailable](send-required-a-recount.md)
- [An admin's deletion stayed in its own `unread_count`](own-deletion-stayed-unread.md)
- [An evicted row kept its withheld messages after the block](evicted-row-stayed-withheld.md)
- [A list had an older title than an invitation](invitation-title-went-backward.md)
- [A pass by `since` never ended during an outage](since-never-ended.md)
- [`since` missed a changed state or title](since-missed-a-changed-request.md)
- [Deleting an account revealed its withheld messages](deletion-lifted-a-block.md)
- [One adder decided all unconfirmed additions of an account](one-adder-decided-all-additions.md)
- [A group's creator decided whether an addition was a request](request-followed-the-creator.md)
- [A stranger opened a conversation during a suspension](suspension-bypassed-the-contact-policy.md)
- [One account's notices held back other groups](backlog-refused-other-accounts.md)
- [Retries of a group's notices stopped their cell](backlog-stopped-its-cell.md)
- [The blocks of an account with many groups stopped its cell (limit-1)](blocks-visited-every-group.md)
- [A list of long, edited messages exceeded a frame (limit-3, chat-7)](list-reply-exceeded-a-frame.md)
- [One reaction made every page read 1,000 further records (limit-2)](reaction-amplified-every-page.md)
- [The lists of a large inbox failed other accounts' writes (limit-5)](long-list-stopped-writes.md)
- [A burst of large groups stopped its cell (limit-9)](large-groups-stopped-their-cell.md)
- [One account's paging failed other accounts' feeds (feed-2)](paging-failed-other-feeds.md)
- [Large sends with random keys ruined their cell's goodput (T7)](random-keys-doubled-the-log.md)
- [A list cost its rows times the account's blocks (limit-4)](list-cost-rows-times-blocks.md)
- [Merged notices formed a log entry that no link carried (limit-6)](notices-exceeded-a-frame.md)
- [A block did not stop messages in a shared group](block-in-a-shared-group.md)
- [Every send of an old conversation needed the peer's cell](every-send-needed-the-peers-cell.md)
- [New conversations of a full list stalled its cell](full-list-stalled-its-cell.md)
- [A late call between cells stored a refused message, and added a member despite a block](late-call-overrode-a-refusal.md)
- [A late notice or a slow list stored a deleted message's preview again (L3)](late-previews.md)
- [`unread_count` was wrong beyond 256 deletions, and for old rows](moved-exclusions.md)
- [A display name went backward while its cell counted as unreachable](name-went-backward-behind-a-mark.md)
- [`unsafe impl Send for NodeCore` rested on a comment (K25)](node-core-is-send-by-assertion.md)
- [An empty caption, long emoji and a mute until the year 9999 got 400](ordinary-input-was-refused.md)
- [An own message stayed unread](own-message-stayed-unread.md)
- [Paging through old conversations evicted the newest previews](paging-evicted-the-newest-previews.md)
- [A queued send counted read messages as unread](queued-send-missed-the-read-position.md)
- [A send at a handoff did not raise its read position](read-position-at-a-handoff.md)
- [Recounts in many unreachable cells failed a list with `allow_unresolved`](recounts-in-unreachable-cells-fail-the-list.md)
- [`since` repeated an unchanged row](since-repeated-a-row.md)
- [A stranger's groups evicted an account's own conversations](stranger-evicted-conversations.md)
- [A title went backward, and a former member read a later one](title-went-backward.md)
- [A group refused a sender as blocked, although it had another member](unconfirmed-member-was-no-recipient.md)
- [A read revealed `unread_count` before its recount had finished](unfinished-recount.md)
- [A change to a group, or an own message, counted as unread](unread-changes.md)
- [A wrong wall clock erased a mute](wall-clock-erased-a-mute.md)
- [A wrong wall clock refused the edit of a new message](wall-clock-refused-an-edit.md)

## Event streams

- [An acceptance by a read or a send had no event](acceptance-had-no-event.md)
- [A burst of changes to large groups delayed events by over 10 s](burst-of-group-changes-delays-events.md)
- [One busy far conversation delayed a whole event stream](busy-conversation-delayed-a-stream.md)
- [Deletions held back a stream that was catching up](deletions-starve-a-stream.md)
- [The erasure of an annotation from an absence had no event](erasure-from-an-absence-had-no-event.md)
- [Event streams left no room for a request on an HTTP/2 connection](event-streams-filled-an-http2-connection.md)
- [A group's events disconnected a whole terminal](events-overflowed-the-connection.md)
- [A half-closed request after an event stream was not answered](half-closed-request-after-a-stream.md)
- [An idle stream stayed on a paused satellite](idle-stream-on-a-paused-satellite.md)
- [Streams that moved were refused at the account's limit](moving-streams-were-refused.md)
- [A push ignored what another holder knew](push-ignored-a-later-holder.md)
- [`since` and events omitted changes](since-omitted-changes.md)
- [A stream whose first batch took over 1 s never opened](slow-stream-never-opened.md)
- [A stream delivered a text that its account had seen deleted](stream-delivered-a-deleted-text.md)
- [An event stream never got past a run of changes without events (limit-11, chat-9)](stream-never-passed-eventless-changes.md)
- [An event stream delivered nothing after frame loss](stream-that-delivered-nothing.md)
- [An event stream found unreachable cells 16 at a time](stream-waited-for-many-cells.md)
- [An event stream waited beyond 3 unreachable cells or 1,023 events](stream-waited-for-unreachable-cells.md)
- [An unreachable cell can stop a list](unreachable-cell-stops-lists-and-streams.md)

## Feeds and posts

- [A block dropped the notifications of other accounts' likes](block-dropped-other-notifications.md)
- [One crash made a post's counts disappear](crash-hid-counts.md)
- [A deleted account's likes left the counts late](deleted-likes-left-late.md)
- [A reply that a reader had seen deleted returned](deleted-reply-returned.md)
- [An account's deletion made its removed likes count again](deletion-restored-removed-likes.md)
- [A failover skipped a round of notifications](failover-skipped-a-round.md)
- [A failed expansion made live posts look deleted](failed-expansion-looked-deleted.md)
- [A feed showed an earlier name than a post by id](feed-showed-an-earlier-name.md)
- [Pages of followers repeated, and never ended](follower-pages-never-ended.md)
- [Late turns starved the delivery of acknowledged posts](fan-out-starved-by-late-turns.md)
- [Feed loads were shed while their batch was unused](feed-loads-shed-despite-quota.md)
- [A follow counted deleted posts among its 20](follow-counted-deleted-posts.md)
- [After a follow, a feed kept a post's old counts](follow-kept-old-counts.md)
- [Twenty follows pushed newer posts out of a feed](follows-displaced-newer-posts.md)
- [After many changes, a new holder kept old counts](handoff-revived-old-counts.md)
- [The last posts of a hidden account stayed readable](hidden-posts-stayed-cached.md)
- [A late acknowledgement showed a deleted post again](late-acknowledgement-showed-a-deleted-post.md)
- [The late notice of an ended block undid a later follow](late-unblock-ended-a-follow.md)
- [An `@` after a letter that is not ASCII was a mention](mention-within-a-word.md)
- [A few accounts that mentioned others stopped all likes between two cells](mentions-starved-likes.md)
- [A burst of posts lost mentions](mentions-were-dropped.md)
- [Names went backward, and a hidden account's posts returned](names-went-backward.md)
- [Omitted notifications returned during an outage](omitted-notifications-returned.md)
- [One account counted as several actors](one-reposter-counted-as-many.md)
- [An outage failed a page of notifications, and a read of archived counts](outage-failed-notification-pages.md)
- [After an outage of its cell, a feed kept old counts](outage-lost-count-notice.md)
- [Post bodies delayed feeds](post-bodies-delayed-notices.md)
- [A sparse feed showed one post on two pages](post-on-two-pages.md)
- [A read waited for follows that began after it](read-waited-for-later-follows.md)
- [One removal in 500 million was not reported](removal-digest-collided.md)
- [A removed reply stayed in the notifications](removed-reply-stayed-in-notifications.md)
- [`removed_post_ids` missed the entries that a second follow replaced](replaced-entries-were-not-reported.md)
- [An author who kept replacing a post stalled feed loads](replaced-posts-stalled-feed-loads.md)
- [A repost of a deleted post stayed as an empty post](repost-outlived-its-original.md)
- [A sparse feed lacked live posts, and had others that it never held](sparse-feed-had-wrong-posts.md)
- [A thread did not show its post while a reply was unreachable](thread-waited-for-its-replies.md)

## Files and uploads

- [With a holder down, a completion never named a missing part](completion-waited-for-every-holder.md)
- [Discarded parts returned with a holder that was down](discarded-parts-returned.md)
- [A group's admin destroyed a file of another conversation](admin-deleted-a-shared-file.md)
- [A message or post with a deleted file got 201](deleted-file-was-attached.md)
- [Files were deleted before their record](files-were-deleted-before-their-record.md)
- [A file's hold did not follow its report](hold-did-not-follow-its-report.md)
- [A deleted file could be attached while the archive was slow or down](outage-attached-a-deleted-file.md)
- [A refused upload or part was stored](refused-upload-was-stored.md)
- [A repeated upload got 404, and its key took another purpose](repeated-upload-had-another-result.md)

## Forced recovery and restores

- [The loss of a plane undid sign-outs, blocks and deletions](lost-plane-revived-tokens.md)
- [A host that was restored from one backup joined the restore of another](unstarted-restore-joined-another.md)
- [A recovery left suspensions, admins and positions wrong](announcement-repaired-too-little.md)
- [After a second recovery, a healthy cluster had one copy of some history](archive-followed-an-abandoned-recovery.md)
- [Archive holders disagreed on a deletion after a recovery](archive-holders-disagreed-after-a-recovery.md)
- [A deleted account's texts returned after the recovery of an archive](archive-recovery-was-not-announced.md)
- [A live cell was created again after a directory recovery](cell-created-again-after-directory-recovery.md)
- [Cells disagreed after a forced recovery](cells-disagree-after-a-recovery.md)
- [A recovery from a crashed holder renumbered its last writes](crash-renumbered-last-writes.md)
- [Posts could not be deleted after the recovery of an archive](deletions-after-an-archive-recovery.md)
- [A drain or directory recovery tried every satellite of a host (core9-8)](drain-tried-every-satellite.md)
- [An export continued across a restore](export-cursor-survived-a-restore.md)
- [A recovery's gap refused edits and reactions](gap-counted-as-distance.md)
- [A recovered directory shard gave a live account's handle away](handle-had-two-owners.md)
- [A recovery from an inactive replica reused a new cell's range of ids](inactive-replica-reused-a-range.md)
- [A new directory shard needed `zimra recover` after one crash](interrupted-first-election.md)
- [An interrupted `zimra recover` was not recorded](interrupted-recovery-was-not-recorded.md)
- [A cell in mid-handoff did not recover from the loss of one host's disk](joint-membership-on-a-lost-host.md)
- [A recovery from a learner discarded its last acknowledged writes (last11-2)](lone-learner-discards-writes.md)
- [Cells disagreed about an account's deletion after a forced recovery](lost-account-deletion.md)
- [Archive batches that a recovery lost kept their text for good](lost-batches-kept-their-text.md)
- [A cell that was lost with its directory entry reused its ids](lost-cell-reused-its-ids.md)
- [A cell that 0.4.0 had recovered kept deleted text in its previews after the upgrade](lost-deletions-of-an-old-recovery.md)
- [A reply after the recovery of an archive made its partition unreadable](lost-header-of-a-reply-list.md)
- [`unread_count` was 1,000,000,001 for a member who was added again after a recovery](lost-membership-counted-the-gap.md)
- [Lost voters that start first acknowledged writes that were then discarded](lost-voters-that-start-first.md)
- [A new name hid all of an author's posts after a forced recovery](new-name-hid-posts-after-a-recovery.md)
- [A recovery issued lost notification numbers again](notification-numbers-reused.md)
- [A cell on old disks overwrote its newer standby copy](old-disks-overwrote-the-standby.md)
- [A draining standby was not awaited](draining-standby-was-not-awaited.md)
- [During a drain, a slow host left a cell on one host](slow-host-left-a-cell-on-one-host.md)
- [Three lost satellites hid their host, and vacant slots delayed a repair](lost-satellites-hid-their-host.md)
- [A replica with a slower disk never replaced a lost voter](slower-replica-never-voted.md)
- [Lost owners hid their cell from notices, sign-ups and first requests](lost-owners-hid-their-cell.md)
- [A partition's first upload waited for lost holders](first-upload-waited-for-lost-holders.md)
- [A host's emulated fault cut off a satellite of another host](host-fault-cut-off-another-satellite.md)
- [Lost frames left a follower a commit behind, and a former standby with its copy](lost-frames-left-stale-copies.md)
- [A cell that took longer than a tenure to copy never handed off](large-cell-never-handed-off.md)
- [Probes excused a starved holder's cut path for ever](probes-excused-a-cut-path.md)
- [A group on the last of three hosts never committed again](group-on-the-last-host-never-committed.md)
- [One blocked worker of a divided zone failed all reads of its gateway](blocked-worker-stopped-a-gateway.md)
- [A deletion in a lost cell was acknowledged without its standby](lost-cell-acknowledged-a-deletion.md)
- [With a dead standby, sign-outs failed at every handoff](sign-outs-failed-with-a-dead-standby.md)
- [The procedure for `worker_table` omitted the operators' machines](worker-table-omitted-the-operators.md)
- [Two orphaned new voters refused the recovery winner's checkpoint for good (L8)](orphaned-voters-refused-a-checkpoint.md)
- [A repeated password change got 409 in a cluster that 0.4.0 had restored](password-repeat-after-an-old-restore.md)
- [A recovery from a re-elected holder gave a lost account to another person (state13-2)](re-elected-holder-reused-ids.md)
- [A recovered cell that was then lost with its directory entry reused account ids (last11-1)](recovered-cell-lost-entirely.md)
- [A recovered directory shard could not commit (operator-7)](recovered-directory-shard.md)
- [A recovery activated a cell that the directory did not name](recovery-activated-an-unclaimed-cell.md)
- [A spare kept deleted text after a forced recovery](recovery-forgot-a-spare.md)
- [Notices went to a retired plane](notices-went-to-a-retired-plane.md)
- [`zimra recover` continued from a retired replica (operator2-8)](recovery-from-a-retired-replica.md)
- [A second forced recovery from an older replica reused ids, or lost to the first (K14, core5-4)](recovery-from-before-a-recovery.md)
- [`removed_post_ids` omitted an author's posts after a forced recovery](removals-missed-after-a-recovery.md)
- [Repeated forced recoveries blocked a cell](repeated-recoveries-blocked-a-cell.md)
- [A report id from before a restore deleted another post](report-id-survived-a-restore.md)
- [A backup without satellites on its first host could not be restored](restore-needed-the-first-host.md)
- [A restore without `mark-restored` reuses ids and sequence numbers (K15; open for snapshots)](restore-without-marking.md)
- [Lost voters returned and overwrote a recovered cell](return-after-forced-recovery.md)
- [After a restore, a sign-out left the token valid](sign-out-after-a-restore.md)
- [A running terminal missed a restore](terminal-missed-a-restore.md)
- [Two voters on old disks lose an acknowledged write undetected (K3)](two-old-disks.md)
- [A forced recovery destroyed records that the survivor and all archive holders had](uncommitted-seal-destroyed-records.md)
- [A forced recovery gave lost ids to writes that were never acknowledged](uncommitted-writes-reused-ids.md)
- [Unread counts were wrong after a forced recovery](unread-counts-after-a-recovery.md)
- [A host that missed a restore joined with its later data](unrestored-host-joined.md)
- [Message cursors and session ids survived `mark-restored` (L4, operator2-6)](values-that-survived-a-restore.md)

## HTTP and the Rust client

- [Compressors and JSON bodies counted in no allowance](terminal-memory-outside-the-allowances.md)
- [Downloads ignored most conditions of RFC 9110](conditional-downloads.md)
- [The terminal rewrote a downloaded file](download-was-rewritten.md)
- [Cancelled reads shortened a session's pages](cancelled-reads-shortened-pages.md)
- [Cancelled requests closed an HTTP/2 connection](cancelled-requests-closed-an-http2-connection.md)
- [An early refusal reset the connection](early-refusal-reset-connection.md)
- [A client that suspected every satellite sent nothing](every-satellite-suspected.md)
- [A half-closed request got no reply](half-closed-request.md)
- [Hedges kept a slow uplink full](hedges-kept-an-uplink-full.md)
- [A large reply on a slow link was sent three times](large-reply-was-hedged.md)
- [Replies that nobody awaited kept a downlink full](late-replies-kept-a-downlink-full.md)
- [A message cursor was accepted for any conversation (clients-9)](message-cursor-of-another-conversation.md)
- [Three wrong signals between satellites and clients](misleading-refusals.md)
- [A stored write got 406](not-acceptable-but-stored.md)
- [A body that the schema permits was refused](null-body-was-refused.md)
- [Requests that hyper refused got an empty body](parse-errors-had-no-problem-document.md)
- [A partial request stayed open for 4 minutes](partial-request-stayed-open.md)
- [The Rust client repeated a write with another key](rust-client-changed-keys.md)
- [The Rust client's caller waited for 10 s](rust-client-waited-ten-seconds.md)
- [`after` and `before` took numbers that the schema forbids](sequence-beyond-the-schema.md)
- [Slow frames suppressed hedges and failovers (core10-2, core10-4)](slow-frames-suppressed-hedges.md)
- [Requests, events and files failed each other on a terminal's link](link-had-no-scheduler.md)
- [A terminal did not notice whether an application was reading, or gone](terminal-missed-its-clients-progress.md)
- [A page that took over 4 s on the downlink never loaded](slow-page-never-loaded.md)
- [A stall of a fast uplink suspended the hedges of large writes](stall-suspended-hedges.md)
- [A write lost its unknown fields](unknown-fields-were-lost.md)
- [One slow page failed the writes of other accounts](write-waited-behind-a-page.md)
- [A write waited 3.5 s for a silent satellite](write-waited-for-a-hedge.md)

## Operator commands and status

- [Commands doubted copies that were current](commands-doubted-current-copies.md)
- [A full or hung disk stalled every backup](full-disk-stalled-backups.md)
- [Restarts kept an interrupted backup's snapshots](restarts-kept-snapshots.md)
- [A backlog above 4 MiB was resent in a loop](backlog-never-drained.md)
- [`node` accepted a wrong id key, and two commands reported false errors](commands-misreported-success.md)
- [Concurrent drains moved all copies to one host](concurrent-drains.md)
- [A new host refused its corrected cluster.toml](corrected-new-host-is-refused.md)
- [The coverage did not end at the configured latitude](coverage-ended-at-cell-centres.md)
- [A delayed `zimra suspend --undo` reversed a later suspension (operator2-5)](delayed-operator-commands.md)
- [A host started on another host's directory (operator-6)](directory-of-another-host.md)
- [Commands took a paused satellite for a stopped one](drain-skips-paused-satellite.md)
- [Callers did not find a cell while half of the hosts were draining](draining-substitutes-hid-a-cell.md)
- [The status was healthy at each handoff although a holder had missed a batch (operator3-5)](gauge-across-a-handoff.md)
- [`status` was healthy before a restarted voter had rejoined](healthy-before-a-voter-rejoined.md)
- [Healthy before a replacement was complete (operator-8)](incomplete-replacement.md)
- [A host with other settings joined the cluster (operator-3)](mismatched-settings.md)
- [Moderation commands failed after the loss of plane 0](moderation-needed-the-first-satellites.md)
- [`zimra up` overwrote an edited `cluster.toml` (operator2-7)](overwritten-configuration.md)
- [`recover --all` exited with 0 while a cell was unavailable](recover-all-skipped-groups.md)
- [A replaced machine was accepted again (operator-10)](replaced-host-returns.md)
- [A replaced machine accepted peers](replaced-machine-accepted-peers.md)
- [`retire` banned every copy of a stopped cell's archive](retire-lost-a-stopped-cells-archive.md)
- [An owner that returned from a cutoff omitted the names of healthy cells](returning-owner-omits-names.md)
- [A request's deadline marked a healthy cell as unreachable](short-timeout-marked-a-cell.md)
- [The status hid why a connection was refused](status-hid-the-cause-of-a-refusal.md)
- [The status named running satellites as a lost cell's voters](status-named-scheduled-voters.md)
- [A command under `sudo` made `cluster.toml` unreadable](sudo-took-the-configuration.md)
- [`status` was sometimes unhealthy during a planned handoff](unhealthy-during-a-promotion.md)
- [An unreachable cell ends the feeds of healthy cells](unreachable-post-fails-the-feed.md)
- [Healthy with two voters on one host (operator-4)](voters-on-one-host.md)

## Overload and time limits

- [A starved owner's return refuses requests](owners-return-refuses-requests.md)
- [The link's scheduler made writes late, and failed downloads at handoffs](link-scheduler-regressions.md)
- [An answer left too late for queues that had grown](answer-queued-past-its-limit.md)
- [A write's deadline did not allow for long turns](answer-waited-for-long-turns.md)
- [Further passes of a turn lowered its measured lag](passes-lowered-the-lag.md)
- [A stopped clock served stale reads (K13)](backward-reads.md)
- [A deletion was acknowledged before its peers' cells knew of it](deletion-preceded-its-peers-cells.md)
- [Late and lost deliveries](late-and-lost.md)
- [One lost packet made a write's answer late](lost-packet-made-an-answer-late.md)
- [Clients left a satellite that was only slow](clients-left-a-slow-satellite.md)
- [A forwarded refusal had no delay, and an expired call ran](forwarded-refusals-and-expired-calls.md)
- [Only a starved worker could answer its writes](starved-worker-answered-late.md)
- [A newcomer became admin before a founding member](newcomer-promoted-before-founder.md)
- [A slow cell's writes waited behind its notices (T8)](writes-waited-behind-notices.md)
- [The bound on received post notices restarted at each tick](relayed-notices-had-no-bound.md)
- [The outbox's age was too low](outbox-age.md)
- [What remains of fixed bugs](remainders-of-fixed-bugs.md)
- [A starved worker left requests in its sockets](requests-waited-in-sockets.md)
- [Replaced satellites started a second, empty directory shard (operator3-3, K3)](second-directory-shard.md)
- [The start of a starved cluster fed on itself](start-fed-on-itself.md)
- [Turns of 740 ms outgrew a write's allowance for them](turns-outgrew-the-allowance.md)
- [An unreachable cell held a whole admission window](unreachable-cell-held-the-window.md)

## Replication, handoffs and links

- [After its own cutoff, a caller never asked a cell's voters](caller-never-retried-the-voters.md)
- [One fault blocked the creation of a cell (core-2, core-4, core3-2)](cell-creation-faults.md)
- [Checkpoints that never finished filled a slow link (history12-1)](checkpoints-filled-a-slow-link.md)
- [Far requests timed out at a planned handoff](far-rename-times-out.md)
- [Some far requests still time out at a handoff](far-requests-still-time-out.md)
- [Writes that filled a slow link caused elections](full-link-caused-elections.md)
- [Each handoff granted a new burst of writes](handoff-reset-rate-limits.md)
- [Each handoff resent the outbox's delivered notices](handoffs-resent-the-outbox.md)
- [A holder that was emptied just after its acknowledgement counted as current](holder-emptied-after-its-acknowledgement.md)
- [A holder whose link was full kept its cell](holder-with-a-full-link.md)
- [A failover under load took over 2 s (K35)](late-failover-under-load.md)
- [A busy successor passed for one with a slow link](late-turns-passed-for-a-slow-link.md)
- [The busiest satellites were told that their links were slow](busy-link-passed-for-a-slow-one.md)
- [A stall passed for a slow link](stall-passed-for-a-slow-link.md)
- [A holder with a full link asked for no check](full-link-was-not-checked.md)
- [A call to a slow worker was repeated](slow-worker-got-repeats.md)
- [Calls stayed on a blocked worker (audit3-3)](calls-stayed-on-a-blocked-worker.md)
- [Notices stayed on a blocked worker (audit3-1)](notices-stayed-on-a-blocked-worker.md)
- [Event streams stayed on a blocked worker (audit3-2)](streams-stayed-on-a-blocked-worker.md)
- [A notice failed while its commit was slow](slow-notice-failed.md)
- [A slow command was proposed twice](slow-command-was-proposed-twice.md)
- [A learner deleted the last copy of a cell](learner-deletes-the-last-copy.md)
- [A call that was sent just before a restart waited for its deadline](lost-call-waited-for-its-deadline.md)
- [A failover during a send let an unreachable cell fail the whole list](open-intent-failed-a-list.md)
- [A partition between two of three hosts stopped the calls between their cells](partition-between-two-hosts.md)
- [Active rows became `unavailable` at a failover](previews-lost-at-a-failover.md)
- [Active rows became `unavailable` at a handoff](previews-lost-at-a-handoff.md)
- [A slow link was not reported if its probe silenced it](probe-silences-a-slow-link.md)
- [After one pause, the read window refused reads on a fast link](read-window-sustained-itself.md)
- [A repair never passed a slow link (L3)](repair-on-a-slow-link.md)
- [A cell's repair can take over 10 s (last15-1)](repair-outlasts-ten-seconds.md)
- [A large cell had two copies for 30 s (core-5, K4)](repair-precedence.md)
- [A restart during a partition of two hosts stopped a cell (limits10-2)](restart-during-a-partition.md)
- [A cell whose voters all ran waited for unrelated hosts](restart-waits-for-other-hosts.md)
- [The removal of the old holder's replica repeated a finished request](retirement-repeated-a-request.md)
- [Rolling restarts failed sends](rolling-restart-fails-sends.md)
- [A rolling restart turned refusals into retry signals](rolling-restart-hides-refusals.md)
- [A scheduled owner was skipped for its whole tenure (core-3, L8)](skipped-owner.md)
- [A slow frame of under 64 KiB looked like a silent satellite](slow-frame-looked-like-silence.md)
- [A directory shard did not work on its substitute voters](substitute-voters-are-not-found.md)
- [A superseded membership overwrote its cell (core-1, L1, K3, K24)](superseded-membership.md)
- [Callers did not find a cell whose three scheduled voters were down (L8)](three-owners-down.md)
- [A throttle could fail a write in another satellite's cell](throttle-fails-writes-of-other-cells.md)
- [A throttled successor took a cell that it could not carry](throttled-successor.md)
- [A write was acknowledged by two satellites of one host](write-was-only-on-one-host.md)
- [A restart of the whole cluster left writes unanswered](writes-during-a-cluster-restart.md)
- [The wrong follower won the election of an idle cell (K35)](wrong-follower-won.md)

## Retries and refusals

- [The repeat of an applied deletion stayed refused after a suspension](applied-write-refused-after-a-suspension.md)
- [A copy of a refused write took effect later](forgotten-refusals.md)
- [A refused write with a key of the future affected other writes](future-key-shared-a-watermark.md)
- [A key was accepted with other content](key-accepted-other-content.md)
- [A refused request had stored its write](refused-but-stored.md)
- [The repeat of a refused deletion got 204](refused-deletion-got-204.md)
- [A repeat shared a private read position](repeat-shared-a-private-position.md)
- [After a restore, a write that a suspension had refused was applied](restore-forgot-suspension-refusals.md)
- [A revoked token's interrupted write got `outcome_unknown`](revoked-token-left-outcome-unknown.md)
- [A repeat had another result](unrecognized-repeats.md)
- [A refused write gave up after half of its retry period](write-gave-up-early.md)

## Tests and checkers

- [The benchmark could end, or pass, without a verdict](benchmark-ended-without-a-verdict.md)
- [The checker took a backward feed page for a late post](checker-missed-backward-pages.md)
- [An event was reported 178 s late](event-was-178-seconds-late.md)
- [A test of a second drain failed once, and Schemathesis once met a 503 (K42)](flaky-second-drain.md)
- [The preload timed out at larger scales](preload-timed-out.md)
- [The read-back assumed full pages](read-back-assumed-full-pages.md)
- [The simulator acknowledged replies before they had left](simulated-acknowledgements.md)

## Upgrades

- [A backup during an upgrade needed the new release](backup-needed-the-new-release.md)
- [A host on an empty disk refused `worker_table`](empty-disk-refused-the-worker-table.md)
- [The finalization expired cursors of exports and likes](finalization-expired-cursors.md)
- [The finalization revived ended mutes on earlier terminals](finalization-revived-ended-mutes.md)
- [A password of 0.3.0 in a mixed Unicode form matched only as typed](mixed-form-password.md)
- [A follow from before 0.5.0 has no start](old-follow-has-no-start.md)
- [The repeat of an old read position stayed refused after a suspension](old-read-position-refused-after-a-suspension.md)
- [An old reply list needed two archive holders](old-reply-list-needed-two-holders.md)
- [The repeat of a deletion that 0.4.0 applied is refused after a suspension (open)](old-success-refused-after-a-suspension.md)
- [The first reads after an upgrade had the old `unread_count` (operator12-2)](read-preceded-the-upgrade.md)
- [Rows were `unavailable` after an upgrade](unavailable-after-an-upgrade.md)
- [An upgrade replayed old commands by new rules](unversioned-rules.md)
- [After an upgrade, rows of followed peers were `unavailable` during an outage](upgraded-names-had-no-revision.md)

## Web client and map

- [The map kept its state without a terminal](map-kept-old-state.md)
- [The map named the wrong previous owner](map-named-wrong-previous-owner.md)
- [The map's token never changes by itself (K30)](map-token-never-changed.md)
- [The web client published a photo with its location](photo-kept-its-location.md)
- [A restore made the web client drop its unsent text](restore-orphaned-the-web-outbox.md)
- ["Back shows no draft of the previous user" failed on two cores](web-back-test-was-flaky.md)
- [A blocked profile kept its posts, and then loaded without end](web-blocked-profile-kept-loading.md)
- [Edits, likes and settings were lost or reordered offline](web-changes-bypassed-the-outbox.md)
- [Like and Repost showed wrong states and counts](web-counts-came-from-local-arithmetic.md)
- [A deleted account could not be unfollowed](web-deleted-account-not-unfollowable.md)
- [A double click acted on two buttons](web-double-click-acted-twice.md)
- [Back showed one user's draft to the next](web-draft-shown-to-next-user.md)
- [A draft lost its files, quote, recording and edit](web-draft-was-only-its-text.md)
- [A new group without messages was sorted last](web-empty-group-sorted-last.md)
- [Controls did not fit or could not work, and hints misled](web-faults-on-a-phone.md)
- [Show more failed for good after its cursor expired](web-feed-cursor-expired.md)
- [An unsent file stayed for the next user](web-file-outlasted-the-sign-out.md)
- [A damaged photo was stored, an animation lost its frames, and a video kept its location](web-files-were-damaged-or-kept-a-location.md)
- [A frozen tab stopped the other tabs' sends](web-frozen-tab-blocked-outbox.md)
- [A frozen tab stopped the events of the active one](web-frozen-tab-kept-the-lead.md)
- [Six frozen tabs occupied all connections](web-frozen-tabs-kept-connections.md)
- [With a full storage, a refused message blocked its conversation](web-full-storage-hid-a-refusal.md)
- [A full local storage showed a raw exception](web-full-storage.md)
- [A late acknowledgement reordered the feed](web-late-acknowledgement-reordered-feed.md)
- [A late reply returned a deleted post to its feed](web-late-check-showed-deleted-post.md)
- [Side effects of showing only the posts of the latest load](web-lists-show-only-loaded-posts.md)
- [`lists.test.js` failed once on a loaded machine](web-lists-test-failed-under-load.md)
- [Add and Leave overtook a message with a file](web-member-change-overtook-a-file.md)
- [Loads of names delayed sends](web-name-loads-delayed-sends.md)
- [No Sign out during an outage or a suspension](web-no-sign-out-during-outage.md)
- [Notifications kept deleted posts, and lost their position](web-notifications-were-stale.md)
- [A thread had no reply box without a terminal](web-offline-thread-had-no-reply-box.md)
- [An open feed kept deleted and blocked posts](web-open-feed-kept-removed-posts.md)
- [Sends to an unreachable cell delayed other sends](web-outbox-occupied-all-connections.md)
- [The own profile kept an old count and name](web-own-profile-stayed-stale.md)
- [An open page stopped for good at a suspension](web-page-stopped-after-suspension.md)
- [A repeated password change was refused](web-password-change-repeat-refused.md)
- [Saving a name overwrote the bio](web-profile-save-overwrote-bio.md)
- [A queued send marked unseen messages as read](web-queued-send-hid-unread-messages.md)
- [A chat opened empty after 50 reactions](web-reactions-left-a-chat-empty.md)
- [Queued messages waited for the peer's cell](web-read-position-delayed-sends.md)
- [A read position overtook the end of its sharing](web-read-position-overtook-its-setting.md)
- [After a reconnect, the outbox occupied all connections](web-reconnect-occupied-all-connections.md)
- [An account had neither a recovery code nor a reminder](web-recovery-code-reminder-was-lost.md)
- [After a recovery, a page kept lost messages and polled without end](web-recovery-left-page-polling.md)
- [A refused message left no sign outside its chat](web-refused-message-not-shown.md)
- [Reloads of unreachable conversations delayed other sends](web-reloads-occupied-all-connections.md)
- [A reply to an unreachable cell blocked all posts](web-reply-blocked-other-posts.md)
- [Opening a request accepted it](web-request-was-accepted-by-opening.md)
- [A restore hid refused messages and drafts](web-restore-hid-refused-message.md)
- [Unreachable rows delayed a healthy cell's retry](web-retry-queue-hid-new-chat.md)
- [Retry stored a post twice](web-retry-repeated-a-stored-post.md)
- [A restore discarded drafts if the sign-in was after the backup](web-revocation-discarded-drafts.md)
- [A second suspension during Retry stored a post twice](web-second-suspension-replaced-key.md)
- [A long thread omitted the replies that another tab had sent](web-second-tab-hid-replies.md)
- [An acknowledged post left the screen](web-sent-post-left-the-screen.md)
- [Show more stopped a thread's refresh](web-show-more-stopped-thread.md)
- [Signing in discarded an invitation](web-sign-in-discarded-the-invitation.md)
- [A sign-out without a terminal left the token valid](web-sign-out-left-token-valid.md)
- [Six tabs blocked every request](web-six-tabs-blocked-requests.md)
- [A large reply never finished on a slow link](web-slow-reply-timed-out.md)
- [Several tabs occupied all connections with sends to an unreachable cell](web-tabs-multiplied-attempts.md)
- [A long thread kept a deleted own reply](web-thread-kept-deleted-reply.md)
- [Unsent text outlived a sign-out and a deletion](web-unsent-text-after-sign-out.md)
