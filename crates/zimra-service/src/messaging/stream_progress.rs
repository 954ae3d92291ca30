//! [`StreamProgress`]: which events of a stream count as received by its device, and so need no push.
//!
//! An event counts once its stream polls for later ones, because the reply to a poll may have no
//! receiver. That is provisional: when the stream ends, whatever its reader may lack gets a push after all.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use zimra_protocol::{Cursor, CursorKind, SessionKey};

use super::event_batch::{EventBatch, Subscription};
use super::stream_position::StreamPosition;
use crate::validation::decrypt_cursor;
use crate::{Service, push};

type SessionPositions = (SessionKey, Range<u64>);

/// The inbox positions that an authenticated stream has passed. Clones share it.
#[derive(Clone, Default)]
pub struct StreamProgress(Rc<Cell<Option<SessionPositions>>>);

impl StreamProgress {
    /// Records that the stream of `session` has sent its events from `start` to `end`.
    pub(super) fn record_batch(&self, session: SessionKey, start: Option<u64>, end: u64) {
        let [start, end] = [start.unwrap_or(end), end].map(|it| StreamPosition(it).get_complete());
        let start = self.0.take().map_or(start, |it| it.1.start);
        self.0.set(Some((session, start..end)));
    }

    /// Ends the stream. Its reader has the events up to `cursor`, and without one may have none.
    pub fn finish_stream(&self, service: &Service, cursor: Option<Cursor>) {
        let Some((session, Range { start, end })) = self.0.take() else { return };
        let decrypt =
            |it| decrypt_cursor(service, CursorKind::Inbox, session.account, it, "cursor");
        let position = cursor.and_then(|it| decrypt(it).ok());
        let position = position.map_or(start, |it| StreamPosition(it).get_complete());
        if position < end {
            push::report_lost_events(service, session, position);
        }
    }
}

/// Runs on the holder, which has authenticated `subscription` and read `batch` for it.
pub(super) fn record_poll(
    service: &Service,
    &Subscription { session, position, .. }: &Subscription,
    batch: &EventBatch,
    is_new_stream: bool,
) {
    if is_new_stream {
        push::record_stream_start(service, session, position.map_or(batch.position, |_| 0));
    }
    // The position within a pass says nothing about the changes that the pass omits.
    if let Some(position) = position.map(StreamPosition).filter(|it| it.get_pass_number().is_none())
    {
        push::record_stream_position(service, session, position.get_complete());
    }
}
