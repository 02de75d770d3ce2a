//! Google's QUIC before TLS, whose hello is a table of tags. Up to version Q046 it is not protected.

use super::initial::{LONG_HEADER, VERSION_END};

const HELLO: &[u8] = b"CHLO";
/// A header, a hash and the head of a frame are shorter.
const MAX_BYTES_BEFORE_HELLO: usize = 64;

/// Whether these flags say that an ID of 8 bytes follows, and then a version.
#[inline(always)]
pub(super) fn may_start_old_header(flags: u8) -> bool {
    flags & 0xcb == 0x09
}

/// Where the version ends, in the header that was used up to Q043.
#[inline]
pub(super) fn old_header(payload: &[u8]) -> Option<usize> {
    const VERSION_AT: usize = 9;
    let has_version =
        matches!(payload.get(VERSION_AT..)?, [b'Q', b'0', b'2'..=b'4', b'0'..=b'9', ..]);
    (may_start_old_header(payload[0]) && has_version).then_some(VERSION_AT + 4)
}

#[inline]
pub(super) fn is_in_clear(payload: &[u8]) -> bool {
    let is_long = |[first, version @ ..]: &[u8; VERSION_END]| {
        first & 0xb0 == LONG_HEADER && version == b"Q046"
    };
    payload.first_chunk().is_some_and(is_long) || old_header(payload).is_some()
}

pub(super) fn name_in_clear(payload: &[u8]) -> Option<&[u8]> {
    let mut starts = payload.windows(HELLO.len()).take(MAX_BYTES_BEFORE_HELLO);
    name(&payload[starts.position(|it| it == HELLO)?..])
}

/// Each tag comes with the end of its value, and the values follow the table.
pub(super) fn name(hello: &[u8]) -> Option<&[u8]> {
    let (&[low, high, _, _], rest) = hello.strip_prefix(HELLO)?.split_first_chunk()?;
    let (table, values) =
        rest.split_at_checked(8 * usize::from(u16::from_le_bytes([low, high])))?;
    let mut start = 0;
    for &[a, b, c, d, ref end @ ..] in table.as_chunks::<8>().0 {
        let end = u32::from_le_bytes(*end) as usize;
        if [a, b, c, d] == *b"SNI\0" {
            return values
                .get(start..end)
                .filter(|name| (1..=u8::MAX.into()).contains(&name.len()));
        }
        start = end;
    }
    None
}
