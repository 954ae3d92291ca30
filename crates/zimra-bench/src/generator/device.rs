//! [`Device`]: executes one account's requests, and records each in the history and as a sample.

use std::rc::Rc;
use std::time::Duration;

use zimra_client::{RetryTrace, sans_io};
use zimra_history::{Call, Operation, Record, Reply};
use zimra_protocol::api::{self, Request, Response};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode, Timestamp, Token};

use super::{Generator, Terminal};
use crate::clock;
use crate::population::derive_token;
use crate::samples::{Sample, SampleKind};

/// How the report counts an operation.
#[derive(Clone, Copy)]
pub(super) struct Label {
    pub(super) kind: SampleKind,
    pub(super) scheduled_at: Timestamp,
    /// The cell that holds the data, if it is not the account's home.
    pub(super) data_cell: Option<CellId>,
}

impl Label {
    pub(super) fn new(kind: SampleKind, scheduled_at: Timestamp) -> Self {
        Self { kind, scheduled_at, data_cell: None }
    }

    pub(super) fn with_data_cell(self, cell: CellId) -> Self {
        Self { data_cell: Some(cell), ..self }
    }

    /// Returns the label of a request for the same data that starts now and has no target.
    pub(super) fn to_follow_up(self) -> Self {
        Self { kind: SampleKind::Other, scheduled_at: clock::get_time(), ..self }
    }
}

/// What the history and the sample need to know about a request in flight.
pub(super) struct StartedRequest {
    pub(super) label: Option<Label>,
    call: Call,
    /// The other writes of a batch.
    further_calls: Vec<Call>,
    start: Timestamp,
}

#[derive(Clone)]
pub(super) struct Device {
    pub(super) terminal: Rc<Terminal>,
    pub(super) account: AccountKey,
    pub(super) token: Token,
    number: u32,
}

impl Device {
    pub(super) fn new(terminal: &Rc<Terminal>, account: AccountKey) -> Self {
        let generator = &terminal.generator;
        let token = derive_token(&generator.cipher, account);
        Self {
            terminal: terminal.clone(),
            account,
            token,
            number: generator.allocate_device_number(),
        }
    }

    pub(super) fn get_generator(&self) -> &Generator {
        &self.terminal.generator
    }

    pub(super) fn create_request(&self, operation: api::Operation) -> Request {
        let idempotency_key = operation.is_write().then(zimra_client::generate_key);
        Request { token: Some(self.token), idempotency_key, operation }
    }

    /// Executes `operation`. Without a `label`, it is checked but not measured.
    pub(super) async fn execute_operation(
        &self,
        label: Option<Label>,
        operation: api::Operation,
    ) -> Result<Response, Error> {
        self.execute_request(label, self.create_request(operation)).await
    }

    pub(super) async fn execute_request(
        &self,
        label: Option<Label>,
        request: Request,
    ) -> Result<Response, Error> {
        let started = self.describe_start(label, &request);
        let reply = self.terminal.get_client().handle.execute_traced(request).await;
        self.record_reply(started, &reply);
        reply.0
    }

    /// Describes `request`, which is sent next.
    pub(super) fn describe_start(&self, label: Option<Label>, request: &Request) -> StartedRequest {
        let translator = &self.get_generator().translator;
        let call = translator.translate_request(self.account, request);
        let further_calls = translator.list_further_calls(request);
        StartedRequest { label, call, further_calls, start: clock::get_time() }
    }

    pub(super) fn record_reply(
        &self,
        StartedRequest { label, call, further_calls, start }: StartedRequest,
        (result, RetryTrace { first_signal, .. }): &sans_io::Reply,
    ) {
        let (generator, end) = (self.get_generator(), clock::get_time());
        let reply = generator.translator.translate_result(&call, result);
        let error = result.as_ref().err().map(|error| error.code);
        // An expired cursor is an answer, upon which the application loads the list again.
        let error = error.filter(|code| *code != ErrorCode::CursorExpired);
        generator.progress.borrow_mut().count_request(error.is_some());
        if let Some(label) = label {
            generator.write_sample(&Sample {
                generator_lag: start - label.scheduled_at,
                retry_signal: first_signal.map(|(code, _)| code),
                error,
                ..self.create_sample(label, end)
            });
        }
        if let Ok(response) = result {
            generator.write_log.borrow_mut().add_write(self, call, &reply, response);
        }
        let write_operation = |call, reply| {
            generator.write_record(&Record::Operation(Operation {
                start,
                first_retry_signal: first_signal.map(|(_, delay)| start + delay),
                ..self.create_operation(call, reply, end)
            }));
        };
        further_calls.into_iter().for_each(|call| write_operation(call, reply.clone()));
        write_operation(call, reply);
    }

    /// Sends `request`, and stops waiting after `timeout` as if its acknowledgement were lost.
    pub(super) async fn abandon_request(&self, request: Request, timeout: Duration) {
        let StartedRequest { call, start, .. } = self.describe_start(None, &request);
        let client = self.terminal.get_client();
        let _ = tokio::time::timeout(timeout, client.handle.execute(request)).await;
        let operation = self.create_operation(call, Reply::Unanswered, clock::get_time());
        self.get_generator().write_record(&Record::Operation(Operation { start, ..operation }));
    }

    /// Records something that has no duration, such as an event.
    pub(super) fn record_instant(&self, call: Call, reply: Reply) {
        let operation = self.create_operation(call, reply, clock::get_time());
        self.get_generator().write_record(&Record::Operation(operation));
    }

    /// Records the account's preloaded relations, which the checker needs for active accounts only.
    pub(super) fn record_import(
        &self,
        following: Vec<AccountKey>,
        conversations: Vec<ConversationKey>,
    ) {
        let record = Record::ImportedAccount { account: self.account, following, conversations };
        self.get_generator().write_record(&record);
    }

    /// Returns the sample of an operation that succeeded at `end`.
    pub(super) fn create_sample(&self, label: Label, end: Timestamp) -> Sample {
        Sample {
            kind: label.kind,
            terminal: self.terminal.id,
            cells: [self.account.cell, label.data_cell.unwrap_or(self.account.cell)],
            scheduled_at: label.scheduled_at,
            generator_lag: Duration::ZERO,
            latency: end - label.scheduled_at,
            retry_signal: None,
            error: None,
            is_generator_stalled: false,
        }
    }

    fn create_operation(&self, call: Call, reply: Reply, time: Timestamp) -> Operation {
        Operation {
            account: self.account,
            device: self.number,
            clock: self.get_generator().index,
            start: time,
            end: time,
            first_retry_signal: None,
            call,
            reply,
        }
    }
}
