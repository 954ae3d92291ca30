//! What users do about other accounts' content.

use axum::http::StatusCode;
use serde::Deserialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{AccountRequest, PostRequest};
use zimra_client::{Client, PostId, ReportReason, ReportTarget};

use super::execute_command;
use crate::caller::Caller;
use crate::extract::{Body, EmptyBody, Path, create_syntax_problem};
use crate::model;
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new().routes(routes!(remove_reply)).routes(routes!(create_report))
}

/// Removes a reply from the list of the caller's post. It stays among its author's posts.
#[utoipa::path(
    delete, path = "/v1/posts/{id}/replies/{reply_id}", tag = "posts",
    responses((status = NO_CONTENT, description = "The list lacks the reply."))
)]
async fn remove_reply(
    caller: Caller,
    Path(post_id): Path<PostId>,
    Path(reply_id): Path<PostId, 1>,
    _: EmptyBody,
) -> Result<StatusCode> {
    execute_command(caller, PostRequest::RemoveReply { post_id, reply_id }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = ReportReason)]
enum Reason {
    Spam,
    Harassment,
    Illegal,
    Other,
}

/// It has exactly one of `account_id`, `post_id`, and `conversation_id` with `sequence`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReportBody {
    account_id: Option<model::AccountId>,
    post_id: Option<model::PostId>,
    conversation_id: Option<model::ConversationId>,
    /// A record that the caller can read, and that has a text, title or emoji.
    #[serde(default, deserialize_with = "crate::extract::deserialize_sequence")]
    sequence: Option<u64>,
    reason: Reason,
    /// At most 1,024 bytes.
    comment: Option<String>,
}

/// Reports an account, post or message to the operators, who get a copy of its text.
#[utoipa::path(
    post, path = "/v1/reports", tag = "accounts", request_body = ReportBody,
    responses((status = NO_CONTENT, description = "The report is stored."))
)]
async fn create_report(caller: Caller, Body(body): Body<ReportBody>) -> Result<StatusCode> {
    let target = match (body.account_id, body.post_id, body.conversation_id, body.sequence) {
        (Some(id), None, None, None) => ReportTarget::Account(id.0),
        (None, Some(id), None, None) => ReportTarget::Post(id.0),
        (None, None, Some(id), Some(sequence)) => ReportTarget::Message(id.0, sequence),
        _ => {
            let reason =
                "must have exactly one of account_id, post_id, and conversation_id with sequence";
            return Err(create_syntax_problem("body", reason));
        }
    };
    let reason = match body.reason {
        Reason::Spam => ReportReason::Spam,
        Reason::Harassment => ReportReason::Harassment,
        Reason::Illegal => ReportReason::Illegal,
        Reason::Other => ReportReason::Other,
    };
    let comment = body.comment.unwrap_or_default();
    execute_command(caller, AccountRequest::Report { target, reason, comment }).await
}
