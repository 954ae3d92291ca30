//! Follows and blocks.

use std::cmp::Reverse;
use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{AccountSummary, Page, PageQuery, Response};
use zimra_protocol::hash::AddedField;
use zimra_protocol::{AccountId, AccountKey, CursorKind, Error};
use zimra_social::engagement::CountsUpdate;
use zimra_social::outbox;
use zimra_social::publishing::{
    AuthorHead, BACKFILL_POST_COUNT, FollowWithBackfill, SetBlocked, SetFollowing, Topic,
    build_notice,
};

use super::activity_limits::admit_activity;
use super::notices::CommitNotice;
use super::shown_counts::commit_backfill_counts;
use super::{counts, feed, lists, notices};
use crate::Service;
use crate::validation::{check_limit, create_field_error, decrypt_cursor};
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

/// How long a follow or unfollow waits for the author's follower count, which is allowed to lag.
const FOLLOWER_COUNT_TIMEOUT: Duration = Duration::from_millis(400);

/// Returns the head of an account of the called cell, or `NotFound`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadHead(pub(super) AccountKey);

/// Like [`ReadHead`], with what the cell of `follower` may lack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareFollow {
    author: AccountKey,
    follower: AccountKey,
}

/// The result of [`PrepareFollow`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreparedFollow {
    head: AuthorHead,
    /// The author's block or unblock of the follower, if it may be undelivered.
    notice: Option<Box<CommitNotice>>,
    /// The follower's cache can have copies of the author's posts that no notice has updated.
    counts: Vec<CountsUpdate>,
}

pub(super) fn prepare_follow(
    service: &Service,
    &PrepareFollow { author, follower }: &PrepareFollow,
) -> Result<PreparedFollow, Error> {
    let state = service.host.read_cell(author.cell)?;
    let topic = Topic::Block { blocker_index: author.index, target: follower };
    let is_pending = !state.outbox.is_delivered(outbox::Topic::Publishing(topic), follower.cell);
    let notice = is_pending.then(|| Box::new(CommitNotice(build_notice(&state, topic, 0).0)));
    let counts = counts::list_backfill_counts(&state, author);
    Ok(PreparedFollow { head: lists::read_head(service, author)?, notice, counts })
}

/// Returns the other account of a relation. Only a removal, which has no effect, may name the caller.
fn resolve_target(
    caller: Caller<'_>,
    account_id: AccountId,
    is_added: bool,
) -> Result<AccountKey, Error> {
    let target = caller.service.decrypt_account(account_id)?;
    if target == caller.account && is_added {
        return Err(create_field_error("account_id", "an account cannot follow or block itself"));
    }
    Ok(target)
}

pub(super) struct FollowChange {
    author: AccountKey,
    is_following: bool,
    backfill_count: Option<u32>,
}

impl<'a> WriteOperation<'a> for FollowChange {
    type Input = (AccountId, bool, Option<u32>);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (id, is_following, backfill_count): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        if let Some(count) = backfill_count.filter(|&count| count > BACKFILL_POST_COUNT) {
            let detail =
                format!("backfill_count must be 0 to {BACKFILL_POST_COUNT}, but is {count}");
            return Err(create_field_error("backfill_count", detail));
        }
        let content = (is_following, AddedField("backfill_count", backfill_count));
        let author = resolve_target(caller, id, is_following)?;
        let id = WriteId::in_scope(caller, KeyScope::Account, &("follow", author), &content);
        Ok((Self { author, is_following, backfill_count }, id))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Caller { service, account: follower, .. } = caller;
        let Self { author, is_following, backfill_count } = self;
        if author == follower {
            return Ok(Response::Done);
        }
        let pending_follow = service.publishing.pending_follows.begin_follow((follower, author));
        let head = if is_following {
            admit_activity(service, follower, author.cell)?;
            let PreparedFollow { head, notice, counts } =
                service.call_cell(author.cell, PrepareFollow { author, follower }).await?;
            commit_backfill_counts(service, follower.cell, author, counts).await?;
            if let Some(notice) = notice {
                // If it arrived after the follow, the notice of an earlier block would end that.
                notices::commit_notice(service, follower.cell, &notice).await?;
            }
            Some(head)
        } else {
            None
        };
        let (fingerprint, now) = (id.get_fingerprint(), service.host.get_time().wall);
        let command =
            SetFollowing { follower_index: follower.index, author, head, fingerprint, now };
        let command = FollowWithBackfill(command, backfill_count.unwrap_or(BACKFILL_POST_COUNT));
        service.propose_write(&id, command).await?;
        drop(pending_follow);
        let (indexes, now) = (std::iter::once(follower.index), service.host.get_time().monotonic);
        if service.publishing.readers.borrow().is_any_active(follower.cell, indexes, now) {
            feed::prefetch_first_page(service, follower);
        }
        // The outbox delivers the count if this attempt fails.
        let delivery =
            notices::deliver_topic(service, follower.cell, Topic::FollowerCount { author });
        select(pin!(delivery), service.sleep_for(FOLLOWER_COUNT_TIMEOUT)).await;
        Ok(Response::Done)
    }
}

pub(super) struct BlockChange {
    target: AccountKey,
    is_blocked: bool,
}

impl<'a> WriteOperation<'a> for BlockChange {
    type Input = (AccountId, bool);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (id, is_blocked): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let target = resolve_target(caller, id, is_blocked)?;
        let id = WriteId::in_scope(caller, KeyScope::Account, &("block", target), &is_blocked);
        Ok((Self { target, is_blocked }, id))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let (Caller { service, account: blocker, .. }, Self { target, is_blocked }) =
            (caller, self);
        if target == blocker {
            return Ok(Response::Done);
        }
        let (blocker_index, fingerprint, now) =
            (blocker.index, id.get_fingerprint(), service.host.get_time().wall);
        service
            .propose_write(&id, SetBlocked { blocker_index, target, is_blocked, fingerprint, now })
            .await?;
        // The target's cell enforces the block too, so it commits before the acknowledgement.
        notices::deliver_topic(service, blocker.cell, Topic::Block { blocker_index, target })
            .await?;
        Ok(Response::Done)
    }
}

/// Lists in slot order. An order by account key would reveal which accounts share a home cell.
pub(crate) async fn list_following(
    service: &Service,
    reader: AccountKey,
    query: PageQuery,
) -> Result<Page<AccountSummary>, Error> {
    let kind = CursorKind::Following;
    let limit = check_limit(query.limit)?;
    let start = query
        .cursor
        .map_or(Ok(0), |cursor| decrypt_cursor(service, kind, reader, cursor, "cursor"))?;
    let rows = (service.host.read_cell(reader.cell)?.publishing.feeds.get_feed(reader.index))
        .list_active_sources()
        .map(|(slot, source)| (u64::from(slot), source.author))
        .filter(|&(slot, author)| slot >= start && author != reader)
        .take(limit + 1)
        .collect();
    build_account_page(service, kind, reader, rows, limit).await
}

/// Lists the latest block first.
pub(crate) async fn list_blocks(
    service: &Service,
    reader: AccountKey,
    query: PageQuery,
) -> Result<Page<AccountSummary>, Error> {
    let kind = CursorKind::Blocks;
    let limit = check_limit(query.limit)?;
    let start = (query.cursor)
        .map_or(Ok(u64::MAX), |cursor| decrypt_cursor(service, kind, reader, cursor, "cursor"))?;
    let mut rows: Vec<_> = (service.host.read_cell(reader.cell)?.publishing.blocks)
        .list_blocked(reader.index)
        .filter(|&(version, _)| version <= start)
        .collect();
    rows.sort_unstable_by_key(|&(version, _)| Reverse(version));
    build_account_page(service, kind, reader, rows, limit).await
}

/// Returns the first `limit` of `rows`, which pair a cursor position with an account.
async fn build_account_page(
    service: &Service,
    kind: CursorKind,
    reader: AccountKey,
    rows: Vec<(u64, AccountKey)>,
    limit: usize,
) -> Result<Page<AccountSummary>, Error> {
    let accounts: Vec<_> = rows.iter().take(limit).map(|&(_, account)| account).collect();
    let next_cursor = (rows.get(limit))
        .map(|&(position, _)| service.shared.cipher.encrypt_cursor(kind, reader, position));
    Ok(Page { items: service.get_summaries(reader, &accounts).await?, next_cursor })
}
