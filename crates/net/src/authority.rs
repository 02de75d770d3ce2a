//! A cluster's certificate authority.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::credential::{check_header, write_private};
use crate::tls::{ARCHIVER_NAME, KEEPER_NAME};
use crate::{Credential, Error, Role};

const YEAR: Duration = Duration::from_secs(366 * 86_400);
/// Added to both ends of every validity period: the issuer's clock may be a year out one way and
/// the checker's a year out the other way.
const CLOCK_SLACK: Duration = YEAR.saturating_mul(2);
const CREDENTIAL_LIFE: Duration = YEAR.saturating_mul(3);
const AUTHORITY_LIFE: Duration = YEAR.saturating_mul(30);
/// Not the library's default, P-384, which makes handshakes several times dearer.
static KEY_TYPE: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
const MAX_NAME_BYTES: usize = 64;
const HEADER: &str = "seine authority 1";

/// The key that signs a cluster's credentials. No running node needs it.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: CertificateDer<'static>,
}

impl Authority {
    /// The file that [`save`](Self::save) writes into its folder.
    pub const FILE_NAME: &str = "authority.pem";

    pub fn create() -> Result<Self, Error> {
        let key = KeyPair::generate_for(KEY_TYPE)?;
        let mut params = certificate_params(SystemTime::now(), AUTHORITY_LIFE);
        // Distinct names make another cluster's node fail as "unknown issuer", which says why.
        let key_id = params.key_identifier(&key);
        let cluster: String = key_id.iter().take(8).map(|byte| format!("{byte:02x}")).collect();
        params.distinguished_name.push(DnType::CommonName, format!("Seine cluster {cluster}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = params.self_signed(&key)?.der().clone();
        Ok(Self { issuer: Issuer::new(params, key), certificate })
    }

    /// Writes the key and certificate into `dir`, readable by their owner only.
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        let key = self.issuer.key().serialize_pem();
        let text = format!("{HEADER}\n{key}{}", certificate_pem(&self.certificate));
        write_private(&dir.join(Self::FILE_NAME), &text)
    }

    pub fn load(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(Self::FILE_NAME);
        let text = fs::read_to_string(&path).map_err(Error::file(&path))?;
        Self::parse(&text).map_err(|reason| Error::credential(&path, reason))
    }

    fn parse(text: &str) -> Result<Self, Box<dyn std::error::Error>> {
        check_header(text, HEADER)?;
        let key = KeyPair::try_from(&PrivateKeyDer::from_pem_slice(text.as_bytes())?)?;
        let certificate = CertificateDer::from_pem_slice(text.as_bytes())?;
        Ok(Self { issuer: Issuer::from_ca_cert_der(&certificate, key)?, certificate })
    }

    /// The private key, from which the nodes' storage keys are derived.
    pub fn secret(&self) -> &[u8] {
        self.issuer.key().serialized_der()
    }

    pub fn issue(&self, role: Role, name: &str) -> Result<Credential, Error> {
        self.issue_at(role, name, SystemTime::now())
    }

    /// Issues a credential as a machine whose clock reads `now` would.
    pub fn issue_at(&self, role: Role, name: &str, now: SystemTime) -> Result<Credential, Error> {
        if name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
            return Err(Error::Name(name.into()));
        }
        let mut params = certificate_params(now, CREDENTIAL_LIFE);
        params.distinguished_name.push(DnType::OrganizationalUnitName, role.as_str());
        params.distinguished_name.push(DnType::CommonName, name);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if matches!(role, Role::Keeper | Role::Archiver) {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            let listener = if role == Role::Keeper { KEEPER_NAME } else { ARCHIVER_NAME };
            params.subject_alt_names = vec![rcgen::SanType::DnsName(listener.try_into()?)];
        }
        let key = KeyPair::generate_for(KEY_TYPE)?;
        let certificate = params.signed_by(&key, &self.issuer)?;
        let parts = [key.serialize_pem(), certificate.pem(), certificate_pem(&self.certificate)];
        Credential::assemble(&parts.concat()).map_err(|why| Error::credential(name.as_ref(), why))
    }
}

fn certificate_params(now: SystemTime, life: Duration) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.not_before = (now - CLOCK_SLACK).max(SystemTime::UNIX_EPOCH).into();
    params.not_after = (now + life + CLOCK_SLACK).into();
    params
}

fn certificate_pem(certificate: &CertificateDer) -> String {
    let unix_lines = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new("CERTIFICATE", certificate.to_vec()), unix_lines)
}
