//! What one segment shows by itself, whatever came before it.

use std::sync::LazyLock;

use regex_automata::dfa::regex::Regex;

use super::is_control;
use crate::lines::later_line;

/// This many bytes in a row with no high bit are not ciphertext, but for one place in 65,536.
const PLAIN_BYTES: usize = 16;

/// How a segment starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Look {
    Text,
    /// The header of a TLS record of application data.
    TlsRecord,
    Binary,
}

impl Look {
    #[inline]
    pub fn of(payload: &[u8]) -> Self {
        match payload {
            [23, 3, 1..=4, _, _, ..] => Self::TlsRecord,
            _ if is_text(payload) => Self::Text,
            _ => Self::Binary,
        }
    }
}

#[inline]
fn is_text(payload: &[u8]) -> bool {
    let all_text = |bytes: &[u8]| {
        bytes.iter().fold(true, |all, &byte| all & byte.is_ascii() & !is_control(byte))
    };
    match payload.first_chunk::<PLAIN_BYTES>() {
        Some(start) => all_text(start),
        None => !payload.is_empty() && all_text(payload),
    }
}

/// Whether a line after its first starts as a user's name or a password does, in any protocol of text.
pub(super) fn has_credentials(payload: &[u8]) -> bool {
    const OTHERS: &str = r"_*((USER|PASS|APOP)_|(PROXY-)?AUTHORIZATION_*:)";
    static LINE: LazyLock<Regex> =
        LazyLock::new(|| later_line(&[crate::redis::LOGIN_LINE, OTHERS]));
    LINE.is_match(payload)
}
