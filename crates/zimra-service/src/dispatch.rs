//! The entry points that the node core calls, each of which dispatches to the modules.

use std::time::Duration;

use zimra_protocol::api::{Operation, PostRequest, Request, Response, SyncPosition};
use zimra_protocol::import::ImportBatch;
use zimra_protocol::moderation::{ModerationRequest, ModerationResponse};
use zimra_protocol::{CellId, Error, MonotonicTime, Priority, SatelliteId, Token, WorkClass};
use zimra_social::{Effect, Effects, PrefetchBatch, prefetch_value};

use crate::push;
use crate::validation::create_field_error;
use crate::{
    CallOptions, CellCall, CellReply, ReplyWindow, Service, StreamRequest, WorkerCall, WorkerReply,
    recovery,
};
use crate::{
    accounts, archive, clock, costs, handoff_flush, media, messaging, moderation, outbox,
    publishing, standby,
};

const IMPORT_OPTIONS: CallOptions = CallOptions {
    timeout: Duration::from_secs(10),
    priority: Priority::Bulk,
    handler_time: Duration::from_secs(2),
};

impl Service {
    /// Starts the background work that belongs to no cell. The core calls it once.
    pub fn start_background_work(&self) {
        archive::start_monitor(self);
    }

    /// Returns the home cell of the request's token. Sign-up and sign-in have none, and run on the
    /// access satellite.
    pub fn find_home_cell(&self, request: &Request) -> Result<Option<CellId>, Error> {
        accounts::find_home_cell(self, request)
    }

    /// Returns the cipher of the cluster's ids.
    pub fn get_cipher(&self) -> &zimra_protocol::IdCipher {
        &self.shared.cipher
    }

    /// Returns the home cell that `token` names, without authenticating it.
    pub fn find_token_cell(&self, token: &Token) -> Option<CellId> {
        Some(self.shared.cipher.decrypt_session(token.session_id)?.account.cell)
    }

    /// Starts loading the accounts of the next `requests` into the processor's cache. Of feed
    /// loads that are not `is_confirmed`, it loads only the cells: their answers follow a round trip later.
    pub fn prefetch_requests<'a>(
        &self,
        requests: impl Iterator<Item = &'a Request>,
        is_confirmed: bool,
    ) {
        let mut requests = PrefetchBatch::from_iter(requests.filter_map(|request| {
            let account = self.shared.cipher.decrypt_session(request.token?.session_id)?.account;
            Some((account, &request.operation))
        }));
        self.host.prefetch_cells(&mut requests.iter().map(|(account, _)| account.cell));
        requests.retain(|(_, it)| is_confirmed || it.get_work_class() != WorkClass::CachedRead);
        let callers =
            PrefetchBatch::from_iter(requests.iter().filter_map(|&(account, operation)| {
                let state = self.host.peek_cell(account.cell)?;
                prefetch_value(&state.accounts);
                prefetch_value(&state.publishing.feeds);
                Some((state, account, operation))
            }));
        let mut feeds = PrefetchBatch::new();
        for (state, account, operation) in &callers {
            state.accounts.get(account.index).map(prefetch_value);
            if let Operation::Post(PostRequest::GetFeed { position, .. }) = operation {
                publishing::prefetch_reader(self, *account);
                feeds.push((
                    prefetch_value(state.publishing.feeds.get_feed(account.index)),
                    position,
                ));
            }
        }
        for (feed, position) in feeds {
            feed.prefetch_page(matches!(position, SyncPosition::Since(_)));
        }
    }

    /// Answers a feed load synchronously if its home cell is readable and all bodies are cached.
    pub fn try_handle_request(&self, request: &Request) -> Option<publishing::CachedPage> {
        publishing::try_handle_request(self, request)
    }

    /// Answers a request on the holder of its home cell. `terminal` identifies the sender for
    /// throttling.
    ///
    /// A write may have committed before a later step fails with `Overloaded` or `Unavailable`, so
    /// the caller reports those as `OutcomeUnknown`.
    pub async fn handle_request(
        &self,
        request: &Request,
        terminal: u64,
    ) -> Result<Response, Error> {
        if standby::needs_standby(&request.operation) {
            return Box::pin(self.handle_with_standby(request, terminal)).await;
        }
        if costs::may_be_costly(&request.operation) {
            return Box::pin(self.handle_costly_request(request, terminal)).await;
        }
        self.dispatch_request(request, terminal).await
    }

    async fn handle_costly_request(
        &self,
        request: &Request,
        terminal: u64,
    ) -> Result<Response, Error> {
        let _running_read = self.admit_request(request).await?;
        self.dispatch_request(request, terminal).await
    }

    async fn handle_with_standby(
        &self,
        request: &Request,
        terminal: u64,
    ) -> Result<Response, Error> {
        let response = self.dispatch_request(request, terminal).await?;
        if let Some(cell) = standby::find_written_cell(self, request, &response) {
            standby::wait_for_standby(self, cell).await?;
        }
        Ok(response)
    }

    async fn dispatch_request(&self, request: &Request, terminal: u64) -> Result<Response, Error> {
        match &request.operation {
            Operation::Account(operation) => {
                Box::pin(accounts::handle_request(self, request, operation, terminal)).await
            }
            Operation::Post(operation) => {
                Box::pin(publishing::handle_request(self, request, operation)).await
            }
            Operation::Conversation(operation) => {
                messaging::handle_request(self, request, operation).await
            }
            Operation::Media(operation) => {
                Box::pin(media::handle_request(self, request, operation)).await
            }
        }
    }

    /// Sends the events of `request`, on the access satellite, until an error occurs.
    pub async fn stream_events(&self, request: StreamRequest, window: &ReplyWindow) -> Error {
        messaging::stream_events(self, request, window).await
    }

    /// Answers a call on the holder of `cell`.
    pub async fn handle_cell_call(
        &self,
        cell: CellId,
        call: &CellCall,
    ) -> Result<CellReply, Error> {
        match call {
            CellCall::Accounts(call) => {
                accounts::handle_cell_call(self, cell, call).await.map(CellReply::Accounts)
            }
            CellCall::Messaging(call) => {
                messaging::handle_cell_call(self, cell, call).await.map(CellReply::Messaging)
            }
            CellCall::Publishing(call) => {
                publishing::handle_cell_call(self, cell, call).await.map(CellReply::Publishing)
            }
            CellCall::Outbox(call) => {
                outbox::handle_cell_call(self, cell, call).await.map(CellReply::Outbox)
            }
            CellCall::Archive(call) => {
                archive::handle_cell_call(self, cell, call).await.map(CellReply::Archive)
            }
            CellCall::Media(call) => {
                Box::pin(media::handle_cell_call(self, cell, call)).await.map(CellReply::Media)
            }
            CellCall::Push(call) => {
                Box::pin(push::handle_cell_call(self, cell, call)).await.map(CellReply::Push)
            }
            CellCall::Moderation(call) => Box::pin(moderation::handle_cell_call(self, cell, call))
                .await
                .map(CellReply::Moderation),
            CellCall::SyncStandby => {
                standby::sync_standby(self, cell).await.map(|()| CellReply::StandbySynced)
            }
            CellCall::ArchiveDueRecords => {
                archive::archive_due_records(self, cell).await.map(|()| CellReply::Archived)
            }
            CellCall::ReplaceLostRecords => {
                let replacement = Box::pin(archive::replace_lost_records(self, cell));
                replacement.await.map(|()| CellReply::Archived)
            }
            CellCall::Recovery(call) => {
                recovery::handle_cell_call(self, cell, call).map(CellReply::Recovery)
            }
            CellCall::Import(batch) => {
                // An empty handle marks a deleted account.
                if batch.accounts.iter().any(|account| account.handle.is_empty()) {
                    return Err(create_field_error("handle", "handle must not be empty"));
                }
                self.propose_command(cell, batch.clone()).await.map(|()| CellReply::Imported)
            }
        }
    }

    /// Answers a call to this worker.
    pub async fn handle_worker_call(&self, call: &WorkerCall) -> Result<WorkerReply, Error> {
        match call {
            WorkerCall::Accounts(call) => {
                Ok(WorkerReply::Accounts(accounts::handle_worker_call(self, call)))
            }
            WorkerCall::Publishing(call) => {
                Ok(WorkerReply::Publishing(publishing::handle_worker_call(self, call)))
            }
            WorkerCall::Outbox(call) => {
                outbox::handle_worker_call(self, call).await.map(WorkerReply::Outbox)
            }
            WorkerCall::Archive(call) => {
                archive::handle_worker_call(self, call).await.map(WorkerReply::Archive)
            }
            WorkerCall::Media(call) => {
                Box::pin(archive::handle_media_call(self, call)).await.map(WorkerReply::Media)
            }
            WorkerCall::Recovery(call) => {
                Ok(WorkerReply::Recovery(recovery::handle_worker_call(self, call)))
            }
        }
    }

    /// Imports `batch` into `cell`, and creates the cell if necessary. It runs on any worker.
    pub async fn import_batch(&self, cell: CellId, batch: ImportBatch) -> Result<(), Error> {
        self.host.create_cell(cell).await?;
        self.host.call_cell(cell, CellCall::Import(batch), IMPORT_OPTIONS).await.map(drop)
    }

    /// Archives the records of `cell` that are due. It runs on any worker.
    pub async fn archive_cell(&self, cell: CellId) -> Result<(), Error> {
        self.host.call_cell(cell, CellCall::ArchiveDueRecords, IMPORT_OPTIONS).await.map(drop)
    }

    /// Replaces the archived records of `cell` of which every copy is lost with tombstones, or fails
    /// with `NotFound` if there are none. It runs on any worker.
    pub async fn recover_archive(&self, cell: CellId) -> Result<(), Error> {
        self.host.call_cell(cell, CellCall::ReplaceLostRecords, IMPORT_OPTIONS).await.map(drop)
    }

    /// Answers an operator. It runs on any worker.
    pub async fn moderate(&self, request: ModerationRequest) -> Result<ModerationResponse, Error> {
        moderation::handle_request(self, request).await
    }

    /// Suspends or reinstates an account, once for each `key`, without logging that.
    #[cfg(test)]
    pub(crate) async fn suspend_account(
        &self,
        account: zimra_protocol::admin::AccountSelector,
        is_suspended: bool,
        key: [u8; 16],
    ) -> Result<(), Error> {
        let account = accounts::resolve_account(self, &account).await?;
        accounts::suspend_account(self, account, is_suspended, key).await
    }

    /// Acts on a command that was applied while this worker holds `cell`. The core calls it before
    /// the proposer's future resolves.
    pub fn handle_effects(&self, cell: CellId, effects: Effects) {
        for effect in effects {
            match effect {
                Effect::Accounts(effect) => accounts::handle_effect(self, cell, effect),
                Effect::Messaging(effect) => messaging::handle_effect(self, cell, effect),
                Effect::Publishing(effect) => publishing::handle_effect(self, cell, effect),
                Effect::Push(effect) => push::handle_effect(self, cell, effect),
                Effect::Outbox(class) => outbox::handle_new_entries(self, cell, class),
            }
        }
    }

    /// Wakes the event streams that a command concerns, on a worker that no longer holds `cell`.
    pub fn handle_follower_effects(&self, cell: CellId, mut effects: Effects) {
        effects.retain(|effect| matches!(effect, Effect::Accounts(_) | Effect::Messaging(_)));
        self.handle_effects(cell, effects);
    }

    /// Starts the background work of `cell` at the first readable moment of a lease.
    pub fn handle_lease_acquired(&self, cell: CellId) {
        crate::reachability::handle_lease_acquired(self);
        clock::handle_lease_acquired(self, cell);
        accounts::load_buckets(self, cell);
        messaging::handle_lease_acquired(self, cell);
        publishing::handle_lease_acquired(self, cell);
        outbox::handle_lease_acquired(self, cell);
        archive::handle_lease_acquired(self, cell);
        recovery::start_pending_work(self, cell);
    }

    /// Follows a change of the slot table, which may finalize an upgrade.
    pub fn handle_slots_changed(&self) {
        self.spawn_task(async |service| clock::raise_all_rules(&service));
    }

    /// Drops the volatile state of `cell`. For `drain_duration`, the core expects to go on calling
    /// [`Self::handle_follower_effects`] for it.
    pub fn handle_lease_released(&self, cell: CellId, drain_duration: Duration) {
        clock::handle_lease_released(self, cell);
        accounts::handle_lease_released(self, cell);
        messaging::handle_lease_released(self, cell, drain_duration);
        publishing::handle_lease_released(self, cell);
        outbox::handle_lease_released(self, cell);
        archive::handle_lease_released(self, cell);
        push::handle_lease_released(self, cell);
    }

    /// Prepares for handing `cell` to `successor` at the time `at`.
    pub fn prepare_handoff(&self, cell: CellId, successor: SatelliteId, at: MonotonicTime) {
        handoff_flush::schedule_flush(self, cell, at);
        publishing::prepare_handoff(self, cell, successor, at);
    }

    /// Returns whether the successor of `cell` still lacks part of what [`Self::prepare_handoff`] sends.
    pub fn is_warming_successor(&self, cell: CellId) -> bool {
        publishing::is_warming_successor(self, cell)
    }

    /// Returns how long the oldest failed delivery of `cell` has been waiting.
    pub fn get_outbox_age(&self, cell: CellId) -> Duration {
        outbox::get_backlog_age(self, cell)
    }

    /// Returns this worker's metrics. A counter's name ends in `_total`.
    pub fn list_metrics(&self) -> Vec<(&'static str, u64)> {
        [
            accounts::list_metrics(self),
            messaging::list_metrics(self),
            publishing::list_metrics(self),
            outbox::list_metrics(self),
            archive::list_metrics(self),
            push::list_metrics(self),
            costs::list_metrics(self),
        ]
        .concat()
    }
}
