//! Collects one cell's items into import batches, and sends them in order.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use tokio::sync::Semaphore;
use zimra_admin::AdminClient;
use zimra_protocol::admin::{AdminRequest, CoreRequest};
use zimra_protocol::codec::Encoded;
use zimra_protocol::import::{ImportBatch, ImportedAccount, ImportedConversation, ImportedPreview};
use zimra_protocol::{AccountKey, CellId, Error, Timestamp, codec};

use super::retries::Retries;
use crate::clock;
use crate::population::Conversation;

const MAX_BATCH_BYTES: usize = 256 * 1024;
const MESSAGES_PER_ITEM: usize = 256;
const MAX_IN_FLIGHT_BATCHES: usize = 6;
/// A worker applies whatever has arrived in one turn, and a long turn costs it its leases.
const MAX_WORKER_BYTES: usize = 8 * MAX_BATCH_BYTES;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);

/// Thousands wait for their turn, and an encoded one takes a third of the memory.
type Request = Encoded<CoreRequest>;

/// Sends import batches, and limits the bytes in flight to each worker.
pub(crate) struct ImportClient {
    admin: AdminClient,
    /// By satellite and worker index.
    byte_permits: Vec<Vec<Semaphore>>,
    retries: Retries,
}

impl ImportClient {
    pub(crate) fn new(admin: &AdminClient) -> Arc<Self> {
        let config = &admin.get_cluster().config;
        let create_permits =
            |_| (0..config.worker_count).map(|_| Semaphore::new(MAX_WORKER_BYTES)).collect();
        let byte_permits = config.constellation.list_satellites().map(create_permits).collect();
        Arc::new(Self { admin: admin.clone(), byte_permits, retries: Retries::default() })
    }

    /// Waits until the old records of `cell` are in the archive.
    pub(super) async fn archive_cell(&self, cell: CellId) -> Result<()> {
        let result =
            self.send_with_retries(cell, &Encoded::new(&CoreRequest::Archive { cell })).await;
        result.with_context(|| format!("cannot archive the records of cell {cell}"))
    }

    async fn send_with_retries(&self, cell: CellId, request: &Request) -> Result<(), Error> {
        self.retries.repeat_attempt(|| self.send_attempt(cell, request)).await
    }

    /// Sends `request`, which is idempotent, to the scheduled owner of `cell`.
    async fn send_attempt(&self, cell: CellId, request: &Request) -> Result<(), Error> {
        let cluster = self.admin.get_cluster();
        let find_owner = || cluster.schedule.get_tenure(cell, clock::get_time()).owner;
        let worker = cell.select_worker(cluster.config.get_worker_layout());
        let permits = &self.byte_permits[usize::from(find_owner().0)][usize::from(worker)];
        let size_bytes = request.as_bytes().len().min(MAX_WORKER_BYTES);
        let _permit = permits.acquire_many(size_bytes as u32).await;
        let request = AdminRequest::Core(request.decode().expect("this module encoded it"));
        self.admin.send_request(find_owner(), request, ATTEMPT_TIMEOUT).await?;
        self.retries.record_success();
        Ok(())
    }
}

pub(crate) struct BatchSender<'a> {
    client: &'a ImportClient,
    cell: CellId,
    batch: ImportBatch,
    batch_bytes: usize,
    /// They start in order, unlike tasks. One that fails returns its request.
    in_flight: FuturesOrdered<BoxFuture<'a, Result<(), Request>>>,
}

impl<'a> BatchSender<'a> {
    pub(crate) fn new(client: &'a ImportClient, cell: CellId, created_at: Timestamp) -> Self {
        let batch = ImportBatch { created_at, ..ImportBatch::default() };
        Self { client, cell, batch, batch_bytes: 0, in_flight: FuturesOrdered::new() }
    }

    pub(crate) async fn push_account(&mut self, account: ImportedAccount) -> Result<()> {
        self.reserve_bytes(codec::measure_size(&account)).await?;
        self.batch.accounts.push(account);
        Ok(())
    }

    pub(crate) async fn push_preview(&mut self, preview: ImportedPreview) -> Result<()> {
        self.reserve_bytes(codec::measure_size(&preview)).await?;
        self.batch.previews.push(preview);
        Ok(())
    }

    pub(crate) async fn push_peer_handle(
        &mut self,
        peer: AccountKey,
        handle: String,
    ) -> Result<()> {
        self.reserve_bytes(codec::measure_size(&(peer, &handle))).await?;
        self.batch.peer_handles.push((peer, handle));
        Ok(())
    }

    /// Adds `conversation`, with the sender and text of each of its `messages`.
    pub(crate) async fn push_conversation(
        &mut self,
        conversation: &Conversation,
        messages: impl Iterator<Item = (AccountKey, String)>,
    ) -> Result<()> {
        let mut remaining = messages.peekable();
        for first_sequence in (1..).step_by(MESSAGES_PER_ITEM) {
            let Conversation { key, members } = conversation.clone();
            let messages = remaining.by_ref().take(MESSAGES_PER_ITEM).collect();
            let item = ImportedConversation { key, members, first_sequence, messages };
            self.reserve_bytes(codec::measure_size(&item)).await?;
            self.batch.conversations.push(item);
            if remaining.peek().is_none() {
                break;
            }
        }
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
        let (client, request) = (self.client, Encoded::new(&CoreRequest::Import { cell, batch }));
        self.in_flight.push_back(Box::pin(async move {
            client.send_attempt(cell, &request).await.map_err(|_| request)
        }));
    }

    /// Waits until at most `max_count` batches are in flight.
    async fn wait_for_batches(&mut self, max_count: usize) -> Result<()> {
        while self.in_flight.len() > max_count {
            // Even a final error may only mean that the batch overtook its predecessor.
            if let Some(Err(request)) = self.in_flight.next().await {
                let mut failed = vec![request];
                while let Some(result) = self.in_flight.next().await {
                    failed.extend(result.err());
                }
                for request in failed {
                    let result = self.client.send_with_retries(self.cell, &request).await;
                    result.with_context(|| format!("cannot import into cell {}", self.cell))?;
                }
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
