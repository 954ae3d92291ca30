//! [`Loads`]: the sessions of a satellite in every position that it can have.

use zimra_orbit::{Displacement, Heading};

/// The positions of the planes that are modelled, between two equal ones. One lasts half a tenure.
const PHASE_COUNT: usize = 96;
/// The positions along the track that are modelled, in a slot.
const BINS_PER_SLOT: usize = 15;
/// An area counts in one more bin than a slot has, so that no position between two bins is missed.
const WINDOW_LENGTH: usize = BINS_PER_SLOT + 1;
/// These bound the coordinates of the real constellation.
const PLANE_RANGE: usize = 64;
const TENURE_RANGE: usize = 256;

pub(crate) struct Loads {
    /// By heading, plane, phase and bin.
    session_counts: Vec<f32>,
    /// The number of sessions above which a satellite has a cost.
    threshold: f32,
    pub(crate) seen: f32,
}

impl Loads {
    pub(crate) fn new(threshold: f32) -> Self {
        let length = 2 * PLANE_RANGE * PHASE_COUNT * TENURE_RANGE * BINS_PER_SLOT;
        Self { session_counts: vec![0.0; length], threshold, seen: 0.0 }
    }

    /// Adds `session_count` to the owners of an area at `coordinates`. Returns the change of the mean,
    /// over time, of the sum of all satellites' costs.
    pub(crate) fn add_sessions(
        &mut self,
        [plane, tenure]: [f64; 2],
        displacement: &Displacement,
        session_count: f32,
    ) -> f64 {
        let threshold = self.threshold;
        let get_cost = |load: f32| ((load - threshold).max(0.0) * 1e-4).powi(4);
        let heading = usize::from(displacement.heading == Heading::Southbound);
        let step = 1.0 / PHASE_COUNT as f64;
        let mut changes = [0.0_f32; WINDOW_LENGTH];
        for phase in 0..PHASE_COUNT {
            let plane_phase = plane + displacement.get_plane_offset() + 0.5 + phase as f64 * step;
            let position = tenure + displacement.get_slot_offset(plane_phase);
            let bin = ((position + TENURE_RANGE as f64 / 2.0) * BINS_PER_SLOT as f64) as usize;
            // An area changes plane at a handoff, so near the change it may be in either plane.
            let [first, last] = [-1.75 * step, 1.75 * step]
                .map(|it| (plane_phase + it + PLANE_RANGE as f64 / 2.0) as usize);
            for owner_plane in first..=last {
                let row = (heading * PLANE_RANGE + owner_plane) * PHASE_COUNT + phase;
                let start = row * TENURE_RANGE * BINS_PER_SLOT + bin;
                let window = &mut self.session_counts[start..start + WINDOW_LENGTH];
                if session_count == 0.0 {
                    self.seen = window.iter().copied().fold(self.seen, f32::max);
                }
                for (load, change) in window.iter_mut().zip(&mut changes) {
                    *change += get_cost(*load + session_count) - get_cost(*load);
                    *load += session_count;
                }
            }
        }
        f64::from(changes.iter().sum::<f32>()) / (PHASE_COUNT * BINS_PER_SLOT) as f64
    }

    /// Returns an upper bound on the sessions of any satellite.
    pub(crate) fn find_peak(&self) -> f32 {
        self.session_counts.iter().copied().fold(0.0, f32::max)
    }
}
