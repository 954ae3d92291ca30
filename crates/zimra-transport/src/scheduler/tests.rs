use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use zimra_protocol::api::{
    FileBytes, Flow, FragmentPosition, MediaRequest, Operation, Request, Response,
};
use zimra_protocol::codec::{self, Encoded};
use zimra_protocol::{Cursor, RELEASE, UploadId};

use super::*;
use crate::frame::take_frame;

/// Both ends of a connection, and the bytes between them.
struct Ends {
    terminal: TerminalScheduler,
    satellite: SatelliteScheduler,
    uplink: Vec<u8>,
    downlink: Vec<u8>,
    now: MonotonicTime,
}

/// Passes the first frame of `input` to `scheduler`.
fn receive_frame<S: ScheduledFrame, R: ScheduledFrame>(
    scheduler: &mut LinkScheduler<S, R>,
    input: &mut Vec<u8>,
    now: MonotonicTime,
    output: &mut Vec<u8>,
) -> Option<R> {
    let mut rest = &input[..];
    let frame = codec::decode(take_frame(&mut rest, R::MAX_BYTES).unwrap()?).unwrap();
    let size_bytes = input.len() - rest.len();
    input.drain(..size_bytes);
    let frame = scheduler.handle_frame(frame, size_bytes, now, output).unwrap();
    scheduler.finish_input(0, now, output);
    frame
}

impl Ends {
    fn new(release: u32) -> Self {
        let (satellite, uplink, downlink, now) = Default::default();
        let terminal = TerminalScheduler::new(release, LinkEstimate::default(), now);
        let mut ends = Self { terminal, satellite, uplink, downlink, now };
        ends.send_up(&ClientFrame::Ping);
        ends.exchange_frames();
        ends
    }

    fn send_up(&mut self, frame: &ClientFrame) {
        self.terminal.send_frame(frame, self.now, &mut self.uplink).unwrap();
    }

    fn send_down(&mut self, frame: &ServerFrame) {
        self.satellite.send_frame(frame, self.now, &mut self.downlink).unwrap();
    }

    /// Delivers one frame in each direction, which takes 100 ms.
    fn deliver_frames(&mut self) -> (Option<ClientFrame>, Option<ServerFrame>) {
        self.now = self.now + Duration::from_millis(100);
        let Self { terminal, satellite, uplink, downlink, now } = self;
        let request = receive_frame(satellite, uplink, *now, downlink);
        (request, receive_frame(terminal, downlink, *now, uplink))
    }

    fn is_idle(&self) -> bool {
        self.uplink.is_empty() && self.downlink.is_empty()
    }

    /// Returns what the terminal gets, without fragments.
    fn exchange_frames(&mut self) -> Vec<ServerFrame> {
        let frames = std::iter::from_fn(|| (!self.is_idle()).then(|| self.deliver_frames().1));
        frames.flatten().filter(|it| !matches!(it, ServerFrame::Link(_))).collect()
    }
}

fn create_id(sequence: u64, class: TrafficClass) -> FrameId {
    FrameId::new(sequence, class, Flow::from_id([sequence as u8 % 4; 16]))
}

fn create_response(id: FrameId, content: Vec<u8>) -> ServerFrame {
    let result = Ok(Response::Post(Encoded::from_bytes(content.into()), None));
    ServerFrame::Response { id: id.0, result }
}

fn create_request(id: FrameId, content: Vec<u8>) -> ClientFrame {
    let (upload_id, bytes) = (UploadId(Default::default()), FileBytes(content.into()));
    let operation = Operation::Media(MediaRequest::WritePart { upload_id, offset: 0, bytes });
    let request = Request { token: None, idempotency_key: None, operation };
    ClientFrame::Request { id: id.0, request, elapsed_ms: 0 }
}

fn create_events(id: FrameId, number: u8) -> ServerFrame {
    let cursor = Cursor([number; 16]);
    ServerFrame::Events { id: id.0, events: Vec::new(), cursor, account_id: None }
}

/// Most results have a common prefix, and many are equal.
fn draw_content(rng: &mut SmallRng) -> Vec<u8> {
    let mut content = vec![0; [10, 1000, 9000, 30_000][rng.random_range(0..4)]];
    let index = rng.random_range(0..3 * content.len());
    content.get_mut(index).into_iter().for_each(|byte| *byte = 1);
    content
}

#[test]
fn random_repeats_and_releases_change_no_frame_and_leave_no_state() {
    for seed in 0..100 {
        let (mut ends, mut rng) = (Ends::new(RELEASE), SmallRng::seed_from_u64(seed));
        let (mut requests, mut responses) = (FxHashMap::default(), FxHashMap::default());
        let (mut live_ids, mut answer_count) = (Vec::<FrameId>::new(), 0);
        for step in 1.. {
            let index = rng.random_range(0..live_ids.len().max(1));
            let action = if step < 500 { rng.random_range(0..20) } else { 20 };
            if action == 0 || action == 1 && !live_ids.is_empty() {
                let id = match action {
                    0 => create_id(step, [TrafficClass::Write, TrafficClass::Read][index % 2]),
                    _ => live_ids.swap_remove(index).create_repeat().unwrap(),
                };
                live_ids.push(id);
                ends.send_up(
                    requests.entry(id.0).or_insert(create_request(id, draw_content(&mut rng))),
                );
            } else if !live_ids.is_empty() && (action == 2 || action == 20 && ends.is_idle()) {
                let id = live_ids.swap_remove(index);
                ends.terminal.release_transfer(id, true, ends.now, &mut ends.uplink);
            } else if action == 20 && ends.is_idle() {
                break;
            }
            let (request, response) = ends.deliver_frames();
            if let Some(frame @ ClientFrame::Request { id, .. }) = &request {
                assert!(*frame == requests[id], "seed {seed}");
                let response = create_response(FrameId(*id), draw_content(&mut rng));
                ends.send_down(responses.entry(*id).or_insert(response));
            }
            let id = match &response {
                Some(ServerFrame::Link(LinkFrame::Fragment { id, .. })) => *id,
                Some(ServerFrame::Link(LinkFrame::Dropped { id })) => {
                    answer_count += 1;
                    *id
                }
                Some(frame @ ServerFrame::Response { id, .. }) => {
                    assert!(*frame == responses[id], "seed {seed}");
                    answer_count += 1;
                    FrameId(*id)
                }
                _ => continue,
            };
            if live_ids.iter().all(|it| it.get_key() != id.get_key()) {
                ends.terminal.release_transfer(id, false, ends.now, &mut ends.uplink);
            }
        }
        assert_eq!(
            answer_count + ends.terminal.take_dropped_count(),
            requests.len(),
            "seed {seed}"
        );
        assert!(ends.terminal.sender.get_backlog().is_none(), "seed {seed}");
        assert!(ends.satellite.sender.get_backlog().is_none(), "seed {seed}");
        assert_eq!(ends.terminal.count_buffered_bytes() + ends.satellite.count_buffered_bytes(), 0);
    }
}

#[test]
fn frames_of_a_stream_keep_their_order_and_pass_a_large_response() {
    let (mut ends, id) = (Ends::new(RELEASE), create_id(1, TrafficClass::Stream));
    let large = create_response(create_id(2, TrafficClass::Read), vec![0; 50_000]);
    let events = [0, 1, 2].map(|number| create_events(id, number));
    for frame in [&large, &ServerFrame::AcknowledgementRequest].into_iter().chain(&events) {
        ends.send_down(frame);
    }
    let frames = ends.exchange_frames();
    assert_eq!(frames[..3], events);
    assert!(frames[3..] == [large, ServerFrame::AcknowledgementRequest]);
}

#[test]
fn closed_stream_gets_none_of_its_waiting_events() {
    let (mut ends, id) = (Ends::new(RELEASE), create_id(1, TrafficClass::Stream));
    (0..10_000).for_each(|_| ends.send_down(&create_events(id, 0)));
    ends.send_up(&ClientFrame::Unsubscribe { id: id.0 });
    assert!(ends.exchange_frames().len() < 500);
    assert_eq!(ends.satellite.count_queued_bytes(), 0);
}

#[test]
fn connection_with_the_previous_release_carries_only_whole_frames() {
    let (mut ends, id) = (Ends::new(6), create_id(1, TrafficClass::Read));
    let (request, response) =
        (create_request(id, vec![0; 99_000]), create_response(id, vec![0; 99_000]));
    ends.send_up(&request);
    ends.send_down(&response);
    ends.terminal.release_transfer(id, true, ends.now, &mut ends.uplink);
    assert!(ends.deliver_frames() == (Some(request), Some(response)) && ends.is_idle());
}

#[test]
fn unfinished_frames_of_a_terminal_are_bounded() {
    let Ends { mut satellite, mut downlink, now, .. } = Ends::new(RELEASE);
    let accepted_count = (0..1000).position(|sequence| {
        let (id, position) = (create_id(sequence, TrafficClass::Write), FragmentPosition::Inner);
        let bytes = FileBytes(vec![0; 128 * 1024].into());
        let frame = LinkFrame::Fragment { id, offset: 0, position, bytes }.into();
        satellite.handle_frame(frame, 0, now, &mut downlink).is_err()
    });
    assert_eq!(accepted_count, Some(64));
}

#[test]
fn write_that_has_waited_for_the_window_carries_that_time() {
    let mut ends = Ends::new(RELEASE);
    ends.send_up(&create_request(
        create_id(1, TrafficClass::Write),
        vec![0; 2 * MIN_WINDOW_BYTES - 100],
    ));
    let id = create_id(2, TrafficClass::Write);
    let ClientFrame::Request { request, .. } = create_request(id, Vec::new()) else { panic!() };
    ends.send_up(&ClientFrame::Request { id: id.0, request, elapsed_ms: 100 });
    ends.now = ends.now + Duration::from_millis(700);
    let frames = std::iter::from_fn(|| (!ends.is_idle()).then(|| ends.deliver_frames().0));
    let elapsed_times = frames.flatten().filter_map(|frame| match frame {
        ClientFrame::Request { elapsed_ms, .. } => Some(elapsed_ms),
        _ => None,
    });
    assert_eq!(Vec::from_iter(elapsed_times), [0, 900]);
    assert_eq!(ends.terminal.count_queued_bytes(), 0);
}
