//! The header `Prefer: return=minimal` (RFC 7240), which omits from a reply the text that was sent.

use std::convert::Infallible;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::response::{IntoResponseParts, ResponseParts};
use utoipa::IntoParams;

/// Whether the request prefers a minimal reply. In a response, it confirms that.
#[derive(Clone, Copy)]
pub(crate) struct ReturnPreference {
    pub(crate) is_minimal: bool,
}

/// Documents the header.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub(crate) struct PreferHeader {
    /// `return=minimal` omits `text` from the reply.
    #[param(rename = "Prefer", nullable = false)]
    _prefer: Option<String>,
}

impl<S: Sync> FromRequestParts<S> for ReturnPreference {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let values = parts.headers.get_all("prefer").iter().filter_map(|it| it.to_str().ok());
        let preferences = values.flat_map(|text| text.split([',', ';']));
        let is_minimal = preferences.filter_map(|it| it.split_once('=')).any(|(name, value)| {
            name.trim().eq_ignore_ascii_case("return")
                && value.trim().trim_matches('"') == "minimal"
        });
        Ok(Self { is_minimal })
    }
}

impl IntoResponseParts for ReturnPreference {
    type Error = Infallible;

    fn into_response_parts(self, mut parts: ResponseParts) -> Result<ResponseParts, Infallible> {
        if self.is_minimal {
            let value = axum::http::HeaderValue::from_static("return=minimal");
            parts.headers_mut().insert("preference-applied", value);
        }
        Ok(parts)
    }
}
