//! A cluster's credentials: one PEM file for each [`Role`].
//!
//! A file holds the role's certificate, the certificate authority's certificate, the role's private
//! key and, except for terminals, the key that encrypts public ids. The role is the certificate's
//! DNS name, which the authority signs. The authority's private key is never stored, so the holder
//! of one credential cannot issue another.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::{error, fmt};

use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};

use crate::tls::TlsConfig;

const CERTIFICATE_TAG: &str = "CERTIFICATE";
const PRIVATE_KEY_TAG: &str = "PRIVATE KEY";
const ID_KEY_TAG: &str = zimra_config::ID_KEY_NAME;

type Cause = Box<dyn error::Error + Send + Sync>;

/// What a credential permits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Runs satellites.
    Host,
    /// Sends users' requests, each of which carries its own token.
    Terminal,
    /// Uses the admin protocol.
    Admin,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 3] = [Self::Host, Self::Terminal, Self::Admin];

    /// Returns the path of this role's credential file in `directory`.
    pub fn get_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{self}.pem"))
    }

    pub(crate) fn to_server_name(self) -> ServerName<'static> {
        format!("{self}.zimra.invalid").try_into().expect("a role's name is a valid DNS label")
    }

    /// Returns the role that `certificate` names. It does not verify the issuer.
    pub(crate) fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = ParsedCertificate::try_from(certificate).ok()?;
        Self::ALL.into_iter().find(|role| {
            rustls::client::verify_server_name(&certificate, &role.to_server_name()).is_ok()
        })
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Host => "host",
            Self::Terminal => "terminal",
            Self::Admin => "admin",
        })
    }
}

/// A credential file that could not be created or loaded.
#[derive(Debug, thiserror::Error)]
#[error("cannot {action} {}: {cause}", path.display())]
pub struct CredentialError {
    action: &'static str,
    path: PathBuf,
    cause: Cause,
}

/// The proof of one role in one cluster. Clones share their keys.
#[derive(Clone)]
pub struct Credential {
    pub(crate) tls: TlsConfig,
    id_key: Option<[u8; 16]>,
}

impl Credential {
    /// Loads the credential of `role` from a directory that [`generate_credentials`] wrote.
    pub fn load(directory: &Path, role: Role) -> Result<Self, CredentialError> {
        let path = role.get_path(directory);
        Self::read_file(&path, role).map_err(|cause| CredentialError {
            action: "load the credential",
            path,
            cause,
        })
    }

    /// Returns the key that encrypts public ids. A terminal's credential has none.
    pub fn get_id_key(&self) -> Option<[u8; 16]> {
        self.id_key
    }

    fn read_file(path: &Path, role: Role) -> Result<Self, Cause> {
        let sections = pem::parse_many(fs::read(path)?)?;
        let get_section = |tag: &str, index: usize| {
            let section = sections.iter().filter(|section| section.tag() == tag).nth(index);
            let content = section.map(|section| section.contents().to_vec());
            content.ok_or_else(|| format!("a {tag} section is missing"))
        };
        let certificate = CertificateDer::from(get_section(CERTIFICATE_TAG, 0)?);
        if Role::from_certificate(&certificate) != Some(role) {
            return Err(format!("its certificate does not have the {role} role").into());
        }
        let authority = CertificateDer::from(get_section(CERTIFICATE_TAG, 1)?);
        let key = PrivateKeyDer::Pkcs8(get_section(PRIVATE_KEY_TAG, 0)?.into());
        let id_key = match role {
            Role::Terminal => None,
            Role::Host | Role::Admin => {
                let id_key = get_section(ID_KEY_TAG, 0)?.try_into();
                Some(id_key.map_err(|_| format!("the {ID_KEY_TAG} section is not 16 bytes long"))?)
            }
        };
        Ok(Self { tls: TlsConfig::new(authority, certificate, key)?, id_key })
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credential").finish_non_exhaustive()
    }
}

/// Creates the credentials of a new cluster in `directory`, readable by their owner only. It
/// never overwrites a file, because existing ids cannot be decrypted without their key.
pub fn generate_credentials(directory: &Path) -> Result<(), CredentialError> {
    write_credentials(directory).map_err(|cause| CredentialError {
        action: "create credentials in",
        path: directory.to_owned(),
        cause,
    })
}

fn write_credentials(directory: &Path) -> Result<(), Cause> {
    fs::create_dir_all(directory.parent().unwrap_or(directory))?;
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let authority = generate_authority()?;
    let id_key: [u8; 16] = rand::random();
    for role in Role::ALL {
        let key = generate_key()?;
        let certificate = describe_certificate(role)?.signed_by(&key, &authority)?;
        let mut sections = vec![
            Pem::new(CERTIFICATE_TAG, certificate.der().to_vec()),
            Pem::new(CERTIFICATE_TAG, authority.der().to_vec()),
            Pem::new(PRIVATE_KEY_TAG, key.serialize_der()),
        ];
        if role != Role::Terminal {
            sections.push(Pem::new(ID_KEY_TAG, id_key));
        }
        let encoding = EncodeConfig::new().set_line_ending(LineEnding::LF);
        write_private_file(
            &role.get_path(directory),
            &pem::encode_many_config(&sections, encoding),
        )?;
    }
    Ok(File::open(directory)?.sync_all()?)
}

/// Uses P-256, because rcgen's default, P-384, makes a handshake many times slower in ring.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn generate_authority() -> Result<CertifiedIssuer<'static, KeyPair>, rcgen::Error> {
    let mut parameters = CertificateParams::default();
    // With a unique name, another cluster's certificate fails as "unknown issuer" and not as "bad
    // signature", which lets the error name the cause.
    let name = format!("Zimra cluster {:016x}", rand::random::<u64>());
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    CertifiedIssuer::self_signed(parameters, generate_key()?)
}

fn describe_certificate(role: Role) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new([role.to_server_name().to_str().into_owned()])?;
    parameters.distinguished_name.push(DnType::CommonName, format!("Zimra {role}"));
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if role == Role::Host {
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    Ok(parameters)
}

fn write_private_file(path: &Path, content: &str) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(content.as_bytes())?;
    file.sync_all()
}
