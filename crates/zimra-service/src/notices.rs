//! Connects the outbox to the modules that build and receive its notices.

use std::borrow::Cow;

use smallvec::smallvec;
use zimra_protocol::{AccountKey, CellId};
use zimra_social::CellState;
use zimra_social::engagement::is_update_new;
use zimra_social::messaging::is_notice_merged;
use zimra_social::outbox::{Notice, Topic, Versions};
use zimra_social::publishing::Notice::Counts;
use zimra_social::recovery::RecoveryNotice;

use crate::outbox::{Attachment, Envelope, EnvelopeHandler, Retry, Urgency};
use crate::{Service, messaging, publishing};

pub(crate) struct NoticeDispatcher;

impl EnvelopeHandler for NoticeDispatcher {
    fn build_envelopes(
        &self,
        service: &Service,
        state: &CellState,
        (topic, versions): (Topic, Versions),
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
                envelopes.push(Envelope {
                    notice,
                    attachment: None,
                    destinations: smallvec![cell],
                });
            }
            Topic::Files(topic) => envelopes.push(Envelope {
                notice: Notice::Files(topic.build_notice(state)),
                attachment: None,
                destinations: smallvec![topic.destination],
            }),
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

    fn build_series_envelope(
        &self,
        service: &Service,
        state: &CellState,
        retry: &Retry,
    ) -> Option<(Option<Envelope>, Topic)> {
        let Retry { topic: Topic::Messaging(topic), entry, destination, max_bytes, .. } = *retry
        else {
            return None;
        };
        let versions = (topic, entry.versions);
        messaging::build_series_envelope(service, state, versions, destination, max_bytes)
            .map(|(envelope, last_topic)| (envelope, Topic::Messaging(last_topic)))
    }

    fn open_envelopes(
        &self,
        service: &Service,
        envelopes: &[Envelope],
        accept_notice: &mut dyn FnMut(CellId, Notice),
    ) {
        let mut records = None;
        for Envelope { notice, attachment, destinations } in envelopes {
            records = match attachment {
                Some(Attachment::Messaging(attachment)) => {
                    messaging::accept_attachment(service, attachment);
                    Some(attachment)
                }
                Some(Attachment::Publishing(attachment)) => {
                    publishing::accept_attachment(service, notice, attachment, destinations);
                    None
                }
                Some(Attachment::Shared) => records,
                None => None,
            };
            let mut notice = Cow::Borrowed(notice);
            if matches!(*notice, Notice::Publishing(Counts(..)))
                && let Notice::Publishing(Counts(author, updates)) = notice.to_mut()
            {
                publishing::mark_cached_posts(service, *author, updates);
            }
            let notice = &*notice;
            for &cell in destinations {
                let notice = match records {
                    Some(records) => messaging::complete_notice(cell, notice.clone(), records),
                    None => notice.clone(),
                };
                accept_notice(cell, notice);
            }
        }
    }

    fn get_urgency(&self, service: &Service, cell: CellId, notice: &Notice) -> Urgency {
        let is_online = |index| {
            let account = AccountKey { cell, index };
            // A stream still waits on the previous holder after a handoff, but readers move with it.
            publishing::is_reader_active(service, account)
                || messaging::has_stream(service, account)
        };
        let Some(indexes) = notice.list_message_readers() else { return Urgency::High };
        let urgencies = indexes.map(|it| if is_online(it) { Urgency::High } else { Urgency::Low });
        urgencies.max().unwrap_or(Urgency::Backup)
    }

    fn is_redundant(&self, state: &CellState, notice: &Notice) -> bool {
        match notice {
            Notice::Publishing(Counts(author, updates)) => {
                !updates.iter().any(|it| is_update_new(state, *author, it))
            }
            _ => is_notice_merged(state, notice),
        }
    }
}
