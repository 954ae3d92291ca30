//! A model worker whose turns take a fixed time for each piece of work that they start.

use WorkClass::{Admitted, CachedRead, Fill, SessionStart, Stream, Write};

use super::*;

const WRITE_COST: Duration = Duration::from_micros(40);
const TIMEOUT: Duration = Duration::from_millis(1800);

/// What happened to the work of one flow.
#[derive(Clone, Copy, Default)]
struct Outcome {
    started_count: u32,
    refused_count: u32,
    longest_wait: Duration,
}

struct Model {
    admission: Admission<(Ticket, usize)>,
    now: MonotonicTime,
    last_turn_duration: Duration,
    /// The factor by which a shortage of CPU time prolongs all work.
    slowdown: u32,
    /// The duration of a turn that starts nothing.
    fixed_cost: Duration,
    network_delay: Duration,
    outcomes: [Outcome; 2],
    /// That of the latest refusal.
    retry_delay: Duration,
}

impl Model {
    fn new() -> Self {
        Self {
            admission: Admission::new(1),
            now: MonotonicTime(0),
            last_turn_duration: Duration::ZERO,
            slowdown: 1,
            fixed_cost: Duration::from_millis(1),
            network_delay: Duration::ZERO,
            outcomes: Default::default(),
            retry_delay: Duration::ZERO,
        }
    }

    fn offer_work(&mut self, class: WorkClass, flow: usize, count: u64) {
        let ticket = Ticket { class, arrived_at: self.now, deadline: self.now + TIMEOUT };
        for _ in 0..count {
            assert!(self.admission.enqueue(ticket, flow as u64, (ticket, flow)).is_ok());
        }
    }

    fn run_turn(&mut self) {
        let (now, outcomes) = (self.now, &mut self.outcomes);
        self.admission.begin_turn(now, self.last_turn_duration, self.network_delay);
        let mut record = |(ticket, flow): (Ticket, usize), is_started: bool| {
            let outcome: &mut Outcome = &mut outcomes[flow];
            outcome.started_count += u32::from(is_started);
            outcome.refused_count += u32::from(!is_started);
            outcome.longest_wait = outcome.longest_wait.max(now - ticket.arrived_at);
        };
        self.admission.refuse_overdue(|work, delay| {
            self.retry_delay = delay;
            record(work, false)
        });
        let mut duration = self.fixed_cost;
        self.admission.start_queued(|work, _| {
            duration += if work.0.class == CachedRead { WRITE_COST / 10 } else { WRITE_COST };
            record(work, true);
        });
        self.last_turn_duration = duration * self.slowdown;
        self.now = now + self.last_turn_duration;
    }

    /// Offers each flow's class at its rate per second, and returns the outcomes of this period.
    fn run_load(&mut self, duration_s: u64, loads: [(WorkClass, u64); 2]) -> [Outcome; 2] {
        let (start, mut offered_counts) = (self.now, [0; 2]);
        while self.now < start + Duration::from_secs(duration_s) {
            for (flow, (class, rate)) in loads.into_iter().enumerate() {
                let total_count = rate * (self.now - start).as_micros() as u64 / 1_000_000;
                self.offer_work(class, flow, total_count - offered_counts[flow]);
                offered_counts[flow] = total_count;
            }
            self.run_turn();
        }
        std::mem::take(&mut self.outcomes)
    }
}

#[test]
fn burst_that_an_election_has_held_up_is_served() {
    let mut model = Model::new();
    model.offer_work(Write, 0, 8000);
    let [outcome, _] = model.run_load(3, [(Write, 10_000), (Write, 0)]);
    assert_eq!(outcome.refused_count, 0);
    assert!(outcome.longest_wait > 3 * MAX_STANDING_DELAY);
}

#[test]
fn overload_keeps_its_goodput_has_a_short_queue_and_ends_with_its_load() {
    let mut model = Model::new();
    let [onset, _] = model.run_load(2, [(Write, 100_000), (Write, 0)]);
    assert!(onset.longest_wait < BURST_DURATION + 2 * MAX_STANDING_DELAY);
    let [overload, _] = model.run_load(1, [(Write, 100_000), (Write, 0)]);
    assert!(overload.started_count > 22_000 && overload.refused_count > 70_000);
    assert!(overload.longest_wait < MAX_STANDING_DELAY + TARGET_LAG);

    model.run_load(1, [(Write, 10_000), (Write, 0)]);
    let [recovered, _] = model.run_load(1, [(Write, 10_000), (Write, 0)]);
    assert_eq!((recovered.refused_count, recovered.longest_wait), (0, Duration::ZERO));
}

#[test]
fn overloaded_cell_or_class_delays_no_other() {
    for (busy_class, quiet_class) in [(Write, Write), (Write, CachedRead), (Fill, Write)] {
        let [busy, quiet] = Model::new().run_load(3, [(busy_class, 100_000), (quiet_class, 1000)]);
        assert!(busy.refused_count > 0);
        assert_eq!((quiet.refused_count, quiet.longest_wait), (0, Duration::ZERO));
    }
}

#[test]
fn overload_of_writes_and_reads_keeps_their_mix() {
    let mut model = Model::new();
    let loads = [(Write, 50_000), (CachedRead, 200_000)];
    model.run_load(2, loads);
    let [writes, reads] = model.run_load(2, loads);
    assert_eq!((f64::from(reads.started_count) / f64::from(writes.started_count)).round(), 4.0);
}

#[test]
fn retry_delay_grows_with_the_overload() {
    let mut model = Model::new();
    let delays_ds = [2, 1, 3].map(|duration_s| {
        model.run_load(duration_s, [(Write, 100_000), (Write, 0)]);
        model.retry_delay.as_millis() / 100
    });
    assert_eq!(delays_ds, [8, 18, 20]);
}

#[test]
fn first_retry_delay_outlasts_the_queue_on_the_network() {
    let mut model = Model { network_delay: Duration::from_millis(600), ..Model::new() };
    model.run_load(1, [(Write, 1000), (Write, 0)]);
    assert!(model.retry_delay > model.network_delay, "{:?}", model.retry_delay);
}

#[test]
fn writes_are_refused_only_after_reads() {
    let mut model = Model::new();
    let loads = [(Write, 22_000), (CachedRead, 100_000)];
    let [writes, reads] = model.run_load(2, loads);
    assert!(writes.longest_wait > MAX_STANDING_DELAY && reads.refused_count > 0);
    assert_eq!(writes.refused_count, 0);
    assert!(model.run_load(1, loads)[0].refused_count > 0);
}

#[test]
fn late_turns_are_no_network_congestion_and_a_backlog_takes_no_batch_from_another_class() {
    let fixed_cost = Duration::from_millis(130);
    let mut model = Model { fixed_cost, network_delay: 3 * fixed_cost / 2, ..Model::new() };
    model.run_load(3, [(Write, 0), (CachedRead, 0)]);
    model.offer_work(Write, 0, 200);
    model.offer_work(CachedRead, 1, 800);
    let [writes, reads] = model.run_load(1, [(Write, 0), (CachedRead, 0)]);
    assert_eq!((writes.started_count, reads.started_count), (200, 800));
}

#[test]
fn turns_on_a_starved_machine_stay_shorter_than_a_read_lease() {
    let mut model = Model { slowdown: 50, ..Model::new() };
    model.run_load(3, [(Write, 10_000), (Admitted, 0)]);
    for _ in 0..20 {
        model.offer_work(Write, 0, 1000);
        model.run_turn();
        assert!(model.last_turn_duration < Duration::from_millis(150));
    }
    assert!(model.outcomes[0].started_count > 0);
}

#[test]
fn congested_network_slows_new_work_but_not_admitted_work() {
    let mut model = Model { network_delay: Duration::from_millis(200), ..Model::new() };
    let [writes, calls] = model.run_load(3, [(Write, 5000), (Admitted, 5000)]);
    assert!((500..2000).contains(&writes.started_count));
    assert_eq!((calls.refused_count, calls.longest_wait), (0, Duration::ZERO));
}

#[test]
fn session_starts_and_admitted_calls_leave_the_queue_only_at_their_deadline() {
    for class in [Admitted, SessionStart, Stream] {
        let mut model = Model::new();
        model.offer_work(class, 0, 40_000);
        assert_eq!(model.run_load(2, [(class, 0); 2])[0].refused_count, 0);
        model.offer_work(class, 0, 60_000);
        let [outcome, _] = model.run_load(2, [(class, 0); 2]);
        assert!(outcome.refused_count > 0 && outcome.longest_wait < TIMEOUT + 3 * TARGET_LAG);
    }
}

#[test]
fn unfinished_work_closes_the_window_without_busy_waiting() {
    let (mut admission, now, mut permits) = (Admission::new(1), MonotonicTime(0), Vec::new());
    let ticket = Ticket { class: Fill, arrived_at: now, deadline: now + TIMEOUT };
    (0..2000).for_each(|_| admission.enqueue(ticket, 0, ()).unwrap());
    while admission.poll_timeout() == Some(now) {
        admission.begin_turn(now, Duration::ZERO, Duration::ZERO);
        admission.start_queued(|(), permit| permits.push(permit));
    }
    assert_eq!(permits.len(), get_policy(Fill, 1).window);
    permits.pop();
    assert_eq!(admission.poll_timeout(), Some(now));
}

#[test]
fn wait_in_a_socket_counts() {
    let (mut admission, mut refusal_times_ms) = (Admission::new(1), Vec::new());
    for time_ms in (1000..2100).step_by(50) {
        let now = MonotonicTime(time_ms * 1000);
        let ticket =
            Ticket { class: Write, arrived_at: now - TIMEOUT / 4, deadline: now + TIMEOUT };
        admission.begin_turn(now, Duration::ZERO, Duration::ZERO);
        assert!(admission.try_start(ticket).is_none());
        admission.enqueue(ticket, 0, ()).unwrap();
        admission.refuse_overdue(|(), _| refusal_times_ms.push(time_ms));
        admission.start_queued(|(), _| {});
    }
    assert_eq!(refusal_times_ms, [2050]);
}

#[test]
fn punctual_worker_of_a_saturated_machine_sheds_writes_but_no_trickle_or_cached_read() {
    let mut model = Model::new();
    (model.admission.slowdown, model.fixed_cost) = (Slowdown(10.0), Duration::from_millis(10));
    for turn in 0..400 {
        model.offer_work(Write, 0, 10);
        model.offer_work(CachedRead, 1, 40);
        model.offer_work(Fill, 1, u64::from(turn % 4 == 0));
        model.run_turn();
    }
    let [writes, reads] = model.outcomes;
    assert!((2700..3100).contains(&writes.started_count), "{}", writes.started_count);
    assert_eq!(reads.refused_count, 0);
}

#[test]
fn light_worker_of_a_collapsing_machine_serves_only_cached_reads() {
    let mut model = Model::new();
    (model.admission.slowdown, model.fixed_cost) = (Slowdown(20.0), Duration::from_millis(50));
    for _ in 0..100 {
        model.offer_work(Write, 0, 1);
        model.offer_work(CachedRead, 1, 4);
        model.run_turn();
    }
    let [writes, reads] = model.outcomes;
    assert_eq!(writes.started_count, 0);
    assert_eq!(reads.started_count, 400);
}

#[test]
fn retry_delay_omits_the_time_in_which_writes_were_not_yet_shed() {
    let mut model = Model::new();
    model.run_load(2, [(Write, 22_000), (CachedRead, 100_000)]);
    model.run_load(2, [(Write, 40_000), (CachedRead, 0)]);
    assert!(model.retry_delay < 2 * BURST_DURATION, "{:?}", model.retry_delay);
}

#[test]
fn feed_loads_that_fit_into_the_turn_are_not_shed() {
    let mut model = Model { network_delay: MAX_STANDING_DELAY + TARGET_LAG, ..Model::new() };
    model.offer_work(CachedRead, 0, 5000);
    model.now = model.now + 2 * MAX_STANDING_DELAY;
    model.run_turn();
    let [outcome, _] = model.outcomes;
    assert_eq!((outcome.started_count, outcome.refused_count), (1024, 5000 - 1024));
}

#[test]
fn further_passes_of_a_turn_do_not_lower_its_lag() {
    let (mut admission, lag) = (Admission::<()>::new(1), Duration::from_millis(200));
    for turn in 1..=20 {
        let now = MonotonicTime(0) + turn * lag;
        for pass_lag in [lag, Duration::ZERO, Duration::ZERO] {
            admission.begin_turn(now, pass_lag, Duration::ZERO);
        }
    }
    assert!(admission.get_queue_delay() > lag * 9 / 10, "{:?}", admission.get_queue_delay());
}

#[test]
fn one_pause_does_not_shorten_the_time_of_later_writes() {
    let mut model = Model::new();
    model.last_turn_duration = Duration::from_secs(3);
    model.now = model.now + model.last_turn_duration;
    (0..30).for_each(|_| model.run_turn());
    assert!(model.admission.estimate_transit_time(Write) < TARGET_LAG);
}

#[test]
fn starved_worker_delivers_a_post_to_30_000_followers_within_the_lag_limit() {
    let mut model = Model { fixed_cost: Duration::from_millis(300), ..Model::new() };
    model.run_load(3, [(Write, 0); 2]);
    let deadline = MonotonicTime::NEVER;
    let ticket = Ticket { class: WorkClass::Background, arrived_at: model.now, deadline };
    for _ in 0..30_000 / 128 {
        assert!(model.admission.enqueue(ticket, 1, (ticket, 1)).is_ok());
    }
    let [_, steps] = model.run_load(6, [(Write, 10_000), (Write, 0)]);
    assert_eq!(steps.started_count, 30_000 / 128);
}

#[test]
fn short_queue_on_the_network_batches_work_and_refuses_none() {
    let mut model = Model { network_delay: 3 * MAX_STANDING_DELAY / 4, ..Model::new() };
    for outcome in model.run_load(3, [(Write, 5000), (CachedRead, 20_000)]) {
        assert_eq!(outcome.refused_count, 0);
        assert!((TARGET_LAG / 2..2 * TARGET_LAG).contains(&outcome.longest_wait));
    }
}
