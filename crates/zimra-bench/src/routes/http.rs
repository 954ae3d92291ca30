//! The HTTP form of each operation, and a client of a terminal that runs in this process.

use std::fmt::Display;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use ureq::http::{Request, Response};
use ureq::{Agent, Body};
use zimra_client::{Client, generate_key};
use zimra_protocol::Token;
use zimra_protocol::api::{
    AccountRequest, ConversationRequest, MessageRange, Operation, PostRequest, SyncPosition,
};
use zimra_terminal::Terminal;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct HttpClient {
    agent: Agent,
    url: String,
}

impl HttpClient {
    pub(super) async fn start_terminal(client: Client) -> Result<Self> {
        let terminal = Terminal::bind(client, (Ipv4Addr::LOCALHOST, 0).into(), None)?;
        let url = terminal.get_url();
        tokio::spawn(terminal.serve());
        let config = Agent::config_builder().http_status_as_error(false).proxy(None);
        Ok(Self { agent: config.timeout_global(Some(REQUEST_TIMEOUT)).build().into(), url })
    }

    /// Blocks until the reply is decompressed and parsed, and returns the length of its list.
    pub(super) fn send_request(&self, token: Token, request: &HttpRequest) -> Result<usize> {
        let body = self.start_request(token, request)?.body_mut().read_to_vec()?;
        let reply = if body.is_empty() { Value::Null } else { serde_json::from_slice(&body)? };
        Ok(reply["items"].as_array().or(reply["members"].as_array()).map_or(0, Vec::len))
    }

    /// Blocks until the response's header arrives.
    pub(super) fn open_event_stream(&self, token: Token) -> Result<()> {
        self.start_request(token, &HttpRequest::new("GET", "/events", &[])).map(drop)
    }

    fn start_request(&self, token: Token, request: &HttpRequest) -> Result<Response<Body>> {
        let builder = Request::builder()
            .method(request.method)
            .uri(format!("{}/v1{}", self.url, request.path))
            .header("Authorization", format!("Bearer {}", token.to_text()))
            .header("Idempotency-Key", generate_key().to_string())
            .header("Content-Type", "application/json");
        let mut response = match &request.body {
            Value::Null => self.agent.run(builder.body(())?)?,
            body => self.agent.run(builder.body(body.to_string())?)?,
        };
        ensure!(response.status().is_success(), response.body_mut().read_to_string()?);
        Ok(response)
    }
}

pub(super) struct HttpRequest {
    method: &'static str,
    /// The path after `/v1`, with `*` for each parameter.
    template: String,
    path: String,
    body: Value,
}

impl HttpRequest {
    fn new(method: &'static str, template: &str, parameters: &[&dyn Display]) -> Self {
        let path = parameters.iter().fold(template.to_owned(), |path, parameter| {
            path.replacen('*', &parameter.to_string(), 1)
        });
        Self { method, template: template.to_owned(), path, body: Value::Null }
    }

    fn from_ids(template: &str, ids: &[impl ToString]) -> Self {
        Self::new(
            "GET",
            template,
            &[&Vec::from_iter(ids.iter().map(ToString::to_string)).join(",")],
        )
    }

    fn from_position(path: &str, position: SyncPosition, limit: u32) -> Self {
        let (query, cursor) = match position {
            SyncPosition::Newest => ("", String::new()),
            SyncPosition::Before(cursor) => ("&cursor=*", cursor.to_string()),
            SyncPosition::Since(cursor) => ("&since=*", cursor.to_string()),
        };
        Self::new("GET", &format!("{path}?limit=*{query}"), &[&limit, &cursor])
    }

    fn with_body(self, body: Value) -> Self {
        Self { body, ..self }
    }

    pub(super) fn get_route(&self) -> String {
        format!("`{} /v1{}`", self.method, self.template)
    }
}

impl From<&Operation> for HttpRequest {
    fn from(operation: &Operation) -> Self {
        match operation {
            Operation::Account(request) => request.into(),
            Operation::Post(request) => request.into(),
            Operation::Conversation(request) => request.into(),
            Operation::Media(_) => unreachable!("scenarios measure files, and no case has one"),
        }
    }
}

impl From<&AccountRequest> for HttpRequest {
    fn from(request: &AccountRequest) -> Self {
        use AccountRequest::*;
        match request {
            SignUp { handle, password, .. } => Self::new("POST", "/accounts", &[])
                .with_body(json!({"handle": handle, "password": password})),
            SignIn { handle, password, .. } => Self::new("POST", "/sessions", &[])
                .with_body(json!({"handle": handle, "password": password})),
            CreateRecoveryCode { password } => {
                Self::new("POST", "/accounts/me/recovery-codes", &[])
                    .with_body(json!({"password": password}))
            }
            Recover { handle, code, password } => Self::new("POST", "/recoveries", &[]).with_body(
                json!({"handle": handle, "recovery_code": code.to_text(), "password": password}),
            ),
            Export { .. } => Self::new("GET", "/accounts/me/export", &[]),
            Report { target, reason, comment } => {
                let zimra_client::ReportTarget::Account(id) = target else {
                    unreachable!("each case reports an account")
                };
                Self::new("POST", "/reports", &[]).with_body(
                    json!({"account_id": id.to_string(), "reason": reason, "comment": comment}),
                )
            }
            GetSettings => Self::new("GET", "/accounts/me/settings", &[]),
            UpdateSettings { share_read_position, .. } => {
                Self::new("PATCH", "/accounts/me/settings", &[])
                    .with_body(json!({"share_read_position": share_read_position}))
            }
            GetPushStatus => Self::new("GET", "/push", &[]),
            // The benchmark's cluster permits no push service.
            SetPushSubscription { .. } => Self::new("DELETE", "/push", &[]),
            GetAccounts { account_ids, .. } => Self::from_ids("/accounts?ids=*", account_ids),
            SearchAccounts { prefix, limit } => {
                Self::new("GET", "/accounts/search?prefix=*&limit=*", &[prefix, limit])
            }
            ListSessions => Self::new("GET", "/sessions", &[]),
            RevokeSession { session_id } => Self::new("DELETE", "/sessions/*", &[session_id]),
            GetProfile { account_id: None } => Self::new("GET", "/accounts/me", &[]),
            GetProfile { account_id: Some(id) } => Self::new("GET", "/accounts/*", &[id]),
            LookUpHandle { handle } => Self::new("GET", "/accounts/lookup?handle=*", &[handle]),
            UpdateProfile { display_name, bio } => Self::new("PATCH", "/accounts/me", &[])
                .with_body(json!({"display_name": display_name, "bio": bio})),
            DeleteAccount { password } => {
                Self::new("DELETE", "/accounts/me", &[]).with_body(json!({"password": password}))
            }
            ChangePassword { current_password, password } => {
                Self::new("PUT", "/accounts/me/password", &[])
                    .with_body(json!({"current_password": current_password, "password": password}))
            }
        }
    }
}

impl From<&PostRequest> for HttpRequest {
    fn from(request: &PostRequest) -> Self {
        use PostRequest::*;
        let select_method = |is_set| if is_set { "PUT" } else { "DELETE" };
        match request {
            GetFeed { position, limit } => Self::from_position("/feed", *position, *limit),
            CreatePost { text, reply_to, .. } => Self::new("POST", "/posts", &[])
                .with_body(json!({"text": text, "reply_to": reply_to.map(|id| id.to_string())})),
            GetPost { post_id } => Self::new("GET", "/posts/*", &[post_id]),
            RemoveReply { post_id, reply_id } => {
                Self::new("DELETE", "/posts/*/replies/*", &[post_id, reply_id])
            }
            DeletePost { post_id } => Self::new("DELETE", "/posts/*", &[post_id]),
            ListReplies { post_id, page } => {
                Self::new("GET", "/posts/*/replies?limit=*", &[post_id, &page.limit])
            }
            ListPosts { account_id, page } => {
                let id = account_id.map_or("me".to_owned(), |id| id.to_string());
                Self::new("GET", "/accounts/*/posts?limit=*", &[&id, &page.limit])
            }
            SetFollowing { account_id, is_following } => {
                Self::new(select_method(*is_following), "/following/*", &[account_id])
            }
            ListFollowing { page } => Self::new("GET", "/following?limit=*", &[&page.limit]),
            SetBlocked { account_id, is_blocked } => {
                Self::new(select_method(*is_blocked), "/blocks/*", &[account_id])
            }
            Repost { post_id, text } => Self::new("POST", "/posts?repost", &[])
                .with_body(json!({"text": text, "repost_of": post_id.to_string()})),
            GetPosts { post_ids } => Self::from_ids("/posts?ids=*", post_ids),
            SetLiked { post_id, is_liked } => {
                Self::new(select_method(*is_liked), "/posts/*/like", &[post_id])
            }
            ListLikes { page } => Self::new("GET", "/likes?limit=*", &[&page.limit]),
            ListNotifications { page } => {
                Self::new("GET", "/notifications?limit=*", &[&page.limit])
            }
            MarkNotificationsRead { sequence } => Self::new("PUT", "/notifications/read", &[])
                .with_body(json!({"sequence": sequence})),
            FollowWithBackfill { account_id, backfill_count } => {
                Self::new("PUT", "/following/*", &[account_id])
                    .with_body(json!({"backfill_count": backfill_count}))
            }
            ListFollowers { page } => Self::new("GET", "/followers?limit=*", &[&page.limit]),
            ListBlocks { page } => Self::new("GET", "/blocks?limit=*", &[&page.limit]),
        }
    }
}

impl From<&ConversationRequest> for HttpRequest {
    fn from(request: &ConversationRequest) -> Self {
        use ConversationRequest::*;
        match request {
            SendMessage { conversation_id: id, text, .. } => {
                Self::new("POST", "/conversations/*/messages", &[id])
                    .with_body(json!({"text": text}))
            }
            ListMessages { conversation_id: id, range, limit } => {
                let (query, sequence) = match *range {
                    MessageRange::Newest => ("", 0),
                    MessageRange::After(sequence) => ("&after=*", sequence),
                    MessageRange::Before(sequence) => ("&before=*", sequence),
                };
                let template = format!("/conversations/*/messages?limit=*{query}");
                Self::new("GET", &template, &[id, limit, &sequence])
            }
            CreateConversation { member_ids, title } => {
                let member_ids = Vec::from_iter(member_ids.iter().map(ToString::to_string));
                Self::new("POST", "/conversations", &[])
                    .with_body(json!({"member_ids": member_ids, "title": title}))
            }
            ListConversations { position, limit, allow_unresolved } => {
                let request = Self::from_position("/conversations", *position, *limit);
                let option = if *allow_unresolved { "&allow_unresolved=true" } else { "" };
                Self { path: request.path + option, ..request }
            }
            ListConversationsInState { state, limit, .. } => {
                let state = format!("{state:?}").to_lowercase();
                Self::new("GET", "/conversations?limit=*&state=*", &[limit, &state])
            }
            UpdateRow { conversation_id: id, is_hidden: Some(true), .. } => {
                Self::new("DELETE", "/conversations/*", &[id])
            }
            UpdateRow { conversation_id: id, .. } => {
                Self::new("PUT", "/conversations/*/settings", &[id])
                    .with_body(json!({"state": "active"}))
            }
            GetConversation { conversation_id: id } => Self::new("GET", "/conversations/*", &[id]),
            SetTitle { conversation_id: id, title } => {
                Self::new("PATCH", "/conversations/*", &[id]).with_body(json!({"title": title}))
            }
            DeleteMessage { conversation_id: id, sequence } => {
                Self::new("DELETE", "/conversations/*/messages/*", &[id, sequence])
            }
            EditMessage { conversation_id: id, sequence, text } => {
                Self::new("PATCH", "/conversations/*/messages/*", &[id, sequence])
                    .with_body(json!({"text": text}))
            }
            SetReaction { conversation_id: id, sequence, emoji } => {
                let build_request = |method| {
                    Self::new(method, "/conversations/*/messages/*/reaction", &[id, sequence])
                };
                match emoji {
                    Some(emoji) => build_request("PUT").with_body(json!({"emoji": emoji})),
                    None => build_request("DELETE"),
                }
            }
            SetPositions { items } => {
                let items = Vec::from_iter(items.iter().map(|it| {
                    let (id, delivered) = (it.conversation_id.to_string(), it.delivered_sequence);
                    json!({"conversation_id": id, "delivered_sequence": delivered, "read_sequence": it.read_sequence})
                }));
                Self::new("PUT", "/positions", &[]).with_body(json!({"items": items}))
            }
            CreateInvite { conversation_id: id } => {
                Self::new("POST", "/conversations/*/invite", &[id])
            }
            RevokeInvite { conversation_id: id } => {
                Self::new("DELETE", "/conversations/*/invite", &[id])
            }
            GetInvite { token } => Self::new("GET", "/invites/*", &[token]),
            AcceptInvite { token } => Self::new("POST", "/invites/*/acceptance", &[token]),
            MarkRead { conversation_id: id, sequence } => {
                Self::new("PUT", "/conversations/*/read", &[id])
                    .with_body(json!({"sequence": sequence}))
            }
            AddMember { conversation_id: id, account_id, .. } => {
                Self::new("PUT", "/conversations/*/members/*", &[id, account_id])
            }
            RemoveMember { conversation_id: id, account_id } => {
                Self::new("DELETE", "/conversations/*/members/*", &[id, account_id])
            }
        }
    }
}
