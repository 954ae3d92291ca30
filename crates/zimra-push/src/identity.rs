//! [`Identity`]: how a push service recognizes the cluster (RFC 8292).

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::{HeaderValue, Uri};
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{Signature, SigningKey};
use serde_json::json;

/// The validity of a signature. Push services refuse one of over a day.
pub(crate) const SIGNATURE_LIFETIME: Duration = Duration::from_secs(12 * 3600);

pub(crate) struct Identity {
    key: SigningKey,
    contact: String,
}

impl Identity {
    pub(crate) fn new(secret: [u8; 32], contact: String) -> Result<Self> {
        let key = SigningKey::from_slice(&secret).ok().context("secret is no key of P-256")?;
        Ok(Self { key, contact })
    }

    pub(crate) fn get_public_key(&self) -> Vec<u8> {
        self.key.verifying_key().to_sec1_point(false).as_bytes().to_vec()
    }

    /// Returns the `Authorization` header for the origin of `endpoint`. The signer of `web_push_native`
    /// omits the port from the audience, which a service on another port than 443 must refuse.
    pub(crate) fn sign_origin(&self, endpoint: &Uri) -> Result<HeaderValue> {
        let (scheme, authority) =
            endpoint.scheme().zip(endpoint.authority()).context("endpoint has no origin")?;
        let claims = json!({
            "aud": format!("{scheme}://{authority}").to_ascii_lowercase(),
            "exp": (UNIX_EPOCH.elapsed()? + SIGNATURE_LIFETIME).as_secs(),
            "sub": self.contact,
        });
        let parts = [json!({"typ": "JWT", "alg": "ES256"}), claims];
        let token = parts.map(|part| URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
        let signature: Signature = self.key.sign(token.as_bytes());
        let signature = URL_SAFE_NO_PAD.encode(signature.to_bytes());
        let key = URL_SAFE_NO_PAD.encode(self.get_public_key());
        Ok(format!("vapid t={token}.{signature}, k={key}").try_into()?)
    }
}
