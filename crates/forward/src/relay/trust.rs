//! Whose certificates a receiver may show.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use seine_node::{At, Error};

use crate::invalid;

#[allow(deprecated, reason = "ring has no post-quantum key exchange; docs/security.md says so")]
pub(super) fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// Those in the file, or else the machine's.
pub(super) fn roots(file: Option<&Path>) -> Result<Vec<CertificateDer<'static>>, Error> {
    let Some(file) = file else { return Ok(rustls_native_certs::load_native_certs().certs) };
    let text = seine_files::read_text(file).at(file)?;
    let roots = CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes());
    let roots: Vec<_> = roots.collect::<Result<_, _>>().map_err(io::Error::other).at(file)?;
    if roots.is_empty() { Err(invalid(file, "it holds no certificate in PEM")) } else { Ok(roots) }
}

pub(super) fn client_config(roots: Vec<CertificateDer<'static>>) -> ClientConfig {
    let mut store = RootCertStore::empty();
    store.add_parsable_certificates(roots);
    ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("ring has the default versions")
        .with_root_certificates(store)
        .with_no_client_auth()
}

/// `openssl req -x509` makes an authority's certificate by default, which no server may show.
pub(super) fn explained(error: io::Error) -> io::Error {
    let why = "it shows an authority's certificate as its own: give it one that the authority has \
               signed, or a self-signed one with basicConstraints=CA:FALSE";
    match error.to_string().contains("CaUsedAsEndEntity") {
        true => io::Error::new(error.kind(), why),
        false => error,
    }
}
