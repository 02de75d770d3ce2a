//! The tags and lengths of ASN.1's Basic Encoding Rules, as SNMP and LDAP use them.

use std::cmp::Ordering;

pub(crate) const INTEGER: u8 = 0x02;
pub(crate) const OCTETS: u8 = 0x04;
pub(crate) const SEQUENCE: u8 = 0x30;

/// Takes an element's tag and the length of its content, unless `bytes` end before they do.
pub(crate) fn header(bytes: &mut &[u8]) -> Option<(u8, u64)> {
    let (&[tag, first], mut rest) = bytes.split_first_chunk()?;
    let len = match first {
        ..0x80 => first.into(),
        _ => number(rest.split_off(..usize::from(first - 0x80))?),
    };
    *bytes = rest;
    Some((tag, len))
}

/// Whether an element whose `header` has begun so can go on with `len` zeros. No tag is 0, and LDAP has no empty
/// element that is made of others.
pub(crate) fn takes_zeros(header: &[u8], len: usize) -> bool {
    const CONSTRUCTED: u8 = 0x20;
    let (missing, has_content) = match header {
        [_, form, high @ ..] => {
            (usize::from(form & 0x7f).saturating_sub(high.len()), number(high) > 0)
        }
        [_] => (1, false),
        [] => return false,
    };
    let is_primitive = header[0] & CONSTRUCTED == 0;
    match len.cmp(&missing) {
        Ordering::Less => true,
        Ordering::Equal => has_content || is_primitive,
        Ordering::Greater => has_content && is_primitive,
    }
}

/// Goes into an element with this tag.
pub(crate) fn enter(bytes: &mut &[u8], tag: u8) -> Option<()> {
    (header(bytes)?.0 == tag).then_some(())
}

/// Takes a whole element of any type, and gives its content.
pub(crate) fn content<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (_, len) = header(bytes)?;
    bytes.split_off(..usize::try_from(len).ok()?)
}

pub(crate) fn number(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}
