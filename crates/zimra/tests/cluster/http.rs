//! Users of the HTTP API, and a conversation that remembers what was acknowledged.

use serde_json::{Value, json};
use ureq::http::{Request, Response};
use ureq::{Agent, Body};

use crate::harness::{Environment, Server, TIMEOUT, wait_until};

pub(crate) const PASSWORD: &str = "correct horse";

#[derive(Clone)]
pub(crate) struct User {
    pub(crate) account_id: String,
    pub(crate) token: String,
    url: String,
    agent: Agent,
}

impl User {
    /// Creates an account whose home is the location of `terminal`.
    pub(crate) fn sign_up(terminal: &Server, handle: &str) -> Self {
        Self::try_sign_up(terminal, handle).unwrap()
    }

    /// Repeats the sign-up with the same key after a retry signal.
    pub(crate) fn sign_up_with_retries(terminal: &Server, handle: &str) -> Self {
        let mut user = None;
        wait_until("a sign-up is acknowledged", || {
            user = Self::try_sign_up(terminal, handle).ok();
            user.is_some()
        });
        user.unwrap()
    }

    fn try_sign_up(terminal: &Server, handle: &str) -> Result<Self, Value> {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.timeout_global(Some(TIMEOUT)).build().into();
        let user = Self {
            account_id: String::new(),
            token: String::new(),
            url: terminal.url.clone(),
            agent,
        };
        let body = json!({"handle": handle, "password": PASSWORD});
        let (status, account) = user.send_request("POST", "/v1/accounts", handle, body);
        if status == 503 {
            return Err(account);
        }
        assert_eq!(status, 201, "{account}");
        Ok(Self {
            account_id: get_text(&account, "account_id"),
            token: get_text(&account, "token"),
            ..user
        })
    }

    /// Signs in as another device, and returns it with its session id.
    pub(crate) fn add_device(&self) -> (Self, String) {
        let body = json!({"handle": self.get("/v1/accounts/me")["handle"], "password": PASSWORD});
        let session = self.post("/v1/sessions", "", body);
        (self.with_token(&get_text(&session, "token")), get_text(&session, "session_id"))
    }

    pub(crate) fn with_token(&self, token: &str) -> Self {
        Self { token: token.to_owned(), ..self.clone() }
    }

    pub(crate) fn set_terminal(&mut self, terminal: &Server) {
        self.url.clone_from(&terminal.url);
    }

    /// Returns the status code and the JSON body. An empty `key` or a null `body` is omitted.
    pub(crate) fn send_request(
        &self,
        method: &str,
        path: &str,
        key: &str,
        body: Value,
    ) -> (u16, Value) {
        let headers: &[_] = if key.is_empty() { &[] } else { &[("Idempotency-Key", key)] };
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let mut response = self.send_raw_request(method, path, headers, &body);
        (response.status().as_u16(), read_json(&mut response))
    }

    /// Sends `headers` and `body` as they are, with the user's token unless that is empty.
    pub(crate) fn send_raw_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &str,
    ) -> Response<Body> {
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        if !self.token.is_empty() {
            request = request.header("Authorization", format!("Bearer {}", self.token));
        }
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        match body {
            "" => self.agent.run(request.body(()).unwrap()).unwrap(),
            _ => self.agent.run(request.body(body).unwrap()).unwrap(),
        }
    }

    pub(crate) fn expect_success(&self, method: &str, path: &str, key: &str, body: Value) -> Value {
        let (status, reply) = self.send_request(method, path, key, body);
        assert!((200..300).contains(&status), "{method} {path} returned {status}: {reply}");
        reply
    }

    pub(crate) fn get(&self, path: &str) -> Value {
        self.expect_success("GET", path, "", Value::Null)
    }

    pub(crate) fn post(&self, path: &str, key: &str, body: Value) -> Value {
        self.expect_success("POST", path, key, body)
    }
}

/// Starts the stopped cluster, waits until it is healthy, and moves `user` to its terminal.
pub(crate) fn resume_cluster(environment: &Environment, user: &mut User) -> Server {
    let server = environment.start_cluster("");
    environment.expect_success("status --wait-healthy");
    user.set_terminal(&server);
    server
}

/// Returns null for an empty body.
pub(crate) fn read_json(response: &mut Response<Body>) -> Value {
    let text = response.body_mut().read_to_string().unwrap();
    if text.is_empty() { Value::Null } else { serde_json::from_str(&text).unwrap() }
}

pub(crate) fn get_text(object: &Value, field: &str) -> String {
    object[field].as_str().unwrap_or_else(|| panic!("{object} lacks {field}")).to_owned()
}

pub(crate) fn list_texts(page: &Value) -> Vec<String> {
    page["items"].as_array().unwrap().iter().map(|item| get_text(item, "text")).collect()
}

pub(crate) struct Conversation {
    path: String,
    acknowledged_texts: Vec<String>,
    last_sequence: u64,
}

impl Conversation {
    /// Creates a group, which is stored in the home cell of `creator`.
    pub(crate) fn create(creator: &User, member: &User) -> Self {
        let body = json!({"member_ids": [member.account_id], "title": "test"});
        let id = get_text(&creator.post("/v1/conversations", "group", body), "conversation_id");
        let path = format!("/v1/conversations/{id}/messages");
        Self { path, acknowledged_texts: Vec::new(), last_sequence: 0 }
    }

    /// Expects the next message to follow `sequence`, as after a forced recovery.
    pub(crate) fn skip_sequences_through(&mut self, sequence: u64) {
        self.last_sequence = sequence;
    }

    /// Waits until the next record makes `member` an admin, and returns its sequence number.
    pub(crate) fn wait_for_promotion(&self, member: &User) -> u64 {
        let get_record = || {
            member.get(&format!("{}?after={}", self.path, self.last_sequence))["items"][0].take()
        };
        wait_until("the member is promoted", || !get_record().is_null());
        let record = get_record();
        assert_eq!(
            [&record["account_id"], &record["role"]],
            [&json!(member.account_id), &json!("admin")]
        );
        self.last_sequence + 1
    }

    /// Sends the next message, which must succeed at once, and returns it.
    pub(crate) fn send_message(&mut self, sender: &User) -> Value {
        self.try_send_message(sender).unwrap()
    }

    /// Sends the next message, and repeats it with the same key after a retry signal.
    pub(crate) fn send_message_with_retries(&mut self, sender: &User) {
        wait_until("a message is acknowledged", || self.try_send_message(sender).is_ok());
    }

    /// Asserts that `reader` sees exactly the acknowledged messages, in order.
    pub(crate) fn check_history(&self, reader: &User) {
        let (mut texts, mut after) = (Vec::new(), json!(0));
        loop {
            let page = reader.get(&format!("{}?after={after}", self.path));
            let Some(last_message) = page["items"].as_array().unwrap().last() else { break };
            after = last_message["sequence"].clone();
            texts.extend(list_texts(&page));
        }
        assert_eq!(texts, self.acknowledged_texts);
    }

    fn try_send_message(&mut self, sender: &User) -> Result<Value, Value> {
        let sequence = self.last_sequence + 1;
        let text = format!("message-{sequence}");
        let (status, reply) = sender.send_request("POST", &self.path, &text, json!({"text": text}));
        if status == 503 {
            return Err(reply);
        }
        assert_eq!(reply["sequence"], sequence, "{status}: {reply}");
        assert!(reply["receipt"]["stored_on"].as_array().unwrap().len() >= 2, "{reply}");
        self.acknowledged_texts.push(text);
        self.last_sequence = sequence;
        Ok(reply)
    }
}
