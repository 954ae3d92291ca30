//! Imports batches into a running cluster, through its logs and its archiver.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use zimra_admin::AdminClient;
use zimra_protocol::admin::{AdminRequest, CoreRequest};
use zimra_protocol::codec::Encoded;
use zimra_protocol::import::ImportBatch;
use zimra_protocol::{CellId, Error, Timestamp};

use super::batches::MAX_BATCH_BYTES;
use super::items::{Content, ItemSource};
use super::retries::Retries;
use super::{list_blocks, list_part_cells, start_progress};
use crate::clock;
use crate::cluster::load_cipher;
use crate::parts::Part;
use crate::population::Population;

/// A small cell waits for about ten round trips, but takes only milliseconds of CPU time.
const CONCURRENT_CELLS_PER_CORE: usize = 128;
/// For all parts together.
const MAX_CONCURRENT_CELLS: usize = 2048;
const MAX_IN_FLIGHT_BATCHES: usize = 6;
/// A worker applies whatever has arrived in one turn, and a long turn costs it its leases.
const MAX_WORKER_BYTES: usize = 8 * MAX_BATCH_BYTES;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);

/// Thousands wait for their turn, and an encoded one takes a third of the memory.
type Request = Encoded<CoreRequest>;

/// Imports and archives the cells of `part`, with records that are a day older than `time`.
pub(crate) async fn import_population(
    admin: &AdminClient,
    population: &Arc<Population>,
    part: Part,
    time: Timestamp,
) -> Result<()> {
    let cells = list_part_cells(population, part);
    let progress = start_progress("importing", population, &cells);
    let cipher = load_cipher(admin.get_cluster())?;
    let source = Arc::new(ItemSource::new(population.clone(), cipher, time, &cells));
    let client = Arc::new(ImportClient::new(admin));
    let import_cell = |cell| {
        let (source, client, progress) = (source.clone(), client.clone(), progress.clone());
        tokio::spawn(async move {
            for block in list_blocks(&source.population, cell) {
                client.import_batches(cell, source.generate_batches(&block, Content::All)).await?;
                progress.inc(block.indexes.len() as u64);
            }
            client.archive_cell(cell).await
        })
    };
    let concurrency = (std::thread::available_parallelism()?.get() * CONCURRENT_CELLS_PER_CORE)
        .min(MAX_CONCURRENT_CELLS.div_ceil(part.count));
    let results = stream::iter(cells).map(import_cell).buffer_unordered(concurrency);
    results.map(|result| result?).try_collect().await
}

/// Sends import batches, and limits the bytes in flight to each worker.
pub(crate) struct ImportClient {
    admin: AdminClient,
    /// By satellite and worker index.
    byte_permits: Vec<Vec<Semaphore>>,
    retries: Retries,
}

impl ImportClient {
    pub(crate) fn new(admin: &AdminClient) -> Self {
        let config = &admin.get_cluster().config;
        let create_permits =
            |_| (0..config.worker_count).map(|_| Semaphore::new(MAX_WORKER_BYTES)).collect();
        let byte_permits = config.constellation.list_satellites().map(create_permits).collect();
        Self { admin: admin.clone(), byte_permits, retries: Retries::default() }
    }

    /// Waits until `cell` has imported `batches` in their order.
    pub(crate) async fn import_batches(
        &self,
        cell: CellId,
        batches: Vec<ImportBatch>,
    ) -> Result<()> {
        let encode_request = |batch| Encoded::new(&CoreRequest::Import { cell, batch });
        let mut requests = Vec::from_iter(batches.into_iter().map(encode_request)).into_iter();
        // They start in order, unlike tasks. One that fails returns its request.
        let mut in_flight = FuturesOrdered::new();
        loop {
            for request in requests.by_ref().take(MAX_IN_FLIGHT_BATCHES - in_flight.len()) {
                in_flight.push_back(async move {
                    self.send_attempt(cell, &request).await.map_err(|_| request)
                });
            }
            let Some(result) = in_flight.next().await else { return Ok(()) };
            // Even a final error may only mean that the batch overtook its predecessor.
            let Err(request) = result else { continue };
            let mut failed = vec![request];
            while let Some(result) = in_flight.next().await {
                failed.extend(result.err());
            }
            for request in failed {
                let result = self.send_with_retries(cell, &request).await;
                result.with_context(|| format!("cannot import into cell {cell}"))?;
            }
        }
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
