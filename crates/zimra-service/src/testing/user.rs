//! [`TestUser`]: one signed-in device of a [`TestCluster`].

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::RemoteHandle;
use zimra_protocol::api::{
    AccountRequest, Credentials, Event, Operation, Password, Request, Response,
};
use zimra_protocol::{AccountId, AccountKey, Cursor, Error, ErrorCode, IdempotencyKey, Token};
use zimra_social::streams::{ResultKind, StreamKey};

use super::TestCluster;
use zimra_protocol::api::ServerFrame;

use crate::ReplyWindow;
use crate::{Service, StreamCredit, StreamProgress, StreamRequest};

/// A latitude and a longitude.
pub(crate) type Coordinates = (f64, f64);

pub(crate) const LAGOS: Coordinates = (6.52, 3.38);
pub(crate) const DHAKA: Coordinates = (23.81, 90.41);
pub(crate) const LIMA: Coordinates = (-12.05, -77.04);
pub(crate) const PASSWORD: &str = "correct horse";

/// Returns a time-ordered key above all earlier ones.
pub(crate) fn generate_key() -> IdempotencyKey {
    thread_local!(static KEY_COUNT: Cell<u128> = const { Cell::new(0) });
    KEY_COUNT.set(KEY_COUNT.get() + 1);
    IdempotencyKey::TimeOrdered((KEY_COUNT.get() << 80).to_be_bytes())
}

pub(crate) fn build_sign_up(handle: &str, password: &str, home: Coordinates) -> Request {
    let (handle, password) = (handle.into(), Password(password.into()));
    let sign_up =
        AccountRequest::SignUp { handle, password, latitude: home.0, longitude: home.1, source: 0 };
    Request { token: None, idempotency_key: None, operation: sign_up.into() }
}

pub(crate) fn build_sign_in(handle: &str, password: &str) -> Request {
    let sign_in = AccountRequest::SignIn {
        handle: handle.into(),
        password: Password(password.into()),
        source: 0,
    };
    Request { token: None, idempotency_key: None, operation: sign_in.into() }
}

#[derive(Clone, Copy)]
pub(crate) struct TestUser<'a> {
    pub(crate) cluster: &'a TestCluster,
    pub(crate) id: AccountId,
    pub(crate) key: AccountKey,
    pub(crate) token: Token,
}

impl<'a> TestUser<'a> {
    pub(crate) fn sign_up(cluster: &'a TestCluster, handle: &str, home: Coordinates) -> Self {
        Self::open_session(cluster, &build_sign_up(handle, PASSWORD, home)).unwrap()
    }

    /// Executes a sign-up or sign-in.
    pub(crate) fn open_session(
        cluster: &'a TestCluster,
        request: &Request,
    ) -> Result<Self, ErrorCode> {
        let response = cluster.execute_request(request).map_err(|error| error.code)?;
        let Response::Credentials(Credentials { account_id: id, token }) = response else {
            panic!("expected credentials, got {response:?}");
        };
        let key = cluster.get_access_service().decrypt_account(id).unwrap();
        Ok(Self { cluster, id, key, token })
    }

    /// Returns a request with a new idempotency key.
    pub(crate) fn build_request(&self, operation: impl Into<Operation>) -> Request {
        let idempotency_key = Some(generate_key());
        Request { token: Some(self.token), idempotency_key, operation: operation.into() }
    }

    pub(crate) fn execute(&self, operation: impl Into<Operation>) -> Result<Response, ErrorCode> {
        self.cluster.execute_request(&self.build_request(operation)).map_err(|error| error.code)
    }

    /// Returns the duration of a successful write with `text_key`, or else with a new time-ordered key.
    pub(crate) fn measure_write(
        &self,
        text_key: Option<&str>,
        operation: impl Into<Operation>,
    ) -> Duration {
        let mut request = self.build_request(operation);
        request.idempotency_key =
            text_key.map(|it| it.parse().unwrap()).or(request.idempotency_key);
        let start = self.cluster.get_time().monotonic;
        self.cluster.execute_request(&request).unwrap();
        self.cluster.get_time().monotonic - start
    }

    pub(crate) fn delete_account(&self, password: &str) -> Result<(), ErrorCode> {
        self.execute(AccountRequest::DeleteAccount { password: Password(password.into()) })
            .map(drop)
    }

    /// Waits until all results that are stored under the account are only in the archive.
    pub(crate) fn archive_results(&self) {
        let streams = [
            ResultKind::Changes,
            ResultKind::Refusals,
            ResultKind::Suspensions,
            ResultKind::Successes,
        ]
        .map(|kind| StreamKey::Results(self.key, kind));
        let has_tail = |&stream: &StreamKey| {
            let state = self.cluster.get_state(self.key.cell);
            state.streams.list_tail_records(stream, 1..=u64::MAX).next().is_some()
        };
        for _ in 0..4 * 48 {
            if !streams.iter().any(has_tail) {
                return;
            }
            self.cluster.advance_time(Duration::from_secs(900));
        }
        panic!("the results of {:?} were not archived in 48 hours", self.key);
    }

    /// Applies [`TestCluster::set_reachable`] to the current holder of the home cell.
    pub(crate) fn set_cell_reachable(&self, is_reachable: bool) {
        let satellite = self.cluster.get_holder(self.key.cell).address.satellite;
        self.cluster.set_reachable(satellite, is_reachable);
    }

    /// Runs `write`, and drops the notices that the home cell sends within `duration` after it.
    pub(crate) fn drop_notices<T>(&self, duration: Duration, write: impl FnOnce() -> T) {
        self.set_cell_reachable(false);
        write();
        self.cluster.advance_time(duration);
        self.set_cell_reachable(true);
    }

    /// Opens an event stream on the current holder of the home cell.
    pub(crate) fn subscribe(&self, since: Option<Cursor>) -> TestStream {
        self.subscribe_at(self.cluster.get_holder(self.key.cell), since)
    }

    pub(crate) fn subscribe_at(
        &self,
        access_service: Service,
        since: Option<Cursor>,
    ) -> TestStream {
        self.subscribe_with_credit(access_service, since, StreamCredit::new(u32::MAX))
    }

    pub(crate) fn subscribe_with_credit(
        &self,
        access_service: Service,
        since: Option<Cursor>,
        credit: StreamCredit,
    ) -> TestStream {
        self.open_stream(access_service, StreamRequest { credit, ..self.build_subscription(since) })
    }

    pub(crate) fn subscribe_with_backlog_limit(
        &self,
        since: Option<Cursor>,
        limit: u32,
    ) -> TestStream {
        let request =
            StreamRequest { backlog_limit: Some(limit), ..self.build_subscription(since) };
        self.open_stream(self.cluster.get_holder(self.key.cell), request)
    }

    /// Continues a stream on the current holder, as a client does after a handoff.
    pub(crate) fn resume_stream(&self, since: Option<Cursor>) -> TestStream {
        let request = StreamRequest { is_resumed: true, ..self.build_subscription(since) };
        self.open_stream(self.cluster.get_holder(self.key.cell), request)
    }

    fn build_subscription(&self, since: Option<Cursor>) -> StreamRequest {
        let (token, credit) = (self.token, StreamCredit::new(u32::MAX));
        let (progress, backlog_limit) = Default::default();
        StreamRequest { id: 0, token, since, is_resumed: false, credit, progress, backlog_limit }
    }

    fn open_stream(&self, access_service: Service, request: StreamRequest) -> TestStream {
        let frames = Rc::<RefCell<Option<Vec<_>>>>::default();
        let (host, sink) = (access_service.host.clone(), frames.clone());
        let service = access_service.clone();
        let window = Rc::new_cyclic(|window: &Weak<ReplyWindow>| {
            let window = window.clone();
            ReplyWindow::new(Default::default(), move |frame| match frame {
                ServerFrame::Events { events, cursor, .. } => {
                    sink.borrow_mut().get_or_insert_default().push((events, cursor));
                }
                _ => {
                    let window = window.upgrade();
                    service.spawn_task(async move |_| {
                        window.iter().for_each(|it| it.handle_acknowledgement())
                    });
                }
            })
        });
        let progress = request.progress.clone();
        let (task, result) =
            async move { access_service.stream_events(request, &window).await }.remote_handle();
        host.spawn_task(task.boxed_local());
        self.cluster.advance_time(Duration::from_millis(100));
        TestStream { frames, result, progress }
    }
}

/// Events, and the cursor after them.
type EventFrame = (Vec<Event>, Cursor);

/// An event stream, which closes when it is dropped.
pub(crate) struct TestStream {
    /// `None` until the first frame.
    frames: Rc<RefCell<Option<Vec<EventFrame>>>>,
    result: RemoteHandle<Error>,
    pub(crate) progress: StreamProgress,
}

impl TestStream {
    /// Returns the events that arrived since the last call.
    pub(crate) fn take_events(&self) -> Vec<Event> {
        let frames = self.frames.borrow_mut().as_mut().map(std::mem::take).unwrap_or_default();
        frames.into_iter().flat_map(|(events, _)| events).collect()
    }

    /// Returns the oldest frame that has events.
    pub(crate) fn take_frame(&self) -> Option<EventFrame> {
        self.frames.borrow_mut().as_mut()?.extract_if(.., |(events, _)| !events.is_empty()).next()
    }

    /// Returns the cursor of the newest frame that has not been taken, as a client resumes from it.
    pub(crate) fn get_last_cursor(&self) -> Option<Cursor> {
        self.frames.borrow().as_ref()?.last().map(|(_, cursor)| *cursor)
    }

    pub(crate) fn has_first_frame(&self) -> bool {
        self.frames.borrow().is_some()
    }

    /// Returns the error that closed the stream, or `None` while it is open.
    pub(crate) fn take_error(&mut self) -> Option<ErrorCode> {
        (&mut self.result).now_or_never().map(|error| error.code)
    }
}
