//! The TLS settings of every connection: TLS 1.3, a certificate on both sides, the cluster's
//! certificate authority as the only root, and the wire version as the ALPN protocol.

mod records;
mod session;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use zimra_protocol::{OLDEST_PEER_RELEASE, RELEASE};

pub(crate) use self::records::MAX_RECORD_BYTES;
pub(crate) use self::session::Session;

/// The settings for opening and for accepting connections with one certificate.
#[derive(Clone)]
pub(crate) struct TlsConfig {
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
}

impl TlsConfig {
    pub(crate) fn new(
        authority: CertificateDer<'static>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, rustls::Error> {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange; see docs/security.md")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            // The default prefers P-384, which is slow and stronger than the cipher suite.
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        let releases = (OLDEST_PEER_RELEASE..=RELEASE).rev();
        client.alpn_protocols = releases.map(|it| format!("zimra/{it}").into_bytes()).collect();
        // The next connection goes to another satellite, which could not resume the session.
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .expect("the root store has one certificate and no revocation list");
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], key)?;
        server.alpn_protocols = client.alpn_protocols.clone();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }
}
