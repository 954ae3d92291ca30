//! The admin thread: serves operators, and asks the workers where it must.
//!
//! It is apart from the workers so that a status request starts none of them.

use std::collections::hash_map::Entry;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use zimra_core::Input;
use zimra_protocol::admin::{
    AdminFrame, AdminReplyFrame, AdminRequest, AdminResponse, CoreRequest, HistogramKey,
    NodeStatus, ReplicaFilter, ReplicaStatus, RequestCounts, StandbyStatus,
};
use zimra_protocol::{Error, ErrorCode, Histogram, SatelliteId, SlotTable, Timestamp};
use zimra_transport::{AcceptedSocket, ConnectionId, Endpoint, Event, Service};

use crate::event_loop::EventLoop;
use crate::mailbox::Mailbox;
use crate::pacer::Pacer;
use crate::satellite::{NO_EVENT_LOOP, Satellite};
use crate::{faults, launcher_relay, links, process, worker};

const MAX_PENDING_REQUEST_COUNT: usize = 1024;

/// What other threads send to the admin thread. Each `id` is a key of `Admin::pending`.
pub(crate) enum Message {
    Socket(AcceptedSocket),
    CoreReply {
        id: u64,
        result: Result<AdminResponse, Error>,
    },
    WorkerStatus {
        id: u64,
        replicas: Vec<ReplicaStatus>,
        standby_copies: Vec<StandbyStatus>,
        compared_archive_peers: Vec<SatelliteId>,
        metrics: Vec<(&'static str, u64)>,
        histograms: Vec<(HistogramKey, Histogram)>,
    },
}

pub(crate) fn run_admin(
    satellite: Arc<Satellite>,
    mailbox: Arc<Mailbox<Message>>,
) -> Result<Infallible> {
    let mut event_loop = EventLoop::new(Pacer::new(Duration::ZERO, Duration::ZERO), Arc::default())
        .context(NO_EVENT_LOOP)?;
    mailbox.attach_thread(&event_loop.signal);
    let endpoint = Endpoint::new(satellite.network.clone(), Service::Admin);
    let mut admin = Admin {
        satellite,
        endpoint,
        pending: FxHashMap::default(),
        last_id: 0,
        draining_issued_at: Timestamp(0),
    };
    let mut messages = Vec::new();
    loop {
        event_loop.reset_signal();
        event_loop
            .wait_for_input(&mut [&mut admin.endpoint], 0, None, mailbox.is_pending())
            .context("cannot wait for input")?;
        mailbox.take_messages(&mut messages);
        messages.drain(..).for_each(|message| admin.handle_message(message));
        for event in Vec::from_iter(admin.endpoint.drain_events()) {
            if let Event::AdminFrame { connection, frame: AdminFrame { id, request } } = event {
                admin.handle_request(Requester { connection, request_id: id }, request);
            }
        }
        admin.endpoint.flush_output();
    }
}

#[derive(Clone, Copy)]
struct Requester {
    connection: ConnectionId,
    request_id: u64,
}

/// A request that waits for workers.
struct PendingRequest {
    requester: Requester,
    missing_reply_count: usize,
    result: Result<AdminResponse, Error>,
}

struct Admin {
    satellite: Arc<Satellite>,
    endpoint: Endpoint,
    pending: FxHashMap<u64, PendingRequest>,
    last_id: u64,
    /// When the operator issued the last `SetDraining` that took effect.
    draining_issued_at: Timestamp,
}

impl Admin {
    fn handle_request(&mut self, requester: Requester, request: AdminRequest) {
        let result = match request {
            AdminRequest::GetStatus(_) | AdminRequest::Core(_) | AdminRequest::Backup(_)
                if self.pending.len() >= MAX_PENDING_REQUEST_COUNT =>
            {
                Err(ErrorCode::Overloaded.into())
            }
            AdminRequest::GetStatus(filter) => return self.collect_status(requester, filter),
            AdminRequest::Core(request) => return self.forward_request(requester, request),
            AdminRequest::Backup(request) => {
                let id = self.add_pending(requester, 1, AdminResponse::Done);
                let satellite = self.satellite.clone();
                return self.satellite.handle_backup_request(request, move |result| {
                    let result = result.map(AdminResponse::Backup);
                    satellite.start_admin().send_message(Message::CoreReply { id, result });
                });
            }
            AdminRequest::ListLeaseEvents { since } => {
                Ok(AdminResponse::LeaseEvents(self.satellite.lease_events.list_events(since)))
            }
            AdminRequest::SetDraining { is_draining, issued_at } => {
                self.set_draining(is_draining, issued_at).map(|()| AdminResponse::Done)
            }
            AdminRequest::ControlLauncher(request) => {
                launcher_relay::relay_request(&self.satellite.launcher_directory, &request)
                    .map(AdminResponse::LauncherReply)
            }
            AdminRequest::MergeSlots(table) => self.merge_slots(&table).map(AdminResponse::Slots),
            AdminRequest::InjectFault { fault, duration_ms } => {
                faults::inject_fault(&self.satellite, fault, duration_ms)
                    .map(|()| AdminResponse::Done)
            }
        };
        self.send_reply(requester, result);
    }

    fn set_draining(&mut self, is_draining: bool, issued_at: Timestamp) -> Result<(), Error> {
        if issued_at < self.draining_issued_at {
            let detail =
                "a later `zimra drain` has superseded this one, or this machine's clock is behind";
            return Err(Error::new(ErrorCode::InvalidRequest, detail));
        }
        // An operator's clock that is far ahead must not block all later commands.
        self.draining_issued_at = issued_at.min(SystemTime::now().into());
        self.satellite.set_draining(is_draining);
        Ok(())
    }

    /// An empty `change` only reads the table, and so needs no working disk.
    fn merge_slots(&self, change: &SlotTable) -> Result<SlotTable, Error> {
        let table = self.satellite.network.get_slots().merge_table(change);
        zimra_storage::store_slots(&self.satellite.slots_directory, change)
            .map_err(|error| Error::new(ErrorCode::Unavailable, error.to_string()))?;
        Ok(Arc::unwrap_or_clone(table))
    }

    fn forward_request(&mut self, requester: Requester, request: CoreRequest) {
        let layout = self.satellite.cluster.get_worker_layout();
        let index = match &request {
            CoreRequest::CountRequests { .. } => return self.count_requests(requester, request),
            CoreRequest::Import { cell, .. }
            | CoreRequest::Archive { cell }
            | CoreRequest::RecoverArchive { cell }
            | CoreRequest::StorePastLease { cell, .. } => cell.select_worker(layout),
            CoreRequest::ForceRecovery { group, .. }
            | CoreRequest::CreateEmptyReplica { group }
            | CoreRequest::RestoreStandbyCopy { group } => group.select_worker(layout),
            CoreRequest::Moderate(_) => 0,
        };
        let id = self.add_pending(requester, 1, AdminResponse::Done);
        self.satellite
            .start_worker(index)
            .send_message(worker::Message::Input(Input::Admin { id, request }));
    }

    fn count_requests(&mut self, requester: Requester, request: CoreRequest) {
        let workers = self.satellite.list_running_workers();
        if workers.is_empty() {
            return self
                .send_reply(requester, Ok(AdminResponse::RequestCounts(RequestCounts::default())));
        }
        // Until the last reply, `cpu_time` is that at the start.
        let counts = RequestCounts {
            cpu_time: process::measure_cpu_time().unwrap_or_default(),
            ..Default::default()
        };
        let id = self.add_pending(requester, workers.len(), AdminResponse::RequestCounts(counts));
        for index in workers {
            let input = Input::Admin { id, request: request.clone() };
            self.satellite.start_worker(index).send_message(worker::Message::Input(input));
        }
    }

    fn collect_status(&mut self, requester: Requester, filter: ReplicaFilter) {
        let response = AdminResponse::Status(describe_process(&self.satellite));
        let workers = self.satellite.list_running_workers();
        let has_links = self.satellite.has_links();
        let reply_count = workers.len() + usize::from(has_links);
        if reply_count == 0 {
            return self.send_reply(requester, Ok(response));
        }
        let id = self.add_pending(requester, reply_count, response);
        for index in workers {
            self.satellite
                .start_worker(index)
                .send_message(worker::Message::GetStatus { id, filter: filter.clone() });
        }
        if has_links {
            self.satellite.start_links().send_message(links::Message::GetStatus(id));
        }
    }

    fn add_pending(
        &mut self,
        requester: Requester,
        reply_count: usize,
        response: AdminResponse,
    ) -> u64 {
        self.last_id += 1;
        let request =
            PendingRequest { requester, missing_reply_count: reply_count, result: Ok(response) };
        self.pending.insert(self.last_id, request);
        self.last_id
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Socket(socket) => self.endpoint.adopt_socket(socket),
            Message::CoreReply { id, result } => {
                self.merge_reply(id, |merged| match (merged, result) {
                    (
                        Ok(AdminResponse::RequestCounts(total)),
                        Ok(AdminResponse::RequestCounts(counts)),
                    ) => {
                        total.request_count += counts.request_count;
                        total.cells.extend(counts.cells);
                        total.accounts.extend(counts.accounts);
                    }
                    (merged, result) => *merged = result,
                });
            }
            Message::WorkerStatus {
                id,
                replicas,
                standby_copies,
                compared_archive_peers,
                metrics,
                histograms,
            } => self.merge_reply(id, |merged| {
                if let Ok(AdminResponse::Status(status)) = merged {
                    status.replicas.extend(replicas);
                    status.standby_copies.extend(standby_copies);
                    status.compared_archive_peers.extend(compared_archive_peers);
                    add_metrics(status, metrics);
                    for (key, histogram) in histograms {
                        status.histograms.entry(key).or_default().add_histogram(&histogram);
                    }
                }
            }),
        }
    }

    /// Applies one worker's reply to the pending request `id`, and answers it after the last.
    fn merge_reply(&mut self, id: u64, merge: impl FnOnce(&mut Result<AdminResponse, Error>)) {
        let Entry::Occupied(mut entry) = self.pending.entry(id) else { return };
        let request = entry.get_mut();
        merge(&mut request.result);
        request.missing_reply_count -= 1;
        if request.missing_reply_count == 0 {
            let PendingRequest { requester, mut result, .. } = entry.remove();
            if let Ok(AdminResponse::RequestCounts(RequestCounts { cpu_time, .. })) = &mut result {
                *cpu_time =
                    process::measure_cpu_time().unwrap_or_default().saturating_sub(*cpu_time);
            }
            self.send_reply(requester, result);
        }
    }

    fn send_reply(&mut self, requester: Requester, result: Result<AdminResponse, Error>) {
        let frame = AdminReplyFrame { id: requester.request_id, result };
        self.endpoint.send_to_client(requester.connection, &frame);
    }
}

/// Returns the part of the status that no worker knows.
fn describe_process(satellite: &Satellite) -> NodeStatus {
    let path = satellite.directory.get_path();
    let mut lateness = satellite.threads.lateness.list_histograms();
    lateness.push(("wal".to_owned(), satellite.wal.get_lateness()));
    let mut status = NodeStatus {
        satellite: satellite.id,
        release: zimra_protocol::RELEASE,
        pid: std::process::id(),
        data_directory: path.display().to_string(),
        is_draining: satellite.is_draining(),
        setting_hashes: satellite.network.get_settings().list_hashes(),
        slot_digest: satellite.network.get_slots().get_digest(),
        replicas: Vec::new(),
        standby_copies: Vec::new(),
        compared_archive_peers: Vec::new(),
        metrics: Default::default(),
        histograms: lateness
            .into_iter()
            .map(|(thread, it)| (HistogramKey::ThreadLateness(thread), it))
            .collect(),
    };
    add_metrics(&mut status, process::list_metrics().chain(satellite.list_storage_metrics()));
    add_metrics(&mut status, satellite.runner_metrics.list_values());
    status
}

fn add_metrics(status: &mut NodeStatus, metrics: impl IntoIterator<Item = (&'static str, u64)>) {
    for (name, value) in metrics {
        *status.metrics.entry(name.to_owned()).or_default() += value;
    }
}
