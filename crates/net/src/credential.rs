//! One party's key, certificate and trusted authority, kept in one PEM file.

use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{fmt, fs};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::{Error, Role};

const HEADER: &str = "seine credential 1";
/// Starts a line that stays the same through a change of authority. PEM readers skip it.
const CLUSTER: &str = "cluster ";

type Invalid = Box<dyn std::error::Error + Send + Sync>;

/// What a certificate says about its holder.
#[derive(Clone, Debug)]
pub(crate) struct Identity {
    pub role: Role,
    pub name: String,
    issuer: String,
    pub expires: SystemTime,
}

impl Identity {
    pub fn of(certificate: &CertificateDer) -> Result<Self, Invalid> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate)?;
        let role = parsed.subject().iter_organizational_unit().next();
        let name = parsed.subject().iter_common_name().next();
        let expiry_seconds = parsed.validity().not_after.timestamp().try_into()?;
        Ok(Self {
            role: role.ok_or("the certificate has no role")?.as_str()?.parse()?,
            name: name.ok_or("the certificate has no name")?.as_str()?.into(),
            issuer: parsed.issuer().to_string(),
            expires: SystemTime::UNIX_EPOCH + Duration::from_secs(expiry_seconds),
        })
    }
}

/// Proof of a role in one cluster. It contains a private key.
pub struct Credential {
    text: String,
    identity: Identity,
    key: PrivateKeyDer<'static>,
    certificate: CertificateDer<'static>,
    authorities: Vec<CertificateDer<'static>>,
}

impl Credential {
    pub fn load(path: &Path) -> Result<Self, Error> {
        let text = fs::read_to_string(path).map_err(Error::file(path))?;
        Self::parse(text).map_err(|reason| Error::credential(path, reason))
    }

    /// Replaces the file in one step, and makes it readable by its owner only.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        write_private(path, &self.text)
    }

    /// Marks it, so that no running node of another cluster takes it for a renewal.
    pub fn for_cluster(self, mark: &str) -> Self {
        Self { text: self.text.replacen('\n', &format!("\n{CLUSTER}{mark}\n"), 1), ..self }
    }

    pub(crate) fn cluster(&self) -> Option<&str> {
        self.text.lines().find_map(|line| line.strip_prefix(CLUSTER))
    }

    pub fn role(&self) -> Role {
        self.identity.role
    }

    pub fn name(&self) -> &str {
        &self.identity.name
    }

    /// The name of its authority, which no other cluster has.
    pub fn issuer(&self) -> &str {
        &self.identity.issuer
    }

    /// When peers with a correct clock begin to refuse it.
    pub fn expires(&self) -> SystemTime {
        self.identity.expires
    }

    /// From the PEM blocks of a key, its certificate and the authority's certificate.
    pub(crate) fn assemble(blocks: &str) -> Result<Self, Invalid> {
        Self::parse(format!("{HEADER}\n{blocks}"))
    }

    fn parse(text: String) -> Result<Self, Invalid> {
        check_header(&text, HEADER)?;
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes())
            .map_err(|cause| format!("no private key: {cause}"))?;
        let mut authorities: Vec<_> =
            CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
        if authorities.len() < 2 {
            return Err("it needs its own certificate and the authority's".into());
        }
        let certificate = authorities.remove(0);
        Ok(Self { identity: Identity::of(&certificate)?, text, key, certificate, authorities })
    }

    pub(crate) fn key(&self) -> PrivateKeyDer<'static> {
        self.key.clone_key()
    }

    pub(crate) fn chain(&self) -> Vec<CertificateDer<'static>> {
        vec![self.certificate.clone()]
    }

    pub(crate) fn authorities(&self) -> &[CertificateDer<'static>] {
        &self.authorities
    }
}

/// Leaves the key out.
impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Credential").field(&self.identity).finish()
    }
}

/// The first line gives the format and its version. PEM readers skip it.
pub(crate) fn check_header(text: &str, header: &str) -> Result<(), String> {
    if text.lines().next() == Some(header) {
        Ok(())
    } else {
        Err(format!("its first line is not {header:?}"))
    }
}

pub(crate) fn write_private(path: &Path, text: &str) -> Result<(), Error> {
    let folder = path.parent().map_or(Ok(()), fs::create_dir_all);
    folder.and_then(|()| seine_files::replace(path, text.as_bytes())).map_err(Error::file(path))
}
