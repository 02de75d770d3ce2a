//! What the head of a message says, gathered from the headers that matter.

use seine_model::Digest;
use serde::{Deserialize, Serialize};

use super::authorization::Authorization;
use super::syntax::{Header, STALE, STALE_NAME_BYTES, is_blank};
use crate::credentials::Credentials;
use crate::waiting::Alike;
use crate::{FILLER, PasswordKey};

/// In `stale_bytes`: a quote has come after the equals sign.
const QUOTED: u8 = 0x80;
/// The longest name, and the start of a port.
const MAX_HOST_BYTES: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Head {
    pub framing: Framing,
    pub request: Request,
    /// Of a response.
    pub status: u16,
    /// How much of [`STALE`] a refusal has shown.
    stale_bytes: u8,
    /// The header that is being read. In a request, the next line may go on with it.
    value: Option<Box<Value>>,
}

/// What the headers say about the body.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Framing {
    #[default]
    Unstated,
    Length(u64),
    Chunked,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Request {
    pub is_head: bool,
    pub is_connect: bool,
    /// For the server, and for a proxy.
    pub credentials: [Option<Box<Credentials>>; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Value {
    /// The digits so far, however many zeros they start with.
    Length(Option<u64>),
    Coding,
    Authorization {
        for_proxy: bool,
        so_far: Authorization,
    },
    Host(Vec<u8>),
}

impl Request {
    /// Whether its response is read differently from that to any other.
    pub fn is_notable(&self) -> bool {
        self.is_head || self.is_connect || self.has_try()
    }

    pub fn has_try(&self) -> bool {
        self.credentials.iter().any(Option::is_some)
    }

    pub fn heap_bytes(&self) -> usize {
        self.credentials
            .iter()
            .flatten()
            .map(|each| size_of::<Credentials>() + each.user.len())
            .sum()
    }
}

impl Head {
    pub fn of_request(method: &[u8]) -> Self {
        let [is_head, is_connect] =
            [&b"HEAD"[..], b"CONNECT"].map(|it| method.eq_ignore_ascii_case(it));
        Self { request: Request { is_head, is_connect, ..Request::default() }, ..Self::default() }
    }

    pub fn of_response(status: u16) -> Self {
        Self { status, ..Self::default() }
    }

    pub fn begin_value(&mut self, header: Header) {
        self.value = Some(Box::new(match header {
            Header::ContentLength => Value::Length(None),
            Header::TransferEncoding => Value::Coding,
            Header::Host => Value::Host(Vec::with_capacity(32)),
            Header::Authorization | Header::ProxyAuthorization => Value::Authorization {
                for_proxy: header == Header::ProxyAuthorization,
                so_far: Authorization::default(),
            },
        }));
    }

    pub fn has_value(&self) -> bool {
        self.value.is_some()
    }

    /// Whether more of the value at hand could change the framing, or the user of a try.
    pub fn needs_more(&self) -> bool {
        match self.value.as_deref() {
            Some(Value::Authorization { so_far, .. }) => so_far.awaits_user(),
            Some(Value::Host(_)) => false,
            value => value.is_some(),
        }
    }

    /// The value of a `Host` whose line has ended.
    pub fn take_host(&mut self) -> Option<Vec<u8>> {
        let Some(Value::Host(host)) = self.value.as_deref_mut() else { return None };
        let host = std::mem::take(host);
        self.value = None;
        Some(host)
    }

    /// Takes the next byte of a value, and says whether more of it can matter.
    pub fn push(&mut self, byte: u8, key: PasswordKey) -> bool {
        let is_padding = is_blank(byte) || byte == b'\r';
        match self.value.as_deref_mut() {
            Some(Value::Length(None)) if is_padding || byte == b'+' => return true,
            Some(Value::Length(length)) if byte.is_ascii_digit() => {
                *length = Some(
                    length.unwrap_or(0).saturating_mul(10).saturating_add((byte - b'0').into()),
                );
                return true;
            }
            Some(Value::Coding) if is_padding => return true,
            // Any coding but "identity" must end in "chunked".
            Some(Value::Coding) if !byte.eq_ignore_ascii_case(&b'i') => {
                self.framing = Framing::Chunked
            }
            Some(Value::Authorization { so_far, .. }) if byte >= b' ' || is_padding => {
                so_far.push(byte, key);
                return true;
            }
            Some(Value::Authorization { so_far, .. }) => so_far.break_off(),
            Some(Value::Host(host)) if byte != FILLER => {
                if !is_padding && host.len() < MAX_HOST_BYTES {
                    host.push(byte.to_ascii_lowercase());
                }
                return true;
            }
            _ => {}
        }
        self.end_value();
        false
    }

    pub fn end_value(&mut self) {
        match self.value.take().map(|value| *value) {
            Some(Value::Length(Some(length))) if self.framing == Framing::Unstated => {
                self.framing = Framing::Length(length);
            }
            Some(Value::Authorization { for_proxy, so_far }) => {
                match (&mut self.request.credentials[usize::from(for_proxy)], so_far.finish()) {
                    // Servers differ on which of two they judge.
                    (Some(first), Some(_)) => first.password = Digest::UNKNOWN,
                    (place @ None, credentials) => *place = credentials.map(Box::new),
                    _ => {}
                }
            }
            _ => {}
        }
    }

    pub fn is_refusal(&self) -> bool {
        matches!(self.status, 401 | 407)
    }

    /// Searches the headers of a refusal for Digest's word that only the nonce was at fault.
    pub fn search(&mut self, bytes: &[u8]) {
        for byte in bytes.iter().map(u8::to_ascii_lowercase) {
            self.stale_bytes = match STALE.get(usize::from(self.stale_bytes & !QUOTED)) {
                None => return,
                Some(&wanted) if byte == wanted => (self.stale_bytes & !QUOTED) + 1,
                _ if byte == b'"' && usize::from(self.stale_bytes) == STALE_NAME_BYTES => {
                    self.stale_bytes | QUOTED
                }
                _ => (byte == STALE[0]).into(),
            };
        }
    }

    pub fn is_stale(&self) -> bool {
        usize::from(self.stale_bytes) == STALE.len()
    }

    pub fn heap_bytes(&self) -> usize {
        let value = match self.value.as_deref() {
            Some(Value::Authorization { so_far, .. }) => size_of::<Value>() + so_far.heap_bytes(),
            Some(Value::Host(host)) => size_of::<Value>() + host.len(),
            Some(_) => size_of::<Value>(),
            None => 0,
        };
        value + self.request.heap_bytes()
    }
}

impl Alike for Request {
    fn absorb(&mut self, other: &Self) -> bool {
        let kind =
            |it: &Self| (it.is_head, it.is_connect, it.credentials.each_ref().map(Option::is_some));
        let is_alike = kind(self) == kind(other);
        let mut pairs =
            self.credentials.iter_mut().flatten().zip(other.credentials.iter().flatten());
        is_alike && pairs.all(|(own, other)| own.absorb(other))
    }
}
