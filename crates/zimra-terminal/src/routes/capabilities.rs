//! What this cluster offers, so that an application needs no trial request to find out.

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::Client;
use zimra_client::api::MediaType;
use zimra_protocol::limits;

/// The parts of the API that version 0.5.0 lacks.
const FEATURES: &[&str] = &[
    "attachments",
    "avatars",
    "backfill_count",
    "backlog_limit",
    "batch_lookups",
    "conversation_settings",
    "edits",
    "expand",
    "export",
    "followers",
    "invites",
    "likes",
    "minimal_replies",
    "notifications",
    "positions",
    "push",
    "quotes",
    "reactions",
    "read_sequence",
    "recovery_codes",
    "reply_removal",
    "reports",
    "reposts",
    "resumable_uploads",
    "search",
];

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new().routes(routes!(get_capabilities))
}

/// The features and limits of a cluster.
#[derive(Serialize, ToSchema)]
struct Capabilities {
    /// The version of the terminal.
    version: &'static str,
    /// The names of optional parts of the API. Later versions add names.
    features: Vec<&'static str>,
    /// The types that a file can have.
    content_types: Vec<&'static str>,
    limits: Limits,
}

/// The greatest sizes and counts that a request may have.
#[derive(Serialize, ToSchema)]
struct Limits {
    text_bytes: usize,
    name_bytes: usize,
    bio_bytes: usize,
    page_items: u32,
    group_members: usize,
    /// Of one message.
    edits: usize,
    /// The age up to which a message can be edited.
    edit_age_s: u64,
    emoji_bytes: usize,
    /// Of one `PUT /positions`.
    position_items: usize,
    /// Of one message or post.
    attachments: usize,
    /// Of one attachment.
    description_bytes: usize,
    /// Of one file.
    media_bytes: u32,
    /// A part starts and ends at multiples of this, or at the end of its file.
    media_block_bytes: u32,
    /// What one account may upload.
    media_bytes_per_day: u64,
    /// The least time for which a file of a message is kept.
    message_media_retention_s: u32,
}

/// Returns the features and limits of the cluster.
#[utoipa::path(
    get, path = "/v1/capabilities", tag = "capabilities", security(()),
    responses((status = OK, description = "The features and limits.", body = Capabilities))
)]
async fn get_capabilities(State(client): State<Client>) -> Json<Capabilities> {
    let media = client.get_media_config();
    Json(Capabilities {
        version: env!("CARGO_PKG_VERSION"),
        features: FEATURES.to_vec(),
        content_types: MediaType::NAMES.to_vec(),
        limits: Limits {
            text_bytes: limits::MAX_TEXT_BYTES,
            name_bytes: limits::MAX_NAME_BYTES,
            bio_bytes: limits::MAX_BIO_BYTES,
            page_items: limits::MAX_PAGE_ITEMS,
            group_members: limits::MAX_GROUP_MEMBERS,
            edits: limits::MAX_EDITS,
            edit_age_s: limits::MAX_EDIT_AGE.as_secs(),
            emoji_bytes: *limits::EMOJI_BYTES.end(),
            position_items: limits::MAX_POSITION_UPDATES,
            attachments: limits::MAX_ATTACHMENTS,
            description_bytes: limits::MAX_DESCRIPTION_BYTES,
            media_bytes: limits::MAX_MEDIA_BYTES,
            media_block_bytes: limits::MEDIA_BLOCK_BYTES,
            media_bytes_per_day: u64::from(media.account_mib_per_day) << 20,
            message_media_retention_s: media.message_retention_s,
        },
    })
}
