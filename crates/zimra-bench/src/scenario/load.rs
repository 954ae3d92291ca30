//! The `[load]` table: what online users do.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use zimra_protocol::Timestamp;

use super::{Quantity, Seconds, Share};

/// Rates are the totals of `session_count` sessions. Every session has the same share of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Load {
    pub(crate) session_count: NonZeroU32,
    pub(crate) session_duration_s: Seconds,
    /// Whether a session is replaced by one whose account writes as much. Otherwise the write rate
    /// varies with the number of heavy writers online.
    pub(crate) constant_write_rate: bool,
    pub(crate) sessions_per_terminal: NonZeroU32,
    /// The least time between two writes of a terminal.
    pub(crate) batch_interval_ms: u8,
    pub(crate) feed_loads_per_s: Quantity,
    pub(crate) sends_per_s: Quantity,
    pub(crate) posts_per_s: Quantity,
    pub(crate) history_pages_per_s: Quantity,
    pub(crate) follow_changes_per_s: Quantity,
    pub(crate) block_changes_per_s: Quantity,
    /// Each reads the newest messages, marks them as read and lists the conversations.
    pub(crate) conversation_reads_per_s: Quantity,
    /// The feed loads that fetch the newest page. The others are refreshes.
    pub(crate) full_page_share: Share,
    pub(crate) group_send_share: Share,
    /// The messages that have a file of `file_bytes`.
    pub(crate) file_share: Share,
    pub(crate) file_bytes: NonZeroU32,
    /// A history page ends within this many messages of the end of the preloaded history.
    pub(crate) history_depth: NonZeroU32,
    /// The sessions whose account is the one that their generator signed in last.
    pub(crate) second_device_share: Share,
    /// The sessions whose account has its home anywhere in the world.
    pub(crate) roaming_share: Share,
    /// The writes that the application abandons in flight and then sends again.
    pub(crate) lost_acknowledgement_share: Share,
    /// The acknowledged writes that are sent again after `repeat_delay_s` on average.
    pub(crate) late_duplicate_share: Share,
    /// The messages and posts that are deleted after `repeat_delay_s` on average.
    pub(crate) delete_share: Share,
    pub(crate) repeat_delay_s: Seconds,
    /// The messages whose delivery and read positions are shared.
    pub(crate) position_share: Share,
    /// The messages that get a reaction.
    pub(crate) reaction_share: Share,
    /// The sessions that also send `bulk_sends_per_s` messages a second, which does not scale.
    pub(crate) bulk_sender_share: Share,
    pub(crate) bulk_sends_per_s: Quantity,
    pub(crate) phases: Vec<Phase>,
    pub(crate) disconnects: Vec<Disconnect>,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            session_count: const { NonZeroU32::new(3_000_000).unwrap() },
            session_duration_s: Seconds(600.0),
            constant_write_rate: false,
            sessions_per_terminal: const { NonZeroU32::new(32).unwrap() },
            batch_interval_ms: 0,
            feed_loads_per_s: Quantity(2_000_000.0),
            sends_per_s: Quantity(400_000.0),
            posts_per_s: Quantity(50_000.0),
            history_pages_per_s: Quantity(40_000.0),
            follow_changes_per_s: Quantity(2_000.0),
            block_changes_per_s: Quantity(0.0),
            conversation_reads_per_s: Quantity(0.0),
            full_page_share: Share(0.25),
            group_send_share: Share(0.1),
            file_share: Share(0.0),
            file_bytes: const { NonZeroU32::new(30_000).unwrap() },
            history_depth: NonZeroU32::MAX,
            second_device_share: Share(0.0),
            roaming_share: Share(0.0),
            lost_acknowledgement_share: Share(0.0),
            late_duplicate_share: Share(0.0),
            delete_share: Share(0.0),
            repeat_delay_s: Seconds(20.0),
            position_share: Share(0.0),
            reaction_share: Share(0.0),
            bulk_sender_share: Share(0.0),
            bulk_sends_per_s: Quantity(100.0),
            phases: Vec::new(),
            disconnects: Vec::new(),
        }
    }
}

/// A period in which the rates of one region, or of all sessions, are multiplied.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Phase {
    pub(crate) region: Option<String>,
    pub(crate) at_s: Seconds,
    pub(crate) duration_s: Seconds,
    #[serde(default = "create_unit_multiplier")]
    pub(crate) multiplier: Quantity,
    /// Further factors, each for one kind of operation.
    #[serde(default)]
    pub(crate) multipliers: BTreeMap<OperationKind, Quantity>,
    /// The time in which the multiplier changes linearly from 1 to its value.
    #[serde(default)]
    pub(crate) ramp_s: Seconds,
    /// Whether the latency targets are suspended for the affected cells.
    #[serde(default)]
    pub(crate) is_overload: bool,
    /// Further sign-ins with a password, from one terminal in the region's first cell.
    #[serde(default)]
    pub(crate) sign_ins_per_s: u32,
}

fn create_unit_multiplier() -> Quantity {
    Quantity(1.0)
}

/// Each is named after its rate in [`Load`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum OperationKind {
    FeedLoads,
    Sends,
    BulkSends,
    Posts,
    HistoryPages,
    FollowChanges,
    BlockChanges,
    ConversationReads,
}

/// Outages of the ground links of one region, or of all terminals.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Disconnect {
    pub(crate) region: Option<String>,
    pub(crate) at_s: Seconds,
    pub(crate) duration_s: Seconds,
    /// Repeats the outage with this period, like a flapping link.
    pub(crate) interval_s: Option<Seconds>,
    /// The time over which the terminals reconnect, after `duration_s`.
    #[serde(default)]
    pub(crate) spread_s: Seconds,
    /// The messages that each session sends as soon as an outage ends, and repeats until they are stored.
    #[serde(default)]
    pub(crate) queued_write_count: u16,
}

/// One occurrence of a [`Disconnect`].
pub(crate) struct Outage {
    pub(crate) interval: Range<Timestamp>,
    /// The end of `interval` for the first terminal that reconnects.
    pub(crate) earliest_end: Timestamp,
    pub(crate) queued_write_count: u16,
}

impl Load {
    pub(crate) fn list_phases(&self, region: Option<&str>) -> impl Iterator<Item = &Phase> {
        self.phases.iter().filter(move |phase| is_in_scope(phase.region.as_deref(), region))
    }

    /// Returns an upper bound on the product of the multipliers of `region` at any one time.
    pub(crate) fn get_peak_multiplier(&self, region: Option<&str>) -> f64 {
        let get_bound = |time_s: f64| {
            (self.list_phases(region))
                .filter(|phase| (0.0..phase.duration_s.0).contains(&(time_s - phase.at_s.0)))
                .map(|phase| phase.get_full_multiplier(None).max(1.0))
                .product()
        };
        self.list_phases(region).map(|phase| get_bound(phase.at_s.0)).fold(1.0, f64::max)
    }

    /// Returns the first outage of `region` that ends after `now` and starts within `measurement`, for
    /// a terminal that reconnects after `spread_share` of the spread.
    pub(crate) fn find_next_outage(
        &self,
        region: Option<&str>,
        measurement: &Range<Timestamp>,
        spread_share: f64,
        now: Timestamp,
    ) -> Option<Outage> {
        self.disconnects
            .iter()
            .filter(|disconnect| is_in_scope(disconnect.region.as_deref(), region))
            .filter_map(|it| {
                it.list_outages(measurement, spread_share).find(|outage| outage.interval.end > now)
            })
            .min_by_key(|outage| outage.interval.start)
    }
}

fn is_in_scope(scope: Option<&str>, region: Option<&str>) -> bool {
    scope.is_none() || scope == region
}

impl Phase {
    pub(crate) fn get_interval(&self, start: Timestamp) -> Range<Timestamp> {
        let start = start + self.at_s.to_duration();
        start..start + self.duration_s.to_duration()
    }

    /// Returns the multiplier of `kind` after the ramp, or without a `kind` an upper bound for all.
    fn get_full_multiplier(&self, kind: Option<OperationKind>) -> f64 {
        let factor = match kind {
            Some(kind) => self.multipliers.get(&kind).map_or(1.0, |factor| factor.0),
            None => self.multipliers.values().map(|factor| factor.0).fold(1.0, f64::max),
        };
        self.multiplier.0 * factor
    }

    /// Returns the multiplier of `kind` at `now`, or without a `kind` an upper bound for all.
    pub(crate) fn get_multiplier(
        &self,
        kind: Option<OperationKind>,
        start: Timestamp,
        now: Timestamp,
    ) -> f64 {
        let interval = self.get_interval(start);
        if !interval.contains(&now) {
            return 1.0;
        }
        let progress = ((now - interval.start).as_secs_f64() / self.ramp_s.0).min(1.0);
        1.0 + (self.get_full_multiplier(kind) - 1.0) * progress
    }
}

impl Disconnect {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!(
            self.interval_s
                .is_none_or(|interval| interval.0 >= self.duration_s.0 + self.spread_s.0 + 0.01),
            "`interval_s` of a disconnect must exceed its `duration_s` and `spread_s` by at least 0.01"
        );
        Ok(())
    }

    pub(crate) fn list_outages(
        &self,
        measurement: &Range<Timestamp>,
        spread_share: f64,
    ) -> impl Iterator<Item = Outage> {
        let first = measurement.start + self.at_s.to_duration();
        std::iter::successors(Some(first), |time| Some(*time + self.interval_s?.to_duration()))
            .take_while(|time| *time < measurement.end)
            .map(move |time| {
                let earliest_end = time + self.duration_s.to_duration();
                let end = earliest_end + self.spread_s.to_duration().mul_f64(spread_share);
                Outage {
                    interval: time..end,
                    earliest_end,
                    queued_write_count: self.queued_write_count,
                }
            })
    }
}
