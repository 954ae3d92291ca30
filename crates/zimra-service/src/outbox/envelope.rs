//! What the modules give to the outbox, and what it gives back to them on arrival.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::{CellId, ConversationKey};
use zimra_social::CellState;
use zimra_social::messaging::Preview;
use zimra_social::outbox::{Notice, Topic, Versions};
use zimra_social::streams::Record;

use super::retries::Retry;
use crate::Service;
use crate::post_bodies::Bodies;

/// One notice with its destinations. It crosses once to each satellite that holds any of them.
/// The largest, with every span of every member of a group, is below `MAX_COMMAND_BYTES`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    /// What each destination commits.
    pub(crate) notice: Notice,
    pub(crate) attachment: Option<Attachment>,
    pub(crate) destinations: SmallVec<[CellId; 4]>,
}

/// Bodies that accompany a notice to fill a cache. They are not committed and may be lost.
///
/// They are accepted before the notice is proposed, on each worker that probably holds a destination.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Attachment {
    Messaging(RecordAttachment),
    Publishing(Bodies),
    /// The attachment of the preceding envelope, which a worker accepts only once.
    Shared,
}

/// The newest records that a notice announces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecordAttachment {
    pub(crate) conversation: ConversationKey,
    pub(crate) preview: Preview,
    pub(crate) deletion_count: u64,
    /// Those that are not in `preview`. They fill at most one frame of events.
    pub(crate) records: Vec<(u64, Record)>,
}

/// The part of a delivery that depends on its topic's module.
pub(crate) trait EnvelopeHandler {
    /// Appends the envelopes that cover `versions` of a topic, built from the current state. With a
    /// `destination`, they have at most one notice for that cell, and usually none for another.
    /// `includes_bodies` attaches new posts.
    fn build_envelopes(
        &self,
        service: &Service,
        state: &CellState,
        versions: (Topic, Versions),
        destination: Option<CellId>,
        includes_bodies: bool,
        envelopes: &mut Vec<Envelope>,
    );

    /// If the topic of `retry` starts a series, returns the envelope and last topic of a part of that.
    fn build_series_envelope(
        &self,
        service: &Service,
        state: &CellState,
        retry: &Retry,
    ) -> Option<(Option<Envelope>, Topic)>;

    /// Accepts the attachments of `envelopes`, and passes what each destination commits to
    /// `accept_notice`, in order.
    fn open_envelopes(
        &self,
        service: &Service,
        envelopes: &[Envelope],
        accept_notice: &mut dyn FnMut(CellId, Notice),
    );

    /// Returns how soon `cell` should commit `notice`.
    fn get_urgency(&self, service: &Service, cell: CellId, notice: &Notice) -> Urgency;

    /// Returns whether the committed `state` has all that `notice` would add to it.
    fn is_redundant(&self, state: &CellState, notice: &Notice) -> bool;
}

/// How soon a cell should commit a notice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// A request is about to make it redundant.
    Backup,
    /// It announces messages to accounts that are offline.
    Low,
    High,
}
