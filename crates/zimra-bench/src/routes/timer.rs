//! [`RouteTimer`]: times one case alternately through the Rust client and through HTTP.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use zimra_client::{Client, FromResponse, Session};
use zimra_protocol::Token;
use zimra_protocol::api::{FeedPage, Operation, Page, Post, Request, Response};

use super::http::{HttpClient, HttpRequest};

pub(super) struct Timing {
    pub(super) name: String,
    /// Through the Rust client, and through HTTP.
    pub(super) latencies: [Latencies; 2],
}

#[derive(Default)]
pub(super) struct Latencies(Vec<Duration>);

impl Latencies {
    async fn time_call<T>(&mut self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let start = Instant::now();
        let output = call.await?;
        self.0.push(start.elapsed());
        self.0.sort();
        Ok(output)
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(maximum) = self.0.last() else { return Ok(()) };
        let [median_ms, maximum_ms] =
            [&self.0[self.0.len() / 2], maximum].map(|latency| latency.as_secs_f64() * 1e3);
        write!(formatter, "{median_ms:.1} ({maximum_ms:.0})")
    }
}

pub(super) struct RouteTimer {
    client: Client,
    http: HttpClient,
    sample_count: usize,
    pub(super) timings: Vec<Timing>,
}

impl RouteTimer {
    pub(super) async fn start(client: &Client, sample_count: usize) -> Result<Self> {
        let http = HttpClient::start_terminal(client.clone()).await?;
        Ok(Self { client: client.clone(), http, sample_count, timings: Vec::new() })
    }

    /// Times a read whose answer must list `expected_count` items or members.
    pub(super) async fn measure_read(
        &mut self,
        session: &Session,
        operation: impl Into<Operation>,
        expected_count: impl Into<Option<u32>>,
    ) -> Result<()> {
        let operation = operation.into();
        let prepare = async || Ok(operation.clone());
        self.measure_case(session.get_token(), expected_count.into(), prepare).await
    }

    /// Times the writes that `prepare` returns. What `prepare` itself does is not timed.
    pub(super) async fn measure_write<T: Into<Operation>>(
        &mut self,
        session: &Session,
        prepare: impl AsyncFn() -> Result<T>,
    ) -> Result<()> {
        self.measure_case(session.get_token(), None, async || Ok(prepare().await?.into())).await
    }

    /// Times opening an event stream.
    pub(super) async fn measure_subscription(&mut self, session: &Session) -> Result<()> {
        let [mut client, mut http] = <[Latencies; 2]>::default();
        for _ in 0..self.sample_count {
            client.time_call(async { Ok(session.subscribe(None).await?) }).await?;
            http.time_call(async { self.http.open_event_stream(session.get_token()) }).await?;
        }
        self.timings.push(Timing { name: "`GET /v1/events`".into(), latencies: [client, http] });
        Ok(())
    }

    /// Times a command line, which has no HTTP form.
    pub(super) async fn measure_command(
        &mut self,
        name: &str,
        command: &mut tokio::process::Command,
    ) -> Result<()> {
        let mut latencies = <[Latencies; 2]>::default();
        for _ in 0..self.sample_count {
            let output = latencies[0].time_call(async { Ok(command.output().await?) }).await?;
            ensure!(output.status.success(), "{name} failed: {output:?}");
        }
        self.timings.push(Timing { name: name.into(), latencies });
        Ok(())
    }

    async fn measure_case(
        &mut self,
        token: Token,
        expected_count: Option<u32>,
        prepare: impl AsyncFn() -> Result<Operation>,
    ) -> Result<()> {
        let ([mut client, mut http], mut name) = (<[Latencies; 2]>::default(), String::new());
        for _ in 0..self.sample_count {
            let operation = prepare().await?;
            name = HttpRequest::from(&operation).get_route();
            let request = Request { token: Some(token), idempotency_key: None, operation };
            let call = async { count_items(self.client.execute(request).await?) };
            let client_count = client.time_call(call).await.context(name.clone())?;

            let request = HttpRequest::from(&prepare().await?);
            let call = async { self.http.send_request(token, &request) };
            let http_count = http.time_call(call).await.context(name.clone())?;
            ensure!(
                expected_count
                    .is_none_or(|count| [client_count, http_count] == [count as usize; 2]),
                "{name} returned {client_count} and {http_count} items, expected {expected_count:?}"
            );
        }
        self.timings.push(Timing { name, latencies: [client, http] });
        Ok(())
    }
}

/// Decodes `response` as the typed methods do, and returns the length of its list.
fn count_items(response: Response) -> Result<usize> {
    Ok(match response {
        Response::Feed(_) => <FeedPage>::from_response(response)?.items.len(),
        Response::Posts(_) => Page::<Post>::from_response(response)?.items.len(),
        Response::Sessions(sessions) => sessions.len(),
        Response::Accounts(page) => page.items.len(),
        Response::Conversation(conversation) => conversation.members.unwrap_or_default().len(),
        Response::Conversations(page) => page.items.len(),
        Response::Messages { items, .. } => items.len(),
        _ => 0,
    })
}
