//! The words of HTTP/1 that matter. The reader and thinning must agree on them.

use seine_model::{Note, Opening};
use serde::{Deserialize, Serialize};

use crate::Probe;
use crate::lines::{is_graphic, number, run_of};
use crate::protocol::Segment;

pub(super) const VERSION: &[u8] = b"HTTP/";
pub(super) const HOST: &[u8] = b"host";
pub(super) const STATUS_BYTES: usize = "HTTP/1.1 200".len();
/// No word that matters is longer.
pub(super) const MAX_WORD_BYTES: usize = "proxy-authorization".len();
/// Leading zeros do not count.
pub(super) const MAX_CHUNK_DIGITS: usize = 16;
/// With or without a quote after the equals sign.
pub(super) const STALE: &[u8] = b"stale=true";
pub(super) const STALE_NAME_BYTES: usize = "stale=".len();

const METHODS: [&str; 19] = [
    "GET",
    "HEAD",
    "POST",
    "PUT",
    "DELETE",
    "CONNECT",
    "OPTIONS",
    "TRACE",
    "PATCH",
    "PROPFIND",
    "PROPPATCH",
    "MKCOL",
    "COPY",
    "MOVE",
    "LOCK",
    "UNLOCK",
    "REPORT",
    "SEARCH",
    "QUERY",
];
pub(super) const MAX_METHOD_BYTES: usize = "PROPPATCH".len();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Header {
    ContentLength,
    TransferEncoding,
    Authorization,
    ProxyAuthorization,
    /// It is read only if rules want it, so it is not among the [names](Self::names).
    Host,
}

impl Header {
    const NAMES: [(Self, &str); 4] = [
        (Self::ContentLength, "content-length"),
        (Self::TransferEncoding, "transfer-encoding"),
        (Self::Authorization, "authorization"),
        (Self::ProxyAuthorization, "proxy-authorization"),
    ];

    /// Those that matter in a request, or in a response.
    pub fn names(of_request: bool) -> &'static [(Self, &'static str)] {
        &Self::NAMES[..if of_request { 4 } else { 2 }]
    }

    pub fn named(name: &[u8], of_request: bool) -> Option<Self> {
        let is_it = |known: &&(Self, &str)| name.eq_ignore_ascii_case(known.1.as_bytes());
        let host = || (of_request && name.eq_ignore_ascii_case(HOST)).then_some(Self::Host);
        Self::names(of_request).iter().find(is_it).map(|known| known.0).or_else(host)
    }
}

#[inline(always)]
pub(super) fn is_blank(byte: u8) -> bool {
    (byte == b' ') | (byte == b'\t')
}

#[inline(always)]
pub(super) fn is_line_end(byte: u8) -> bool {
    (byte == b'\r') | (byte == b'\n')
}

/// A path, `*`, or an `http` URL.
#[inline(always)]
pub(super) fn starts_target(byte: u8) -> bool {
    (byte == b'/') | (byte == b'*') | (byte == b'h') | (byte == b'H')
}

pub(super) fn is_known_method(word: &[u8]) -> bool {
    METHODS.iter().any(|method| word.eq_ignore_ascii_case(method.as_bytes()))
}

/// What a flow's record gets of a segment. Only on a usual port may its request have started before it.
pub(crate) fn note(segment: &[u8], server_port: u16) -> Option<Note<'_>> {
    let method_end = segment.iter().take(MAX_METHOD_BYTES + 1).position(|&byte| byte == b' ');
    let has_method = method_end.is_some_and(|end| is_known_method(&segment[..end]));
    let is_usual = super::PORTS.contains(&server_port);
    (is_usual || has_method).then_some(())?;
    let (ends, mut start) = (memchr::memchr_iter(b'\n', segment), 0);
    let lines = ends.map(|end| segment[std::mem::replace(&mut start, end + 1)..end].trim_ascii());
    let is_cut_method =
        || !segment.is_empty() && METHODS.iter().any(|it| it.as_bytes().starts_with(segment));
    let mut is_start = has_method || is_cut_method();
    for (nth, line) in lines.enumerate() {
        // The first may be only the end of one.
        if line.is_empty() && nth > 0 {
            return None;
        } else if let Some(host) = after_host(line).map(without_port) {
            return Some(if is_start {
                Note::HttpName(host)
            } else {
                Note::LateName(Opening::Request, host)
            });
        }
        is_start |=
            nth == 0 && matches!(line, [.., b' ', b'H', b'T', b'T', b'P', b'/', b'1', b'.', _]);
    }
    (is_start && is_usual).then_some(Note::Unfinished(Opening::Request))
}

/// The rest of a line that starts with the name of that header.
#[inline]
pub(super) fn after_host(line: &[u8]) -> Option<&[u8]> {
    let (name, rest) = line.split_at_checked(HOST.len())?;
    name.eq_ignore_ascii_case(HOST).then_some(())?;
    rest[run_of(rest, is_blank)..].strip_prefix(b":")
}

pub(super) fn without_port(host: &[u8]) -> &[u8] {
    let host = host.trim_ascii();
    let port_at = host.iter().rposition(|byte| !byte.is_ascii_digit());
    &host[..port_at.filter(|&at| host[at] == b':').unwrap_or(host.len())]
}

/// Most words of a text are turned down by their last three letters.
#[inline]
pub(super) fn ends_with_method(word: &[u8]) -> bool {
    const fn ending(word: &[u8]) -> u32 {
        let [.., a, b, c] = *word else { return 0 };
        u32::from_le_bytes([a, b, c, 0]) | 0x20_2020
    }
    const ENDINGS: [u32; METHODS.len()] = {
        let (mut all, mut at) = ([0; _], 0);
        while at < METHODS.len() {
            (all[at], at) = (ending(METHODS[at].as_bytes()), at + 1);
        }
        all
    };
    ENDINGS.contains(&ending(word)) && (0..word.len()).any(|at| is_known_method(&word[at..]))
}

/// The status code, if `line` starts a response.
pub(super) fn status(line: &[u8]) -> Option<u16> {
    match line.get(..STATUS_BYTES)?.strip_prefix(VERSION)? {
        [b'0'..=b'9', b'.', b'0'..=b'9', b' ', code @ ..]
            if code.iter().all(u8::is_ascii_digit) =>
        {
            number(code, 10).map(|code| code as u16)
        }
        _ => None,
    }
}

pub(super) fn probe(Segment { bytes, from_client, is_start }: Segment) -> Probe {
    if !from_client {
        return Probe::prefix(bytes, b"HTTP/1.");
    }
    let mut rest = bytes;
    let mut take = |run: fn(&[u8]) -> usize| rest.split_off(..run(rest)).unwrap_or_default();
    take(|rest| rest.iter().take_while(|&&byte| is_line_end(byte)).count());
    let method = take(|rest| run_of(rest, is_graphic));
    let blanks = take(|rest| rest.iter().take_while(|&&byte| is_blank(byte)).count());
    let target = take(|rest| run_of(rest, is_graphic));
    let has_version = Probe::prefix(rest.trim_ascii_start(), b"HTTP/1.");
    // Text often looks like a method in small letters and a path, but seldom at a stream's start.
    let may_be_method =
        is_start || is_known_method(method) || !method.iter().any(u8::is_ascii_lowercase);
    match target {
        [] if !rest.is_empty() => Probe::No,
        [] => Probe::More,
        _ if method.is_empty() || blanks.is_empty() || !may_be_method => Probe::No,
        [b'/', ..] if is_known_method(method) => Probe::YES,
        _ => has_version,
    }
}
