//! The life of a session: signing in, its event stream, and outages.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio_util::task::task_tracker::TaskTrackerToken;
use zimra_history::{Call, CheckOptions, Reply};
use zimra_protocol::api::EventBody;
use zimra_protocol::{AccountKey, CellId, ConversationKey, Cursor, Timestamp};

use super::actions::{Action, ActionRates};
use super::arrivals::Arrival;
use super::device::{Device, Label};
use super::responses::PendingPositions;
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
    pub(super) rates: ActionRates,
    pub(super) random: RefCell<SmallRng>,
    /// The `direct_count` direct conversations first.
    pub(super) memberships: Vec<Membership>,
    pub(super) direct_count: usize,
    pub(super) following: RefCell<Vec<AccountKey>>,
    pub(super) blocked: RefCell<Vec<AccountKey>>,
    pub(super) feed_cursor: Cell<Option<Cursor>>,
    pub(super) pending_positions: PendingPositions,
    event_cursor: Cell<Option<Cursor>>,
    /// The time at which the event stream first opened after the last outage.
    subscribed_since: Cell<Option<Timestamp>>,
    /// Held by an initial session until its event stream first opens.
    start_token: Cell<Option<TaskTrackerToken>>,
    /// The final reads wait for each arrival and request, which keep their session.
    _tracker_token: TaskTrackerToken,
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
    while start < measurement.end && !terminal.generator.is_load_stopped.get() {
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
        let (following, random) =
            (population.list_following(account), SmallRng::from_rng(&mut random));
        Session::new(&terminal, account, following, conversations, rates, random)
            .run(start..end)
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
    Session::new(
        &terminal,
        member,
        Vec::new(),
        vec![group.clone()],
        rates,
        terminal.create_rng(member),
    )
    .run(start..measurement.end)
    .await;
}

impl Session {
    fn new(
        terminal: &Rc<Terminal>,
        account: AccountKey,
        following: Vec<AccountKey>,
        conversations: Vec<Conversation>,
        rates: ActionRates,
        random: SmallRng,
    ) -> Rc<Self> {
        let device = Device::new(terminal, account);
        device.record_import(following.clone(), conversations.iter().map(|it| it.key).collect());
        terminal.generator.readers.borrow_mut().add_reader(&device, None);
        let join = |it: &Conversation| Membership { key: it.key, is_local: it.is_local(account) };
        let starts = &terminal.generator.session_starts;
        Rc::new(Self {
            device,
            rates,
            random: RefCell::new(random),
            memberships: conversations.iter().map(join).collect(),
            direct_count: conversations
                .partition_point(|it| matches!(it.key, ConversationKey::Direct(..))),
            following: RefCell::new(following),
            blocked: RefCell::default(),
            feed_cursor: Cell::default(),
            pending_positions: RefCell::default(),
            event_cursor: Cell::default(),
            subscribed_since: Cell::default(),
            start_token: Cell::new((!starts.is_closed()).then(|| starts.token())),
            _tracker_token: terminal.generator.tasks.token(),
        })
    }

    async fn run(self: Rc<Self>, lifetime: Range<Timestamp>) {
        let mut time = lifetime.start;
        loop {
            let outage = self.device.terminal.find_next_outage(time);
            let end =
                outage.as_ref().map_or(lifetime.end, |it| it.interval.start.min(lifetime.end));
            if time < end {
                self.start_action(Action::LoadFirstFeedPage, time);
                let events = tokio::task::spawn_local(self.clone().receive_events(time));
                Arrival::schedule_next(self.clone(), time..end);
                clock::sleep_until(end).await;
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
                        self.start_queued_send(time, outage.earliest_end);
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

    async fn read_event_stream(
        self: &Rc<Self>,
        is_resumed: bool,
    ) -> Result<(), zimra_protocol::Error> {
        let Device { terminal, token, .. } = &self.device;
        let client = terminal.get_client();
        let session = client.handle.create_session(*token);
        let mut events = session.subscribe(self.event_cursor.get()).await?;
        if is_resumed {
            self.device.record_instant(Call::ResumeStream, Reply::Done);
        }
        self.subscribed_since.set(self.subscribed_since.get().or(Some(clock::get_time())));
        self.start_token.take();
        while let Some(event) = events.next().await.transpose()? {
            self.event_cursor.set(Some(event.cursor));
            let reply = terminal.generator.translator.translate_event(&event.body);
            self.device.record_instant(Call::ReceiveEvent, reply);
            if let EventBody::Message(message) = &event.body {
                self.respond_to_message(message);
            }
        }
        Ok(())
    }
}
