//! TLS settings, made from a credential file and made again when that file changes.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use parking_lot::Mutex;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::{Credential, Error, Role};

/// Only that role's certificates hold each name, and every dialer asks for one. So certificates do not
/// depend on addresses, and no other role can pose as a keeper or an archiver.
pub const KEEPER_NAME: &str = "keeper.seine.invalid";
pub const ARCHIVER_NAME: &str = "archiver.seine.invalid";
/// Names the framing and its version in the handshake.
pub const PROTOCOL: &[u8] = b"seine/2";
/// In a cluster's name, it parts its machines from which restore onto them it is.
pub const RESTORE_MARK: char = '+';

/// The last usable credential of each file, for the endpoints that a process starts later.
static IN_USE: Mutex<BTreeMap<PathBuf, Configs>> = Mutex::new(BTreeMap::new());

#[derive(Clone)]
pub struct Configs {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub role: Role,
    expires: SystemTime,
    /// A credential from before 0.6.0 does not name it, but each keeper's greeting does.
    pub cluster: Arc<OnceLock<String>>,
    authorities: Vec<CertificateDer<'static>>,
    /// Why its own authorities did not vouch for it when it was loaded.
    flaw: Option<rustls::Error>,
}

impl Configs {
    /// In a change of authority, a node may never see the files that trust both.
    fn is_foreign_to(&self, other: &Self) -> bool {
        // Clients hold none of a cluster's state, and go on with its restore on the same machines.
        let is_client =
            matches!(self.role, Role::Reader | Role::Analyst | Role::Historian | Role::Operator);
        let differ = |(own, its): (&String, &String)| match is_client {
            true => own.split(RESTORE_MARK).next() != its.split(RESTORE_MARK).next(),
            false => own != its,
        };
        self.cluster.get().zip(other.cluster.get()).is_some_and(differ)
            && !self.authorities.iter().any(|authority| other.authorities.contains(authority))
    }

    fn load(path: &Path) -> Result<Self, Error> {
        Self::new(&Credential::load(path)?).map_err(|reason| Error::credential(path, reason))
    }

    fn new(credential: &Credential) -> Result<Self, Box<dyn std::error::Error>> {
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange; docs/security.md says so"
        )]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![
                ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
                ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
            ],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let mut roots = RootCertStore::empty();
        for authority in credential.authorities() {
            roots.add(authority.clone())?;
        }
        let roots = Arc::new(roots);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(credential.chain(), credential.key())?;
        client.alpn_protocols = vec![PROTOCOL.into()];
        // Without resumption, every connection shows a certificate that is valid today.
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let verifier = verifier.build()?;
        let flaw = verifier.verify_client_cert(&credential.chain()[0], &[], UnixTime::now()).err();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(credential.chain(), credential.key())?;
        server.alpn_protocols = vec![PROTOCOL.into()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(Self {
            client: Arc::new(client),
            server: Arc::new(server),
            role: credential.role(),
            expires: credential.expires(),
            cluster: credential
                .cluster()
                .map_or_else(Arc::default, |it| Arc::new(it.to_owned().into())),
            authorities: credential.authorities().into(),
            flaw,
        })
    }
}

pub struct CredentialFile {
    path: PathBuf,
    version: Option<FileVersion>,
    configs: Configs,
}

/// Inode, size and time of last change. Compared for equality only, since clocks jump.
type FileVersion = (u64, u64, i64, i64);

impl CredentialFile {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let (path, earlier) = (path.to_owned(), IN_USE.lock().get(path).cloned());
        if let Some(configs) = earlier {
            return Ok(Self { path, version: None, configs });
        }
        let (version, configs) = (version_of(&path), Configs::load(&path)?);
        IN_USE.lock().insert(path.clone(), configs.clone());
        Ok(Self { path, version, configs })
    }

    /// The settings for a new connection. A file that has become unusable changes nothing.
    pub fn configs(&mut self) -> &Configs {
        let version = version_of(&self.path);
        if version != self.version {
            self.version = version;
            match self.renewal() {
                Ok(configs) => {
                    IN_USE.lock().insert(self.path.clone(), configs.clone());
                    self.configs = configs;
                }
                Err(error) => tracing::warn!("keeping the previous credential: {error}"),
            }
        }
        &self.configs
    }

    /// Open connections would hide a credential that peers refuse, until the next fault.
    fn renewal(&self) -> Result<Configs, Error> {
        let (new, role) = (Configs::load(&self.path)?, self.configs.role);
        match &new.flaw {
            Some(flaw) => Err(Error::credential(&self.path, flaw)),
            None if new.is_foreign_to(&self.configs) => {
                Err(Error::credential(&self.path, "it is another cluster's"))
            }
            None if new.role == role => {
                let named = if new.cluster.get().is_some() { &new } else { &self.configs };
                Ok(Configs { cluster: named.cluster.clone(), ..new })
            }
            None => Err(Error::credential(&self.path, format!("its role is not {role}"))),
        }
    }
}

/// Names the cluster of a credential from before 0.6.0, so that no other's passes for its renewal.
pub fn assume_cluster(path: &Path, cluster: String) -> Result<(), Error> {
    _ = CredentialFile::open(path)?.configs.cluster.set(cluster);
    Ok(())
}

/// The role and the expiry of the credential that this process's new connections show.
pub fn credential_in_use(path: &Path) -> Result<(Role, SystemTime), Error> {
    let mut file = CredentialFile::open(path)?;
    let Configs { role, expires, .. } = *file.configs();
    Ok((role, expires))
}

fn version_of(path: &Path) -> Option<FileVersion> {
    let file = fs::metadata(path).ok()?;
    Some((file.ino(), file.size(), file.ctime(), file.ctime_nsec()))
}

#[test]
fn another_clusters_credential_does_not_renew_one_whose_cluster_is_only_assumed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("credential.pem");
    let issue = || crate::Authority::create().unwrap().issue(Role::Keeper, "k").unwrap();
    issue().save(&path).unwrap();
    assume_cluster(&path, "own".into()).unwrap();
    let renews = |cluster| {
        issue().for_cluster(cluster).save(&path).unwrap();
        CredentialFile::open(&path).unwrap().renewal().is_ok()
    };
    assert_eq!(["own", "other"].map(renews), [true, false]);
}

#[test]
fn only_clients_take_the_credential_of_a_restore_onto_the_same_machines() {
    let folder = tempfile::tempdir().unwrap();
    for role in Role::ALL {
        let follows = ![Role::Keeper, Role::Worker, Role::Ingress, Role::Archiver].contains(&role);
        let path = folder.path().join(role.as_str());
        let renews = |cluster| {
            let credential = crate::Authority::create().unwrap().issue(role, "it").unwrap();
            credential.for_cluster(cluster).save(&path).unwrap();
            CredentialFile::open(&path).unwrap().renewal().is_ok()
        };
        assert_eq!(["own", "own+1", "other+1"].map(renews), [true, follows, false]);
    }
}
