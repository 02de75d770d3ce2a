//! What one segment shows by itself, whatever came before it.

use super::{Kept, is_control, run};

/// This many bytes in a row with no high bit are not ciphertext, but for one place in 65,536.
const PLAIN_BYTES: usize = 16;
/// A segment up to this long cannot be told from the binary message of a login.
const SHORT_BYTES: usize = 128;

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
            [23, 3, 1..=4, ..] => Self::TlsRecord,
            _ if is_text(payload) => Self::Text,
            _ => Self::Binary,
        }
    }
}

#[inline]
pub(super) fn is_text(payload: &[u8]) -> bool {
    let all_text = |bytes: &[u8]| {
        bytes.iter().fold(true, |all, &byte| all & byte.is_ascii() & !is_control(byte))
    };
    match payload.first_chunk::<PLAIN_BYTES>() {
        Some(start) => all_text(start),
        None => !payload.is_empty() && all_text(payload),
    }
}

/// Keeps all of a segment unless it passes for ciphertext, and then what could be plain at its edges.
pub(super) fn keep_unless_ciphertext(payload: &[u8], kept: &mut Kept) {
    let mut stretches = payload.windows(PLAIN_BYTES).step_by(PLAIN_BYTES / 2);
    if payload.len() <= SHORT_BYTES || stretches.any(<[u8]>::is_ascii) {
        return kept.all();
    }
    kept.add(0..run(payload, usize::MAX, |byte| byte.is_ascii()));
    let last = payload.iter().rev().take_while(|byte| byte.is_ascii()).count();
    kept.add(payload.len() - last..payload.len());
}
