//! What the modules give to the outbox, and what it gives back to them on arrival.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use zimra_protocol::CellId;
use zimra_social::CellState;
use zimra_social::outbox::{Notice, Topic, Versions};
use zimra_social::recovery::RecoveryNotice;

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

/// Appends the envelopes that cover `versions` of `topic`, built from the current state. With a
/// `destination`, they have at most one notice for that cell, and usually none for another.
/// `includes_bodies` attaches new posts.
pub(super) fn build_envelopes(
    service: &Service,
    state: &CellState,
    topic: Topic,
    versions: Versions,
    destination: Option<CellId>,
    includes_bodies: bool,
    envelopes: &mut Vec<Envelope>,
) {
    match topic {
        Topic::Messaging(topic) => {
            messaging::build_envelopes(state, topic, versions, destination, envelopes);
        }
        Topic::Recovery(cell) => {
            let notice = Notice::Recovery(RecoveryNotice::from_state(state));
            envelopes.push(Envelope { notice, attachment: None, destinations: smallvec![cell] });
        }
        Topic::Publishing(topic) => {
            publishing::build_envelopes(
                service,
                state,
                topic,
                versions,
                destination,
                includes_bodies,
                envelopes,
            );
        }
    }
}

/// Accepts the attachments of `envelopes`, and returns the notices that each destination commits,
/// with their indexes.
pub(super) fn open_envelopes(
    service: &Service,
    envelopes: &[Envelope],
) -> BTreeMap<CellId, Vec<(u32, Notice)>> {
    let (mut notices, mut records) = (BTreeMap::<_, Vec<_>>::new(), None);
    let mut indexes = 0..;
    for Envelope { notice, attachment, destinations } in envelopes {
        records = match attachment {
            Some(Attachment::Messaging(attachment)) => {
                messaging::accept_attachment(service, attachment);
                Some(attachment)
            }
            Some(Attachment::Publishing(attachment)) => {
                publishing::accept_attachment(service, attachment, destinations);
                None
            }
            Some(Attachment::Shared) => records,
            None => None,
        };
        for (&cell, index) in destinations.iter().zip(&mut indexes) {
            let notice = match records {
                Some(records) => messaging::complete_notice(cell, notice.clone(), records),
                None => notice.clone(),
            };
            notices.entry(cell).or_default().push((index, notice));
        }
    }
    notices
}
