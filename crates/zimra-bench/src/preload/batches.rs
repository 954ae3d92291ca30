//! Collects one cell's items into import batches, and sends them in order.

use std::mem;
use std::time::Duration;

use anyhow::{Context, Result};
use zimra_admin::AdminClient;
use zimra_protocol::admin::{AdminRequest, CoreRequest};
use zimra_protocol::import::{ImportBatch, ImportedAccount, ImportedConversation};
use zimra_protocol::{CellId, Timestamp, codec};

use crate::clock;

const MAX_BATCH_BYTES: usize = 256 * 1024;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
const BATCH_TIMEOUT: Duration = Duration::from_secs(90);
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub(crate) struct BatchSender<'a> {
    admin: &'a AdminClient,
    cell: CellId,
    batch: ImportBatch,
    batch_bytes: usize,
}

impl<'a> BatchSender<'a> {
    pub(crate) fn new(admin: &'a AdminClient, cell: CellId, created_at: Timestamp) -> Self {
        let batch = ImportBatch { created_at, ..ImportBatch::default() };
        Self { admin, cell, batch, batch_bytes: 0 }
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

    /// Sends the collected items to the cell's scheduled owner. An import is idempotent.
    pub(crate) async fn send_batch(&mut self) -> Result<()> {
        let empty = Self::new(self.admin, self.cell, self.batch.created_at);
        let Self { admin, cell, batch, .. } = mem::replace(self, empty);
        let request = AdminRequest::Core(CoreRequest::Import { cell, batch });
        let deadline = clock::get_time() + BATCH_TIMEOUT;
        loop {
            let owner = admin.get_cluster().schedule.get_tenure(cell, clock::get_time()).owner;
            match admin.send_request(owner, request.clone(), ATTEMPT_TIMEOUT).await {
                Ok(_) => return Ok(()),
                Err(error) if error.code.is_retryable() && clock::get_time() < deadline => {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error).context(format!("cannot import into cell {cell}")),
            }
        }
    }

    async fn reserve_bytes(&mut self, item_bytes: usize) -> Result<()> {
        if self.batch_bytes > 0 && self.batch_bytes + item_bytes > MAX_BATCH_BYTES {
            self.send_batch().await?;
        }
        self.batch_bytes += item_bytes;
        Ok(())
    }
}
