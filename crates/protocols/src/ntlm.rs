//! The user of an NTLM AUTHENTICATE message (MS-NLMP, 2.2.1.3), whatever it is wrapped in.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::excerpt::{copy, from_utf16, little_endian};
use crate::protocol::{MAX_USER_BYTES, cut_user};
use crate::thinning::Scan;
use crate::windows::passing_of_last;

const SIGNATURE_AND_TYPE: &[u8] = b"NTLMSSP\0\x03\0\0\0";
/// The length and place of the user name, and the first byte of the flags.
const USER_FIELD: Range<usize> = 36..44;
const FLAGS: Range<usize> = 60..61;
const UNICODE_FLAG: u8 = 1;

/// Whether such a message starts anywhere in a segment.
#[inline]
pub(crate) fn is_in(scan: &Scan) -> bool {
    scan.marked().any(|(at, _)| scan.bytes[at..].starts_with(SIGNATURE_AND_TYPE))
}

/// How many of a segment's last bytes could begin such a message.
pub(crate) fn begun_bytes(segment: &[u8]) -> usize {
    let is_first = |byte| byte == SIGNATURE_AND_TYPE[0];
    let start = passing_of_last::<{ SIGNATURE_AND_TYPE.len() }>(segment, is_first).last();
    let begun = start.map_or(&[][..], |at| &segment[at..]);
    if !begun.is_empty() && SIGNATURE_AND_TYPE.starts_with(begun) { begun.len() } else { 0 }
}

/// Reads bytes as they pass, and holds nothing of the response to the challenge.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ntlm {
    /// How much of the message has come.
    at: usize,
    fields: Vec<u8>,
    user: Vec<u8>,
}

impl Ntlm {
    pub fn read(&mut self, mut bytes: &[u8]) {
        while let Some(&wanted) = SIGNATURE_AND_TYPE.get(self.at) {
            let Some(&byte) = bytes.split_off_first() else { return };
            self.at =
                if byte == wanted { self.at + 1 } else { (byte == SIGNATURE_AND_TYPE[0]).into() };
        }
        copy(&mut self.fields, USER_FIELD, self.at, bytes);
        copy(&mut self.fields, FLAGS, self.at, bytes);
        let (len, start) = (little_endian(&self.fields, 0..2) as usize, self.user_start());
        if start >= USER_FIELD.end {
            copy(&mut self.user, start..start + len.min(2 * MAX_USER_BYTES), self.at, bytes);
        }
        self.at = self.at.saturating_add(bytes.len());
    }

    /// Whether a message has begun, and has yet to give all of its user.
    pub fn awaits_user(&self) -> bool {
        let len = (little_endian(&self.fields, 0..2) as usize).min(2 * MAX_USER_BYTES);
        self.at >= "NTLM".len() && self.at < FLAGS.end.max(self.user_start() + len)
    }

    fn user_start(&self) -> usize {
        little_endian(&self.fields, 4..8) as usize
    }

    /// In UTF-8, if an AUTHENTICATE message has come. It is empty for an anonymous one.
    pub fn user(&self) -> Option<Vec<u8>> {
        let is_unicode = match self.fields.get(USER_FIELD.len()) {
            Some(flags) if self.user_start() >= FLAGS.end => flags & UNICODE_FLAG != 0,
            // The oldest clients send no flags.
            _ => self.user.get(1) == Some(&0),
        };
        let user = if is_unicode { from_utf16(&self.user) } else { self.user.clone() };
        (self.fields.len() >= USER_FIELD.len()).then(|| cut_user(&user).to_vec())
    }

    pub fn heap_bytes(&self) -> usize {
        self.fields.len() + self.user.len()
    }
}
