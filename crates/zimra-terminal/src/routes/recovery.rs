//! Recovery codes, which replace a forgotten password.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::Client;
use zimra_client::api::{self, AccountRequest, Password};

use super::{Created, respond_created};
use crate::caller::{AnonymousCaller, Caller};
use crate::extract::Body;
use crate::model::Credentials;
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new().routes(routes!(create_recovery_code)).routes(routes!(recover_account))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RecoveryCodeBody {
    /// The account's password.
    #[schema(format = Password)]
    password: String,
}

/// A secret for the user to keep.
#[derive(Serialize, ToSchema)]
struct RecoveryCode {
    /// It works once, and only until the password changes.
    recovery_code: String,
}

/// Creates a recovery code, which replaces the caller's last one.
#[utoipa::path(
    post, path = "/v1/accounts/me/recovery-codes", tag = "accounts", request_body = RecoveryCodeBody,
    responses((status = CREATED, description = "The new code.", body = RecoveryCode))
)]
async fn create_recovery_code(
    caller: Caller,
    Body(body): Body<RecoveryCodeBody>,
) -> Result<Created<RecoveryCode>> {
    let request = AccountRequest::CreateRecoveryCode { password: Password(body.password) };
    let code: zimra_client::RecoveryCode = caller.execute(request).await?;
    respond_created(RecoveryCode { recovery_code: code.to_text() })
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RecoveryBody {
    /// The handle of the account, in any letter case.
    #[schema(pattern = r"^\s*[A-Za-z0-9_]{3,30}\s*$")]
    handle: String,
    /// 32 hexadecimal digits, in any letter case and with any separators.
    #[schema(format = Password)]
    recovery_code: String,
    /// The new password, of 8 to 1,024 bytes.
    #[schema(format = Password, max_length = 1024)]
    password: String,
}

/// The only session of a recovered account, and its new code.
#[derive(Serialize, ToSchema)]
struct Recovery {
    #[serde(flatten)]
    credentials: Credentials,
    /// It replaces all earlier codes.
    recovery_code: String,
}

/// Sets a new password with a recovery code, revokes all sessions, and opens one.
#[utoipa::path(
    post, path = "/v1/recoveries", tag = "accounts", security(()), request_body = RecoveryBody,
    responses((status = CREATED, description = "The new session and code.", body = Recovery))
)]
async fn recover_account(
    caller: AnonymousCaller,
    Body(body): Body<RecoveryBody>,
) -> Result<Created<Recovery>> {
    let (code, password) = (body.recovery_code.parse()?, Password(body.password));
    let request = AccountRequest::Recover { handle: body.handle, code, password };
    let api::Recovery { credentials, code } = caller.execute(request).await?;
    respond_created(Recovery { credentials: credentials.into(), recovery_code: code.to_text() })
}
