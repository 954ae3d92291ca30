//! Reports and ends a rolling upgrade.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use zimra_protocol::admin::ReplicaFilter;
use zimra_protocol::{RELEASE, SatelliteId, SlotTable};

use crate::AdminClient;

/// Which releases a cluster runs.
pub struct UpgradeStatus {
    /// The release whose formats the cluster uses.
    pub finalized_release: u32,
    /// The satellites that are not retired, by host and release. One that does not answer has no release.
    pub satellites: BTreeMap<(String, Option<u32>), Vec<SatelliteId>>,
}

impl UpgradeStatus {
    /// Returns one line for each host and release, except `omitted_release`.
    pub fn list_lines(&self, omitted_release: Option<u32>) -> Vec<String> {
        let entries = self.satellites.iter();
        let entries =
            entries.filter(|((_, release), _)| release.is_none() || *release != omitted_release);
        Vec::from_iter(entries.map(|((host, release), satellites)| {
            let state = release.map_or("do not answer".into(), |it| format!("run release {it}"));
            format!("{} satellites of {host} {state}", satellites.len())
        }))
    }
}

impl AdminClient {
    /// Asks every satellite for its release.
    pub async fn fetch_upgrade_status(&self) -> Result<UpgradeStatus> {
        let reports = self.fetch_reports(self.list_satellites(), ReplicaFilter::None).await;
        ensure!(reports.values().any(Result::is_ok), "no satellite answers: see `zimra status`");
        let (table, mut satellites) = (self.collect_slots(&reports).await, BTreeMap::new());
        for (id, report) in reports.into_iter().filter(|(id, _)| !table.is_retired(*id)) {
            let (host, _) = self.cluster.config.get_address(&self.cluster.schedule, id);
            let key = (host.to_owned(), report.ok().map(|it| it.release));
            satellites.entry(key).or_insert_with(Vec::new).push(id);
        }
        Ok(UpgradeStatus { finalized_release: table.get_release(), satellites })
    }

    /// Lets the cluster use the formats of this program's release, if all its satellites run that.
    pub async fn finalize_upgrade(&self) -> Result<()> {
        let status = self.fetch_upgrade_status().await?;
        let obstacles = status.list_lines(Some(RELEASE));
        ensure!(
            obstacles.is_empty(),
            "every satellite must be retired or run release {RELEASE}, like this command, but {}",
            obstacles.join(", ")
        );
        let satellites = Vec::from_iter(status.satellites.into_values().flatten());
        let expected_count = satellites.len();
        let stored_count =
            self.merge_slots(satellites, SlotTable::from_release(RELEASE)).await.len();
        ensure!(
            stored_count == expected_count,
            "only {stored_count} of {expected_count} satellites have stored the change, which may \
             still take effect: return no host to the earlier release, and repeat the command"
        );
        Ok(())
    }
}
