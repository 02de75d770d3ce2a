//! Lines of JSON in POST requests. A status of 2xx confirms them.

use std::io;

use rustls::pki_types::CertificateDer;
use ureq::Agent;
use ureq::http::header::AUTHORIZATION;
use ureq::http::{HeaderValue, Uri};
use ureq::tls::{Certificate, TlsConfig};

use super::{Message, STEP_WITHIN, Sink, trust};

pub(super) struct Http {
    agent: Agent,
    uri: Uri,
    authorization: Option<HeaderValue>,
}

impl Http {
    pub fn new(uri: Uri, roots: &[CertificateDer], authorization: Option<HeaderValue>) -> Self {
        let tls = TlsConfig::builder()
            .root_certs(roots.iter().map(|root| Certificate::from_der(root).to_owned()).into())
            .unversioned_rustls_crypto_provider(trust::provider());
        let config = Agent::config_builder()
            .tls_config(tls.build())
            .timeout_global(Some(STEP_WITHIN))
            .user_agent(concat!("seine/", env!("CARGO_PKG_VERSION")))
            // A redirect is followed with no body, and its answer would confirm what nobody got.
            .max_redirects(0)
            .http_status_as_error(false);
        Self { agent: config.build().new_agent(), uri, authorization }
    }
}

impl Sink for Http {
    fn send(&mut self, messages: &[Message]) -> io::Result<()> {
        let body: String = messages.iter().map(|message| &*message.line).collect();
        let mut request = self.agent.post(&self.uri).content_type("application/x-ndjson");
        if let Some(value) = &self.authorization {
            request = request.header(AUTHORIZATION, value);
        }
        let mut response = request.send(body).map_err(ureq::Error::into_io)?;
        if !response.status().is_success() {
            return Err(io::Error::other(format!("it answered {}", response.status())));
        }
        // This only lets the connection be used again.
        let _ = response.body_mut().read_to_vec();
        Ok(())
    }
}
