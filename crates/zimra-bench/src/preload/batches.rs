//! Collects one cell's items into import batches, and sends them in order.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use zimra_admin::AdminClient;
use zimra_protocol::admin::{AdminRequest, CoreRequest};
use zimra_protocol::import::{ImportBatch, ImportedAccount, ImportedConversation};
use zimra_protocol::{CellId, Error, Timestamp, codec};

use crate::clock;

const MAX_BATCH_BYTES: usize = 256 * 1024;
const MAX_IN_FLIGHT_BATCHES: usize = 3;
/// A worker applies whatever has arrived in one turn, and a long turn costs it its leases.
const MAX_WORKER_BYTES: usize = 4 * MAX_BATCH_BYTES;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(90);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Sends import batches, and limits the bytes in flight to each worker.
pub(crate) struct ImportClient {
    admin: AdminClient,
    /// By satellite and worker index.
    byte_permits: Vec<Vec<Semaphore>>,
}

impl ImportClient {
    pub(crate) fn new(admin: &AdminClient) -> Arc<Self> {
        let config = &admin.get_cluster().config;
        let create_permits =
            |_| (0..config.worker_count).map(|_| Semaphore::new(MAX_WORKER_BYTES)).collect();
        let byte_permits = config.constellation.list_satellites().map(create_permits).collect();
        Arc::new(Self { admin: admin.clone(), byte_permits })
    }

    /// Waits until the old records of `cell` are in the archive.
    pub(super) async fn archive_cell(self: &Arc<Self>, cell: CellId) -> Result<()> {
        let result = self.send_with_retries(cell, CoreRequest::Archive { cell }).await;
        result.with_context(|| format!("cannot archive the records of cell {cell}"))
    }

    async fn send_with_retries(
        self: &Arc<Self>,
        cell: CellId,
        request: CoreRequest,
    ) -> Result<(), Error> {
        let deadline = clock::get_time() + REQUEST_TIMEOUT;
        loop {
            match self.clone().send_attempt(cell, request.clone()).await {
                Err(error) if error.code.is_retryable() && clock::get_time() < deadline => {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// Sends `request`, which is idempotent, to the scheduled owner of `cell`.
    async fn send_attempt(
        self: Arc<Self>,
        cell: CellId,
        request: CoreRequest,
    ) -> Result<(), Error> {
        let cluster = self.admin.get_cluster();
        let find_owner = || cluster.schedule.get_tenure(cell, clock::get_time()).owner;
        let worker = cell.select_worker(cluster.config.worker_count);
        let permits = &self.byte_permits[usize::from(find_owner().0)][usize::from(worker)];
        let size_bytes = codec::measure_size(&request).min(MAX_WORKER_BYTES);
        let _permit = permits.acquire_many(size_bytes as u32).await;
        let request = AdminRequest::Core(request);
        self.admin.send_request(find_owner(), request, ATTEMPT_TIMEOUT).await.map(drop)
    }
}

pub(crate) struct BatchSender<'a> {
    client: &'a Arc<ImportClient>,
    cell: CellId,
    batch: ImportBatch,
    batch_bytes: usize,
    in_flight: VecDeque<(CoreRequest, JoinHandle<Result<(), Error>>)>,
}

impl<'a> BatchSender<'a> {
    pub(crate) fn new(client: &'a Arc<ImportClient>, cell: CellId, created_at: Timestamp) -> Self {
        let batch = ImportBatch { created_at, ..ImportBatch::default() };
        Self { client, cell, batch, batch_bytes: 0, in_flight: VecDeque::new() }
    }

    pub(crate) async fn push_account(&mut self, account: ImportedAccount) -> Result<()> {
        self.reserve_bytes(codec::measure_size(&account)).await?;
        self.batch.accounts.push(account);
        Ok(())
    }

    pub(crate) async fn push_conversation(&mut self, item: ImportedConversation) -> Result<()> {
        self.reserve_bytes(codec::measure_size(&item)).await?;
        self.batch.conversations.push(item);
        Ok(())
    }

    /// Sends the remaining items, and waits until every batch is imported.
    pub(crate) async fn finish_import(mut self) -> Result<()> {
        self.send_batch();
        self.wait_for_batches(0).await
    }

    fn send_batch(&mut self) {
        let empty = ImportBatch { created_at: self.batch.created_at, ..ImportBatch::default() };
        let (cell, batch) = (self.cell, mem::replace(&mut self.batch, empty));
        self.batch_bytes = 0;
        let request = CoreRequest::Import { cell, batch };
        let attempt = tokio::spawn(self.client.clone().send_attempt(cell, request.clone()));
        self.in_flight.push_back((request, attempt));
    }

    /// Waits until at most `max_count` batches are in flight.
    async fn wait_for_batches(&mut self, max_count: usize) -> Result<()> {
        while self.in_flight.len() > max_count
            && let Some((request, attempt)) = self.in_flight.pop_front()
        {
            // Even a final error may only mean that the batch overtook its predecessor.
            if attempt.await?.is_err() {
                let result = self.client.send_with_retries(self.cell, request).await;
                result.with_context(|| format!("cannot import into cell {}", self.cell))?;
            }
        }
        Ok(())
    }

    async fn reserve_bytes(&mut self, item_bytes: usize) -> Result<()> {
        if self.batch_bytes > 0 && self.batch_bytes + item_bytes > MAX_BATCH_BYTES {
            self.wait_for_batches(MAX_IN_FLIGHT_BATCHES - 1).await?;
            self.send_batch();
        }
        self.batch_bytes += item_bytes;
        Ok(())
    }
}
