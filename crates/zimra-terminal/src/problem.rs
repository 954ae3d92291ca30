//! Errors as RFC 9457 problem documents.

use std::borrow::Cow;

use axum::Json;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa::openapi::{Object, Type};
use zimra_client::{Error, ErrorCode};

pub(crate) const CONTENT_TYPE: &str = "application/problem+json";
/// The only code that exists in HTTP alone.
const METHOD_NOT_ALLOWED: &str = "method_not_allowed";

pub(crate) type Result<T, E = Problem> = std::result::Result<T, E>;

/// An RFC 9457 problem document.
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    /// Always `about:blank`, because `code` identifies the problem.
    r#type: &'static str,
    /// The reason phrase of the status.
    title: &'static str,
    /// The HTTP status.
    status: u16,
    #[schema(schema_with = build_code_schema)]
    code: &'static str,
    /// An explanation for developers.
    #[schema(value_type = String)]
    detail: Cow<'static, str>,
    /// The body field, parameter or header that caused the error.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    field: Option<Cow<'static, str>>,
    /// In a retry signal, the least delay before a retry. `Retry-After` rounds it up to seconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    retry_after_ms: Option<u32>,
}

impl Problem {
    pub(crate) fn new(status: StatusCode, code: &'static str, detail: Cow<'static, str>) -> Self {
        Self {
            r#type: "about:blank",
            title: status.canonical_reason().unwrap_or_default(),
            status: status.as_u16(),
            code,
            detail,
            field: None,
            retry_after_ms: None,
        }
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        Self {
            field: error.field,
            retry_after_ms: error.code.is_retryable().then_some(error.retry_after_ms),
            ..Self::new(
                convert_status(error.code.to_http_status()),
                error.code.as_str(),
                error.detail,
            )
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = convert_status(self.status);
        let mut response =
            (status, [(header::CONTENT_TYPE, CONTENT_TYPE)], Json(&self)).into_response();
        let headers = response.headers_mut();
        if let Some(delay_ms) = self.retry_after_ms {
            headers.insert(header::RETRY_AFTER, delay_ms.div_ceil(1000).max(1).into());
        }
        if status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

/// Creates a problem whose detail starts with the name of the field that caused it.
pub(crate) fn create_field_problem(
    code: ErrorCode,
    field: &str,
    reason: impl std::fmt::Display,
) -> Problem {
    Error::new(code, format!("{field}: {reason}")).with_field(field.to_owned()).into()
}

pub(crate) async fn reject_unknown_route(uri: Uri) -> Problem {
    let detail = format!("no route matches {}; /openapi.json lists the routes", uri.path());
    Error::new(ErrorCode::NotFound, detail).into()
}

pub(crate) async fn reject_unknown_method(method: Method, uri: Uri) -> Problem {
    let detail = format!("{} does not accept {method}; see the Allow header", uri.path());
    Problem::new(StatusCode::METHOD_NOT_ALLOWED, METHOD_NOT_ALLOWED, detail.into())
}

fn convert_status(status: u16) -> StatusCode {
    StatusCode::from_u16(status).expect("every error code has a valid status")
}

fn build_code_schema() -> Object {
    let codes = ErrorCode::ALL.iter().map(|code| code.as_str()).chain([METHOD_NOT_ALLOWED]);
    Object::builder()
        .schema_type(Type::String)
        .description(Some("The stable cause."))
        .enum_values(Some(codes))
        .build()
}
