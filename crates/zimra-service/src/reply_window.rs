//! [`ReplyWindow`]: bounds the bytes that one account has on a connection that many accounts share.
//!
//! Two amounts are bounded for each account, and only that account waits when it reaches either.
//! A read reserves the largest size of its reply before it runs, which bounds memory and fetches.
//! A sent frame counts until the client acknowledges it, which bounds the connection's queue and so
//! the delay of other accounts' replies. Neither limits a rate: a client that keeps up never waits
//! for more than a round trip.
//!
//! A connection has a window on each worker that it reaches. They share the count of unacknowledged bytes.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::mem;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{Either, select};
use rustc_hash::FxHashMap;
use zimra_protocol::api::{
    ConversationRequest, Operation, PostRequest, Request, Response, ServerFrame,
};
use zimra_protocol::limits::{DEFAULT_PAGE_ITEMS, MAX_FRAME_BYTES, MAX_PAGE_ITEMS, MAX_TEXT_BYTES};
use zimra_protocol::{AccountKey, Error, ErrorCode, SessionKey, Token, codec};
use zimra_social::accounts::TokenHash;

use crate::accounts::{check_session, decrypt_session};
use crate::{CachedPage, Service};

/// An account starts no read while its running reads have reserved this much.
const MAX_RESERVED_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// An account is sent no frame while it has this much unacknowledged. As much again, for the whole
/// connection, is counted for no account, so that ordinary traffic needs no entries.
const WINDOW_BYTES: usize = 1024 * 1024;
/// While all accounts together have this much unacknowledged, replies over `SEGMENT_BYTES` are
/// refused. The transport closes a connection at twice this amount.
const MAX_CONNECTION_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// Events wait while all accounts together have this much unacknowledged, which leaves room for replies.
const MAX_EVENT_BYTES: usize = MAX_CONNECTION_BYTES / 2;
/// Once an account has reserved this much, its reads need a token that is known to be valid, and no longer
/// count as unfinished work of their class.
const MAX_UNVERIFIED_BYTES: usize = 1024 * 1024;
const MAX_VERIFIED_TOKEN_COUNT: usize = 1024;
/// One acknowledgement covers this much.
const SEGMENT_BYTES: usize = WINDOW_BYTES / 4;
/// A cached feed page up to this size is not counted. It costs the client more to request such pages
/// than to receive them.
const MAX_UNCOUNTED_BYTES: usize = 8 * 1024;
/// The reads of one account that may wait, and for how long at each of the two bounds.
const MAX_WAITING_READS: usize = 256;
const MAX_WAIT: Duration = Duration::from_secs(1);

/// A page that the caller sends, or `None` if the window has sent it.
type ImmediateAnswer = Option<CachedPage>;

/// The flow control of one client connection. Clones share it.
#[derive(Clone)]
pub struct ReplyWindow(Rc<Shared<dyn Fn(ServerFrame)>>);

struct Shared<F: ?Sized> {
    state: RefCell<State>,
    send_frame: F,
}

#[derive(Default)]
struct State {
    /// Of all windows of the connection.
    unacknowledged_bytes: Arc<AtomicUsize>,
    /// What was sent since the last request for an acknowledgement.
    open_segment: Segment,
    /// One for each unanswered request for an acknowledgement, oldest first.
    closed_segments: VecDeque<Segment>,
    /// An account without usage has no entry.
    accounts: FxHashMap<AccountKey, Usage>,
    /// The frames that wait for [`MAX_EVENT_BYTES`], oldest first. A stream has at most one.
    waiting_frames: VecDeque<WaitingFrame>,
    /// The hashes of the secrets that a holder on another satellite has accepted.
    verified_tokens: FxHashMap<SessionKey, TokenHash>,
}

struct WaitingFrame {
    account: AccountKey,
    frame: ServerFrame,
    size_bytes: usize,
    /// Dropping it wakes the stream.
    waiter: oneshot::Sender<()>,
}

#[derive(Default)]
struct Segment {
    size_bytes: usize,
    bytes_by_account: Vec<(AccountKey, usize)>,
}

#[derive(Default)]
struct Usage {
    reserved_bytes: usize,
    unacknowledged_bytes: usize,
    /// Dropping a sender wakes its task.
    waiters: Vec<oneshot::Sender<()>>,
}

impl Usage {
    fn can_reserve(&self) -> bool {
        self.reserved_bytes < MAX_RESERVED_BYTES
    }

    fn is_lightly_used(&self) -> bool {
        self.reserved_bytes < MAX_UNVERIFIED_BYTES
    }

    fn can_send(&self) -> bool {
        self.unacknowledged_bytes < WINDOW_BYTES
    }
}

impl State {
    /// Only an acknowledgement for this window sends its waiting frames, so none waits unless one is due.
    fn can_send_event(&self) -> bool {
        self.closed_segments.is_empty() || self.unacknowledged_bytes.load(Relaxed) < MAX_EVENT_BYTES
    }

    fn take_sendable_frame(&mut self) -> Option<WaitingFrame> {
        self.can_send_event().then(|| self.waiting_frames.pop_front())?
    }

    fn add_waiting_frame(&mut self, frame: WaitingFrame) {
        // Closed streams must not make the queue grow.
        if self.waiting_frames.len() == self.waiting_frames.capacity() {
            self.waiting_frames.retain(|it| !it.waiter.is_canceled());
        }
        self.waiting_frames.push_back(frame);
    }

    /// Applies `release` to the usage of `account`, and wakes its tasks.
    fn release_bytes(&mut self, account: AccountKey, release: impl FnOnce(&mut Usage)) {
        let Entry::Occupied(mut entry) = self.accounts.entry(account) else { return };
        let usage = entry.get_mut();
        release(usage);
        usage.waiters.clear();
        if usage.reserved_bytes == 0 && usage.unacknowledged_bytes == 0 {
            entry.remove();
        }
    }
}

/// Counts towards an account's reserved bytes until it is dropped.
pub(crate) struct Reservation<'a> {
    window: &'a ReplyWindow,
    account: AccountKey,
    size_bytes: usize,
}

impl Reservation<'_> {
    /// Releases all but `max_bytes`.
    pub(crate) fn limit_size(&mut self, max_bytes: usize) {
        let excess_bytes = self.size_bytes.saturating_sub(max_bytes);
        self.size_bytes -= excess_bytes;
        let mut state = self.window.0.state.borrow_mut();
        state.release_bytes(self.account, |usage| usage.reserved_bytes -= excess_bytes);
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.limit_size(0);
    }
}

impl ReplyWindow {
    /// Creates a window of the connection to which `send_frame` writes, and which has `unacknowledged_bytes`.
    pub fn new(
        unacknowledged_bytes: Arc<AtomicUsize>,
        send_frame: impl Fn(ServerFrame) + 'static,
    ) -> Self {
        let state = State { unacknowledged_bytes, ..State::default() }.into();
        Self(Rc::new(Shared { state, send_frame }))
    }

    /// Handles a `ClientFrame::Acknowledge`.
    pub fn handle_acknowledgement(&self) {
        let mut state = self.0.state.borrow_mut();
        let Some(segment) = state.closed_segments.pop_front() else { return };
        state.unacknowledged_bytes.fetch_sub(segment.size_bytes, Relaxed);
        for (account, size_bytes) in segment.bytes_by_account {
            state.release_bytes(account, |usage| usage.unacknowledged_bytes -= size_bytes);
        }
        drop(state);
        let frames = std::iter::from_fn(|| self.0.state.borrow_mut().take_sendable_frame());
        for waiting in frames.filter(|it| !it.waiter.is_canceled()) {
            self.send_counted_frame(waiting.account, waiting.frame, waiting.size_bytes);
        }
    }

    /// Answers the request `id` if [`Service::try_handle_request`] can, and its account need not wait.
    #[inline]
    pub fn try_answer_request(
        &self,
        service: &Service,
        id: u64,
        request: &Request,
    ) -> Option<ImmediateAnswer> {
        let find_admitted_account = || {
            let account = decrypt_session(service, request.token.as_ref()?).ok()?.account;
            (self.check_usage(account, Usage::can_send) && !self.is_saturated()).then_some(account)
        };
        // A long page is too costly to build and then discard.
        if matches!(request.operation, Operation::Post(PostRequest::GetFeed { limit, .. })
            if limit > DEFAULT_PAGE_ITEMS)
        {
            find_admitted_account()?;
        }
        let page = service.try_handle_request(request)?;
        if page.estimate_size() <= MAX_UNCOUNTED_BYTES {
            return Some(Some(page));
        }
        let account = find_admitted_account()?;
        page.prefetch_posts();
        let response = page.into_response();
        let size_bytes = codec::measure_size(&response);
        self.send_counted_frame(
            account,
            ServerFrame::Response { id, result: Ok(response) },
            size_bytes,
        );
        Some(None)
    }

    /// Answers the request `id` with the result of `handler`, within the bounds of its account. A
    /// read that waits for them calls `release_permit`, so that it delays no other account.
    pub async fn answer_request(
        &self,
        service: &Service,
        id: u64,
        request: Request,
        release_permit: impl Fn(),
        handler: impl AsyncFn(Request) -> Result<Response, Error>,
    ) {
        let result = match request.token.zip(count_reply_items(&request.operation)) {
            None => handler(request).await,
            Some((token, item_count)) => {
                let read = self.answer_read(
                    service,
                    (id, request),
                    token,
                    item_count,
                    release_permit,
                    handler,
                );
                let Err(error) = Box::pin(read).await else { return };
                Err(error)
            }
        };
        (self.0.send_frame)(ServerFrame::Response { id, result });
    }

    /// Sends the response of `handler` to the read `request`, unless it fails.
    async fn answer_read(
        &self,
        service: &Service,
        (id, request): (u64, Request),
        token: Token,
        item_count: u32,
        release_permit: impl Fn(),
        handler: impl AsyncFn(Request) -> Result<Response, Error>,
    ) -> Result<(), Error> {
        let session = decrypt_session(service, &token)?;
        let account = session.account;
        if !self.check_usage(account, Usage::is_lightly_used) {
            Box::pin(self.verify_token(service, (session, token), &handler)).await?;
            release_permit();
        }
        self.wait_briefly(service, account, Usage::can_reserve).await?;
        let _reservation = self.add_reservation(account, item_count as usize);
        let response = handler(request).await.inspect_err(|error| {
            if error.code == ErrorCode::Unauthenticated {
                let tokens = &mut self.0.state.borrow_mut().verified_tokens;
                if tokens.get(&session) == Some(&token.hash_secret()) {
                    tokens.remove(&session);
                }
            }
        })?;
        release_permit();
        self.wait_briefly(service, account, Usage::can_send).await?;
        let size_bytes = codec::measure_size(&response);
        if size_bytes > SEGMENT_BYTES && self.is_saturated() {
            return Err(create_refusal("the connection has too many unread replies"));
        }
        let frame = ServerFrame::Response { id, result: Ok(response) };
        self.send_counted_frame(account, frame, size_bytes);
        Ok(())
    }

    /// Fails unless `token` is valid, or has lately been. Any secret with a session's id names its account,
    /// so the holder is asked with a profile read, which reserves nothing, unless a local replica knows it.
    async fn verify_token(
        &self,
        service: &Service,
        (session, token): (SessionKey, Token),
        handler: &impl AsyncFn(Request) -> Result<Response, Error>,
    ) -> Result<(), Error> {
        let hash = token.hash_secret();
        if self.0.state.borrow().verified_tokens.get(&session) == Some(&hash)
            || (service.host.peek_cell(session.account.cell))
                .is_some_and(|state| check_session(&state, session, &hash).is_ok())
        {
            return Ok(());
        }
        let operation = zimra_protocol::api::AccountRequest::GetProfile { account_id: None }.into();
        handler(Request { token: Some(token), idempotency_key: None, operation }).await?;
        let tokens = &mut self.0.state.borrow_mut().verified_tokens;
        if tokens.len() >= MAX_VERIFIED_TOKEN_COUNT {
            tokens.clear();
        }
        tokens.insert(session, hash);
        Ok(())
    }

    /// Waits until `account` may fetch `item_count` posts or messages.
    pub(crate) async fn reserve_items(
        &self,
        account: AccountKey,
        item_count: usize,
    ) -> Reservation<'_> {
        self.wait_until(account, Usage::can_reserve).await;
        self.add_reservation(account, item_count)
    }

    /// Waits until `account` may be sent `frame`, which has about `size_bytes`, and sends it.
    pub(crate) async fn send_frame(
        &self,
        account: AccountKey,
        frame: ServerFrame,
        size_bytes: usize,
    ) {
        if let ServerFrame::Events { account_id: Some(_), .. } = frame {
            // A subscription's confirmation has no events, and its client waits for it with a timeout.
            return (self.0.send_frame)(frame);
        }
        self.wait_until(account, Usage::can_send).await;
        if self.0.state.borrow().waiting_frames.is_empty() && self.0.state.borrow().can_send_event()
        {
            return self.send_counted_frame(account, frame, size_bytes);
        }
        let (waiter, receiver) = oneshot::channel();
        let frame = WaitingFrame { account, frame, size_bytes, waiter };
        self.0.state.borrow_mut().add_waiting_frame(frame);
        _ = receiver.await;
    }

    fn add_reservation(&self, account: AccountKey, item_count: usize) -> Reservation<'_> {
        let size_bytes = item_count * MAX_TEXT_BYTES;
        self.0.state.borrow_mut().accounts.entry(account).or_default().reserved_bytes += size_bytes;
        Reservation { window: self, account, size_bytes }
    }

    fn send_counted_frame(&self, account: AccountKey, frame: ServerFrame, size_bytes: usize) {
        (self.0.send_frame)(frame);
        let state = &mut *self.0.state.borrow_mut();
        let previous_bytes = state.unacknowledged_bytes.fetch_add(size_bytes, Relaxed);
        state.open_segment.size_bytes += size_bytes;
        if previous_bytes + size_bytes > WINDOW_BYTES {
            state.accounts.entry(account).or_default().unacknowledged_bytes += size_bytes;
            state.open_segment.bytes_by_account.push((account, size_bytes));
        }
        if state.open_segment.size_bytes >= SEGMENT_BYTES {
            state.closed_segments.push_back(mem::take(&mut state.open_segment));
            (self.0.send_frame)(ServerFrame::AcknowledgementRequest);
        }
    }

    fn is_saturated(&self) -> bool {
        self.0.state.borrow().unacknowledged_bytes.load(Relaxed) >= MAX_CONNECTION_BYTES
    }

    fn check_usage(&self, account: AccountKey, condition: fn(&Usage) -> bool) -> bool {
        self.0.state.borrow().accounts.get(&account).is_none_or(condition)
    }

    async fn wait_until(&self, account: AccountKey, condition: fn(&Usage) -> bool) {
        if !self.check_usage(account, condition) {
            self.count_waiters(account);
        }
        while !self.check_usage(account, condition) {
            let (sender, receiver) = oneshot::channel();
            self.0.state.borrow_mut().accounts.entry(account).or_default().waiters.push(sender);
            _ = receiver.await;
        }
    }

    /// Like [`Self::wait_until`], but fails if `account` has too many waiting reads, or waits too long.
    async fn wait_briefly(
        &self,
        service: &Service,
        account: AccountKey,
        condition: fn(&Usage) -> bool,
    ) -> Result<(), Error> {
        if self.check_usage(account, condition) {
            return Ok(());
        }
        if self.count_waiters(account) < MAX_WAITING_READS {
            let wait = pin!(self.wait_until(account, condition));
            if let Either::Left(_) = select(wait, service.sleep_for(MAX_WAIT)).await {
                return Ok(());
            }
        }
        Err(create_refusal("the account has too many large reads in progress"))
    }

    /// Also removes the waiters whose tasks have ended.
    fn count_waiters(&self, account: AccountKey) -> usize {
        self.0.state.borrow_mut().accounts.get_mut(&account).map_or(0, |usage| {
            usage.waiters.retain(|waiter| !waiter.is_canceled());
            usage.waiters.len()
        })
    }
}

/// Not `overloaded`, which would make the client slow the requests of all its accounts.
fn create_refusal(detail: &'static str) -> Error {
    Error::new(ErrorCode::RateLimited, detail).with_retry_after(MAX_WAIT)
}

/// Returns how many of the longest texts the reply to a read can equal in size. Writes have rate
/// limits instead, and clients probe satellites with profile reads, which must not wait.
fn count_reply_items(operation: &Operation) -> Option<u32> {
    use ConversationRequest::{ListConversations, ListConversationsInState, ListMessages};
    use PostRequest::{GetFeed, ListPosts, ListReplies};
    let item_count = match operation {
        Operation::Post(GetFeed { limit, .. })
        | Operation::Conversation(
            ListMessages { limit, .. }
            | ListConversations { limit, .. }
            | ListConversationsInState { limit, .. },
        ) => *limit,
        Operation::Post(ListPosts { page, .. } | ListReplies { page, .. }) => page.limit,
        Operation::Post(PostRequest::ListNotifications { page }) => page.limit,
        Operation::Post(PostRequest::GetPosts { post_ids }) => post_ids.len() as u32,
        Operation::Account(zimra_protocol::api::AccountRequest::Export { .. }) => {
            zimra_protocol::limits::EXPORT_PAGE_ITEMS
        }
        Operation::Account(_) => return None,
        // A client bounds its unanswered parts, and waits for them as long as its link needs.
        _ if operation.is_write() || operation.transfers_part() => return None,
        // The longest of the others is a group with all its members.
        _ => DEFAULT_PAGE_ITEMS,
    };
    Some(item_count.clamp(1, MAX_PAGE_ITEMS))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};
    use zimra_protocol::CellId;
    use zimra_protocol::api::SyncPosition;

    use super::*;
    use crate::testing::TestCluster;
    use crate::testing::user::{LAGOS, TestUser};

    const ACCOUNT: AccountKey = AccountKey { cell: CellId(1), index: 0 };
    const OTHER_ACCOUNT: AccountKey = AccountKey { index: 1, ..ACCOUNT };

    #[test]
    fn only_the_account_that_filled_its_window_waits_for_an_acknowledgement() {
        let request_count = Rc::new(Cell::new(0));
        let counter = request_count.clone();
        let window = ReplyWindow::new(Arc::default(), move |frame| {
            counter.update(|it| it + usize::from(frame == ServerFrame::AcknowledgementRequest));
        });
        let send_frame = |account| window.send_frame(account, ServerFrame::Pong, MAX_TEXT_BYTES);
        let sent_frames = std::iter::from_fn(|| send_frame(ACCOUNT).now_or_never());
        assert_eq!(sent_frames.take(1000).count() * MAX_TEXT_BYTES, 2 * WINDOW_BYTES);
        let mut waiting_frame = pin!(send_frame(ACCOUNT));
        assert_eq!((&mut waiting_frame).now_or_never(), None);

        (0..SEGMENT_BYTES / MAX_TEXT_BYTES)
            .for_each(|_| send_frame(OTHER_ACCOUNT).now_or_never().unwrap());
        (0..request_count.get()).for_each(|_| window.handle_acknowledgement());
        assert_eq!(waiting_frame.now_or_never(), Some(()));
        assert!(window.0.state.borrow().accounts.is_empty());
    }

    #[test]
    fn read_waits_until_another_read_of_its_account_ends() {
        let window = ReplyWindow::new(Arc::default(), drop);
        let reserve_page = |account| window.reserve_items(account, MAX_PAGE_ITEMS as usize);
        let reservations = std::iter::from_fn(|| reserve_page(ACCOUNT).now_or_never());
        let mut reservations = Vec::from_iter(reservations.take(1000));
        assert_eq!(reservations.len(), 6);
        let mut waiting_read = pin!(reserve_page(ACCOUNT));
        assert!((&mut waiting_read).now_or_never().is_none());
        assert!(reserve_page(OTHER_ACCOUNT).now_or_never().is_some());
        reservations.clear();
        assert!(waiting_read.now_or_never().is_some());
        assert!(window.0.state.borrow().accounts.is_empty());
    }

    #[test]
    fn events_of_many_accounts_wait_in_order_and_leave_room_for_replies() {
        let sent_ids = Rc::new(RefCell::new(Vec::new()));
        let ids = sent_ids.clone();
        let window = ReplyWindow::new(Arc::default(), move |frame| {
            if let ServerFrame::Response { id, .. } = frame {
                ids.borrow_mut().push(id);
            }
        });
        let mut sends = Vec::from_iter((0..1023).map(|index| {
            let frame = ServerFrame::Response { id: index.into(), result: Ok(Response::Done) };
            Box::pin(window.send_frame(AccountKey { index, ..ACCOUNT }, frame, 2 * MAX_TEXT_BYTES))
        }));
        for _ in 0..200 {
            sends.retain_mut(|send| send.now_or_never().is_none());
            assert!(!window.is_saturated());
            window.handle_acknowledgement();
        }
        assert!(sends.is_empty());
        assert_eq!(*sent_ids.borrow(), Vec::from_iter(0..1023));
    }

    #[test]
    fn windows_of_one_connection_share_its_bound_and_none_starves() {
        let unacknowledged_bytes = Arc::<AtomicUsize>::default();
        let windows = [(); 4].map(|()| ReplyWindow::new(unacknowledged_bytes.clone(), drop));
        let mut sends = windows.each_ref().map(|window| {
            Vec::from_iter((0..1024).map(|index| {
                let account = AccountKey { index, ..ACCOUNT };
                Box::pin(window.send_frame(account, ServerFrame::Pong, MAX_TEXT_BYTES))
            }))
        });
        sends.iter_mut().for_each(|it| it.retain_mut(|send| send.now_or_never().is_none()));
        assert_eq!(unacknowledged_bytes.load(Relaxed), MAX_EVENT_BYTES + 3 * SEGMENT_BYTES);

        (0..1024).for_each(|_| windows[3].handle_acknowledgement());
        assert!(sends[3].iter_mut().all(|send| send.now_or_never().is_some()));
    }

    #[test]
    fn reads_with_wrong_secrets_leave_the_allowance_to_the_session() {
        let cluster = TestCluster::new();
        let user = TestUser::sign_up(&cluster, "amara", LAGOS);
        let other = TestUser::sign_up(&cluster, "bashir", LAGOS);
        let wrong_token = Token { session_id: user.token.session_id, ..other.token };
        let position = SyncPosition::Newest;
        let request = user.build_request(PostRequest::GetFeed { position, limit: MAX_PAGE_ITEMS });
        for service in [cluster.get_access_service(), cluster.get_holder(user.key.cell)] {
            let codes = Rc::new(RefCell::new(Vec::new()));
            let sink = codes.clone();
            let window = ReplyWindow::new(Arc::default(), move |frame| {
                if let ServerFrame::Response { result, .. } = frame {
                    sink.borrow_mut().push(result.err().map(|error| error.code));
                }
            });
            let handler = async |request: Request| {
                service.sleep_for(MAX_WAIT / 4).await;
                cluster.send_request(&request).await
            };
            let tokens = [wrong_token; 300].into_iter().chain([user.token; 5]);
            let reads = FuturesUnordered::from_iter(tokens.map(|token| {
                let request = Request { token: Some(token), ..request.clone() };
                window.answer_request(&service, 0, request, || (), &handler)
            }));
            cluster.block_on(reads.count());
            let count_results = |code| codes.borrow().iter().filter(|it| **it == code).count();
            assert_eq!([None, Some(ErrorCode::Unauthenticated)].map(count_results), [5, 300]);
        }
    }
}
