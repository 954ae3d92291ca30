//! Lists an account's notifications. They hold only keys, so each read applies the current deletions,
//! removals, suspensions and blocks.

use futures::future::{try_join, try_join_all};
use zimra_protocol::api::{
    AccountSummary, Notification, NotificationKind, NotificationPage, Page, PageQuery, Response,
};
use zimra_protocol::{AccountKey, CursorKind, Error};
use zimra_social::engagement::{
    MarkNotificationsRead, Omission, RecordOmissions, StoredNotification, count_unread_records,
};
use zimra_social::publishing::ReplyLink;
use zimra_social::streams::{Record, ResultKind, StreamKey};
use zimra_social::{ConflictSource, Rules};

use super::lists::read_newest_records;
use super::recent_posts::{RecentPost, read_shown_posts};
use super::reply_removal::check_removal;
use crate::Service;
use crate::writes::{Caller, WriteId, WriteOperation};

pub(crate) async fn list_notifications(
    service: &Service,
    reader: AccountKey,
    query: PageQuery,
) -> Result<NotificationPage, Error> {
    let stream = StreamKey::Notifications(reader);
    let (last_sequence, read_sequence, mut unread_count) = {
        let state = service.host.read_cell(reader.cell)?;
        let read_sequence = state.engagement.get_read_sequence(reader.index);
        (
            state.streams.get_last_sequence(stream),
            read_sequence,
            count_unread_records(&state, reader),
        )
    };
    let Page { items: records, next_cursor } =
        read_newest_records(service, (stream, CursorKind::Notifications), query).await?;
    let is_unread = |sequence: u64| u64::from(sequence > read_sequence);
    unread_count -= records.iter().map(|it| is_unread(it.0)).sum::<u64>().min(unread_count);
    let items = read_visible_items(service, reader, &records).await?;
    unread_count += items.iter().map(|it| is_unread(it.sequence)).sum::<u64>();
    Ok(NotificationPage { items, next_cursor, last_sequence, read_sequence, unread_count })
}

/// A notification that no block hides.
struct Row<'a> {
    sequence: u64,
    record: &'a Record,
    stored: StoredNotification,
    /// Whether there is a block with the last of its several actors.
    is_blocked: bool,
    /// The stored reason to omit it.
    omission: Option<Omission>,
}

/// What a read has found out about a [`Row`].
enum Visibility {
    Shown(Box<Notification>),
    /// The cell of its post or actor did not answer.
    Unchecked(Box<Notification>),
    /// Its post's author or its only actor is suspended or deleted.
    Hidden,
    /// Its post is deleted, or is a removed reply.
    Deleted,
}

/// Returns the items of those `records` that `reader` may see now. Whatever counts notifications counts these.
async fn read_visible_items(
    service: &Service,
    reader: AccountKey,
    records: &[(u64, Record)],
) -> Result<Vec<Notification>, Error> {
    let mut command = RecordOmissions { index: reader.index, ..Default::default() };
    let (mut rows, rules) = (Vec::new(), service.host.read_cell(reader.cell)?.clock.get_rules());
    for &(sequence, ref record) in records {
        let Some(stored) = StoredNotification::from_record(record) else { continue };
        let state = service.host.read_cell(reader.cell)?;
        let is_blocked = state.publishing.is_blocked_between(reader.index, record.sender);
        let reply = stored.post.filter(|_| stored.kind == NotificationKind::Reply);
        let omission = (reply.map(Omission::RemovedReply).into_iter())
            .chain([Omission::HiddenAccount(sequence)])
            .find(|&it| state.omitted_notifications.contains_key(&(reader.index, it)));
        let row = Row { sequence, record, stored, is_blocked, omission };
        if matches!(omission, Some(Omission::RemovedReply(_))) {
            erase_row(&mut command, &row);
        } else if !is_blocked || stored.actor_count > 1 {
            rows.push(row);
        }
    }
    let actors = Vec::from_iter(rows.iter().map(|row| row.record.sender));
    let keys = Vec::from_iter(rows.iter().filter_map(|row| row.stored.post));
    let (summaries, posts) =
        try_join(service.read_summaries(reader, &actors), read_shown_posts(service, reader, &keys))
            .await?;
    let mut posts = posts.into_iter();
    let checks = rows.iter().zip(summaries).map(|(row, summary)| {
        check_row(service, row, summary, row.stored.post.and_then(|_| posts.next()))
    });
    let mut items = Vec::new();
    for (row, visibility) in rows.iter().zip(try_join_all(checks).await?) {
        match (visibility, row.omission) {
            (Visibility::Shown(item), omission)
            | (Visibility::Unchecked(item), omission @ None) => {
                command.removed.extend(omission);
                items.push(*item);
            }
            (Visibility::Unchecked(_) | Visibility::Hidden, Some(_)) => {}
            (Visibility::Hidden, None) => command.added.push(Omission::HiddenAccount(row.sequence)),
            (Visibility::Deleted, _) => erase_row(&mut command, row),
        }
    }
    if rules >= Rules::V0_7 && !command.is_empty() {
        service.propose_command(reader.cell, command).await?;
    }
    Ok(items)
}

fn erase_row(command: &mut RecordOmissions, row: &Row) {
    command.erased_sequences.push(row.sequence);
    command.removed.extend(row.omission);
}

/// `summary` is that of the row's last actor, unless its cell is unreachable.
async fn check_row(
    service: &Service,
    &Row { sequence, record, stored, is_blocked, .. }: &Row<'_>,
    summary: Option<AccountSummary>,
    post: Option<RecentPost>,
) -> Result<Visibility, Error> {
    let StoredNotification { kind, actor_count, post: key } = stored;
    let (cipher, &Record { sender, created_at, .. }) = (&service.shared.cipher, record);
    if actor_count == 1 && summary.as_ref().is_some_and(|it| it.handle.is_empty()) {
        return Ok(Visibility::Hidden);
    }
    let is_unchecked =
        actor_count == 1 && summary.is_none() || matches!(post, Some(RecentPost::Unreachable));
    let post = match post {
        Some(RecentPost::Found(body)) => body.decode().ok(),
        Some(RecentPost::Deleted) => return Ok(Visibility::Deleted),
        Some(RecentPost::Hidden) => return Ok(Visibility::Hidden),
        Some(RecentPost::Unreachable) | None => None,
    };
    // A removal from before `Rules::V0_7` has stored no omission.
    if kind == NotificationKind::Reply
        && let Some((reply, parent_id)) = key.zip(post.as_ref().and_then(|it| it.reply_to))
        && let Some(parent) = cipher.decrypt_post(parent_id)
        && check_removal(service, ReplyLink { parent, reply, created_at }).await? == Some(true)
    {
        return Ok(Visibility::Deleted);
    }
    let actor = summary.filter(|_| !is_blocked).unwrap_or_else(|| AccountSummary {
        account_id: cipher.encrypt_account(sender),
        handle: String::new(),
        display_name: String::new(),
    });
    let post_id = key.map(|it| cipher.encrypt_post(it));
    let item = Notification { sequence, kind, actor, actor_count, post_id, post, created_at };
    Ok(if is_unchecked {
        Visibility::Unchecked(item.into())
    } else {
        Visibility::Shown(item.into())
    })
}

pub(super) struct NotificationRead(u64);

impl<'a> WriteOperation<'a> for NotificationRead {
    type Input = u64;
    type Identity = WriteId;

    fn prepare_write(caller: Caller<'a>, sequence: u64) -> Result<(Self, WriteId), Error> {
        let id = WriteId::new(caller, ResultKind::Refusals, |key| (key, "notifications", sequence));
        Ok((Self(sequence), id))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let command = MarkNotificationsRead { index: caller.account.index, sequence: self.0 };
        let Caller { service, account, .. } = caller;
        let key_id = WriteId::new(caller, ResultKind::Changes, |key| (key, "notifications"));
        let queries = [id, key_id].map(|it| it.to_query(service));
        service
            .propose_exclusive(account.cell, queries, ConflictSource::KeyRecord, command)
            .await?;
        Ok(Response::Done)
    }
}
