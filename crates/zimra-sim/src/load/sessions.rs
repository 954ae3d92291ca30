//! [`Session`]: what one online user does, in the proportions of `scenarios/peak.toml`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use zimra_client::sans_io::{Command, create_buffer};
use zimra_history::{Call, CheckOptions, Record, Reply, StreamKey};
use zimra_protocol::api::{
    ConversationRequest, MessageRange, Operation, PageQuery, PostRequest, Request, Response,
    SyncPosition,
};
use zimra_protocol::limits::{DEFAULT_MESSAGE_PAGE_ITEMS, DEFAULT_PAGE_ITEMS, MAX_PAGE_ITEMS};
use zimra_protocol::{
    AccountKey, ConversationKey, Cursor, Error, ErrorCode, IdempotencyKey, Timestamp, Token,
};

use super::population::{Account, MESSAGE_BYTES, POST_BYTES, derive_token};
use super::terminal::CommandSender;
use super::timeline::{Sample, Timeline};
use crate::checks::format_write_tag;
use crate::simulation::Simulation;

/// As in the load generator.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const RESUBSCRIBE_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Session {
    simulation: Rc<Simulation>,
    terminal: CommandSender,
    /// `None` if the session's requests are checked but not measured.
    timeline: Option<Rc<RefCell<Timeline>>>,
    account: AccountKey,
    token: Token,
    conversations: Vec<ConversationKey>,
    feed_cursor: Cell<Option<Cursor>>,
    /// When the event stream first opened. `None` again once its end has been recorded.
    subscribed_since: Cell<Option<Timestamp>>,
    written_streams: RefCell<BTreeSet<StreamKey>>,
}

impl Session {
    /// Loads the feed and the conversation list, and opens the event stream.
    pub(super) fn start(
        simulation: &Rc<Simulation>,
        terminal: CommandSender,
        timeline: Option<Rc<RefCell<Timeline>>>,
        (account, Account { following, conversations, .. }): (AccountKey, &Account),
    ) -> Rc<Self> {
        simulation.checks.borrow_mut().history.push(Record::ImportedAccount {
            account,
            following: following.iter().copied().collect(),
            conversations: conversations.clone(),
        });
        let session = Rc::new(Self {
            simulation: simulation.clone(),
            terminal,
            timeline,
            account,
            token: derive_token(&simulation.cipher, account),
            conversations: conversations.clone(),
            feed_cursor: Cell::default(),
            subscribed_since: Cell::default(),
            written_streams: RefCell::default(),
        });
        let (reader, subscriber) = (session.clone(), session.clone());
        simulation.spawn_task(async move |_| reader.load_feed(None).await);
        simulation.spawn_task(async move |_| subscriber.receive_events().await);
        session
    }

    pub(super) async fn perform_action(&self) {
        let Simulation { random, cipher, .. } = &*self.simulation;
        let conversation = random.try_choose_item(&self.conversations);
        let conversation_id = conversation.map(|key| cipher.encrypt_conversation(key));
        // In tens of thousands of operations a second.
        let operation: Operation = match (random.draw_number(0..249), conversation_id) {
            (0..40, Some(conversation_id)) => {
                let text = self.generate_text(MESSAGE_BYTES);
                ConversationRequest::SendMessage { conversation_id, text, options: None }.into()
            }
            (40..44, Some(conversation_id)) => {
                let (range, limit) = (MessageRange::Newest, DEFAULT_MESSAGE_PAGE_ITEMS);
                ConversationRequest::ListMessages { conversation_id, range, limit }.into()
            }
            (44..49, _) => PostRequest::CreatePost {
                text: self.generate_text(POST_BYTES),
                reply_to: None,
                attachments: Vec::new(),
            }
            .into(),
            (49..99, _) => return self.load_feed(None).await,
            _ => return self.load_feed(self.feed_cursor.get()).await,
        };
        _ = self.execute_operation(operation).await;
    }

    /// Records the end of the event stream, and reads every stream that the session has written.
    pub(super) async fn read_back(&self) -> Result<(), String> {
        // A stream that opened only recently may rightly still lack messages.
        let opened_by = self.simulation.get_time() - CheckOptions::default().lag_limit;
        if self.subscribed_since.take().is_some_and(|since| since < opened_by) {
            self.record_instant(Call::Unsubscribe, Reply::Done);
        }
        self.record_instant(Call::StartReadBack, Reply::Done);
        for stream in self.written_streams.take() {
            let (mut cursor, mut last_sequence, limit) = (None, 0, MAX_PAGE_ITEMS);
            loop {
                let operation = match stream {
                    StreamKey::Conversation(key) => ConversationRequest::ListMessages {
                        conversation_id: self.simulation.cipher.encrypt_conversation(key),
                        range: MessageRange::After(last_sequence),
                        limit,
                    }
                    .into(),
                    StreamKey::Posts(_) => {
                        let page = PageQuery { cursor, limit };
                        PostRequest::ListPosts { account_id: None, page }.into()
                    }
                };
                match self.execute_operation(operation).await {
                    Ok(Response::Messages { items, has_more: true }) => {
                        last_sequence = items.last().map_or(last_sequence, |it| it.sequence);
                    }
                    Ok(Response::Posts(page)) if page.next_cursor.is_some() => {
                        cursor = page.next_cursor;
                    }
                    Ok(_) => break,
                    Err(error) => return Err(format!("a final read failed: {error}")),
                }
            }
        }
        Ok(())
    }

    fn generate_text(&self, size_bytes: usize) -> String {
        format!("{:size_bytes$}", format_write_tag(self.simulation.workload.allocate_number()))
    }

    async fn load_feed(&self, since: Option<Cursor>) {
        let position = since.map_or(SyncPosition::Newest, SyncPosition::Since);
        let request = PostRequest::GetFeed { position, limit: DEFAULT_PAGE_ITEMS };
        match self.execute_operation(request.into()).await {
            Ok(Response::Feed(page)) => self.feed_cursor.set(Some(page.since_cursor)),
            Err(error) if error.code == ErrorCode::CursorExpired => self.feed_cursor.set(None),
            _ => {}
        }
    }

    /// Like an application, starts again from the conversation list after any error.
    async fn receive_events(&self) {
        let mut cursor = None;
        loop {
            let (position, limit) = (SyncPosition::Newest, DEFAULT_PAGE_ITEMS);
            let request =
                ConversationRequest::ListConversations { position, limit, allow_unresolved: false };
            if let Ok(Response::Conversations(page)) = self.execute_operation(request.into()).await
            {
                if cursor.is_none() {
                    self.record_instant(Call::Subscribe, Reply::Done);
                }
                let start = self.simulation.get_time();
                let error = self.read_stream(cursor.get_or_insert(page.since_cursor)).await;
                self.record_sample(start, false, Some(error), 0);
            }
            self.simulation.sleep_for(RESUBSCRIBE_DELAY).await;
        }
    }

    async fn read_stream(&self, cursor: &mut Cursor) -> ErrorCode {
        let (batches, mut receiver) = create_buffer();
        let key = self.simulation.workload.allocate_number().into();
        let (token, since, timeout) = (self.token, Some(*cursor), REQUEST_TIMEOUT);
        self.send_command(Command::OpenStream {
            key,
            token,
            since,
            backlog_limit: None,
            timeout,
            batches,
        });
        let mut is_open = false;
        loop {
            let batch = match receiver.next().await.expect("an error is the last item") {
                Ok(batch) => batch,
                Err(error) => return error.code,
            };
            if !std::mem::replace(&mut is_open, true) {
                self.subscribed_since.set(Some(self.simulation.get_time()));
            }
            if let Some(size_bytes) = receiver.take_progress() {
                self.send_command(Command::ReportProgress { key, size_bytes });
            }
            *cursor = batch.cursor;
            for event in batch.events {
                let reply = self.simulation.checks.borrow().translator.translate_event(&event.body);
                self.record_instant(Call::ReceiveEvent, reply);
            }
        }
    }

    async fn execute_operation(&self, operation: Operation) -> Result<Response, Error> {
        let simulation = &self.simulation;
        let (start, is_write) = (simulation.get_time(), operation.is_write());
        let idempotency_key = is_write.then(|| {
            let random_bytes = simulation.random.draw_bytes();
            let builder = uuid::Builder::from_unix_timestamp_millis(start.0 / 1000, &random_bytes);
            IdempotencyKey::TimeOrdered(builder.into_uuid().into_bytes())
        });
        let request = Request { token: Some(self.token), idempotency_key, operation };
        let call = simulation.checks.borrow().translator.translate_request(self.account, &request);
        let (reply, receiver) = tokio::sync::oneshot::channel();
        self.send_command(Command::Execute { request, timeout: REQUEST_TIMEOUT, reply });
        let (result, trace) = receiver.await.expect("the terminal answers every request");

        let reply = simulation.checks.borrow().translator.translate_result(&call, &result);
        if let Call::Append { stream, .. } = call {
            self.written_streams.borrow_mut().insert(stream);
        }
        self.record_operation(start, trace.first_signal.map(|(_, it)| start + it), call, reply);
        let error = result.as_ref().err().map(|error| error.code);
        let error = error.filter(|code| *code != ErrorCode::CursorExpired);
        if error.is_some_and(|code| !code.is_retryable()) {
            simulation.record_result(Err(format!("{call:?} returned {result:?}")));
        }
        self.record_sample(start, is_write, error, trace.retry_count);
        result
    }

    fn send_command(&self, command: Command) {
        assert!(self.terminal.unbounded_send(command).is_ok(), "a terminal runs to the end");
    }

    fn record_sample(
        &self,
        start: Timestamp,
        is_write: bool,
        error: Option<ErrorCode>,
        retry_count: u32,
    ) {
        if let Some(timeline) = &self.timeline {
            let end = self.simulation.get_time();
            timeline.borrow_mut().add_sample(Sample { start, end, is_write, error, retry_count });
        }
    }

    fn record_instant(&self, call: Call, reply: Reply) {
        self.record_operation(self.simulation.get_time(), None, call, reply);
    }

    fn record_operation(
        &self,
        start: Timestamp,
        first_retry_signal: Option<Timestamp>,
        call: Call,
        reply: Reply,
    ) {
        let operation = zimra_history::Operation {
            account: self.account,
            device: 0,
            clock: 0,
            start,
            end: self.simulation.get_time(),
            first_retry_signal,
            call,
            reply,
        };
        tracing::debug!(time = operation.end.0, "{operation}");
        self.simulation.checks.borrow_mut().history.push(Record::Operation(operation));
    }
}
