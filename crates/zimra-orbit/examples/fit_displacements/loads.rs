//! [`Loads`]: the sessions of a satellite in every position that it can have.

use zimra_orbit::{Displacement, Heading};

/// The positions of the planes that are modelled, between two equal ones. One lasts half a tenure.
const PHASE_COUNT: usize = 96;
/// An area changes plane at a handoff, so within this many phases of the change it counts in both.
const PLANE_CHANGE_PHASES: f64 = 1.75;
/// The positions along the track that are modelled, in a slot.
const BINS_PER_SLOT: usize = 15;
/// An area counts in one more bin than a slot has, so that no position between two bins is missed.
const WINDOW_LENGTH: usize = BINS_PER_SLOT + 1;
/// These span the coordinates of the real constellation, around zero.
const PLANE_RANGE: usize = 64;
const TENURE_RANGE: usize = 256;
/// Below the limit, a satellite's cost is the fourth power of its sessions above this number, in ten
/// thousands. That keeps the load even, which lowers the sums of the hosts.
const FREE_SESSION_COUNT: f32 = 35_000.0;
const LOAD_PRICE: f32 = 1500.0;
/// The factor of the square of the sessions above the limit, in ten thousands.
const EXCESS_PRICE: f32 = 1e7;

pub(crate) struct Loads {
    /// By heading, plane, phase and bin.
    session_counts: Vec<f32>,
    /// The number of sessions above which a satellite's cost rises steeply.
    limit: f32,
}

impl Loads {
    pub(crate) fn new(limit: f32) -> Self {
        let length = 2 * PLANE_RANGE * PHASE_COUNT * TENURE_RANGE * BINS_PER_SLOT;
        Self { session_counts: vec![0.0; length], limit }
    }

    /// Adds `session_count` to the owners of an area at the given coordinates. Returns the change of
    /// the mean, over time, of the sum of all satellites' costs.
    pub(crate) fn add_sessions(
        &mut self,
        heading: Heading,
        [plane, tenure]: [f64; 2],
        displacement: &Displacement,
        session_count: f32,
    ) -> f64 {
        let limit = self.limit;
        let get_cost = |load: f32| {
            let get_excess = |threshold: f32| (load - threshold).max(0.0) / 10_000.0;
            LOAD_PRICE * get_excess(FREE_SESSION_COUNT).powi(4)
                + EXCESS_PRICE * get_excess(limit).powi(2)
        };
        let zero_plane =
            usize::from(heading == Heading::Southbound) * PLANE_RANGE + PLANE_RANGE / 2;
        let mut changes = [0.0_f32; WINDOW_LENGTH];
        for phase in 0..PHASE_COUNT {
            let get_plane_phase = |phases: f64| {
                plane
                    + displacement.get_plane_offset()
                    + 0.5
                    + (phase as f64 + phases) / PHASE_COUNT as f64
            };
            let position = tenure + displacement.get_slot_offset(get_plane_phase(0.0));
            let bin = ((position + TENURE_RANGE as f64 / 2.0) * BINS_PER_SLOT as f64) as usize;
            let [first, last] = [-PLANE_CHANGE_PHASES, PLANE_CHANGE_PHASES]
                .map(|phases| (zero_plane as f64 + get_plane_phase(phases)) as usize);
            for owner_plane in first..=last {
                let start =
                    (owner_plane * PHASE_COUNT + phase) * TENURE_RANGE * BINS_PER_SLOT + bin;
                let window = &mut self.session_counts[start..start + WINDOW_LENGTH];
                for (load, change) in window.iter_mut().zip(&mut changes) {
                    *change += get_cost(*load + session_count) - get_cost(*load);
                    *load += session_count;
                }
            }
        }
        f64::from(changes.iter().sum::<f32>()) / (PHASE_COUNT * BINS_PER_SLOT) as f64
    }

    /// Returns the most sessions of a satellite in any modelled position.
    pub(crate) fn find_peak(&self) -> f32 {
        self.session_counts.iter().copied().fold(0.0, f32::max)
    }
}
