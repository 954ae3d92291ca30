//! [`Certificate`]: the HTTPS certificate, which follows its files without a restart.

use std::path::PathBuf;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;
use std::{fs, io};

use rustls::ServerConfig;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::{task, time};
use tokio_rustls::TlsAcceptor;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// The PEM files of a terminal that serves HTTPS.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The certificate chain, leaf first.
    pub certificate_path: PathBuf,
    /// The private key.
    pub key_path: PathBuf,
}

impl TlsFiles {
    /// Fails unless the key belongs to the certificate, as between the two writes of a renewal.
    fn load_key(&self) -> io::Result<CertifiedKey> {
        let chain = CertificateDer::pem_slice_iter(&fs::read(&self.certificate_path)?)
            .collect::<Result<_, _>>()
            .map_err(io::Error::other)?;
        let key = PrivateKeyDer::from_pem_slice(&fs::read(&self.key_path)?);
        CertifiedKey::from_der(chain, key.map_err(io::Error::other)?, &create_provider())
            .map_err(io::Error::other)
    }
}

#[derive(Debug)]
pub(crate) struct Certificate {
    files: TlsFiles,
    key: RwLock<Arc<CertifiedKey>>,
}

impl Certificate {
    pub(crate) fn load(files: TlsFiles) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { key: Arc::new(files.load_key()?).into(), files }))
    }

    pub(crate) fn build_acceptor(self: Arc<Self>) -> TlsAcceptor {
        let mut config = ServerConfig::builder_with_provider(create_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions")
            .with_no_client_auth()
            .with_cert_resolver(self);
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        // Clients keep their own encrypted session state, so any number of them can resume.
        config.ticketer = ring::Ticketer::new().expect("the system has a random generator");
        Arc::new(config).into()
    }

    /// Keeps the last usable certificate while the files are unusable, and logs that once.
    pub(crate) async fn follow_files(self: Arc<Self>) {
        let (path, mut has_failed) = (self.files.certificate_path.display(), false);
        loop {
            time::sleep(RELOAD_INTERVAL).await;
            let files = self.files.clone();
            let Ok(result) = task::spawn_blocking(move || files.load_key()).await else { return };
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%path, %error, "cannot reload the TLS certificate");
            }
            has_failed = result.is_err();
            if let Some(key) = result.ok().filter(|key| key.cert != self.get_key().cert) {
                *self.key.write().unwrap_or_else(PoisonError::into_inner) = key.into();
                tracing::info!(%path, "reloaded the TLS certificate");
            }
        }
    }

    fn get_key(&self) -> Arc<CertifiedKey> {
        self.key.read().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_key())
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; see docs/security.md")]
fn create_provider() -> CryptoProvider {
    // rustls selects the strongest common group. P-384 takes 13 times the CPU time of X25519, and
    // one more round trip, because clients send no key share for it.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    CryptoProvider { kx_groups, ..ring::default_provider() }
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConfig, HandshakeKind, NamedGroup, RootCertStore};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_rustls::TlsConnector;

    use super::*;

    /// Returns a server, and a function that creates a client with its own session cache.
    fn create_endpoints() -> (TlsAcceptor, impl Fn(CryptoProvider) -> TlsConnector) {
        let pair = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let [certificate_path, key_path] = ["chain", "key"].map(|it| directory.path().join(it));
        fs::write(&certificate_path, pair.cert.pem()).unwrap();
        fs::write(&key_path, pair.signing_key.serialize_pem()).unwrap();
        let certificate = Certificate::load(TlsFiles { certificate_path, key_path }).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(pair.cert.der().clone()).unwrap();
        let create_client = move |provider: CryptoProvider| {
            let builder = ClientConfig::builder_with_provider(provider.into());
            let builder = builder.with_safe_default_protocol_versions().unwrap();
            Arc::new(builder.with_root_certificates(roots.clone()).with_no_client_auth()).into()
        };
        (certificate.build_acceptor(), create_client)
    }

    async fn run_handshake(
        server: &TlsAcceptor,
        client: &TlsConnector,
    ) -> (HandshakeKind, NamedGroup) {
        let (client_end, server_end) = tokio::io::duplex(1 << 16);
        let connection = client.connect("localhost".try_into().unwrap(), client_end);
        let (mut client, mut server) =
            tokio::try_join!(connection, server.accept(server_end)).unwrap();
        // The tickets precede this byte.
        server.write_u8(0).await.unwrap();
        client.read_u8().await.unwrap();
        let state = client.get_ref().1;
        (state.handshake_kind().unwrap(), state.negotiated_key_exchange_group().unwrap().name())
    }

    #[tokio::test]
    async fn client_that_also_offers_p384_gets_its_first_group() {
        use ring::kx_group::{SECP256R1, SECP384R1, X25519};
        let (server, create_client) = create_endpoints();
        for kx_groups in [vec![X25519, SECP256R1, SECP384R1], vec![SECP256R1, SECP384R1]] {
            let expected = (HandshakeKind::Full, kx_groups[0].name());
            let client = create_client(CryptoProvider { kx_groups, ..create_provider() });
            assert_eq!(run_handshake(&server, &client).await, expected);
        }
    }

    #[tokio::test]
    async fn more_clients_resume_than_a_session_cache_holds() {
        let (server, create_client) = create_endpoints();
        let clients = Vec::from_iter((0..300).map(|_| create_client(create_provider())));
        for expected in [HandshakeKind::Full, HandshakeKind::Resumed] {
            for client in &clients {
                assert_eq!(run_handshake(&server, client).await.0, expected);
            }
        }
    }
}
