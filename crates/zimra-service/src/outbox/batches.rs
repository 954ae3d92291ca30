//! Groups notices by the worker that receives them, and sends them in calls of bounded size.
//!
//! The *index* of a notice is its position in [`list_destinations`] of the envelopes that have it.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{CellId, SatelliteId, WorkerAddress, codec};
use zimra_social::TypedRequest;

use super::receiver::Report;
use super::{Attachment, Envelope};
use crate::steps::STEP_BYTES;
use crate::{CallOptions, Service, WorkerCall, WorkerReply};

/// Envelopes grouped into calls. Each call has an envelope once, with the destinations behind it.
#[derive(Default)]
pub(super) struct Batches {
    batches: BTreeMap<WorkerAddress, Vec<Batch>>,
}

#[derive(Default)]
pub(super) struct Batch {
    envelopes: Vec<Envelope>,
    /// For each notice, its index in the source envelopes.
    notice_indexes: Vec<u32>,
    pub(super) size_bytes: usize,
    /// The index of the source envelope whose attachment was added last.
    attachment_index: Option<usize>,
}

impl Batches {
    /// Groups `envelopes` by `route_cell`, which is called once for each distinct destination.
    ///
    /// On every satellite but `local_satellite`, the envelopes that share an attachment all go to
    /// the first one's worker, so that the attachment crosses the link once.
    pub(super) fn new(
        envelopes: &[Envelope],
        local_satellite: SatelliteId,
        route_cell: impl Fn(CellId) -> WorkerAddress,
    ) -> Self {
        let mut result = Self::default();
        let mut routes = FxHashMap::default();
        let mut entry_workers = FxHashMap::default();
        let mut routed_cells = Vec::new();
        let (mut attachment_index, mut notice_indexes) = (0, 0..);
        for (index, Envelope { notice, attachment, destinations }) in envelopes.iter().enumerate() {
            if !matches!(attachment, Some(Attachment::Shared)) {
                attachment_index = index;
                entry_workers.clear();
            }
            routed_cells.clear();
            routed_cells.extend(destinations.iter().zip(&mut notice_indexes).map(
                |(&cell, notice_index)| {
                    let address = *routes.entry(cell).or_insert_with(|| route_cell(cell));
                    let entry_address = *entry_workers.entry(address.satellite).or_insert(address);
                    let is_local = address.satellite == local_satellite;
                    (if is_local { address } else { entry_address }, cell, notice_index)
                },
            ));
            routed_cells.sort_unstable();
            for group in routed_cells.chunk_by(|first, second| first.0 == second.0) {
                let batch = result.get_open_batch(group[0].0);
                let is_attached =
                    batch.attachment_index.replace(attachment_index) == Some(attachment_index);
                let envelope = Envelope {
                    notice: notice.clone(),
                    attachment: if is_attached {
                        Some(Attachment::Shared)
                    } else {
                        envelopes[attachment_index].attachment.clone()
                    },
                    destinations: group.iter().map(|&(_, cell, _)| cell).collect(),
                };
                batch.size_bytes += codec::measure_size(&envelope);
                batch.envelopes.push(envelope);
                batch.notice_indexes.extend(group.iter().map(|&(.., index)| index));
            }
        }
        result
    }

    fn get_open_batch(&mut self, address: WorkerAddress) -> &mut Batch {
        let batches = self.batches.entry(address).or_default();
        if batches.last().is_none_or(|batch| batch.size_bytes >= STEP_BYTES) {
            batches.push(Batch::default());
        }
        batches.last_mut().expect("there is at least one batch")
    }

    pub(super) fn into_calls(self) -> impl Iterator<Item = (WorkerAddress, Batch)> {
        let batches = self.batches.into_iter();
        batches.flat_map(|(address, batches)| batches.into_iter().map(move |it| (address, it)))
    }
}

impl Batch {
    /// Returns each notice's index in the source envelopes, and whether it is known to have committed.
    pub(super) async fn send_call<C: TypedRequest<WorkerCall, WorkerReply, Output = Report>>(
        self,
        service: &Service,
        to: WorkerAddress,
        build_call: impl FnOnce(Vec<Envelope>) -> C,
        timeout: Duration,
    ) -> Vec<(u32, bool)> {
        let options = CallOptions { timeout, ..CallOptions::default() };
        let report = service.call_worker(to, build_call(self.envelopes), options).await;
        let is_committed = |index| {
            report.as_ref().is_ok_and(|it| it.failed_indexes.binary_search(&index).is_err())
        };
        self.notice_indexes.into_iter().zip((0..).map(is_committed)).collect()
    }
}

pub(super) fn list_destinations(envelopes: &[Envelope]) -> impl Iterator<Item = CellId> {
    envelopes.iter().flat_map(|envelope| envelope.destinations.iter().copied())
}
