//! What `--to` can name.

use std::ffi::OsString;
use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustls::pki_types::{CertificateDer, ServerName};
use seine_node::{At, Error};
use ureq::http::{HeaderValue, Uri};

use super::http::Http;
use super::position::lock_folder;
use super::stdout::Stdout;
use super::syslog::Syslog;
use super::{Sink, trust};
use crate::invalid;

#[derive(Clone)]
pub enum Target {
    File(PathBuf),
    Receiver(Receiver),
}

#[derive(Clone)]
pub enum Receiver {
    Stdout,
    Syslog(Address),
    Http(Address),
}

#[derive(Clone)]
pub struct Address {
    uri: Uri,
    host: ServerName<'static>,
    port: u16,
    has_tls: bool,
}

/// What a receiver's side needs.
#[derive(Default)]
pub struct Credentials {
    authorities: Option<Vec<CertificateDer<'static>>>,
    authorization: Option<Authorization>,
    /// The path of that header's file. A pipe's path says nothing, so there it is the header.
    account: String,
}

impl Credentials {
    pub fn read(authorities: Option<&Path>, authorization: Option<&Path>) -> Result<Self, Error> {
        let authorities = authorities.map(|file| trust::roots(Some(file))).transpose()?;
        let Some(file) = authorization else { return Ok(Self { authorities, ..Self::default() }) };
        let header = header_in(file)?;
        let is_lasting = file.is_file() && !file.starts_with("/dev/fd") && file != "/dev/stdin";
        let file = is_lasting.then(|| std::path::absolute(file).at(file)).transpose()?;
        let account = match &file {
            Some(file) => file.display().to_string(),
            None => String::from_utf8_lossy(header.as_bytes()).into(),
        };
        Ok(Self { authorities, authorization: Some(Authorization { header, file }), account })
    }
}

#[derive(Clone)]
pub(super) struct Authorization {
    header: HeaderValue,
    /// A pipe can be read only once, and so has none.
    file: Option<PathBuf>,
}

impl Authorization {
    /// The last header stays while its file is being replaced.
    pub fn newest(&mut self) -> &HeaderValue {
        if let Some(Ok(header)) = self.file.as_deref().map(header_in) {
            self.header = header;
        }
        &self.header
    }
}

impl Target {
    pub fn has_tls(&self) -> bool {
        matches!(self, Self::Receiver(receiver) if receiver.has_tls())
    }

    pub fn is_http(&self) -> bool {
        matches!(self, Self::Receiver(Receiver::Http(_)))
    }

    pub fn parse(typed: OsString) -> Result<Self, String> {
        let text = typed.to_string_lossy();
        let scheme = text.split_once("://").map(|(scheme, _)| scheme.to_ascii_lowercase());
        Ok(Self::Receiver(match scheme.as_deref() {
            None if text == "-" => Receiver::Stdout,
            None => return Ok(Self::File(typed.into())),
            Some("syslog") => Receiver::Syslog(Address::parse(&text, 514, false)?),
            Some("syslog+tls") => Receiver::Syslog(Address::parse(&text, 6514, true)?),
            Some("http") => Receiver::Http(Address::parse(&text, 80, false)?),
            Some("https") => Receiver::Http(Address::parse(&text, 443, true)?),
            Some(_) => {
                let known = "syslog://, syslog+tls://, http:// or https://";
                return Err(format!(
                    "a target is a file, -, or an address that starts with {known}"
                ));
            }
        }))
    }
}

impl Address {
    fn parse(text: &str, usual_port: u16, has_tls: bool) -> Result<Self, String> {
        let uri: Uri = text.parse().map_err(|error| format!("it is no address: {error}"))?;
        let (host, authority) = uri.host().zip(uri.authority()).ok_or("it names no host")?;
        let port = match authority.as_str().ends_with(host) {
            true => usual_port,
            false => uri.port_u16().filter(|port| *port > 0).ok_or("a port is 1 to 65535")?,
        };
        let host = host.trim_matches(['[', ']']).to_owned();
        let host = host.try_into().map_err(|_| "it names no host")?;
        Ok(Self { uri, host, port, has_tls })
    }
}

impl Receiver {
    fn has_tls(&self) -> bool {
        matches!(self, Self::Syslog(address) | Self::Http(address) if address.has_tls)
    }

    /// Where its places are kept, under a name that begins with `kind`. Each account has its own,
    /// and a new password or token leaves that the same.
    pub(super) fn folder(
        &self,
        credentials: &Credentials,
        state: &Path,
        kind: &str,
    ) -> Result<PathBuf, Error> {
        let (Self::Syslog(address) | Self::Http(address)) = self else {
            return Ok(state.join(format!("{kind}stdout")));
        };
        let path = address.uri.path_and_query().map_or("", |path| path.as_str());
        let path = crc32fast::hash(path.as_bytes());
        let of_address = format!("{kind}{}-{}-{path:08x}", address.host.to_str(), address.port);
        let login = address.uri.authority().and_then(|it| it.as_str().rsplit_once('@'));
        let user = login.and_then(|(login, _)| login.split(':').next()).unwrap_or_default();
        let account = format!("{user}:{}", credentials.account);
        let folder =
            state.join(format!("{of_address}-{:08x}", crc32fast::hash(account.as_bytes())));
        // Format 6 had one folder for each address. The first account to come takes it over.
        let shared = state.join(of_address);
        if !folder.exists() && shared.exists() {
            let _lock = lock_folder(&shared)?;
            std::fs::rename(&shared, &folder).at(&shared)?;
        }
        Ok(folder)
    }

    /// No wait for the receiver is longer than `limit`.
    pub(super) fn sink(
        &self,
        credentials: &Credentials,
        limit: Option<Duration>,
    ) -> Result<Box<dyn Sink>, Error> {
        let roots = self
            .has_tls()
            .then(|| credentials.authorities.clone().map_or_else(|| trust::roots(None), Ok));
        let roots = roots.transpose()?;
        Ok(match self.clone() {
            Self::Stdout => Box::new(Stdout),
            Self::Syslog(to) => {
                Box::new(Syslog::new(to.host, to.port, roots.map(trust::client_config), limit))
            }
            Self::Http(to) => {
                let header = credentials.authorization.clone();
                Box::new(Http::new(to.uri, &roots.unwrap_or_default(), header, limit))
            }
        })
    }
}

/// Without the user and the path, which often hold secrets.
impl fmt::Display for Receiver {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (Self::Syslog(to) | Self::Http(to)) = self else { return write!(out, "-") };
        let (scheme, host) = to.uri.scheme_str().zip(to.uri.host()).unwrap_or_default();
        write!(out, "{scheme}://{host}:{}", to.port)
    }
}

fn header_in(file: &Path) -> Result<HeaderValue, Error> {
    let text = seine_files::read_text(file).at(file)?;
    let value = HeaderValue::from_str(text.trim_start_matches('\u{feff}').trim()).ok();
    let value = value.filter(|value| !value.is_empty());
    value.ok_or_else(|| invalid(file, "it must hold one line, such as `Bearer TOKEN`"))
}

#[test]
fn an_address_gets_its_usual_port_and_is_shown_without_secrets() {
    let shown = |text: &str| match Target::parse(text.into()) {
        Ok(Target::Receiver(receiver)) => receiver.to_string(),
        Ok(Target::File(path)) => format!("file {}", path.display()),
        Err(why) => why,
    };
    assert_eq!(shown("./-"), "file ./-");
    assert_eq!(shown("syslog://siem"), "syslog://siem:514");
    assert_eq!(shown("syslog+tls://[::1]"), "syslog+tls://[::1]:6514");
    assert_eq!(shown("HTTPS://me:secret@siem:8443/hook?key=1"), "https://siem:8443");
    assert_eq!(shown("http://siem:99999"), "a port is 1 to 65535");
    assert_eq!(shown("http://:80"), "it names no host");
    assert!(shown("kafka://siem").starts_with("a target is a file"));
}

#[test]
fn each_account_has_a_folder_and_the_first_takes_over_an_earlier_releases() {
    let state = tempfile::tempdir().unwrap();
    let folder = |login: &str, token: Option<PathBuf>| {
        let Ok(Target::Receiver(to)) = Target::parse(format!("http://{login}siem/in").into())
        else {
            panic!()
        };
        let credentials = Credentials::read(None, token.as_deref()).unwrap();
        to.folder(&credentials, state.path(), "").unwrap()
    };
    let earlier = state.path().join(format!("siem-80-{:08x}", crc32fast::hash(b"/in")));
    std::fs::create_dir(earlier).unwrap();
    assert!(folder("soc:one@", None).exists() && folder("soc:two@", None).exists());
    assert!(!folder("abuse:one@", None).exists() && !folder("", None).exists());
    let of_file = |name: &str, token: &str| {
        std::fs::write(state.path().join(name), token).unwrap();
        folder("", Some(state.path().join(name)))
    };
    assert!(of_file("soc", "a") == of_file("soc", "b") && of_file("soc", "a") != of_file("x", "a"));
    let pipe = state.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, 0o600.into()).unwrap();
    let of_pipe = |token: &str| {
        std::thread::scope(|scope| {
            scope.spawn(|| std::fs::write(&pipe, token));
            folder("", Some(pipe.clone()))
        })
    };
    assert_ne!(of_pipe("a"), of_pipe("b"));
}
