//! The start line and headers of a SIP message, as far as they bear on a login or on whom it is for.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use siphasher::sip::SipHasher13;

use super::target::Target;
use crate::Probe;
use crate::digest::parameter;
use crate::lines::{after, number, run_of};
use crate::protocol::cut_user;
use crate::thinning::{Kept, is_control};

const VERSION: &str = "SIP/2.0 ";
const MAX_METHOD_BYTES: usize = 16;
/// A server offers one for each hash that it knows.
const MAX_CHALLENGES: usize = 4;
/// Of a header that is folded over several lines, with each run of white space as one byte.
const MAX_HEADER_BYTES: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Header {
    CallId,
    Sequence,
    ContentLength,
    Credentials,
    Challenge,
    To,
}

const HEADERS: &[(&str, Header)] = &[
    ("Call-ID", Header::CallId),
    ("i", Header::CallId),
    ("CSeq", Header::Sequence),
    ("Content-Length", Header::ContentLength),
    ("l", Header::ContentLength),
    ("Authorization", Header::Credentials),
    ("Proxy-Authorization", Header::Credentials),
    ("WWW-Authenticate", Header::Challenge),
    ("Proxy-Authenticate", Header::Challenge),
    ("To", Header::To),
    ("t", Header::To),
];

fn split_header(line: &[u8]) -> Option<(Header, &[u8])> {
    HEADERS.iter().find_map(|&(name, header)| {
        Some((header, after(line, name)?.trim_ascii_start().strip_prefix(b":")?.trim_ascii()))
    })
}

fn is_folded(line: &[u8]) -> bool {
    matches!(line.first(), Some(b' ' | b'\t'))
}

/// Whether `bytes` start a status line, or a request line with a SIP or telephone address.
#[inline(always)]
pub(super) fn probe(bytes: &[u8]) -> Probe {
    // Every datagram comes here, and few start with three letters.
    let is_word =
        |start: &[u8; 3]| start.iter().fold(true, |all, byte| all & byte.is_ascii_alphabetic());
    if bytes.first_chunk().is_none_or(is_word) { probe_word(bytes) } else { Probe::No }
}

fn probe_word(bytes: &[u8]) -> Probe {
    match bytes.iter().take(MAX_METHOD_BYTES).take_while(|byte| byte.is_ascii_alphabetic()).count()
    {
        letters if letters == bytes.len() => Probe::More,
        ..3 => Probe::No,
        letters if !matches!(bytes[letters], b' ' | b'\t' | b'/') => Probe::No,
        letters => Probe::line(bytes, &[VERSION])
            .max(Probe::line(&bytes[letters..], &[" sip:", " sips:", " tel:"])),
    }
}

/// Keeps a datagram's first line and those that [`Head`] reads, each with the line end before it.
pub(super) fn keep(datagram: &[u8], kept: &mut Kept) {
    let (mut start, mut is_read) = (0usize, true);
    for line in datagram.split_inclusive(|&byte| byte == b'\n') {
        let (is_first, is_last) = (start == 0, matches!(line, b"\n" | b"\r\n"));
        if !is_folded(line) {
            is_read = !is_first && HEADERS.iter().any(|(name, _)| is_named(line, name));
        }
        if is_first {
            kept.add(0..line.len().min(MAX_METHOD_BYTES + " sips:".len()));
        } else if is_read || is_last {
            let end = start + line.len();
            kept.add(start - 1..end.min(start + text_of(line).len() + 1));
            kept.add(end - usize::from(line.ends_with(b"\n"))..end);
        }
        if is_last {
            return;
        }
        start += line.len();
    }
}

/// The same of a piece from anywhere in a datagram, whose edges can cut any line.
pub(crate) fn keep_of_piece(piece: &[u8], kept: &mut Kept) {
    let mut start = 0usize;
    for end in memchr::memchr_iter(b'\n', piece).chain([piece.len()]) {
        let line = &piece[start..end];
        let is_cut = start == 0 || end == piece.len() && line.len() <= "Proxy-Authorization".len();
        let is_read = || HEADERS.iter().any(|(name, _)| is_named(line, name));
        if is_cut || matches!(line, [] | [b'\r']) || is_folded(line) || is_read() {
            kept.add(start.saturating_sub(1)..start + text_of(line).len() + 1);
            kept.add(end..end + 1);
        }
        start = end + 1;
    }
}

/// A header is read up to its first control character, so that noise need not be shipped.
fn text_of(line: &[u8]) -> &[u8] {
    &line[..run_of(line, |byte| !is_control(byte) | (byte == b'\x0c'))]
}

fn is_named(line: &[u8], name: &str) -> bool {
    after(line, name)
        .is_some_and(|rest| matches!(rest.trim_ascii_start().first(), None | Some(b':')))
}

/// Stands for a value that is only compared.
pub(super) fn fingerprint(value: impl Hash) -> u64 {
    let mut hasher = SipHasher13::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Head {
    /// Of a response.
    pub status: Option<u16>,
    /// The same for a request and its responses.
    pub transaction: u64,
    pub body_bytes: u64,
    pub credentials: Option<Answer>,
    pub challenges: Vec<u64>,
    pub is_stale: bool,
    /// The latest header, which the next line may go on with.
    header: Vec<u8>,
    /// See [`SavedHead`].
    #[serde(skip)]
    pub target: Target,
}

/// Up to version 3, the saved flows hold an optional head with no target.
#[derive(Serialize, Deserialize)]
enum SavedHead<H, T> {
    None,
    Bare(H),
    WithTarget(H, T),
}

pub(super) fn save<S: Serializer>(head: &Option<Head>, to: S) -> Result<S::Ok, S::Error> {
    head.as_ref()
        .map_or(SavedHead::None, |head| SavedHead::WithTarget(head, &head.target))
        .serialize(to)
}

pub(super) fn load<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Head>, D::Error> {
    Ok(match SavedHead::deserialize(from)? {
        SavedHead::None => None,
        SavedHead::Bare(head) => Some(head),
        SavedHead::WithTarget(head, target) => Some(Head { target, ..head }),
    })
}

/// The answer to a challenge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Answer {
    pub user: Box<[u8]>,
    pub nonce: u64,
    pub response: u64,
}

impl Head {
    pub fn new(start_line: &[u8]) -> Self {
        let digits = after(start_line, VERSION).map(|rest| &rest[..rest.len().min(3)]);
        Self {
            status: digits.map(|digits| number(digits, 10).unwrap_or(0) as u16),
            ..Self::default()
        }
    }

    /// Takes a line without its end. An empty one finishes the head.
    pub fn line(&mut self, line: &[u8]) {
        if !is_folded(line) {
            self.finish_header();
        }
        let is_read = if is_folded(line) {
            !self.header.is_empty()
        } else {
            HEADERS.iter().any(|(name, _)| is_named(line, name))
        };
        let text = if is_read { text_of(line) } else { &[] };
        if self.header.is_empty() && is_read {
            self.header.reserve_exact(MAX_HEADER_BYTES.min(text.len() + 1));
        }
        for word in text.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()) {
            let room = MAX_HEADER_BYTES.saturating_sub(self.header.len());
            self.header.extend(word.iter().chain(b" ").take(room));
        }
    }

    fn finish_header(&mut self) {
        let line = std::mem::take(&mut self.header);
        let Some((header, value)) = split_header(&line) else { return };
        let get = |name| parameter(value, name);
        match header {
            Header::CallId => self.transaction ^= fingerprint(value),
            // Servers write the number anew, and its method tells a CANCEL from what it cancels.
            Header::Sequence => {
                let method = value.iter().rev().take_while(|byte| byte.is_ascii_alphabetic());
                let method = Vec::from_iter(method.map(u8::to_ascii_uppercase));
                self.target.set_method(&value[value.len() - method.len()..]);
                self.transaction ^= fingerprint((number(value, 10), method));
            }
            Header::To => self.target.set_address(value),
            Header::ContentLength => self.body_bytes = number(value, 10).unwrap_or(0),
            // A mobile phone's first request names its user, with an empty response.
            Header::Credentials if get("response").is_some_and(|response| response.is_empty()) => {}
            Header::Credentials => {
                self.credentials = Some(Answer {
                    user: cut_user(&get("username").unwrap_or_default()).into(),
                    nonce: fingerprint(get("nonce")),
                    response: fingerprint(get("response")),
                });
            }
            Header::Challenge => {
                self.is_stale |=
                    get("stale").is_some_and(|stale| stale.eq_ignore_ascii_case(b"true"));
                self.challenges.extend(
                    (self.challenges.len() < MAX_CHALLENGES).then(|| fingerprint(get("nonce"))),
                );
            }
        }
    }

    pub fn heap_bytes(&self) -> usize {
        let user = self.credentials.as_ref().map_or(0, |answer| answer.user.len());
        self.header.len()
            + user
            + self.target.heap_bytes()
            + self.challenges.len() * size_of::<u64>()
    }
}
