//! The core's counters and histograms.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use zimra_protocol::Histogram;
use zimra_protocol::admin::{HistogramKey, WriteStage};

#[derive(Default)]
pub(crate) struct WriteStages(RefCell<[Histogram; WriteStage::ALL.len()]>);

impl WriteStages {
    pub(crate) fn add_sample(&self, stage: WriteStage, duration: Duration) {
        self.0.borrow_mut()[stage as usize].add_sample(duration);
    }

    pub(crate) fn list_histograms(&self) -> Vec<(HistogramKey, Histogram)> {
        let keys = WriteStage::ALL.map(HistogramKey::WriteStage);
        keys.into_iter().zip(self.0.borrow().clone()).collect()
    }
}

#[derive(Default)]
pub(crate) struct Counter(Cell<u64>);

impl Counter {
    pub(crate) fn increment(&self) {
        self.0.update(|count| count + 1);
    }
}

macro_rules! define_counters {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        #[derive(Default)]
        pub(crate) struct Counters {
            $($(#[$documentation])* pub(crate) $name: Counter,)*
            pub(crate) write_stages: WriteStages,
        }

        impl Counters {
            pub(crate) fn list_values(&self) -> Vec<(&'static str, u64)> {
                vec![$((concat!(stringify!($name), "_total"), self.$name.0.get())),*]
            }
        }
    };
}

define_counters! {
    /// Requests received from clients.
    client_requests,
    /// Requests, streams and calls refused by admission control.
    overload_refusals,
    /// Calls of other workers that were dropped at their deadline.
    expired_calls,
    /// Client requests that got a retry signal because their time ran out.
    request_timeouts,
    /// Tasks started, for requests, calls, event streams and background work.
    started_tasks,
    /// Attempts of calls that arrived from any worker.
    received_calls,
    /// Answers to calls that arrived from any worker.
    received_replies,
    /// Calls passed on to another satellite's replica.
    forwarded_calls,
    /// Calls, answers and probes passed on between two other hosts.
    relayed_messages,
    /// Calls that reached this worker as a holder whose lease was superseded.
    stale_lease_refusals,
    /// Commands given to the replication engine.
    proposals,
    /// Batches in which those commands were given.
    commit_rounds,
    /// Leases acquired by a planned transfer.
    handoffs,
    /// Leases acquired by an election, or by creating a cell.
    elections,
    /// Handoffs that had not happened one second after their scheduled time.
    late_handoffs,
    /// Times that a worker gave up its leases for a slow link, a slow disk or a shortage of CPU time.
    impairments,
    /// Answers to liveness probes that explained a silence by a shortage of CPU time.
    answered_probes,
    /// Frames from other workers that could not be decoded.
    malformed_frames,
}
