//! The console's bearer token.
//!
//! It is a hash of the admin credential file, which includes a private key that no other role has.
//! So it is the same at every terminal and after a restart, and it cannot send admin requests.

use std::sync::Arc;

use axum::extract::{Request, State};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use zimra_protocol::{Error, ErrorCode};
use zimra_terminal::{Problem, get_bearer_token};

const TOKEN_DIGIT_COUNT: usize = 32;

pub(crate) fn derive_token(admin_credential: &[u8]) -> Arc<str> {
    let hash = Sha256::new_with_prefix("zimra console token\n").chain_update(admin_credential);
    format!("{:x}", hash.finalize())[..TOKEN_DIGIT_COUNT].into()
}

pub(crate) async fn require_token(
    State(expected): State<Arc<str>>,
    request: Request,
) -> Result<Request, Problem> {
    let token = get_bearer_token(request.headers());
    if token.is_some_and(|token| token.as_bytes().ct_eq(expected.as_bytes()).into()) {
        return Ok(request);
    }
    let detail = "the bearer token must be the one in the map link that `zimra up` prints";
    Err(Error::new(ErrorCode::Unauthenticated, detail).into())
}
