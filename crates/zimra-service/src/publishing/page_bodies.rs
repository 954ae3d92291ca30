//! [`PageBodies`]: the cached posts of one feed page, which any thread can copy into a response.
//!
//! Reading the bodies is most of a page's cache misses. A worker only locates them, so that a busy
//! cell's terminal threads do the rest, each just before it encrypts the page.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use zimra_protocol::api::{FeedPage, Post, Response};
use zimra_protocol::codec::{self, Encoded};
use zimra_social::prefetch_value;

/// The segments of a post cache that take no further body, oldest first.
pub(super) type SealedSegments = Arc<VecDeque<Bytes>>;

#[derive(Clone, Copy)]
pub(super) struct Span {
    /// An index after the sealed segments means the open one.
    pub(super) segment_index: u32,
    pub(super) offset_bytes: u32,
    pub(super) length_bytes: u16,
}

impl Span {
    pub(super) fn get_body<'a>(self, sealed: &'a VecDeque<Bytes>, open: &'a [u8]) -> &'a [u8] {
        let segment = sealed.get(self.segment_index as usize).map_or(open, |it| it);
        &segment[self.offset_bytes as usize..][..self.length_bytes.into()]
    }
}

pub(super) struct PageBodies {
    spans: Vec<Span>,
    sealed: Option<SealedSegments>,
    /// The bodies from the open segment, which only its worker may read.
    copied_bytes: Vec<u8>,
}

impl PageBodies {
    pub(super) fn new(mut spans: Vec<Span>, sealed: &SealedSegments, open: &[u8]) -> Self {
        let is_open = |span: &Span| span.segment_index as usize >= sealed.len();
        let mut copied_bytes =
            Vec::with_capacity(sum_lengths(spans.iter().filter(|it| is_open(it))));
        for span in spans.iter_mut().filter(|it| is_open(it)) {
            let body = span.get_body(sealed, open);
            span.offset_bytes = copied_bytes.len() as u32;
            copied_bytes.extend_from_slice(body);
        }
        Self { sealed: (!spans.iter().all(is_open)).then(|| sealed.clone()), spans, copied_bytes }
    }

    pub(super) fn encode_posts(&self) -> Encoded<Vec<Post>> {
        Encoded::from_items(self.list_bodies())
    }

    fn list_bodies(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        static NO_SEGMENTS: VecDeque<Bytes> = VecDeque::new();
        let sealed = self.sealed.as_deref().unwrap_or(&NO_SEGMENTS);
        self.spans.iter().map(|span| span.get_body(sealed, &self.copied_bytes))
    }
}

fn sum_lengths<'a>(spans: impl Iterator<Item = &'a Span>) -> usize {
    spans.map(|span| usize::from(span.length_bytes)).sum()
}

/// The answer to a feed load, whose posts are still in the cache. It keeps their segments in memory.
pub struct CachedPage(pub(super) FeedPage<PageBodies>);

impl CachedPage {
    /// Starts loading the posts into the processor's cache.
    pub fn prefetch_posts(&self) {
        self.0.items.list_bodies().for_each(|body| _ = prefetch_value(body));
    }

    /// Copies the posts into a response.
    pub fn into_response(self) -> Response {
        let FeedPage { items, next_cursor, since_cursor, has_more, removed_post_ids } = self.0;
        let items = items.encode_posts();
        Response::Feed(FeedPage { items, next_cursor, since_cursor, has_more, removed_post_ids })
    }

    /// Returns the size of the response without its cursors.
    pub(crate) fn estimate_size(&self) -> usize {
        sum_lengths(self.0.items.spans.iter()) + codec::measure_size(&self.0.removed_post_ids)
    }
}
