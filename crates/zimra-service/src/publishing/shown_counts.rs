//! Commits the counts of posts in a reader's cell before the reader sees them. See [`ShownCounts`].
//!
//! Notices commit the counts of cached posts in advance, so a load of cached posts waits for no commit.

use zimra_protocol::api::{Post, PostCounts};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, PostKey};
use zimra_social::Rules;
use zimra_social::engagement::{
    CountsUpdate, DatedCounts, ShowCounts, ShowLowerBounds, ShownCounts, is_update_new,
};
use zimra_social::publishing::Notice;

use super::fetch::fetch_posts;
use super::notices::{CommitNotice, commit_notice};
use crate::Service;

/// What a read must know of its cell's [`ShownCounts`] from before it reads any post.
#[derive(Clone, Copy)]
pub(super) struct CountsRead {
    cell: CellId,
    eviction_count: u32,
    is_unused: bool,
}

/// Reads may share a fetch only if this is equal, so that the fetch began after their cell's last eviction.
pub(super) type FetchScope = Option<(CellId, u32)>;

impl CountsRead {
    pub(super) fn new(cell: CellId, shown: &ShownCounts) -> Self {
        Self { cell, eviction_count: shown.get_eviction_count(), is_unused: shown.is_unused() }
    }

    pub(super) fn from_reader(service: &Service, reader: AccountKey) -> Result<Self, Error> {
        Ok(Self::new(reader.cell, &service.host.read_cell(reader.cell)?.shown_counts))
    }

    pub(super) fn get_fetch_scope(self) -> FetchScope {
        (self.eviction_count > 0).then_some((self.cell, self.eviction_count))
    }

    /// Commits the counts of `bodies`, and replaces those of which the cell has later ones. Each body
    /// must be from a fetch in this read's scope, or from a copy for which the cell's counts were known.
    pub(super) async fn commit_counts<'a>(
        self,
        service: &Service,
        bodies: impl IntoIterator<Item = &'a mut Encoded<Post>>,
    ) -> Result<(), Error> {
        let has_counts = |body: &Encoded<Post>| PostCounts::from_body(body.as_bytes()).is_some();
        let bodies =
            Vec::from_iter(bodies.into_iter().filter(|it| !self.is_unused || has_counts(it)));
        if bodies.is_empty() {
            return Ok(());
        }
        let mut incomplete_posts = Vec::new();
        let posts = bodies.iter().map(|body| {
            let post = body.decode().ok()?;
            let (counts, created_at_s) =
                (post.counts.unwrap_or_default(), get_creation_time_s(&post));
            let key = service.shared.cipher.decrypt_post(post.post_id)?;
            if post.counts.is_some_and(|it| it.version == 0) {
                incomplete_posts.push((key, created_at_s));
            }
            Some((key, DatedCounts { counts, created_at_s }))
        });
        let posts = posts.collect::<Option<_>>().ok_or(ErrorCode::Internal)?;
        for (post, created_at_s) in incomplete_posts {
            // A reader may have seen counts whose entry is evicted.
            let shown = &service.host.read_cell(self.cell)?.shown_counts;
            shown.find_counts(post, || created_at_s).ok_or_else(create_incomplete_error)?;
        }
        let call = ShowCounts { eviction_count: self.eviction_count, posts };
        let results = match service.call_cell(self.cell, call.clone()).await {
            Err(error)
                if ShowCounts::is_eviction_error(&error)
                    && service.has_rules(self.cell, Rules::V0_7) =>
            {
                Box::pin(commit_lower_bounds(service, self.cell, call.posts)).await?
            }
            result => result?,
        };
        for (body, counts) in bodies.into_iter().zip(results) {
            let own_counts = PostCounts::from_body(body.as_bytes()).map(|(_, it)| it);
            if own_counts != (counts.version > 0).then_some(counts) {
                *body = counts.replace_in_body(body.as_bytes()).ok_or(ErrorCode::Internal)?;
            }
        }
        Ok(())
    }
}

/// Commits the counts of `posts` after an eviction during their read. Each is first raised to its entry
/// in `cell`, or else to the result of a fetch that no other read shares.
async fn commit_lower_bounds(
    service: &Service,
    cell: CellId,
    mut posts: Vec<(PostKey, DatedCounts)>,
) -> Result<Vec<PostCounts>, Error> {
    let raise_counts = |read: &mut DatedCounts, counts| {
        read.counts = std::cmp::max_by_key(read.counts, counts, |it| it.version);
    };
    let mut evicted = Vec::new();
    {
        let shown = &service.host.read_cell(cell)?.shown_counts;
        for (post, read) in &mut posts {
            match shown.find_counts(*post, || read.created_at_s) {
                Some(counts) => raise_counts(read, counts),
                None => evicted.push((*post, read)),
            }
        }
    }
    let fetched = fetch_posts(service, Vec::from_iter(evicted.iter().map(|it| it.0))).await?;
    for ((_, read), post) in evicted.into_iter().zip(fetched) {
        if post.is_incomplete {
            return Err(create_incomplete_error());
        }
        let detail = "a post was deleted during the read";
        let body = post.body.ok_or_else(|| Error::new(ErrorCode::Unavailable, detail))?;
        raise_counts(
            read,
            PostCounts::from_body(body.as_bytes()).map(|it| it.1).unwrap_or_default(),
        );
    }
    service.call_cell(cell, ShowLowerBounds(posts)).await
}

fn create_incomplete_error() -> Error {
    Error::new(ErrorCode::Unavailable, "the archived counts of a post are unreachable")
}

pub(super) fn get_creation_time_s(post: &Post) -> u32 {
    u32::try_from(post.created_at.0 / 1_000_000).unwrap_or(u32::MAX)
}

/// Returns the outcome of `command`, and proposes it only if it changes the state of `cell`.
pub(super) async fn show_counts(
    service: &Service,
    cell: CellId,
    command: &ShowCounts,
) -> Result<Vec<PostCounts>, Error> {
    let committed: Option<_> = {
        let shown = &service.host.read_cell(cell)?.shown_counts;
        command.check_evictions(shown)?;
        let find_committed = |&(post, DatedCounts { counts, created_at_s }): &_| {
            shown.find_counts(post, || created_at_s).filter(|it| it.version >= counts.version)
        };
        command.posts.iter().map(find_committed).collect()
    };
    match committed {
        Some(counts) => Ok(counts),
        None => service.propose_command(cell, command.clone()).await,
    }
}

/// Marks those of `updates` whose posts are cached, so that the cell that commits them keeps them.
pub(crate) fn mark_cached_posts(
    service: &Service,
    author: AccountKey,
    updates: &mut [CountsUpdate],
) {
    let mut cache = service.publishing.cache.borrow_mut();
    for update in updates {
        let post = PostKey { author, sequence: update.sequence };
        update.created_at_s = update.created_at_s.or_else(|| cache.find_creation_time_s(post));
    }
}

/// Commits in `cell` the counts of the posts of `author` that a follow is about to deliver, because no
/// notice has updated its entries and copies of them. It fetches the archived counts of those that have one.
pub(super) async fn commit_backfill_counts(
    service: &Service,
    cell: CellId,
    author: AccountKey,
    mut updates: Vec<CountsUpdate>,
) -> Result<(), Error> {
    let read_state = || service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder);
    let to_key = |update: &CountsUpdate| PostKey { author, sequence: update.sequence };
    mark_cached_posts(service, author, &mut updates);
    let archived = {
        let state = read_state()?;
        Vec::from_iter(updates.iter_mut().filter(|it| {
            it.counts.version == 0
                && (it.created_at_s.is_some()
                    || state.shown_counts.has_entry(to_key(it))
                    || state
                        .uncached_counts
                        .find_counts(to_key(it))
                        .is_some_and(|it| it.version > 0))
        }))
    };
    let posts = fetch_posts(service, Vec::from_iter(archived.iter().map(|it| to_key(it)))).await?;
    for (update, post) in archived.into_iter().zip(posts) {
        if post.is_incomplete {
            return Err(create_incomplete_error());
        }
        let counts = post.body.and_then(|it| PostCounts::from_body(it.as_bytes()));
        update.counts = counts.map(|(_, it)| it).unwrap_or_default();
    }
    if read_state().map(|state| updates.iter().any(|it| is_update_new(&state, author, it)))? {
        commit_notice(service, cell, &CommitNotice(Notice::Counts(author, updates))).await?;
    }
    Ok(())
}

/// Updates the copies whose notices `cell` received on another satellite, which had not cached them.
/// If the cell has not kept all of those, it fetches the other copies again.
pub(super) fn update_earlier_copies(service: &Service, cell: CellId) {
    let Some(state) = service.host.peek_cell(cell) else { return };
    let mut cache = service.publishing.cache.borrow_mut();
    cache.coverage.start_lease(cell, state.uncached_counts.may_lack_changes());
    for (post, counts) in state.uncached_counts.list_counts() {
        cache.update_counts(post, counts);
    }
}
