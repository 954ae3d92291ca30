//! Groups notices by the worker that receives them, and sends them in calls of bounded size.

use std::collections::BTreeMap;

use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{CellId, WorkerAddress, codec};
use zimra_social::TypedRequest;

use super::Envelope;
use crate::{CallOptions, Service, WorkerCall, WorkerReply};

/// A call takes no further envelope once it has this size.
const MAX_CALL_BYTES: usize = 128 * 1024;

/// Envelopes grouped into calls. Each call has an envelope once, with the destinations behind it.
#[derive(Default)]
pub(super) struct Batches {
    batches: BTreeMap<WorkerAddress, Vec<Batch>>,
}

#[derive(Default)]
struct Batch {
    envelopes: Vec<Envelope>,
    size_bytes: usize,
}

impl Batches {
    /// Groups `envelopes` by `route_cell`, which is called once for each distinct destination.
    pub(super) fn new(
        envelopes: &[Envelope],
        route_cell: impl Fn(CellId) -> WorkerAddress,
    ) -> Self {
        let mut result = Self::default();
        let mut routes = FxHashMap::default();
        let mut routed_cells = Vec::new();
        for Envelope { notice, attachment, destinations } in envelopes {
            let size_bytes = codec::measure_size(&(notice, attachment));
            routed_cells.clear();
            routed_cells.extend(
                destinations
                    .iter()
                    .map(|&cell| (*routes.entry(cell).or_insert_with(|| route_cell(cell)), cell)),
            );
            routed_cells.sort_unstable();
            for group in routed_cells.chunk_by(|first, second| first.0 == second.0) {
                let envelope = Envelope {
                    notice: notice.clone(),
                    attachment: attachment.clone(),
                    destinations: group.iter().map(|&(_, cell)| cell).collect(),
                };
                result.add_envelope(
                    group[0].0,
                    envelope,
                    size_bytes + size_of::<CellId>() * group.len(),
                );
            }
        }
        result
    }

    fn add_envelope(&mut self, address: WorkerAddress, envelope: Envelope, size_bytes: usize) {
        let batches = self.batches.entry(address).or_default();
        match batches.last_mut() {
            Some(batch) if batch.size_bytes < MAX_CALL_BYTES => {
                batch.envelopes.push(envelope);
                batch.size_bytes += size_bytes;
            }
            _ => batches.push(Batch { envelopes: vec![envelope], size_bytes }),
        }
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
        options: CallOptions,
    ) -> FxHashSet<CellId>
    where
        C: TypedRequest<WorkerCall, WorkerReply, Output = Vec<CellId>>,
    {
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
