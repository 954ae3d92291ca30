//! What the modules give to the outbox, and what it gives back to them on arrival.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::CellId;
use zimra_social::CellState;
use zimra_social::outbox::{Notice, Topic, Versions};

use crate::{Service, messaging, publishing};

/// One notice with its destinations. It crosses once to each satellite that holds any of them.
/// A module keeps its encoding under about 256 KiB.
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
    Messaging(messaging::Attachment),
    Publishing(publishing::Attachment),
    /// The attachment of the preceding envelope, which a worker accepts only once.
    Shared,
}

/// Appends the envelopes that cover `versions` of `topic`, built from the current state.
pub(super) fn build_envelopes(
    service: &Service,
    state: &CellState,
    topic: Topic,
    versions: Versions,
    envelopes: &mut Vec<Envelope>,
) {
    match topic {
        Topic::Messaging(topic) => {
            messaging::build_envelopes(service, state, topic, versions, envelopes);
        }
        Topic::Publishing(topic) => {
            publishing::build_envelopes(service, state, topic, versions, envelopes);
        }
    }
}

pub(super) fn accept_attachment(
    service: &Service,
    attachment: &Attachment,
    destinations: &[CellId],
) {
    match attachment {
        Attachment::Messaging(attachment) => messaging::accept_attachment(service, attachment),
        Attachment::Publishing(attachment) => {
            publishing::accept_attachment(service, attachment, destinations)
        }
        Attachment::Shared => {}
    }
}
