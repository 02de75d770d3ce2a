//! Who may ask: whoever has a token, or without tokens this process's user and root.

use std::fs;
use std::net::IpAddr;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{HeaderMap, Method, StatusCode, header};
use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use subtle::ConstantTimeEq;
use tokio_rustls::TlsAcceptor;

use super::Refusal;
use crate::error::{At, Error};
use crate::timers::REREAD_AFTER;

/// Too long to guess online, so wrong tries need no limit.
const MIN_TOKEN_BYTES: usize = 20;
/// Load balancers have no token, and these say only whether the node works.
const OPEN_PATHS: [&str; 2] = ["/healthz", "/readyz"];
/// Without tokens, a monitor that runs as another user may read it too.
const METRICS_PATH: &str = "/metrics";
const WRITE_PATHS: [&str; 2] = ["/api/incidents/", "/api/silences/"];
/// What lies under it is personal data.
pub(crate) const HISTORY_PATH: &str = "/api/history/";
/// A browser lets another site's page send it only after an `OPTIONS` request, which is refused.
const WRITE_HEADER: &str = "seine-write";

#[derive(Clone, Debug, Default)]
pub struct KeyFiles {
    /// PEM: a certificate chain and its key.
    pub tls: Option<PathBuf>,
    /// One token on each line.
    pub tokens: Option<PathBuf>,
}

#[derive(Clone)]
pub(super) struct Keys {
    pub tls: Option<TlsAcceptor>,
    tokens: Option<Vec<String>>,
}

pub(super) enum Admitted {
    Anyone,
    OwnUserAndRoot,
}

pub(super) struct Gate {
    files: KeyFiles,
    read: Mutex<(Instant, Arc<Keys>)>,
}

impl Gate {
    pub fn open(files: KeyFiles) -> Result<Self, Error> {
        Ok(Self { read: Mutex::new((Instant::now(), Arc::new(Keys::read(&files)?))), files })
    }

    pub fn scheme(&self) -> &'static str {
        if self.files.tls.is_some() { "https" } else { "http" }
    }

    /// Follows the files, so that keys are renewed without a stop. Each changes alone, and an
    /// unusable one changes nothing.
    pub fn keys(&self) -> Arc<Keys> {
        let (at, keys) = &mut *self.read.lock();
        if at.elapsed() > REREAD_AFTER {
            *at = Instant::now();
            let Keys { tls, tokens } = Arc::make_mut(keys);
            renew(tls, self.files.tls.as_deref(), read_tls);
            renew(tokens, self.files.tokens.as_deref(), read_tokens);
        }
        keys.clone()
    }
}

/// A pipe can be read only once.
fn renew<T>(kept: &mut Option<T>, path: Option<&Path>, read: fn(&Path) -> Result<T, Error>) {
    let is_pipe = |path: &Path| fs::metadata(path).is_ok_and(|it| it.file_type().is_fifo());
    let Some(path) = path.filter(|path| !is_pipe(path)) else { return };
    match read(path) {
        Ok(fresh) => *kept = Some(fresh),
        Err(error) => tracing::warn!(%error, "keeping the previous HTTP keys"),
    }
}

impl Keys {
    fn read(files: &KeyFiles) -> Result<Self, Error> {
        Ok(Self {
            tls: files.tls.as_deref().map(read_tls).transpose()?,
            tokens: files.tokens.as_deref().map(read_tokens).transpose()?,
        })
    }

    pub fn admit(&self, head: &Parts) -> Result<Admitted, Refusal> {
        let header = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        let refuse = |status, why: &str| Err(Refusal(status, why.into()));
        let is_changeable = |path: &&str| head.uri.path().starts_with(path);
        let writes = head.method == Method::POST && WRITE_PATHS.iter().any(is_changeable);
        let has_body = header(header::CONTENT_LENGTH).is_some_and(|length| length != "0")
            || head.headers.contains_key(header::TRANSFER_ENCODING);
        match &self.tokens {
            _ if !writes && !matches!(head.method, Method::GET | Method::HEAD) => {
                refuse(StatusCode::METHOD_NOT_ALLOWED, "this path does not take that method")
            }
            _ if writes && !head.headers.contains_key(WRITE_HEADER) => {
                refuse(StatusCode::FORBIDDEN, "a change needs the header `Seine-Write: 1`")
            }
            // A client or rule in the body would go unread, and leave the silence too wide.
            _ if has_body && head.uri.path() == "/api/silences/add" => {
                refuse(StatusCode::BAD_REQUEST, "give all parameters in the address, and no body")
            }
            // A web page could otherwise point its own name at 127.0.0.1 and read the answers.
            None if !header(header::HOST).is_some_and(names_loopback) => refuse(
                StatusCode::MISDIRECTED_REQUEST,
                "without --http-tokens, the host must be localhost or a loopback address",
            ),
            _ if OPEN_PATHS.contains(&head.uri.path()) => Ok(Admitted::Anyone),
            None if head.uri.path() == METRICS_PATH => Ok(Admitted::Anyone),
            None => Ok(Admitted::OwnUserAndRoot),
            Some(tokens) => {
                let [_, shown] = shown_login(&head.headers).unwrap_or_default();
                let is_shown = |line: &&String| token_of(line).0.as_bytes().ct_eq(&shown).into();
                let rights =
                    Vec::from_iter(tokens.iter().filter(is_shown).map(|it| token_of(it).1));
                let may = |right| rights.iter().any(|words| words.contains(&right));
                match rights.is_empty() {
                    false if writes && !may("write") => refuse(
                        StatusCode::FORBIDDEN,
                        "this token may only read; one that may write has `write` before it in its file",
                    ),
                    false if head.uri.path().starts_with(HISTORY_PATH) && !may("history") => {
                        refuse(
                            StatusCode::FORBIDDEN,
                            "this token may not read the flow history; one that may has `history` before it in its file",
                        )
                    }
                    false => Ok(Admitted::Anyone),
                    true => refuse(
                        StatusCode::UNAUTHORIZED,
                        "give a token, as the password or as a bearer token",
                    ),
                }
            }
        }
    }
}

fn names_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    })
}

/// The user, who may be nameless, and the token.
fn shown_login(headers: &HeaderMap) -> Option<[Vec<u8>; 2]> {
    let (scheme, value) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some([Vec::new(), value.trim().into()]),
        "basic" => {
            let login = BASE64_STANDARD.decode(value.trim()).ok()?;
            let mut parts = login.splitn(2, |byte| *byte == b':').map(Vec::from);
            Some([parts.next()?, parts.next()?])
        }
        _ => None,
    }
}

/// The name that was typed beside the token. Nothing proves it.
pub(crate) fn user_of(headers: &HeaderMap) -> Option<String> {
    shown_login(headers).map(|[user, _]| String::from_utf8_lossy(&user).into())
}

/// A line's token, and the rights that stand before it.
fn token_of(mut line: &str) -> (&str, Vec<&str>) {
    let mut rights = Vec::new();
    while let Some((right @ ("write" | "history"), rest)) = line.split_once(char::is_whitespace) {
        rights.push(right);
        line = rest.trim_start();
    }
    (line, rights)
}

fn read_tokens(path: &Path) -> Result<Vec<String>, Error> {
    let text = fs::read_to_string(path).at(path)?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let tokens: Vec<_> =
        lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(String::from).collect();
    if text.contains('\0') {
        return Err(Error::file(path, "it has zeros in place of text, as after a crash"));
    } else if tokens.iter().any(|line| token_of(line).0.len() < MIN_TOKEN_BYTES) {
        let advice = "make one with `openssl rand -hex 24`";
        return Err(Error::file(
            path,
            format!("a token needs {MIN_TOKEN_BYTES} characters or more; {advice}"),
        ));
    }
    Ok(tokens)
}

fn read_tls(path: &Path) -> Result<TlsAcceptor, Error> {
    let pem = fs::read(path).at(path)?;
    let chain = CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>().at(path)?;
    let key = PrivateKeyDer::from_pem_slice(&pem)
        .or(Err("it has no private key; put the key and the certificates in one file"))
        .at(path)?;
    #[allow(deprecated, reason = "ring has no post-quantum key exchange; docs/security.md says so")]
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key));
    Ok(Arc::new(config.at(path)?).into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const TOKEN: &str = "0123456789abcdef0123:456";

    fn status(tokens: Option<&[&str]>, path: &str, name: &str, value: &str) -> u16 {
        let tokens = tokens.map(|tokens| tokens.iter().map(ToString::to_string).collect());
        let request = hyper::Request::get(path).header(name, value).body(()).unwrap();
        let admitted = Keys { tls: None, tokens }.admit(&request.into_parts().0);
        admitted.map_or_else(|refusal| refusal.0.as_u16(), |_| 200)
    }

    #[test]
    fn only_a_token_with_that_right_reads_the_history() {
        let asks = |rights: &str, path| {
            status(
                Some(&[&format!("{rights}{TOKEN}")]),
                path,
                "authorization",
                &format!("Bearer {TOKEN}"),
            )
        };
        let rights = ["", "write ", "history ", "write  history "];
        assert_eq!(rights.map(|it| asks(it, "/api/history/flows")), [403, 403, 200, 200]);
        assert_eq!(rights.map(|it| asks(it, "/api/alerts")), [200; 4]);
    }

    #[test]
    fn without_tokens_only_loopback_names_are_served() {
        for host in ["localhost", "LOCALHOST:80", "127.0.0.1:7480", "127.9.9.9", "[::1]:1"] {
            assert_eq!(status(None, "/", "host", host), 200, "{host}");
        }
        for host in ["", "a.example", "localhost.a.example", "127.0.0.1.a.example", "192.0.2.1"] {
            assert_eq!(status(None, "/", "host", host), 421, "{host}");
        }
        assert_eq!(status(None, "/", "accept", "*/*"), 421);
    }

    #[test]
    fn a_token_is_a_password_or_a_bearer_token() {
        let ask = |path, value: &str| status(Some(&[TOKEN]), path, "authorization", value);
        let basic = |login: &str| format!("Basic {}", BASE64_STANDARD.encode(login));
        assert_eq!(ask("/", &format!("Bearer {TOKEN}")), 200);
        assert_eq!(ask("/", &basic(&format!("anyone:{TOKEN}"))), 200);
        assert_eq!(ask("/", &basic("anyone:")), 401);
        assert_eq!(ask("/metrics", &format!("Bearer {}", &TOKEN[1..])), 401);
        assert_eq!(ask("/healthz", ""), 200);
        assert_eq!(status(Some(&[]), "/", "authorization", "Bearer "), 401);
    }

    #[test]
    fn a_change_needs_a_token_that_may_write_and_a_header_that_no_other_site_can_send() {
        let reading = TOKEN.replace('0', "x");
        let keys =
            Keys { tls: None, tokens: Some(vec![reading.clone(), format!("write {TOKEN}")]) };
        let ask = |method, token: &str, header| {
            let request = hyper::Request::builder().method(method).uri("/api/silences/add");
            let request =
                request.header("authorization", format!("Bearer {token}")).header(header, "1");
            let admitted = keys.admit(&request.body(()).unwrap().into_parts().0);
            admitted.map_or_else(|refusal| refusal.0.as_u16(), |_| 200)
        };
        assert_eq!([ask("POST", TOKEN, WRITE_HEADER), ask("GET", TOKEN, "accept")], [200; 2]);
        assert_eq!([ask("POST", &reading, WRITE_HEADER), ask("POST", TOKEN, "accept")], [403; 2]);
        assert_eq!(ask("OPTIONS", TOKEN, WRITE_HEADER), 405);
    }

    #[test]
    fn tokens_change_beside_an_unusable_certificate() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, TOKEN).unwrap();
        let mut gate =
            Gate::open(KeyFiles { tls: None, tokens: Some(file.path().into()) }).unwrap();
        gate.files.tls = Some(file.path().into());
        fs::write(&file, "# none").unwrap();
        gate.read.lock().0 -= 2 * REREAD_AFTER;
        assert_eq!(gate.keys().tokens, Some(Vec::new()));
    }

    #[test]
    fn a_file_of_zeros_changes_nothing() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, [0; 48]).unwrap();
        let mut tokens = Some(vec![TOKEN.into()]);
        renew(&mut tokens, Some(file.path()), read_tokens);
        assert_eq!(tokens, Some(vec![TOKEN.into()]));
    }

    #[test]
    fn a_port_that_is_taken_leaves_piped_tokens_unread() {
        let (pipe, mut writer) = std::io::pipe().unwrap();
        std::io::Write::write_all(&mut writer, TOKEN.as_bytes()).unwrap();
        drop(writer);
        let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&pipe));
        let bind =
            |at| crate::Server::bind(at, KeyFiles { tls: None, tokens: Some((&path).into()) });
        let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(bind(taken.local_addr().unwrap()).is_err());
        let server = bind(([127, 0, 0, 1], 0).into()).unwrap();
        assert_eq!(server.gate.keys().tokens, Some(vec![TOKEN.into()]));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn no_other_header_gets_in(value in "(Basic |Bearer |)[ -~]{0,40}") {
            prop_assert_eq!(status(Some(&[TOKEN]), "/", "authorization", &value), 401);
        }
    }
}
