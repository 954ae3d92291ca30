//! [`Moderator`]: acts on accounts and content, and reads what all cells have logged.

use anyhow::{Result, bail};
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use zimra_config::get_mismatch_advice;
use zimra_protocol::CellId;
use zimra_protocol::SatelliteId;
use zimra_protocol::admin::{AdminRequest, AdminResponse, CoreRequest, ReplicaFilter};
use zimra_protocol::moderation::{ModerationRequest, ModerationResponse};

use crate::AdminClient;
use crate::maintenance::REQUEST_TIMEOUT;

/// The number of satellites that are asked to route a request before it fails.
const ROUTING_ATTEMPT_COUNT: usize = 5;
/// The number of satellites that are asked for their status at once, until one answers.
const ROUTING_CANDIDATE_COUNT: usize = 32;
const CONCURRENT_CELL_COUNT: usize = 128;

/// Sends moderation requests through whichever satellite completes them.
pub struct Moderator<'a> {
    admin: &'a AdminClient,
    routers: Vec<SatelliteId>,
}

/// The items of all cells that answered.
pub struct CellListing<T> {
    /// In no order.
    pub items: Vec<T>,
    /// The cells whose items may be missing, each with the cause.
    pub failures: Vec<(CellId, anyhow::Error)>,
}

impl<'a> Moderator<'a> {
    /// Selects the satellites that route the requests of `admin`, among those that answer with this
    /// machine's settings. Any other may belong to a history that a restore has abandoned.
    pub async fn new(admin: &'a AdminClient) -> Result<Self> {
        let (mut satellites, mut cause) = (admin.list_satellites(), None);
        satellites.shuffle(&mut rand::rng());
        for candidates in satellites.chunks(ROUTING_CANDIDATE_COUNT) {
            let reports = admin.fetch_reports(candidates.into(), ReplicaFilter::None).await;
            let mut routers = Vec::new();
            for satellite in candidates {
                let report = reports[satellite].as_ref();
                match report.map(|it| admin.settings.find_peer_mismatch(&it.setting_hashes)) {
                    Ok(None) => routers.push(*satellite),
                    Ok(Some(name)) => {
                        let advice = get_mismatch_advice(name);
                        cause =
                            Some(format!("satellite {satellite} has another `{name}`: {advice}"));
                    }
                    Err(error) => _ = cause.get_or_insert_with(|| error.detail.to_string()),
                }
            }
            if !routers.is_empty() {
                routers.truncate(ROUTING_ATTEMPT_COUNT);
                return Ok(Self { admin, routers });
            }
        }
        bail!("no satellite answers with this machine's settings ({})", cause.unwrap_or_default())
    }

    /// Repeats `request` through the next satellite after a retry signal.
    pub async fn send_request(&self, request: ModerationRequest) -> Result<ModerationResponse> {
        let (request, mut failures) =
            (AdminRequest::Core(CoreRequest::Moderate(request)), Vec::new());
        for &satellite in &self.routers {
            match self.admin.send_request(satellite, request.clone(), REQUEST_TIMEOUT).await {
                Ok(AdminResponse::Moderation(response)) => return Ok(response),
                Ok(_) => bail!("satellite {satellite} sent the response of another request"),
                Err(error) if error.code.is_retryable() => failures.push(error.detail),
                Err(error) => return Err(error.into()),
            }
        }
        bail!("no satellite completed the request: {}", failures.join("; "))
    }

    /// Reads a list of every cell. `build_request` asks for the page after a sequence number, and
    /// `extract_page` returns a page's items with their numbers. An empty page ends a list.
    pub async fn read_all_cells<T>(
        &self,
        build_request: impl Fn(CellId, u64) -> ModerationRequest,
        extract_page: impl Fn(ModerationResponse) -> Option<Vec<(u64, T)>>,
    ) -> Result<CellListing<T>> {
        let ModerationResponse::Cells(cells) =
            self.send_request(ModerationRequest::ListCells).await?
        else {
            bail!("expected the list of cells");
        };
        let read_cell = async |cell| -> Result<Vec<T>> {
            let (mut items, mut after) = (Vec::new(), 0);
            loop {
                let response = self.send_request(build_request(cell, after)).await?;
                let Some(page) = extract_page(response) else { bail!("expected a page") };
                let Some(&(last_sequence, _)) = page.last() else { return Ok(items) };
                after = last_sequence;
                items.extend(page.into_iter().map(|(_, item)| item));
            }
        };
        let reads = stream::iter(cells).map(async |cell| (cell, read_cell(cell).await));
        let mut listing = CellListing { items: Vec::new(), failures: Vec::new() };
        for (cell, result) in
            reads.buffer_unordered(CONCURRENT_CELL_COUNT).collect::<Vec<_>>().await
        {
            match result {
                Ok(items) => listing.items.extend(items),
                Err(error) => listing.failures.push((cell, error)),
            }
        }
        Ok(listing)
    }
}
