//! Lists an account's notifications. They hold only keys, so each read applies the current deletions,
//! removals, suspensions and blocks.

use futures::future::{try_join, try_join_all};
use zimra_protocol::api::{
    AccountSummary, Notification, NotificationKind, NotificationPage, Page, PageQuery, Response,
};
use zimra_protocol::{AccountKey, CellId, CursorKind, Error, ErrorCode};
use zimra_social::engagement::{
    MarkNotificationsRead, Omissions, RecordOmissions, StoredNotification, count_unread_records,
};
use zimra_social::publishing::ReplyLink;
use zimra_social::streams::{Record, ResultKind, StreamKey};
use zimra_social::{ConflictSource, Rules};

use super::lists::read_newest_records;
use super::recent_posts::{RecentPost, read_shown_posts};
use super::reply_removal::check_removal;
use crate::Service;
use crate::writes::{Caller, WriteId, WriteOperation};

/// What a read does with an item that it cannot check, and that an earlier read may have omitted.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum UncheckedItems {
    /// For a page, whose reader would never see the item after it has marked the page as read.
    Fail,
    /// For a push, which another cell's outage must not delay.
    Omit,
}

pub(crate) async fn list_notifications(
    service: &Service,
    reader: AccountKey,
    query: PageQuery,
    unchecked_items: UncheckedItems,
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
    let items = read_visible_items(service, reader, &records, unchecked_items).await?;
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
}

/// What a read has found out about a [`Row`]. Each cell is that of the post or actor that decides.
enum Visibility {
    /// With the cells that did not answer.
    Shown(Box<Notification>, [Option<CellId>; 2]),
    Omitted(CellId),
}

/// Returns the items of those `records` that `reader` may see now. Whatever counts notifications counts these.
async fn read_visible_items(
    service: &Service,
    reader: AccountKey,
    records: &[(u64, Record)],
    unchecked_items: UncheckedItems,
) -> Result<Vec<Notification>, Error> {
    let (rows, earlier, rules) = {
        let state = service.host.read_cell(reader.cell)?;
        let rows = records.iter().filter_map(|&(sequence, ref record)| {
            let stored = StoredNotification::from_record(record)?;
            let is_blocked = state.publishing.is_blocked_between(reader.index, record.sender);
            let row = Row { sequence, record, stored, is_blocked };
            (!is_blocked || stored.actor_count > 1).then_some(row)
        });
        let earlier = state.omitted_notifications.get(&reader.index).copied().unwrap_or_default();
        (Vec::from_iter(rows), earlier, state.clock.get_rules())
    };
    let actors = Vec::from_iter(rows.iter().map(|row| row.record.sender));
    let keys = Vec::from_iter(rows.iter().filter_map(|row| row.stored.post));
    let (summaries, posts) =
        try_join(service.read_summaries(reader, &actors), read_shown_posts(service, reader, &keys))
            .await?;
    let mut posts = posts.into_iter();
    let checks = rows.iter().zip(summaries).map(|(row, summary)| {
        check_row(service, row, summary, row.stored.post.and_then(|_| posts.next()))
    });
    let (mut items, mut omissions) = (Vec::new(), Omissions::default());
    for (row, visibility) in rows.iter().zip(try_join_all(checks).await?) {
        let to_omissions = |cell| Omissions::from_item(row.sequence, cell);
        match visibility {
            Visibility::Shown(_, cells)
                if cells.into_iter().flatten().any(|cell| earlier.covers(to_omissions(cell))) =>
            {
                if unchecked_items == UncheckedItems::Fail {
                    let detail =
                        "the cell or archive of a notification's post or actor is unreachable";
                    return Err(Error::new(ErrorCode::Unavailable, detail));
                }
            }
            Visibility::Shown(item, _) => items.push(*item),
            Visibility::Omitted(cell) => omissions.merge(to_omissions(cell)),
        }
    }
    if rules >= Rules::V0_7 && !earlier.covers(omissions) {
        service.propose_command(reader.cell, RecordOmissions(reader.index, omissions)).await?;
    }
    Ok(items)
}

/// `summary` is that of the row's last actor, unless its cell is unreachable.
async fn check_row(
    service: &Service,
    &Row { sequence, record, stored, is_blocked }: &Row<'_>,
    summary: Option<AccountSummary>,
    post: Option<RecentPost>,
) -> Result<Visibility, Error> {
    let StoredNotification { kind, actor_count, post: key } = stored;
    let (cipher, &Record { sender, created_at, .. }) = (&service.shared.cipher, record);
    if actor_count == 1 && summary.as_ref().is_some_and(|it| it.handle.is_empty()) {
        return Ok(Visibility::Omitted(sender.cell));
    }
    let mut is_actor_unchecked = actor_count == 1 && summary.is_none();
    let (post, unchecked_cell) = match key.zip(post) {
        Some((_, RecentPost::Found(body))) => (body.decode().ok(), None),
        Some((key, RecentPost::Deleted | RecentPost::Hidden)) => {
            return Ok(Visibility::Omitted(key.author.cell));
        }
        Some((key, RecentPost::Unreachable)) => (None, Some(key.author.cell)),
        None => (None, None),
    };
    if kind == NotificationKind::Reply
        && let Some((reply, parent_id)) = key.zip(post.as_ref().and_then(|it| it.reply_to))
        && let Some(parent) = cipher.decrypt_post(parent_id)
    {
        match check_removal(service, ReplyLink { parent, reply, created_at }).await? {
            Some(true) => return Ok(Visibility::Omitted(sender.cell)),
            Some(false) => {}
            None => is_actor_unchecked = true,
        }
    }
    let actor = summary.filter(|_| !is_blocked).unwrap_or_else(|| AccountSummary {
        account_id: cipher.encrypt_account(sender),
        handle: String::new(),
        display_name: String::new(),
    });
    let post_id = key.map(|it| cipher.encrypt_post(it));
    let item = Notification { sequence, kind, actor, actor_count, post_id, post, created_at };
    Ok(Visibility::Shown(item.into(), [unchecked_cell, is_actor_unchecked.then_some(sender.cell)]))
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
