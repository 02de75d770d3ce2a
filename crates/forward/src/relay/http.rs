//! Lines of JSON in POST requests. A status of 2xx confirms them, unless its body reports errors.

use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::time::{Duration, Instant};

use flate2::bufread::MultiGzDecoder;
use rustls::pki_types::CertificateDer;
use serde_json::Value;
use ureq::http::header::{
    AUTHORIZATION, CONNECTION, CONTENT_ENCODING, CONTENT_LENGTH, TRANSFER_ENCODING,
};
use ureq::http::{Response, StatusCode, Uri, Version};
use ureq::tls::{Certificate, TlsConfig};
use ureq::{Agent, Body};

use super::target::Authorization;
use super::{Message, Sink, trust};
use crate::timers::{BUSY_FOR, LONGEST_WAIT, STEP_WITHIN};

const ANSWER_BYTES: u64 = 10 << 20;
const SHOWN_CHARACTERS: usize = 300;

pub(super) struct Http {
    agent: Agent,
    uri: Uri,
    authorization: Option<Authorization>,
    /// Work on a request cannot be seen, so a receiver that needs more time gets more.
    patience: Duration,
    longest_wait: Duration,
    refuses_since: Option<Instant>,
}

impl Http {
    pub fn new(
        uri: Uri,
        roots: &[CertificateDer],
        authorization: Option<Authorization>,
        limit: Option<Duration>,
    ) -> Self {
        let tls = TlsConfig::builder()
            .root_certs(roots.iter().map(|root| Certificate::from_der(root).to_owned()).into())
            .unversioned_rustls_crypto_provider(trust::provider());
        let config = Agent::config_builder()
            .tls_config(tls.build())
            .timeout_connect(Some(STEP_WITHIN))
            .user_agent(concat!("seine/", env!("CARGO_PKG_VERSION")))
            // A redirect is followed with no body, and its answer would confirm what nobody got.
            .max_redirects(0)
            .http_status_as_error(false);
        let (patience, longest_wait) = (STEP_WITHIN, limit.unwrap_or(LONGEST_WAIT));
        Self {
            agent: config.build().new_agent(),
            uri,
            authorization,
            patience,
            longest_wait,
            refuses_since: None,
        }
    }
}

impl Sink for Http {
    fn send(&mut self, messages: &[Message]) -> io::Result<()> {
        let body: String = messages.iter().map(|message| &*message.line).collect();
        let mut request = self.agent.post(&self.uri).content_type("application/x-ndjson");
        if let Some(authorization) = &mut self.authorization {
            request = request.header(AUTHORIZATION, authorization.newest());
        }
        let (request, began) =
            (request.config().timeout_global(Some(self.patience)), Instant::now());
        let (status, said) =
            request.build().send(body).and_then(read_answer).map_err(|error| match error {
                ureq::Error::Timeout(ureq::Timeout::Connect) | ureq::Error::HostNotFound => {
                    io::Error::new(ErrorKind::HostUnreachable, error)
                }
                ureq::Error::Timeout(_) => {
                    // A dead request holds alerts up for as long, so a smaller batch is tried first.
                    let more =
                        if messages.len() == 1 { self.patience * 5 / 4 } else { self.patience };
                    self.patience = self.longest_wait.min(more.max(STEP_WITHIN * 3 / 2));
                    io::Error::new(ErrorKind::TimedOut, "it did not answer in time")
                }
                other => other.into_io(),
            })?;
        if status.is_success() && !reports_errors(&said) {
            let wanted = (3 * began.elapsed()).max(self.patience * 9 / 10).max(STEP_WITHIN);
            self.patience = wanted.min(self.longest_wait);
            self.refuses_since = None;
            return Ok(());
        }
        let is_recent = self.refuses_since.get_or_insert(began).elapsed() < BUSY_FOR;
        let kind = match status {
            StatusCode::TOO_MANY_REQUESTS
            | StatusCode::BAD_GATEWAY
            | StatusCode::SERVICE_UNAVAILABLE
                if is_recent =>
            {
                ErrorKind::ResourceBusy
            }
            StatusCode::PAYLOAD_TOO_LARGE => ErrorKind::FileTooLarge,
            StatusCode::UNAUTHORIZED | StatusCode::NOT_FOUND => ErrorKind::PermissionDenied,
            _ => ErrorKind::InvalidInput,
        };
        let said = String::from_iter(said.trim().chars().take(SHOWN_CHARACTERS));
        let said = if said.is_empty() { said } else { format!(": {said:?}") };
        Err(io::Error::new(kind, format!("it answered {status}{said}")))
    }

    /// Some servers hang up on a long body, and some give any status.
    fn may_be_for_size(&self, error: &io::Error) -> bool {
        use ErrorKind::*;
        matches!(
            error.kind(),
            FileTooLarge | TimedOut | InvalidInput | BrokenPipe | ConnectionReset | UnexpectedEof
        )
    }
}

/// The unread part of a body may report errors. But some servers state no length, send none, and stay.
fn read_answer(mut response: Response<Body>) -> Result<(StatusCode, String), ureq::Error> {
    let has_end =
        [CONTENT_LENGTH, TRANSFER_ENCODING].iter().any(|it| response.headers().contains_key(it));
    let (status, mut said) = (response.status(), Vec::new());
    let is_packed = response
        .headers()
        .get(CONTENT_ENCODING)
        .is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"gzip"));
    let mut body = BufReader::new(response.body_mut().as_reader());
    let read = match is_packed && body.fill_buf().is_ok_and(|it| it.starts_with(b"\x1f")) {
        true => MultiGzDecoder::new(body).take(ANSWER_BYTES).read_to_end(&mut said),
        false => body.take(ANSWER_BYTES).read_to_end(&mut said),
    };
    let is_whole = has_end && (said.len() as u64) < ANSWER_BYTES;
    let said = String::from_utf8_lossy(&said).trim_start_matches('\u{feff}').to_owned();
    let is_cut = said.starts_with(['{', '[']) && values_in(&said).1.is_some_and(|it| it.is_eof());
    let must_close = response.version() == Version::HTTP_10
        || response.headers().get(CONNECTION).is_some_and(|it| it == "close");
    match read.map_err(ureq::Error::from).err().filter(|_| status.is_success()) {
        Some(late @ ureq::Error::Timeout(_)) if must_close => Err(late),
        Some(error) if has_end => Err(error),
        _ if is_cut && !is_whole && status.is_success() => {
            Err(io::Error::new(ErrorKind::UnexpectedEof, "its answer broke off").into())
        }
        _ => Ok((status, said)),
    }
}

/// The JSON values that a body begins with, and why there are no more.
fn values_in(body: &str) -> (Vec<Value>, Option<serde_json::Error>) {
    // A server that shortens a quote may leave half a surrogate pair. No such text matters here.
    let (body, mut error) = (body.replace("\\ud", "\\u0").replace("\\uD", "\\u0"), None);
    let values = serde_json::Deserializer::from_str(&body).into_iter();
    (values.map_while(|it| it.map_err(|it| error = Some(it)).ok()).collect(), error)
}

/// As Elasticsearch's bulk API and many hooks do, under a status of 200. Some report on each line
/// or stream, one level down. Below that may lie an echo of the alerts.
fn reports_errors(body: &str) -> bool {
    fn items(value: &Value) -> &[Value] {
        value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
    }
    values_in(&body.to_ascii_lowercase()).0.iter().flat_map(items).any(|top| {
        // Elasticsearch's `_shards` counts the replicas that lack what it has stored.
        let parts = top.as_object().into_iter().flatten().filter(|it| !it.0.starts_with('_'));
        let is_sure = ["ok", "success"].iter().any(|it| top[it] == true || top["status"] == *it)
            || top["errors"] == false
            || top["failed"] == 0;
        is_failure(top) || !is_sure && parts.flat_map(|it| items(it.1)).any(is_failure)
    })
}

/// All its text is in lower case.
fn is_failure(body: &Value) -> bool {
    let is_denied = |it: &Value| *it == false || *it == 0 || *it == "false" || *it == "0";
    let is_set = |name| match &body[name] {
        Value::Null => false,
        Value::Bool(is_set) => *is_set,
        Value::Number(count) => count.as_f64() != Some(0.0),
        Value::String(text) => !["", "0", "false", "none", "null", "ok"].contains(&&**text),
        Value::Array(all) => !all.is_empty(),
        Value::Object(all) => !all.is_empty(),
    };
    ["error", "errors", "failed"].into_iter().any(is_set)
        || body.as_object().into_iter().flatten().any(|(name, it)| counts_losses(name, it))
        || ["ok", "success"].into_iter().any(|name| is_denied(&body[name]))
        || body["status"]
            .as_str()
            .is_some_and(|status| ["error", "fail", "failed", "failure"].contains(&status))
}

/// Such as `"num_rejected_docs":9`, or `"rejectedLogRecords":"9"`.
fn counts_losses(name: &str, value: &Value) -> bool {
    const LOSSES: [&str; 9] = [
        "reject",
        "refused",
        "fail",
        "errors",
        "invalid",
        "malformed",
        "dropped",
        "discarded",
        "quarantined",
    ];
    let count = match value {
        Value::Number(count) => count.as_u64(),
        Value::String(count) => count.parse().ok(),
        Value::Array(each) => Some(each.len() as u64),
        _ => None,
    };
    count.is_some_and(|it| it > 0) && LOSSES.iter().any(|loss| name.contains(loss))
}

#[test]
fn an_answer_confirms_only_with_a_2xx_and_no_errors() {
    use std::io::Write;
    let whole = [
        (200, "thanks", None),
        (200, r#"{"errors":false,"error":null,"failed":0,"took":5,"items":[{}]}"#, None),
        (200, r#"{"num_ingested_docs":9,"num_rejected_docs":0,"failures":[]}"#, None),
        (200, r#"{"num_ingested_docs":0,"num_rejected_docs":9}"#, Some(ErrorKind::InvalidInput)),
        (200, r#"{"partialSuccess":{"rejectedLogRecords":"3"}}"#, Some(ErrorKind::InvalidInput)),
        (202, r#"{"successful_rows":2,"quarantined_rows":1}"#, Some(ErrorKind::InvalidInput)),
        (200, r#"{"took":3,"errors":true}"#, Some(ErrorKind::InvalidInput)),
        (202, r#"{"ok":false}"#, Some(ErrorKind::InvalidInput)),
        (200, r#"{"Success":"False"}"#, Some(ErrorKind::InvalidInput)),
        (200, r#"{"ok":0}"#, Some(ErrorKind::InvalidInput)),
        (200, r#"{"_shards":{"failed":1},"got":[{"alert":{"failed":["9"]}}]}"#, None),
        (200, r#"{"status":[{"successful":0,"failed":5}]}"#, Some(ErrorKind::InvalidInput)),
        (200, "{\"ok\":true}\n{\"ok\":false}\n", Some(ErrorKind::InvalidInput)),
        (200, r#"[{"status":"Failed"}]"#, Some(ErrorKind::InvalidInput)),
        (200, r#"{"errors":true,"why":"cut \ud83d"}"#, Some(ErrorKind::InvalidInput)),
        (200, r#"{"ok":true,"totals":{"failed":3}}"#, None),
        (200, r#"{"status":"ok","totals":{"failed":3}}"#, None),
        (429, "", Some(ErrorKind::ResourceBusy)),
        (413, "", Some(ErrorKind::FileTooLarge)),
    ];
    let whole = whole.map(|(status, body, failure)| (status, body.as_bytes(), 0, failure));
    let (long, mut packed) = (format!("[{}0]", "0,".repeat(6 << 20)), Vec::new());
    let failure = &br#"{"errors":true}"#[..];
    flate2::read::GzEncoder::new(failure, Default::default()).read_to_end(&mut packed).unwrap();
    let spoiled: [(_, &[u8], _, _); 5] = [
        (200, &packed, 0, Some(ErrorKind::InvalidInput)),
        (200, long.as_bytes(), 0, Some(ErrorKind::UnexpectedEof)),
        (200, b"\xef\xbb\xbf{\"ok\":false}", 0, Some(ErrorKind::InvalidInput)),
        (200, b"{\"error\":\"satur\xe9e\"}", 0, Some(ErrorKind::InvalidInput)),
        (200, b"{\"err", 10, Some(ErrorKind::UnexpectedEof)),
    ];
    for (status, body, lacking, failure) in whole.into_iter().chain(spoiled) {
        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let uri = format!("http://{}/", server.local_addr().unwrap()).parse().unwrap();
        let coding = if body == packed { "gzip" } else { "identity" };
        let sent = body.to_vec();
        std::thread::spawn(move || {
            let mut client = server.accept().unwrap().0;
            io::BufReader::new(&client).bytes().find(|byte| matches!(byte, Ok(b'}') | Err(_)));
            write!(
                client,
                "HTTP/1.1 {status} X\r\ncontent-encoding: {coding}\r\ncontent-length: {}\r\n\r\n",
                sent.len() + lacking
            )?;
            client.write_all(&sent)
        });
        let message = Message { name: String::new(), line: "{}".into(), time: 0, severity: 1 };
        let sent = Http::new(uri, &[], None, None).send(&[message]);
        assert_eq!(
            sent.err().map(|error| error.kind()),
            failure,
            "{:.80}",
            body.escape_ascii().to_string()
        );
    }
}
