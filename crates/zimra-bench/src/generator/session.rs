//! The life of a session: signing in, its event stream, its Poisson arrivals, and outages.
//!
//! The load is open-loop: each action is a task of its own that starts at its scheduled time,
//! whether or not earlier ones have finished.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use zimra_history::{Call, CheckOptions, Reply};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Cursor, Timestamp};

use super::actions::{Action, ActionRates};
use super::device::{Device, Label};
use super::{Generator, Terminal};
use crate::clock;
use crate::population::Conversation;
use crate::random::sample_interval;
use crate::samples::{Sample, SampleKind};

/// Sessions outlast the measurement by this time. Otherwise closing all of them at once, and the
/// final reads, would delay the last measured operations.
pub(super) const COOLDOWN_DURATION: Duration = Duration::from_secs(1);

const RESUBSCRIBE_DELAY: Duration = Duration::from_secs(1);

/// One of a session's conversations.
#[derive(Clone, Copy)]
pub(super) struct Membership {
    pub(super) key: ConversationKey,
    pub(super) is_local: bool,
}

/// The state of the application on one device.
pub(super) struct Session {
    pub(super) device: Device,
    /// Direct conversations first.
    pub(super) memberships: Vec<Membership>,
    pub(super) following: RefCell<Vec<AccountKey>>,
    pub(super) blocked: RefCell<Vec<AccountKey>>,
    pub(super) feed_cursor: Cell<Option<Cursor>>,
    event_cursor: Cell<Option<Cursor>>,
    /// The time at which the event stream first opened after the last outage.
    subscribed_since: Cell<Option<Timestamp>>,
}

/// Runs one session after another from `start` to the end of the load.
pub(super) async fn run_ordinary_sessions(
    terminal: Rc<Terminal>,
    session_index: u32,
    home: CellId,
    mut start: Timestamp,
) {
    let Generator { plan, population, measurement, last_account, .. } = &*terminal.generator;
    let load = &plan.scenario.load;
    let mut random = terminal.create_rng(session_index);
    let mut required_weight = None;
    clock::sleep_until(start).await;
    while start < measurement.end {
        let is_roaming = load.roaming_share.sample(&mut random);
        let home = population.find_cell(home).filter(|_| !is_roaming);
        let new_account = population.sample_writer(home, required_weight, &mut random);
        if load.constant_write_rate {
            required_weight.get_or_insert(population.get_write_weight(new_account));
        }
        let is_second_device = load.second_device_share.sample(&mut random);
        let account = last_account.get().filter(|_| is_second_device).unwrap_or(new_account);
        last_account.set(Some(account));

        let is_bulk_sender = load.bulk_sender_share.sample(&mut random);
        let rates =
            ActionRates::from_load(load, population.get_write_weight(account), is_bulk_sender);
        let end =
            measurement.end.min(start + sample_interval(load.session_duration_s.0, &mut random));
        let conversations = population.list_conversations(account);
        Session::new(&terminal, account, population.list_following(account), conversations)
            .run(start..end, &rates, SmallRng::from_rng(&mut random))
            .await;
        start = end;
    }
}

/// Runs the one session of `member` of a hot group.
pub(super) async fn run_member_session(
    terminal: Rc<Terminal>,
    group_index: usize,
    member: AccountKey,
    start: Timestamp,
) {
    let Generator { population, measurement, .. } = &*terminal.generator;
    let group = &population.dedicated.hot_groups[group_index];
    let sends_per_s = population.parameters.hot_groups[group_index].sends_per_s.0;
    let rates = ActionRates::from_sends(sends_per_s / group.members.len() as f64);
    Session::new(&terminal, member, Vec::new(), vec![group.clone()])
        .run(start..measurement.end, &rates, terminal.create_rng(member))
        .await;
}

impl Session {
    fn new(
        terminal: &Rc<Terminal>,
        account: AccountKey,
        following: Vec<AccountKey>,
        conversations: Vec<Conversation>,
    ) -> Rc<Self> {
        let device = Device::new(terminal, account);
        device.record_import(following.clone(), conversations.iter().map(|it| it.key).collect());
        terminal.generator.readers.borrow_mut().add_reader(&device, None);
        let join = |it: &Conversation| Membership { key: it.key, is_local: it.is_local(account) };
        Rc::new(Self {
            device,
            memberships: conversations.iter().map(join).collect(),
            following: RefCell::new(following),
            blocked: RefCell::default(),
            feed_cursor: Cell::default(),
            event_cursor: Cell::default(),
            subscribed_since: Cell::default(),
        })
    }

    async fn run(
        self: Rc<Self>,
        lifetime: Range<Timestamp>,
        rates: &ActionRates,
        mut random: SmallRng,
    ) {
        let mut time = lifetime.start;
        loop {
            let outage = self.device.terminal.find_next_outage(time);
            let end =
                outage.as_ref().map_or(lifetime.end, |it| it.interval.start.min(lifetime.end));
            if time < end {
                self.start_action(Action::LoadFirstFeedPage, time, &mut random);
                // As part of this task, the event stream would be polled at every arrival.
                let events = tokio::task::spawn_local(self.clone().receive_events(time));
                self.generate_arrivals(time..end, rates, &mut random).await;
                if end == self.device.terminal.generator.measurement.end {
                    clock::sleep_until(end + COOLDOWN_DURATION).await;
                }
                events.abort();
            }
            match outage {
                Some(outage) if outage.interval.end < lifetime.end => {
                    self.subscribed_since.set(None);
                    time = outage.interval.end;
                    clock::sleep_until(time).await;
                    for _ in 0..outage.queued_write_count {
                        self.start_action(Action::SendMessage, time, &mut random);
                    }
                }
                _ => break,
            }
        }
        // A stream that resumed only recently may rightly still lack older messages.
        let lag_limit = CheckOptions::default().lag_limit;
        if self.subscribed_since.get().is_some_and(|since| since + lag_limit < clock::get_time()) {
            self.device.record_instant(Call::Unsubscribe, Reply::Done);
        }
    }

    /// Draws arrivals at the highest rate of any phase, and thins them to the current rate.
    async fn generate_arrivals(
        self: &Rc<Self>,
        interval: Range<Timestamp>,
        rates: &ActionRates,
        random: &mut SmallRng,
    ) {
        let Generator { plan, measurement, .. } = self.device.get_generator();
        let region = self.device.terminal.get_region();
        let list_phases = || plan.scenario.load.list_phases(region);
        let peak_multiplier = plan.scenario.load.get_peak_multiplier(region);
        let mean_interval_s = 1.0 / (rates.get_total() * peak_multiplier);
        let mut time = interval.start;
        loop {
            time = time + sample_interval(mean_interval_s, random);
            if time >= interval.end {
                return clock::sleep_until(interval.end).await;
            }
            let get_multiplier = |kind| -> f64 {
                list_phases().map(|it| it.get_multiplier(kind, measurement.start, time)).product()
            };
            let threshold = random.random::<f64>() * peak_multiplier;
            if threshold < get_multiplier(None)
                && let action = rates.sample_action(random)
                && threshold < get_multiplier(Some(action.get_kind()))
            {
                clock::sleep_until(time).await;
                self.start_action(action, time, random);
            }
        }
    }

    fn start_action(self: &Rc<Self>, action: Action, time: Timestamp, random: &mut SmallRng) {
        let task = self.clone().perform_action(action, time, SmallRng::from_rng(random));
        self.device.get_generator().tasks.spawn_local(task);
    }

    /// Lists the conversations, then records every event from that point or from the last event.
    async fn receive_events(self: Rc<Self>, start: Timestamp) {
        let mut label = Label::new(SampleKind::FirstLoad, start);
        loop {
            if let Some(cursor) = self.list_conversations(label).await {
                let is_resumed = self.event_cursor.get().is_some();
                if !is_resumed {
                    self.event_cursor.set(Some(cursor));
                    self.device.record_instant(Call::Subscribe, Reply::Done);
                }
                let error = self.read_event_stream(is_resumed).await.err().map(|error| error.code);
                let sample = self.device.create_sample(label.to_follow_up(), clock::get_time());
                self.device.get_generator().write_sample(&Sample { error, ..sample });
            }
            tokio::time::sleep(RESUBSCRIBE_DELAY).await;
            label = label.to_follow_up();
        }
    }

    async fn read_event_stream(&self, is_resumed: bool) -> Result<(), zimra_protocol::Error> {
        let Device { terminal, token, .. } = &self.device;
        let session = terminal.get_client().create_session(*token);
        let mut events = session.subscribe(self.event_cursor.get()).await?;
        if is_resumed {
            self.device.record_instant(Call::ResumeStream, Reply::Done);
        }
        self.subscribed_since.set(self.subscribed_since.get().or(Some(clock::get_time())));
        while let Some(event) = events.next().await.transpose()? {
            self.event_cursor.set(Some(event.cursor));
            let reply = terminal.generator.translator.translate_event(&event.body);
            self.device.record_instant(Call::ReceiveEvent, reply);
        }
        Ok(())
    }
}
