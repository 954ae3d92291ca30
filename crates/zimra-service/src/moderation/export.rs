//! The export of an account's data, for the account itself or for an operator.
//!
//! Each page is an ordinary read by the account, on the holder of its cell, so an export holds no state.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{
    AccountSummary, ExportCursor, ExportPage, ExportedAccount, ExportedPost, MessageRange,
    PageQuery, Response,
};
use zimra_protocol::limits::EXPORT_PAGE_ITEMS;
use zimra_protocol::{AccountKey, CellId, ConversationId, Error, ErrorCode, PostKey, SessionKey};
use zimra_social::accounts::create_not_found_error;
use zimra_social::publishing::{PostContent, build_post_finder};
use zimra_social::streams::StreamKey;

use super::export_cursors::{create_cursor_error, decrypt_cursor, encrypt_cursor};
use crate::{Service, accounts, messaging, publishing};

/// Asks for what the account with this index has stored about itself, unless it is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAccount(pub(super) u32);

/// Asks for a page of the account with this index, for an operator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportAccount(pub(super) u32, pub(super) Option<ExportCursor>);

pub(super) async fn export_account(
    service: &Service,
    cell: CellId,
    &ExportAccount(index, cursor): &ExportAccount,
) -> Result<Box<ExportPage>, Error> {
    export_page(service, AccountKey { cell, index }, None, cursor).await
}

/// An operator has no `session_number`.
pub(crate) async fn export_page(
    service: &Service,
    account: AccountKey,
    session_number: Option<u32>,
    cursor: Option<ExportCursor>,
) -> Result<Box<ExportPage>, Error> {
    let mut page = Box::<ExportPage>::default();
    let build_query = |cursor| PageQuery { cursor, limit: EXPORT_PAGE_ITEMS };
    let next_cursor = match cursor.map(|it| decrypt_cursor(service, account, it)).transpose()? {
        None => {
            let stored = read_account(service, account, session_number)?;
            page.account = Some(*stored.ok_or_else(create_not_found_error)?);
            Some(ExportCursor::Following(None))
        }
        Some(ExportCursor::Following(cursor)) => {
            let list = publishing::list_following(service, account, build_query(cursor)).await?;
            page.following = list.items;
            Some(
                list.next_cursor
                    .map_or(ExportCursor::Blocks(None), |it| ExportCursor::Following(Some(it))),
            )
        }
        Some(ExportCursor::Blocks(cursor)) => {
            let list = publishing::list_blocks(service, account, build_query(cursor)).await?;
            page.blocks = list.items;
            page.blocks.iter_mut().for_each(|it| it.display_name.clone_from(&it.handle));
            Some(
                list.next_cursor
                    .map_or(ExportCursor::Likes(None), |it| ExportCursor::Blocks(Some(it))),
            )
        }
        Some(ExportCursor::Likes(cursor)) => {
            let list = publishing::list_likes(service, account, build_query(cursor)).await?;
            page.likes = list.items;
            Some(
                list.next_cursor
                    .map_or(ExportCursor::Posts(u32::MAX), |it| ExportCursor::Likes(Some(it))),
            )
        }
        Some(ExportCursor::Posts(last)) => {
            match read_posts(service, account, last, &mut page.posts).await? {
                0 => find_next_conversation(service, account, None)?,
                next => Some(ExportCursor::Posts(next)),
            }
        }
        Some(ExportCursor::Messages(id, after)) => {
            match read_messages(service, account, id, after, &mut page).await {
                Ok(Some(last)) => Some(ExportCursor::Messages(id, last)),
                Err(error) if error.code != ErrorCode::NotFound => return Err(error),
                // A forced recovery can lose a listed conversation.
                _ => find_next_conversation(service, account, Some(id))?,
            }
        }
    };
    page.next_cursor = next_cursor.map(|it| encrypt_cursor(service, account, it));
    Ok(page)
}

pub(super) fn read_account(
    service: &Service,
    key @ AccountKey { cell, index }: AccountKey,
    session_number: Option<u32>,
) -> Result<Option<Box<ExportedAccount>>, Error> {
    let (state, cipher) = (service.host.read_cell(cell)?, &service.shared.cipher);
    let caller = SessionKey { account: key, number: session_number.unwrap_or(u32::MAX) };
    let Ok(account) = state.accounts.require_account(index) else { return Ok(None) };
    let (handle, display_name) = (account.handle.to_string(), account.get_display_name().into());
    Ok(Some(Box::new(ExportedAccount {
        names: AccountSummary { account_id: cipher.encrypt_account(key), handle, display_name },
        bio: account.bio.to_string(),
        created_at: account.created_at,
        avatar: state.media.find_avatar(index).map(|it| cipher.encrypt_media(it)),
        settings: accounts::build_settings(&state, index),
        sessions: accounts::list_sessions(service, caller)?,
    })))
}

/// Adds the newest posts up to `last` to `posts`, and returns the number of the one before them, or 0.
async fn read_posts(
    service: &Service,
    author: AccountKey,
    last: u32,
    posts: &mut Vec<ExportedPost>,
) -> Result<u32, Error> {
    let find_post = build_post_finder(&*service.host.read_cell(author.cell)?, author);
    let (last, cipher) = (find_post(last), &service.shared.cipher);
    let previous = last.saturating_sub(EXPORT_PAGE_ITEMS);
    let sequences = u64::from(previous) + 1..=last.into();
    for (sequence, record) in
        service.read_records(StreamKey::Posts(author), sequences).await?.iter().rev()
    {
        posts.extend(
            PostContent::from_record(record).map(|content| ExportedPost {
                post_id: cipher.encrypt_post(PostKey { author, sequence: *sequence as u32 }),
                text: content.text.into(),
                reply_to: content.reply_to.map(|it| cipher.encrypt_post(it)),
                repost_of: content.get_original().map(|it| cipher.encrypt_post(it)),
                created_at: record.created_at,
                attachments: content
                    .list_attachments()
                    .iter()
                    .map(|it| service.encrypt_attachment(it))
                    .collect(),
            }),
        );
    }
    Ok(find_post(previous))
}

/// Conversations are in the order of their ids. That of their keys would reveal home cells.
fn find_next_conversation(
    service: &Service,
    account: AccountKey,
    previous: Option<ConversationId>,
) -> Result<Option<ExportCursor>, Error> {
    // A replica that is slightly behind spares the restart of a page whose reads have ended.
    let state = service.host.peek_cell(account.cell).ok_or(ErrorCode::NotHolder)?;
    let ids = state
        .messaging
        .inboxes
        .list_conversations(account)
        .map(|it| service.shared.cipher.encrypt_conversation(it));
    Ok(ids.filter(|&id| Some(id) > previous).min().map(|id| ExportCursor::Messages(id, 0)))
}

/// Adds the own records among those after `after` to `page`. Returns the last that it read, if more follow.
async fn read_messages(
    service: &Service,
    account: AccountKey,
    id: ConversationId,
    after: u64,
    page: &mut ExportPage,
) -> Result<Option<u64>, Error> {
    let conversation = service
        .shared
        .cipher
        .decrypt_conversation(id)
        .ok_or_else(|| create_cursor_error(service))?;
    if after == 0
        && let Response::Conversation(it) =
            messaging::describe_conversation(service, account, conversation).await?
    {
        page.conversation = Some(zimra_protocol::api::Conversation { last_message: None, ..*it });
    }
    let (range, account_id) =
        (MessageRange::After(after), service.shared.cipher.encrypt_account(account));
    let (mut messages, has_more) =
        messaging::read_messages(service, account, conversation, range, EXPORT_PAGE_ITEMS).await?;
    let last = messages.last().filter(|_| has_more).map(|it| it.sequence);
    messages.retain(|it| it.sender_id == account_id);
    for details in messages.iter_mut().filter_map(|it| it.details.as_mut()) {
        details.reactions.clear();
    }
    page.messages = messages;
    Ok(last)
}
