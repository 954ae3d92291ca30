//! The state machine alone: each test supplies the time, the local replica's view and the answers.

use std::cell::{Cell, RefCell};

use zimra_orbit::{Location, ScheduleParameters};
use zimra_protocol::Timestamp;
use zimra_protocol::api::Response;

use super::*;

const TIMEOUT: Duration = Duration::from_millis(1800);
const START: Now = Now { monotonic: MonotonicTime(10_000_000), wall: Timestamp(1_000_000_000) };

struct SentAttempt {
    time_ms: u128,
    to: SatelliteId,
    call_id: u64,
    route: Route,
    is_backup: bool,
}

struct MockContext {
    now: Cell<Now>,
    resolution: Cell<Resolution>,
    queue_delay: Cell<Duration>,
    attempts: RefCell<Vec<SentAttempt>>,
    query_count: Cell<usize>,
    ping_times: RefCell<Vec<MonotonicTime>>,
}

impl Context for MockContext {
    fn get_time(&self) -> Now {
        self.now.get()
    }

    fn resolve_target(&self, _: Target, _: LeaseNumber) -> Resolution {
        self.resolution.get()
    }

    fn get_queue_delay(&self) -> Duration {
        self.queue_delay.get()
    }

    fn probe_path(&self, _: WorkerAddress) {}

    fn send_message(&self, to: WorkerAddress, _: Priority, message: &PeerMessage) {
        let (caller, route, is_backup) = match *message {
            PeerMessage::HolderCall(caller, route, _) => (caller, route, false),
            PeerMessage::BackupCall(_, caller, route, _) => (caller, route, true),
            PeerMessage::VoterQuery(..) => return self.query_count.update(|count| count + 1),
            PeerMessage::WorkerCall(..) => return,
            PeerMessage::Ping(_, time) => return self.ping_times.borrow_mut().push(time),
            _ => panic!("only calls are expected"),
        };
        let time_ms = (self.now.get().monotonic - START.monotonic).as_millis();
        let (to, call_id) = (to.satellite, caller.call_id);
        self.attempts.borrow_mut().push(SentAttempt { time_ms, to, call_id, route, is_backup });
    }
}

struct Fixture {
    calls: Calls<()>,
    context: MockContext,
    target: Target,
    /// The scheduled voters, owner first.
    voters: [SatelliteId; 3],
}

fn create_traits(is_write: bool) -> CallTraits {
    CallTraits { is_read: !is_write, may_write_after_refusal: is_write, ..CallTraits::default() }
}

impl Fixture {
    /// Calls Lagos from the satellite over `location`, or from a later one of the same plane.
    fn new(location: Location) -> Self {
        let schedule = Arc::new(Schedule::new(ScheduleParameters::default()).unwrap());
        let cell = Location::LAGOS.to_cell();
        let voters = schedule.select_voters(cell, START.wall, |_| true);
        let satellite = schedule.list_tenures(location.to_cell(), START.wall).nth(3).unwrap().owner;
        let context = MockContext {
            now: Cell::new(START),
            resolution: Cell::new(Resolution::Absent),
            queue_delay: Cell::default(),
            attempts: RefCell::default(),
            query_count: Cell::default(),
            ping_times: RefCell::default(),
        };
        let layout = WorkerLayout { worker_count: 1, zone_resolution: 5, has_worker_table: false };
        let calls = Calls::new(WorkerAddress { satellite, worker: 0 }, layout, schedule, 0, 1);
        Self { calls, context, target: Target::Cell(cell), voters }
    }

    /// Returns a call whose first attempt has timed out, so that it has three.
    fn with_resent_call(is_write: bool) -> Self {
        let mut fixture = Self::new(Location::LAGOS);
        fixture.start_call(is_write);
        fixture.run_to_timeout();
        assert_eq!(fixture.list_destinations().len(), 3);
        fixture
    }

    fn start_call(&mut self, is_write: bool) -> u64 {
        self.start_long_call(is_write, Duration::ZERO)
    }

    fn start_long_call(&mut self, is_write: bool, handler_time: Duration) -> u64 {
        self.start_call_with(create_traits(is_write), handler_time)
    }

    fn start_call_with(&mut self, traits: CallTraits, handler_time: Duration) -> u64 {
        let request = NewCall {
            destination: Destination::Holder(self.target),
            body: Bytes::new(),
            traits,
            priority: Priority::Interactive,
            deadline: self.context.now.get().monotonic + TIMEOUT + handler_time,
            handler_time,
            was_interrupted: false,
        };
        self.calls.start_call(&self.context, request, ())
    }

    fn start_worker_call(&mut self, worker: u8, priority: Priority) -> u64 {
        let request = NewCall {
            destination: Destination::Worker(WorkerAddress { satellite: self.voters[0], worker }),
            body: Bytes::new(),
            traits: CallTraits::default(),
            priority,
            deadline: self.context.now.get().monotonic + TIMEOUT,
            handler_time: Duration::ZERO,
            was_interrupted: false,
        };
        self.calls.start_call(&self.context, request, ())
    }

    /// Answers the newest ping.
    fn answer_ping(&mut self) {
        self.calls.handle_pong(self.voters[0], *self.context.ping_times.borrow().last().unwrap());
    }

    fn run_until(&mut self, monotonic: MonotonicTime) {
        self.context.now.set(Now { monotonic, ..START });
        self.calls.advance(&self.context);
    }

    fn run_to_timeout(&mut self) {
        self.run_until(self.calls.poll_timeout().unwrap());
    }

    fn run_to_end(&mut self) {
        while !self.calls.calls.is_empty() {
            self.run_to_timeout();
        }
    }

    /// Answers the attempts at `indexes` together, and returns the result that this causes.
    fn answer_attempts(
        &mut self,
        indexes: &[usize],
        result: Result<(), ErrorCode>,
    ) -> Option<Result<(), ErrorCode>> {
        let sent = self.context.attempts.borrow();
        let SentAttempt { to, call_id, route: Route { mut attempts, .. }, .. } = sent[indexes[0]];
        indexes[1..].iter().for_each(|&index| attempts.merge(sent[index].route.attempts));
        let result = result.map(|()| Reply::Client(Response::Done)).map_err(Error::from);
        let answer = Answer { lease_number: None, attempts, result };
        self.calls.handle_answer(self.context.now.get().monotonic, to, call_id, answer);
        drop(sent);
        self.take_result()
    }

    fn take_result(&mut self) -> Option<Result<(), ErrorCode>> {
        self.calls.drain_results().next().map(|((), it)| it.map(drop).map_err(|error| error.code))
    }

    fn list_destinations(&self) -> Vec<SatelliteId> {
        self.context.attempts.borrow().iter().map(|attempt| attempt.to).collect()
    }
}

#[test]
fn every_attempt_carries_the_remaining_time_and_the_call_ends_with_it() {
    let mut fixture = Fixture::with_resent_call(true);
    fixture.run_to_end();
    assert_eq!(fixture.context.now.get().monotonic, START.monotonic + TIMEOUT);
    assert_eq!(fixture.take_result(), Some(Err(ErrorCode::OutcomeUnknown)));
    for attempt in fixture.context.attempts.borrow().iter() {
        assert!((1799..=1800).contains(&(attempt.time_ms + u128::from(attempt.route.timeout_ms))));
    }
}

#[test]
fn silent_owner_is_tried_again_after_a_route_outage_and_so_is_a_follower() {
    let fixture = Fixture::with_resent_call(true);
    let [owner, follower, _] = fixture.voters;
    assert_eq!(fixture.list_destinations(), [owner, owner, follower]);
    assert!((200..=250).contains(&fixture.context.attempts.borrow()[1].time_ms));
}

#[test]
fn owner_that_answers_other_calls_gets_a_repeat_only_if_it_has_received_a_later_one() {
    for (answered_index, expected_count) in [(0, 2), (1, 3)] {
        let mut fixture = Fixture::new(Location::LAGOS);
        for time_ms in [1, 200] {
            fixture.start_call(true);
            fixture.run_until(START.monotonic + Duration::from_millis(time_ms));
        }
        assert_eq!(fixture.answer_attempts(&[answered_index], Ok(())), Some(Ok(())));
        while let Some(time) = fixture.calls.poll_timeout() {
            fixture.calls.router.peers.record_reply(time, fixture.voters[0]);
            fixture.run_until(time);
        }
        assert_eq!(fixture.list_destinations(), vec![fixture.voters[0]; expected_count]);
    }
}

#[test]
fn answer_to_a_later_worker_call_shows_a_loss_only_for_the_same_worker_and_priority() {
    use Priority::{Control, Interactive};
    for (worker, priority, expected_count) in
        [(0, Interactive, 2), (1, Interactive, 1), (0, Control, 1)]
    {
        let mut fixture = Fixture::new(Location::LAGOS);
        let owner = fixture.voters[0];
        fixture.start_call(true);
        let now = START.monotonic + Duration::from_millis(200);
        fixture.run_until(now);
        let id = fixture.start_worker_call(worker, priority);
        fixture.calls.handle_answer(now, owner, id, Ok(Reply::CellCreated).into());
        fixture.run_to_timeout();
        assert_eq!(fixture.list_destinations(), vec![owner; expected_count]);
    }
}

#[test]
fn calls_to_a_working_satellite_share_a_ping_and_are_repeated_only_after_its_pong() {
    for has_replica in [false, true] {
        let mut fixture = Fixture::new(Location::LAGOS);
        let holder = Holder { lease_number: 1, satellite: fixture.voters[0] };
        if has_replica {
            fixture.context.resolution.set(Resolution::Remote(holder));
        }
        let run_to_timeout = |fixture: &mut Fixture| {
            let (time, peers) =
                (fixture.calls.poll_timeout().unwrap(), &mut fixture.calls.router.peers);
            match has_replica {
                true => peers.record_frame(time, holder.satellite),
                false => peers.record_reply(time, holder.satellite),
            }
            fixture.run_until(time);
        };
        (0..3).for_each(|_| _ = fixture.start_call(true));
        (0..2).for_each(|_| run_to_timeout(&mut fixture));
        assert_eq!(fixture.list_destinations(), [holder.satellite; 3]);
        assert_eq!(fixture.context.ping_times.borrow().len(), 1);
        fixture.answer_ping();
        run_to_timeout(&mut fixture);
        assert_eq!(fixture.list_destinations(), [holder.satellite; 6]);
    }
}

#[test]
fn worker_call_fails_one_timeout_after_its_last_receipt() {
    let mut fixture = Fixture::new(Location::LAGOS);
    let id = fixture.start_worker_call(0, Priority::Interactive);
    let holder = Holder { lease_number: 0, satellite: fixture.voters[0] };
    for index in 1..=4 {
        fixture.run_until(START.monotonic + index * TIMEOUT / 2);
        fixture.calls.handle_receipt(&fixture.context, holder, id);
    }
    fixture.run_to_end();
    assert_eq!(fixture.context.now.get().monotonic, START.monotonic + 3 * TIMEOUT);
    assert_eq!(fixture.take_result(), Some(Err(ErrorCode::OutcomeUnknown)));
}

#[test]
fn call_waits_while_its_holder_sends_receipts_and_leaves_it_when_they_end() {
    let mut fixture = Fixture::new(Location::LAGOS);
    let id = fixture.start_call(true);
    let holder = Holder { lease_number: 1, satellite: fixture.voters[0] };
    let delay_ms = fixture.context.attempts.borrow()[0].route.receipt_delay_ms;
    let first_receipt_at = START.monotonic + Duration::from_millis(delay_ms.into());
    for index in 0..3 {
        fixture.run_until(first_receipt_at + index * RECEIPT_INTERVAL + ATTEMPT_MARGIN / 4);
        fixture.calls.handle_receipt(&fixture.context, holder, id);
    }
    assert_eq!(fixture.list_destinations(), [holder.satellite]);
    fixture.run_to_timeout();
    assert!(fixture.list_destinations().contains(&fixture.voters[1]));
}

#[test]
fn owner_that_stops_answering_is_left() {
    let mut fixture = Fixture::new(Location::LAGOS);
    fixture.start_call(true);
    for time_ms in (0..1200).step_by(10) {
        let time = START.monotonic + Duration::from_millis(time_ms);
        if time_ms <= 720 {
            fixture.calls.router.peers.record_reply(time, fixture.voters[0]);
        }
        fixture.run_until(time);
    }
    assert!(fixture.list_destinations().contains(&fixture.voters[1]));
}

#[test]
fn repeats_of_a_lost_long_poll_stay_apart() {
    let mut fixture = Fixture::new(Location::LAGOS);
    fixture.start_long_call(false, Duration::from_secs(1));
    while let Some(time) = fixture.calls.poll_timeout() {
        fixture.calls.router.peers.record_reply(time, fixture.voters[0]);
        let to = WorkerAddress { satellite: fixture.voters[0], worker: 0 };
        fixture.calls.channels.record_arrival(time, to, Priority::Interactive, time);
        fixture.run_until(time);
    }
    let attempts = fixture.context.attempts.borrow();
    assert!(attempts.len() > 2);
    assert!(attempts.windows(2).all(|pair| pair[1].time_ms - pair[0].time_ms >= 440));
}

#[test]
fn own_congestion_prolongs_the_interval_between_attempts() {
    let mut fixture = Fixture::new(Location::LAGOS);
    fixture.context.queue_delay.set(Duration::from_millis(150));
    fixture.start_call(true);
    assert!(fixture.calls.poll_timeout() > Some(START.monotonic + 2 * ATTEMPT_MARGIN));
}

#[test]
fn unanswered_calls_are_resent_only_within_the_budget() {
    let mut fixture = Fixture::new(Location::LAGOS);
    (0..10_000).for_each(|_| _ = fixture.start_call(true));
    fixture.run_to_end();
    assert!((10_000..12_200).contains(&fixture.list_destinations().len()));
    assert!(!fixture.calls.take_hedge_token(fixture.context.now.get().monotonic));
}

#[test]
fn probes_leave_the_budget_to_other_calls() {
    let mut fixture = Fixture::new(Location::LAGOS);
    let traits = CallTraits { is_probe: true, ..CallTraits::default() };
    (0..10_000).for_each(|_| _ = fixture.start_call_with(traits, Duration::ZERO));
    fixture.run_to_end();
    assert!((10_001..12_200).contains(&fixture.list_destinations().len()));
    assert!(fixture.calls.take_hedge_token(fixture.context.now.get().monotonic));
}

#[test]
fn only_a_distant_silent_owner_of_a_call_without_unstored_refusals_has_a_backup() {
    let distant = Location::new(-33.9, 151.2).unwrap();
    for (location, is_write, is_silent, expected) in [
        (distant, false, true, true),
        (distant, false, false, false),
        (distant, true, true, false),
        (Location::LAGOS, false, true, false),
    ] {
        let mut fixture = Fixture::new(location);
        if !is_silent {
            fixture.calls.router.peers.record_frame(START.monotonic, fixture.voters[0]);
        }
        fixture.start_call(is_write);
        assert_eq!(fixture.context.attempts.borrow().iter().any(|it| it.is_backup), expected);
    }
}

#[test]
fn election_resends_a_call_at_once_and_only_once() {
    let mut fixture = Fixture::with_resent_call(true);
    let holder = Holder { lease_number: 7, satellite: SatelliteId(9) };
    for _ in 0..2 {
        fixture.calls.handle_election(fixture.target, holder);
        fixture.calls.advance(&fixture.context);
        assert_eq!(fixture.list_destinations()[3..], [holder.satellite]);
    }
}

#[test]
fn follower_of_a_silent_holder_waits_for_its_own_replica() {
    let mut fixture = Fixture::new(Location::LAGOS);
    let holder = Holder { lease_number: 1, satellite: fixture.voters[0] };
    fixture.context.resolution.set(Resolution::Remote(holder));
    fixture.start_call(true);
    (0..3).for_each(|_| fixture.run_to_timeout());
    fixture.context.resolution.set(Resolution::Local(2));
    fixture.run_to_timeout();
    assert_eq!(fixture.list_destinations(), [holder.satellite, fixture.calls.address.satellite]);
}

#[test]
fn answer_that_arrives_during_a_backoff_is_returned() {
    let mut fixture = Fixture::with_resent_call(true);
    assert_eq!(fixture.answer_attempts(&[2], Err(ErrorCode::NotHolder)), None);
    assert_eq!(fixture.answer_attempts(&[0], Ok(())), Some(Ok(())));
}

#[test]
fn misrouting_of_an_earlier_attempt_does_not_cut_the_newest_short() {
    let mut fixture = Fixture::with_resent_call(true);
    let timeout = fixture.calls.poll_timeout();
    fixture.answer_attempts(&[0], Err(ErrorCode::NotHolder));
    assert_eq!(fixture.calls.poll_timeout(), timeout);
    fixture.answer_attempts(&[2], Err(ErrorCode::NotHolder));
    assert!(fixture.calls.poll_timeout() < timeout);
}

#[test]
fn refused_write_gets_the_result_of_its_last_attempt() {
    for last_result in [Ok(()), Err(ErrorCode::Blocked)] {
        let mut fixture = Fixture::with_resent_call(true);
        assert_eq!(fixture.answer_attempts(&[0, 1], Err(ErrorCode::Blocked)), None);
        assert_eq!(fixture.answer_attempts(&[2], last_result), Some(last_result));
    }
}

#[test]
fn refused_write_with_a_lost_attempt_has_an_unknown_outcome() {
    let mut fixture = Fixture::with_resent_call(true);
    fixture.answer_attempts(&[0, 1], Err(ErrorCode::Blocked));
    fixture.run_to_end();
    assert_eq!(fixture.take_result(), Some(Err(ErrorCode::OutcomeUnknown)));
    assert_eq!(fixture.list_destinations().len(), 3);
}

#[test]
fn refused_read_does_not_wait_for_other_attempts() {
    for result in [Err(ErrorCode::NotFound), Err(ErrorCode::Overloaded)] {
        assert_eq!(Fixture::with_resent_call(false).answer_attempts(&[0], result), Some(result));
    }
}

#[test]
fn overloaded_write_stays_refused_if_no_attempt_can_have_run() {
    let overloaded = Err(ErrorCode::Overloaded);
    let unknown = Some(Err(ErrorCode::OutcomeUnknown));
    assert_eq!(
        Fixture::with_resent_call(true).answer_attempts(&[0, 1, 2], overloaded),
        Some(overloaded)
    );
    assert_eq!(Fixture::with_resent_call(true).answer_attempts(&[0, 1], overloaded), unknown);

    let mut fixture = Fixture::with_resent_call(true);
    fixture.context.attempts.borrow_mut()[0].route.attempts.was_interrupted = true;
    assert_eq!(fixture.answer_attempts(&[0], Err(ErrorCode::NotHolder)), None);
    assert_eq!(fixture.answer_attempts(&[1, 2], overloaded), unknown);
}

#[test]
fn cancelled_call_leaves_no_timer() {
    let mut fixture = Fixture::new(Location::LAGOS);
    let id = fixture.start_call(true);
    fixture.calls.cancel_call(id);
    assert_eq!(fixture.calls.poll_timeout(), None);
}

#[test]
fn write_that_is_refused_after_an_interrupted_execution_has_an_unknown_outcome() {
    for code in [ErrorCode::Unauthenticated, ErrorCode::Suspended] {
        let mut fixture = Fixture::new(Location::LAGOS);
        fixture.start_call(true);
        fixture.context.attempts.borrow_mut()[0].route.attempts.was_interrupted = true;
        let result = fixture.answer_attempts(&[0], Err(code));
        assert_eq!(result, Some(Err(ErrorCode::OutcomeUnknown)), "the refusal is final");
    }
}

#[test]
fn not_holder_for_an_attempt_after_a_timeout_shows_that_the_owner_is_responsive() {
    let mut fixture = Fixture::with_resent_call(true);
    let (now, owner) = (fixture.context.now.get().monotonic, fixture.voters[0]);
    fixture.answer_attempts(&[0], Err(ErrorCode::NotHolder));
    assert!(!fixture.calls.router.peers.is_responsive(now, owner));
    fixture.answer_attempts(&[1], Err(ErrorCode::NotHolder));
    assert!(fixture.calls.router.peers.is_responsive(now, owner), "the owner is still tried last");
}

#[test]
fn misrouted_call_that_is_as_short_as_a_failover_ends_with_a_search() {
    for is_misrouted in [false, true] {
        let mut fixture = Fixture::new(Location::LAGOS);
        let request = NewCall {
            destination: Destination::Holder(fixture.target),
            body: Bytes::new(),
            traits: CallTraits { is_optional: true, ..CallTraits::default() },
            priority: Priority::Interactive,
            deadline: START.monotonic + zimra_protocol::timing::USUAL_FAILOVER_DURATION,
            handler_time: Duration::ZERO,
            was_interrupted: false,
        };
        // The next owner runs, so only a failover is likely.
        fixture.calls.router.peers.record_frame(START.monotonic, fixture.voters[1]);
        fixture.calls.start_call(&fixture.context, request, ());
        if is_misrouted {
            fixture.answer_attempts(&[0], Err(ErrorCode::NotHolder));
        }
        fixture.run_to_end();
        assert_eq!(fixture.context.query_count.get() > 0, is_misrouted);
    }
}

#[test]
fn silent_worker_of_a_working_satellite_gets_no_repeat_and_its_calls_share_the_queries() {
    let mut fixture = Fixture::new(Location::LAGOS);
    (0..10).for_each(|_| _ = fixture.start_call(true));
    while let Some(time) = fixture.calls.poll_timeout() {
        fixture.calls.router.peers.record_reply(time, fixture.voters[0]);
        fixture.run_until(time);
    }
    assert_eq!(fixture.list_destinations(), [fixture.voters[0]; 10]);
    let (round_count, candidate_count) = (3, 3);
    assert_eq!(fixture.context.query_count.get(), round_count * candidate_count);
}

#[test]
fn pong_of_one_worker_shows_no_loss_on_another() {
    let (mut channels, now) = (Channels::default(), START.monotonic);
    let workers = [0, 1].map(|worker| WorkerAddress { satellite: SatelliteId(1), worker });
    for to in workers {
        channels.try_start_ping(now, to, Priority::Interactive, ATTEMPT_MARGIN);
    }
    channels.record_pong(SatelliteId(1), now);
    let sent_at = now - ATTEMPT_MARGIN;
    let losses = workers.map(|to| channels.has_received_after(to, Priority::Interactive, sent_at));
    assert_eq!(losses, [true, false]);
}

#[test]
fn search_outlasts_its_call_but_ends_by_itself() {
    let mut fixture = Fixture::new(Location::LAGOS);
    let id = fixture.start_call(true);
    fixture.run_to_timeout();
    assert_eq!(fixture.context.query_count.get(), fixture.voters.len());
    fixture.calls.cancel_call(id);
    fixture.run_to_timeout();
    assert!(fixture.context.query_count.get() > 72, "the second round must span a plane");
    for _ in 0..10 {
        if let Some(time) = fixture.calls.poll_timeout() {
            fixture.run_until(time);
        }
    }
    assert_eq!(fixture.calls.poll_timeout(), None);
}
