//! Groups notices by the worker that receives them, and sends them in calls of bounded size.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{CellId, SatelliteId, WorkerAddress, codec};
use zimra_social::TypedRequest;

use super::{Attachment, Envelope};
use crate::steps::STEP_BYTES;
use crate::{CallOptions, Service, WorkerCall, WorkerReply};

/// Envelopes grouped into calls. Each call has an envelope once, with the destinations behind it.
#[derive(Default)]
pub(super) struct Batches {
    batches: BTreeMap<WorkerAddress, Vec<Batch>>,
}

#[derive(Default)]
struct Batch {
    envelopes: Vec<Envelope>,
    size_bytes: usize,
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
        let mut attachment_index = 0;
        for (index, Envelope { notice, attachment, destinations }) in envelopes.iter().enumerate() {
            if !matches!(attachment, Some(Attachment::Shared)) {
                attachment_index = index;
                entry_workers.clear();
            }
            routed_cells.clear();
            routed_cells.extend(destinations.iter().map(|&cell| {
                let address = *routes.entry(cell).or_insert_with(|| route_cell(cell));
                let entry_address = *entry_workers.entry(address.satellite).or_insert(address);
                (if address.satellite == local_satellite { address } else { entry_address }, cell)
            }));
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
                    destinations: group.iter().map(|&(_, cell)| cell).collect(),
                };
                batch.size_bytes += codec::measure_size(&envelope);
                batch.envelopes.push(envelope);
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

    /// Returns the number of calls and their total size in bytes.
    pub(super) fn measure_calls(&self) -> (u64, usize) {
        let batches = self.batches.values().flatten();
        batches.fold((0, 0), |(count, bytes), batch| (count + 1, bytes + batch.size_bytes))
    }

    /// Sends all calls at once, and returns the cells that may not have committed their notices.
    pub(super) async fn send_calls<C>(
        self,
        service: &Service,
        build_call: fn(Vec<Envelope>) -> C,
        timeout: Duration,
    ) -> FxHashSet<CellId>
    where
        C: TypedRequest<WorkerCall, WorkerReply, Output = Vec<CellId>>,
    {
        let options = CallOptions { timeout, ..CallOptions::default() };
        let calls = self.batches.into_iter().flat_map(|(address, batches)| {
            batches.into_iter().map(move |Batch { envelopes, .. }| async move {
                let destinations = list_destinations(&envelopes).collect();
                let reply = service.call_worker(address, build_call(envelopes), options);
                reply.await.unwrap_or(destinations)
            })
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}

pub(super) fn list_destinations(envelopes: &[Envelope]) -> impl Iterator<Item = CellId> {
    envelopes.iter().flat_map(|envelope| envelope.destinations.iter().copied())
}
