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
    ring::default_provider()
}
