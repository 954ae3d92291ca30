//! Uploads, deletions of files, and avatars.

use axum::Json;
use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;

use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, FileDescriptor, MediaRequest};
use zimra_client::{Client, MediaId, UploadId};
use zimra_protocol::limits::MAX_MEDIA_BYTES;

use super::{Created, execute_command, respond_created};
use crate::caller::Caller;
use crate::extract::{Body, EmptyBody, Path, Query, create_syntax_problem, get_header, read_body};
use crate::model::{self, Media, Purpose, Upload};
use crate::openapi::RequiredKey;
use crate::problem::{Problem, Result};

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(upload_media))
        .routes(routes!(write_part))
        .routes(routes!(super::downloads::download_media, delete_media))
        .routes(routes!(create_upload))
        .routes(routes!(get_upload))
        .routes(routes!(complete_upload))
        .routes(routes!(set_avatar, remove_avatar))
}

/// Bytes of a file.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(super) struct FileContent(Bytes);

impl<S: Send + Sync> FromRequest<S> for FileContent {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        read_body(request, MAX_MEDIA_BYTES as usize).await.map(Self)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct MediaQuery {
    #[param(inline)]
    purpose: Purpose,
    /// The type of the file, if the `Content-Type` header cannot have it.
    content_type: Option<String>,
}

/// Uploads a whole file. A repeat sends to the satellites only what they lack.
#[utoipa::path(
    post, path = "/v1/media", tag = "media", params(RequiredKey, MediaQuery),
    request_body(content = FileContent, content_type = "application/octet-stream"),
    responses((status = CREATED, description = "The file is on two satellites.", body = Media))
)]
async fn upload_media(
    caller: Caller,
    Query(MediaQuery { purpose, content_type }): Query<MediaQuery>,
    request: Request,
) -> Result<Created<Media>> {
    caller.require_key()?;
    let header_type = get_header(request.headers(), "Content-Type")?;
    let media_type = content_type.as_deref().or(header_type).unwrap_or_default().parse()?;
    let FileContent(content) = FileContent::from_request(request, &()).await?;
    let (session, key) = caller.into_session();
    respond_created(session.upload_media(purpose.into(), media_type, content, key).await?)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct UploadBody {
    purpose: Purpose,
    /// One of the `content_types` of `/v1/capabilities`.
    #[schema(example = "image/jpeg")]
    content_type: String,
    /// At most `media_bytes` of `/v1/capabilities`.
    #[schema(minimum = 1)]
    byte_count: i32,
    /// The SHA-256 hash of the file, in hexadecimal.
    #[schema(pattern = "^[0-9A-Fa-f]{64}$")]
    sha256: String,
}

fn parse_hash(text: &str) -> Result<[u8; 32]> {
    hex::FromHex::from_hex(text.trim())
        .map_err(|_| create_syntax_problem("sha256", "expected 64 hexadecimal digits"))
}

/// Starts an upload in parts, which can be resumed for a day.
#[utoipa::path(
    post, path = "/v1/uploads", tag = "media", params(RequiredKey), request_body = UploadBody,
    responses((status = CREATED, description = "The upload.", body = Upload))
)]
async fn create_upload(caller: Caller, Body(body): Body<UploadBody>) -> Result<Created<Upload>> {
    caller.require_key()?;
    let file = FileDescriptor {
        media_type: body.content_type.parse()?,
        byte_count: (body.byte_count.try_into())
            .map_err(|_| create_syntax_problem("byte_count", "must be positive"))?,
        sha256: parse_hash(&body.sha256)?,
    };
    let request = MediaRequest::CreateUpload { purpose: body.purpose.into(), file, content: None };
    respond_created(caller.execute::<api::Upload>(request).await?)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PartQuery {
    /// A multiple of 1,024. So is the end of the part, unless it is the end of the file.
    offset: u32,
}

/// Stores a part of an upload, of any size and in any order.
#[utoipa::path(
    put, path = "/v1/uploads/{id}/content", tag = "media", params(PartQuery),
    request_body(content = FileContent, content_type = "application/octet-stream"),
    responses((status = NO_CONTENT, description = "The part is on two satellites."))
)]
async fn write_part(
    caller: Caller,
    Path(upload_id): Path<UploadId>,
    Query(PartQuery { offset }): Query<PartQuery>,
    FileContent(content): FileContent,
) -> Result<StatusCode> {
    caller.into_session().0.write_part(upload_id, offset, content).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Returns the parts that an upload lacks.
#[utoipa::path(
    get, path = "/v1/uploads/{id}", tag = "media",
    responses((status = OK, description = "The upload.", body = Upload))
)]
async fn get_upload(caller: Caller, Path(upload_id): Path<UploadId>) -> Result<Json<Upload>> {
    Ok(Json(caller.execute::<api::Upload>(MediaRequest::GetUpload { upload_id }).await?.into()))
}

/// Verifies the hash of an upload's parts.
#[utoipa::path(
    post, path = "/v1/uploads/{id}/completion", tag = "media",
    responses((status = CREATED, description = "The file is on two satellites.", body = Upload))
)]
async fn complete_upload(
    caller: Caller,
    Path(upload_id): Path<UploadId>,
    _: EmptyBody,
) -> Result<Created<Upload>> {
    respond_created(
        caller.execute::<api::Upload>(MediaRequest::CompleteUpload { upload_id }).await?,
    )
}

/// Deletes one of the caller's files. Deleting a message or post deletes its files too.
#[utoipa::path(
    delete, path = "/v1/media/{id}", tag = "media",
    responses((status = NO_CONTENT, description = "The file is deleted."))
)]
async fn delete_media(
    caller: Caller,
    Path(media_id): Path<MediaId>,
    _: EmptyBody,
) -> Result<StatusCode> {
    execute_command(caller, MediaRequest::DeleteMedia { media_id }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AvatarBody {
    /// An image that the caller has uploaded for the purpose `avatar`.
    media_id: model::MediaId,
}

/// Replaces the caller's avatar, and deletes the previous one.
#[utoipa::path(
    put, path = "/v1/accounts/me/avatar", tag = "accounts", request_body = AvatarBody,
    responses((status = NO_CONTENT, description = "The profile has the avatar."))
)]
async fn set_avatar(caller: Caller, Body(body): Body<AvatarBody>) -> Result<StatusCode> {
    execute_command(caller, MediaRequest::SetAvatar { media_id: Some(body.media_id.0) }).await
}

/// Deletes the caller's avatar.
#[utoipa::path(
    delete, path = "/v1/accounts/me/avatar", tag = "accounts",
    responses((status = NO_CONTENT, description = "The profile has no avatar."))
)]
async fn remove_avatar(caller: Caller, _: EmptyBody) -> Result<StatusCode> {
    execute_command(caller, MediaRequest::SetAvatar { media_id: None }).await
}
