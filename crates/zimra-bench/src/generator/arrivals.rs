//! A session's Poisson arrivals. Each starts its action and schedules the next, whether or not
//! earlier actions have finished, so the load is open-loop.

use std::ops::Range;
use std::rc::Rc;

use rand::Rng;
use zimra_protocol::Timestamp;

use super::Generator;
use super::actions::Action;
use super::session::Session;
use crate::random::sample_interval;

pub(super) struct Arrival {
    pub(super) session: Rc<Session>,
    pub(super) time: Timestamp,
    action: Action,
    /// The time at which the session ends or goes offline.
    end: Timestamp,
}

impl Arrival {
    /// Schedules the first arrival of `session` within `interval`, if it has one. Arrivals are drawn at
    /// the highest rate of any phase, and thinned to the current rate.
    pub(super) fn schedule_next(session: Rc<Session>, interval: Range<Timestamp>) {
        let Some((time, action)) = sample_arrival(&session, &interval) else { return };
        let reactor = session.device.get_generator().reactor.clone();
        reactor.schedule_arrival(Self { session, time, action, end: interval.end });
    }

    pub(super) fn start_action(self) {
        if self.session.device.get_generator().is_load_stopped.get() {
            return;
        }
        self.session.start_action(self.action, self.time);
        Self::schedule_next(self.session, self.time..self.end);
    }
}

fn sample_arrival(session: &Session, interval: &Range<Timestamp>) -> Option<(Timestamp, Action)> {
    let (Session { device, rates, .. }, random) = (session, &mut *session.random.borrow_mut());
    let Generator { plan, measurement, .. } = device.get_generator();
    let (region, peak_multiplier) = (device.terminal.get_region(), device.terminal.peak_multiplier);
    let mean_interval_s = 1.0 / (rates.get_total() * peak_multiplier);
    let mut time = interval.start;
    loop {
        time = Some(time + sample_interval(mean_interval_s, random))
            .filter(|it| *it < interval.end)?;
        let get_multiplier = |kind| -> f64 {
            let phases = plan.scenario.load.list_phases(region);
            phases.map(|it| it.get_multiplier(kind, measurement.start, time)).product()
        };
        let threshold = random.random::<f64>() * peak_multiplier;
        if threshold < get_multiplier(None)
            && let action = rates.sample_action(random)
            && threshold < get_multiplier(Some(action.get_kind()))
        {
            return Some((time, action));
        }
    }
}
