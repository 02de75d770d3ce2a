//! The lines of HTTP/1 that matter. The reader and thinning must agree on them.

use crate::base64::UserField;
use crate::lines::{after, is_one_of, number, split_word};

pub(super) const CONTENT_LENGTH: &str = "content-length:";
pub(super) const TRANSFER_ENCODING: &str = "transfer-encoding:";
pub(super) const AUTHORIZATION: &str = "authorization:";
pub(super) const BASIC: &str = "basic ";
pub(super) const BASIC_USER: UserField = UserField { after: b"", until: Some(b':') };

pub(super) const VERSION: &[u8] = b"HTTP/";
pub(super) const STATUS_BYTES: usize = "HTTP/1.1 200".len();
pub(super) const MAX_METHOD_BYTES: usize = 20;

const METHODS: &str = "GET HEAD POST PUT DELETE CONNECT OPTIONS TRACE PATCH PROPFIND PROPPATCH \
    MKCOL COPY MOVE LOCK UNLOCK REPORT SEARCH QUERY";

pub(super) fn is_method_byte(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || matches!(byte, b'-' | b'_')
}

/// A path, `*`, or an `http` URL.
#[inline(always)]
pub(super) fn starts_target(byte: u8) -> bool {
    (byte == b'/') | (byte == b'*') | (byte == b'h') | (byte == b'H')
}

/// The method, if `line` starts a request. An unknown one must not look like the text of a body:
/// it has to be in capitals, and is not believed at all after a gap.
pub(super) fn method(line: &[u8], lost: bool) -> Option<&[u8]> {
    let (method, target) = split_word(line);
    let is_in_capitals = (3..=MAX_METHOD_BYTES).contains(&method.len())
        && method.iter().all(|&byte| is_method_byte(byte) && !byte.is_ascii_lowercase());
    let has_target =
        target.first().is_some_and(|&byte| starts_target(byte) || is_one_of(method, "CONNECT"));
    (has_target && ((is_in_capitals && !lost) || is_one_of(method, METHODS))).then_some(method)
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

/// The Base64 text, if `line` carries Basic credentials.
pub(super) fn basic_credentials(line: &[u8]) -> Option<&[u8]> {
    let value = trim_start(after(line, AUTHORIZATION)?);
    Some(trim_start(after(value, BASIC)?))
}

/// How much of `line` could name a Basic user, if it is an Authorization header.
pub(super) fn authorization_extent(line: &[u8]) -> Option<usize> {
    let value = trim_start(after(line, AUTHORIZATION)?);
    let (text, extent) = match basic_credentials(line) {
        Some(text) => (text, BASIC_USER.extent(text).unwrap_or(text.len())),
        None => (value, BASIC.len()),
    };
    Some(line.len() - text.len() + extent)
}

pub(super) fn trim_start(text: &[u8]) -> &[u8] {
    &text[text.iter().take_while(|byte| matches!(byte, b' ' | b'\t')).count()..]
}
