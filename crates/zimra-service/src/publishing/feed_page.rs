//! Selects the references of a feed page by its cursor, and encodes the page's own cursors.

use zimra_protocol::api::{self, SyncPosition};
use zimra_protocol::{AccountKey, Cursor, CursorKind, Error, ErrorCode, PostId};
use zimra_social::CellState;
use zimra_social::publishing::{FeedPage, FeedRange};

use crate::Service;
use crate::page_position::{BOUNDARY_BITS, PagePosition};
use crate::validation::{check_limit, decrypt_cursor};

/// Marks a `since_cursor` whose upper bits are a removal count, and not part of a [`PagePosition`].
const DIGEST_MARKER: u64 = 1 << 63;

/// What a response has besides its posts' bodies.
#[derive(Default)]
pub(super) struct SelectedPage {
    pub(super) entries: FeedPage,
    /// The cursor of the next page, if that is among the evicted posts.
    pub(super) evicted_cursor: Option<Cursor>,
    /// It is 0 for an older page: the app may hold an earlier one, with posts that were removed since.
    removal_count: u32,
    removed_post_ids: Vec<PostId>,
}

impl SelectedPage {
    /// Returns an older page without entries, whose `since_cursor` is at `newer_boundary`.
    pub(super) fn from_boundary(newer_boundary: u64) -> Self {
        Self { entries: FeedPage { newer_boundary, ..FeedPage::default() }, ..Self::default() }
    }
}

#[inline]
pub(super) fn select_page(
    service: &Service,
    state: &CellState,
    reader: AccountKey,
    position: SyncPosition,
    limit: u32,
) -> Result<SelectedPage, Error> {
    let feed = state.publishing.feeds.get_feed(reader.index);
    let history = state.follow_histories.get_history(reader.index);
    let field = if matches!(position, SyncPosition::Since(_)) { "since" } else { "cursor" };
    let decrypt = |cursor| decrypt_cursor(service, CursorKind::Feed, reader, cursor, field);
    let create_expired_error = || Error::from(ErrorCode::CursorExpired).with_field(field);
    let (mut removal_count, mut first_page_boundary) = (feed.count_removals(history), 0);
    let mut removed_post_ids = Vec::new();
    let range = match position {
        SyncPosition::Newest => FeedRange::Newest,
        SyncPosition::Before(cursor) => {
            let bits = decrypt(cursor)?;
            let PagePosition { boundary, since } = PagePosition::from_bits(bits);
            (removal_count, first_page_boundary) =
                (0, if bits < DIGEST_MARKER { since } else { 0 });
            FeedRange::Before(boundary)
        }
        SyncPosition::Since(cursor) => {
            let bits = decrypt(cursor)?;
            let boundary = PagePosition::from_bits(bits).boundary;
            let cipher = &service.shared.cipher;
            let has_removals = bits != encode_since(boundary, removal_count);
            // A follow that replaces entries adds some, unless their posts are deleted.
            if has_removals || boundary < feed.get_newest_boundary() {
                let posts =
                    history.list_replaced_posts(boundary).ok_or_else(create_expired_error)?;
                removed_post_ids.extend(posts.map(|it| cipher.encrypt_post(it)));
            }
            if has_removals {
                removed_post_ids
                    .extend(feed.list_removed_posts().map(|it| cipher.encrypt_post(it)));
            }
            FeedRange::Since(boundary)
        }
    };
    let mut entries =
        feed.select_page(range, check_limit(limit)?).ok_or_else(create_expired_error)?;
    entries.newer_boundary = entries.newer_boundary.max(first_page_boundary);
    Ok(SelectedPage { entries, evicted_cursor: None, removal_count, removed_post_ids })
}

#[inline]
pub(super) fn build_page<Items>(
    service: &Service,
    reader: AccountKey,
    page: SelectedPage,
    items: Items,
) -> api::FeedPage<Items> {
    let SelectedPage { entries, evicted_cursor, removal_count, removed_post_ids } = page;
    let encrypt = |bits| service.shared.cipher.encrypt_cursor(CursorKind::Feed, reader, bits);
    let since = entries.newer_boundary;
    let next_bits =
        entries.older_boundary.map(|boundary| PagePosition { boundary, since }.to_bits());
    api::FeedPage {
        items,
        next_cursor: next_bits.map(encrypt).or(evicted_cursor),
        since_cursor: encrypt(encode_since(since, removal_count)),
        has_more: entries.has_more || evicted_cursor.is_some(),
        removed_post_ids,
    }
}

/// Keeps the lowest 29 bits of `removal_count`.
fn encode_since(boundary: u64, removal_count: u32) -> u64 {
    match removal_count {
        0 => boundary,
        _ => DIGEST_MARKER | u64::from(removal_count) << BOUNDARY_BITS | boundary,
    }
}
