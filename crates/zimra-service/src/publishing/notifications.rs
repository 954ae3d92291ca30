//! Lists an account's notifications. They hold only keys, so each read applies the current deletions,
//! suspensions and blocks.

use futures::future::try_join;
use zimra_protocol::api::{
    AccountSummary, Notification, NotificationPage, Page, PageQuery, Response,
};
use zimra_protocol::{AccountKey, CursorKind, Error};
use zimra_social::ConflictSource;
use zimra_social::engagement::{MarkNotificationsRead, StoredNotification, count_unread_records};
use zimra_social::streams::{ResultKind, StreamKey};

use super::lists::read_newest_records;
use super::recent_posts::{RecentPost, read_shown_posts};
use crate::Service;
use crate::writes::{Caller, WriteId, WriteOperation};

pub(super) async fn list_notifications(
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
    let rows = {
        let publishing = &service.host.read_cell(reader.cell)?.publishing;
        Vec::from_iter(records.iter().filter_map(|(sequence, record)| {
            let stored = StoredNotification::from_record(record)?;
            let is_blocked = publishing.is_blocked_between(reader.index, record.sender);
            (!is_blocked || stored.actor_count > 1)
                .then_some((*sequence, record, stored, is_blocked))
        }))
    };
    let actors = Vec::from_iter(rows.iter().map(|row| row.1.sender));
    let keys = Vec::from_iter(rows.iter().filter_map(|row| row.2.post));
    let (summaries, posts) =
        try_join(service.read_summaries(reader, &actors), read_shown_posts(service, reader, &keys))
            .await?;
    let (mut items, mut posts, cipher) = (Vec::new(), posts.into_iter(), &service.shared.cipher);
    for ((sequence, record, stored, is_blocked), summary) in rows.into_iter().zip(summaries) {
        let StoredNotification { kind, actor_count, post: key } = stored;
        let post = match key.and_then(|_| posts.next()) {
            Some(RecentPost::Found(body)) => body.decode().ok(),
            Some(RecentPost::Missing) => continue,
            Some(RecentPost::Unreachable) | None => None,
        };
        if actor_count == 1 && summary.as_ref().is_some_and(|it| it.handle.is_empty()) {
            continue;
        }
        let actor = summary.filter(|_| !is_blocked).unwrap_or_else(|| AccountSummary {
            account_id: cipher.encrypt_account(record.sender),
            handle: String::new(),
            display_name: String::new(),
        });
        let (post_id, created_at) = (key.map(|it| cipher.encrypt_post(it)), record.created_at);
        items.push(Notification { sequence, kind, actor, actor_count, post_id, post, created_at });
        unread_count += is_unread(sequence);
    }
    Ok(NotificationPage { items, next_cursor, last_sequence, read_sequence, unread_count })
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
