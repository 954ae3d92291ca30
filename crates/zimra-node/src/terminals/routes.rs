//! [`Routes`]: which workers receive the frames of a terminal whose zone is in the worker table.
//!
//! Only a satellite can read the cell in a token. So a terminal has one connection, and each frame goes
//! to the worker of its cell. That worker sees a connection of its own, from its first frame on.
//! Any worker forwards any request, so a route affects only latency.
//!
//! The other workers' frames hide the silence of a blocked one from the terminal. So the workers of
//! streams are checked here, and those streams are closed in a blocked worker's place.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_core::BURST_DURATION;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{CellId, ErrorCode, IdCipher, MonotonicTime, Token, WorkerLayout};
use zimra_transport::{ConnectionId, Event, SharedCount};

pub(super) struct Routes {
    /// The worker that the terminals have connected to.
    default_worker: u8,
    layout: WorkerLayout,
    cipher: IdCipher,
    /// All events of any other connection go to `default_worker`.
    routes: FxHashMap<ConnectionId, Route>,
    next_check_at: MonotonicTime,
}

struct Route {
    terminal: u64,
    /// Of the terminal's location.
    cell: CellId,
    unacknowledged_bytes: SharedCount,
    /// Those that know the connection, each with the number of the last ping that it has answered.
    workers: Vec<(u8, u64)>,
    ping_count: u64,
    /// Of the pongs that the terminal has got.
    pong_count: u64,
    /// The senders of the unanswered [`ServerFrame::AcknowledgementRequest`]s, oldest first.
    acknowledgement_workers: VecDeque<u8>,
    /// The ids of the open streams, by worker.
    stream_ids: FxHashMap<u8, FxHashSet<u64>>,
}

impl Routes {
    pub(super) fn new(default_worker: u8, layout: WorkerLayout, cipher: IdCipher) -> Self {
        Self {
            default_worker,
            layout,
            cipher,
            routes: FxHashMap::default(),
            next_check_at: MonotonicTime::default(),
        }
    }

    /// Calls `deliver` with each worker that needs `event`.
    pub(super) fn route_event(&mut self, event: Event, mut deliver: impl FnMut(u8, Event)) {
        let Self { default_worker, layout, ref cipher, ref mut routes, .. } = *self;
        match event {
            Event::TerminalConnected { connection, terminal, cell, ref unacknowledged_bytes } => {
                if layout.find_table_worker(cell).is_some() {
                    let route = Route {
                        terminal,
                        cell,
                        unacknowledged_bytes: unacknowledged_bytes.clone(),
                        workers: vec![(default_worker, 0)],
                        ping_count: 0,
                        pong_count: 0,
                        acknowledgement_workers: VecDeque::new(),
                        stream_ids: FxHashMap::default(),
                    };
                    routes.insert(connection, route);
                }
                deliver(default_worker, event);
            }
            Event::TerminalClosed { connection } if routes.contains_key(&connection) => {
                for (worker, _) in routes.remove(&connection).into_iter().flat_map(|it| it.workers)
                {
                    deliver(worker, Event::TerminalClosed { connection });
                }
            }
            Event::TerminalFrame { connection, ref frame, queue_delay } => {
                let Some(route) = routes.get_mut(&connection) else {
                    return deliver(default_worker, event);
                };
                let Route { terminal, cell, .. } = *route;
                // The home of a roaming account is on another satellite, which any worker can call.
                let select_worker = |home: CellId| {
                    let get_zone = |cell: CellId| cell.get_centre_cell(layout.zone_resolution);
                    (get_zone(home) == get_zone(cell)).then(|| home.select_worker(layout))
                };
                let select_token_worker = |token: &Token| {
                    select_worker(cipher.decrypt_session(token.session_id)?.account.cell)
                };
                let worker = match frame {
                    ClientFrame::Request { request, .. } => {
                        request.token.as_ref().and_then(select_token_worker)
                    }
                    ClientFrame::Subscribe { token, .. } | ClientFrame::Probe { token } => {
                        select_token_worker(token)
                    }
                    ClientFrame::WatchLease { cell } => select_worker(*cell),
                    ClientFrame::Acknowledge => route.acknowledgement_workers.pop_front(),
                    ClientFrame::Link(_) | ClientFrame::GetFlow { .. } => None,
                    // A worker ignores the id of a stream that it does not have.
                    ClientFrame::Ping
                    | ClientFrame::Unsubscribe { .. }
                    | ClientFrame::AddCredit { .. }
                    | ClientFrame::ReportCursor { .. } => {
                        if let ClientFrame::Unsubscribe { id } = frame {
                            route.stream_ids.values_mut().for_each(|ids| _ = ids.remove(id));
                        }
                        route.ping_count += u64::from(*frame == ClientFrame::Ping);
                        for (worker, _) in &route.workers {
                            let frame = frame.clone();
                            deliver(
                                *worker,
                                Event::TerminalFrame { connection, frame, queue_delay },
                            );
                        }
                        return;
                    }
                };
                let worker = worker.unwrap_or(default_worker);
                if let ClientFrame::Subscribe { id, .. } = *frame {
                    route.stream_ids.entry(worker).or_default().insert(id);
                }
                if route.workers.iter().all(|(other, _)| *other != worker) {
                    route.workers.push((worker, route.ping_count));
                    let unacknowledged_bytes = route.unacknowledged_bytes.clone();
                    deliver(
                        worker,
                        Event::TerminalConnected {
                            connection,
                            terminal,
                            cell,
                            unacknowledged_bytes,
                        },
                    );
                }
                deliver(worker, event);
            }
            event => deliver(default_worker, event),
        }
    }

    /// Returns whether the terminal gets this `frame` of `worker`. It gets the first pong for each ping,
    /// because it would take the delay of a blocked worker for congestion of its link.
    pub(super) fn route_reply(
        &mut self,
        worker: u8,
        connection: ConnectionId,
        frame: &ServerFrame,
    ) -> bool {
        match frame {
            ServerFrame::Pong => self.routes.get_mut(&connection).is_none_or(|route| {
                let Some((_, ping_number)) = route.workers.iter_mut().find(|it| it.0 == worker)
                else {
                    return false;
                };
                *ping_number += 1;
                let is_first = *ping_number > route.pong_count;
                route.pong_count += u64::from(is_first);
                is_first
            }),
            ServerFrame::StreamClosed { id, .. } => {
                if let Some(route) = self.routes.get_mut(&connection) {
                    route.stream_ids.entry(worker).or_default().remove(id);
                }
                true
            }
            ServerFrame::AcknowledgementRequest => {
                if let Some(route) = self.routes.get_mut(&connection) {
                    route.acknowledgement_workers.push_back(worker);
                }
                true
            }
            _ => true,
        }
    }

    /// Calls `send_frame` with what the terminal gets for a `frame` that answers in place of the blocked
    /// `worker`. Other workers keep a routed connection responsive, so only `SlowLink` makes it fail over.
    pub(super) fn route_refusal(
        &mut self,
        worker: u8,
        connection: ConnectionId,
        frame: ServerFrame,
        mut send_frame: impl FnMut(ServerFrame),
    ) {
        let is_routed = self.routes.contains_key(&connection);
        if is_routed {
            send_frame(ServerFrame::SlowLink);
        }
        if (is_routed || frame != ServerFrame::Pong) && self.route_reply(worker, connection, &frame)
        {
            send_frame(frame);
        }
    }

    /// Returns whether every worker is due to get input, which only a blocked one leaves overdue.
    pub(super) fn try_start_check(&mut self, get_time: impl FnOnce() -> MonotonicTime) -> bool {
        let now = (!self.routes.is_empty()).then(get_time).filter(|now| *now >= self.next_check_at);
        now.inspect(|&now| self.next_check_at = now + BURST_DURATION).is_some()
    }

    /// Closes the routed streams of the blocked `worker`. Calls `send_frame` with what their terminals get,
    /// and returns the events with which the worker ends them if it resumes.
    pub(super) fn close_streams(
        &mut self,
        worker: u8,
        mut send_frame: impl FnMut(ConnectionId, ServerFrame),
    ) -> Vec<Event> {
        let mut events = Vec::new();
        for (&connection, route) in &mut self.routes {
            let Some(ids) = route.stream_ids.remove(&worker).filter(|it| !it.is_empty()) else {
                continue;
            };
            send_frame(connection, ServerFrame::SlowLink);
            for id in ids {
                let error = ErrorCode::Unavailable.into();
                send_frame(connection, ServerFrame::StreamClosed { id, error });
                let frame = ClientFrame::Unsubscribe { id };
                events.push(Event::TerminalFrame {
                    connection,
                    frame,
                    queue_delay: Duration::ZERO,
                });
            }
        }
        events
    }
}

#[cfg(test)]
mod tests {
    use zimra_orbit::Location;
    use zimra_protocol::api::{AccountRequest, Request};
    use zimra_protocol::{AccountKey, SessionKey};

    use super::*;

    const CONNECTION: ConnectionId = ConnectionId(1);
    const LAYOUT: WorkerLayout =
        WorkerLayout { worker_count: 4, zone_resolution: 3, has_worker_table: true };
    const DELHI: &str = "28.47,77.2";
    const MUMBAI: &str = "19.07,72.88";

    /// Returns a cell of `worker` in the divided zone of `location`.
    fn find_cell(location: &str, worker: u8) -> CellId {
        let zone = location.parse::<Location>().unwrap().to_cell().get_centre_cell(3);
        let mut cells = (0..7).map(|digit| CellId(zone.0 + digit));
        cells.find(|cell| cell.select_worker(LAYOUT) == worker).unwrap()
    }

    fn create_token(cell: CellId) -> Token {
        let session = SessionKey { account: AccountKey { cell, index: 0 }, number: 0 };
        let session_id = IdCipher::new([1; 16]).encrypt_session(session);
        Token { session_id, secret: Default::default() }
    }

    fn create_request(token: Option<Token>) -> ClientFrame {
        let operation = AccountRequest::ListSessions.into();
        let request = Request { token, idempotency_key: None, operation };
        ClientFrame::Request { id: 1, request, elapsed_ms: 0 }
    }

    fn create_subscription(id: u64, token: Token) -> ClientFrame {
        ClientFrame::Subscribe {
            id,
            token,
            since: None,
            is_resumed: false,
            credit_bytes: 1,
            backlog_limit: None,
        }
    }

    fn list_workers(routes: &mut Routes, event: Event) -> Vec<u8> {
        let mut workers = Vec::new();
        routes.route_event(event, |worker, _| workers.push(worker));
        workers
    }

    fn create_event(frame: ClientFrame) -> Event {
        Event::TerminalFrame { connection: CONNECTION, frame, queue_delay: Duration::ZERO }
    }

    /// Connects a terminal in Delhi to worker 0, and sends a request for a cell of worker 2.
    fn connect_terminal() -> Routes {
        let count = SharedCount::default();
        let create_connected_event = || Event::TerminalConnected {
            connection: CONNECTION,
            terminal: 7,
            cell: find_cell(DELHI, 0),
            unacknowledged_bytes: count.clone(),
        };
        let mut routes = Routes::new(0, LAYOUT, IdCipher::new([1; 16]));
        assert_eq!(list_workers(&mut routes, create_connected_event()), [0]);
        let create_event = || create_event(create_request(Some(create_token(find_cell(DELHI, 2)))));
        let mut events = Vec::new();
        routes.route_event(create_event(), |worker, event| events.push((worker, event)));
        assert_eq!(events, [(2, create_connected_event()), (2, create_event())]);
        routes
    }

    #[test]
    fn frames_of_the_zone_reach_the_workers_of_their_cells() {
        let (mut routes, cell) = (connect_terminal(), find_cell(DELHI, 2));
        let token = create_token(cell);
        for (frame, expected_workers) in [
            (create_request(Some(token)), &[2][..]),
            (create_subscription(2, token), &[2]),
            (ClientFrame::Probe { token }, &[2]),
            (ClientFrame::WatchLease { cell }, &[2]),
            (create_request(None), &[0]),
            (create_request(Some(create_token(find_cell(MUMBAI, 3)))), &[0]),
            (ClientFrame::AddCredit { id: 2, credit_bytes: 1 }, &[0, 2]),
            (ClientFrame::Unsubscribe { id: 2 }, &[0, 2]),
        ] {
            let workers = list_workers(&mut routes, create_event(frame.clone()));
            assert_eq!(workers, expected_workers, "{frame:?}");
        }
        let closure = Event::TerminalClosed { connection: CONNECTION };
        assert_eq!(list_workers(&mut routes, closure), [0, 2]);
        assert!(routes.routes.is_empty());
    }

    #[test]
    fn each_ping_gets_only_its_first_pong() {
        let mut routes = connect_terminal();
        for _ in 0..2 {
            assert_eq!(list_workers(&mut routes, create_event(ClientFrame::Ping)), [0, 2]);
        }
        let are_sent =
            [0, 2, 2, 0].map(|worker| routes.route_reply(worker, CONNECTION, &ServerFrame::Pong));
        assert_eq!(are_sent, [true, false, true, false]);
    }

    #[test]
    fn blocked_worker_causes_a_failover_and_loses_no_pong() {
        let mut routes = connect_terminal();
        let refuse_ping = |routes: &mut Routes, connection| {
            let mut frames = Vec::new();
            routes.route_refusal(2, connection, ServerFrame::Pong, |it| frames.push(it));
            frames
        };
        list_workers(&mut routes, create_event(ClientFrame::Ping));
        assert!(routes.route_reply(0, CONNECTION, &ServerFrame::Pong));
        assert_eq!(refuse_ping(&mut routes, CONNECTION), [ServerFrame::SlowLink]);
        list_workers(&mut routes, create_event(ClientFrame::Ping));
        assert!(routes.route_reply(2, CONNECTION, &ServerFrame::Pong));
        // A connection to one worker detects its silence.
        assert!(refuse_ping(&mut routes, ConnectionId(2)).is_empty());
    }

    #[test]
    fn blocked_worker_loses_its_open_streams_although_the_terminal_sends_nothing() {
        let mut routes = connect_terminal();
        for (id, worker) in [(1, 0), (2, 2), (3, 2), (4, 2)] {
            let subscription = create_subscription(id, create_token(find_cell(DELHI, worker)));
            list_workers(&mut routes, create_event(subscription));
        }
        let create_closure =
            |id| ServerFrame::StreamClosed { id, error: ErrorCode::Unavailable.into() };
        list_workers(&mut routes, create_event(ClientFrame::Unsubscribe { id: 3 }));
        assert!(routes.route_reply(2, CONNECTION, &create_closure(4)));
        let times = [0, 1, 2].map(|it| MonotonicTime::default() + BURST_DURATION * it / 2);
        assert_eq!(times.map(|time| routes.try_start_check(|| time)), [true, false, true]);
        let mut frames = Vec::new();
        let events = [(); 2].map(|()| routes.close_streams(2, |_, frame| frames.push(frame)));
        assert_eq!(frames, [ServerFrame::SlowLink, create_closure(2)]);
        assert_eq!(events, [vec![create_event(ClientFrame::Unsubscribe { id: 2 })], vec![]]);
    }

    #[test]
    fn acknowledgements_return_to_the_workers_that_asked() {
        let mut routes = connect_terminal();
        for worker in [2, 0, 2] {
            assert!(routes.route_reply(worker, CONNECTION, &ServerFrame::AcknowledgementRequest));
        }
        let workers =
            [(); 3].map(|()| list_workers(&mut routes, create_event(ClientFrame::Acknowledge)));
        assert_eq!(workers, [[2], [0], [2]]);
    }
}
