//! A name as rules see it, and the domains that it lies in.

use super::message::MAX_NAME_BYTES;

const REVERSE_ZONES: [&[u8]; 2] = [b"in-addr.arpa", b"ip6.arpa"];

/// Collects labels, in lower case and joined by dots.
pub(super) struct Name {
    bytes: [u8; MAX_NAME_BYTES],
    len: usize,
    /// Takes over from `bytes` at the first label that needs an escape, which is rare.
    escaped: Option<Vec<u8>>,
}

impl Name {
    pub fn new() -> Self {
        Self { bytes: [0; MAX_NAME_BYTES], len: 0, escaped: None }
    }

    /// With a byte for each, all labels must fit in [`MAX_NAME_BYTES`].
    pub fn push(&mut self, label: &[u8]) {
        if self.escaped.is_none() && !label.iter().any(|byte| matches!(byte, b'.' | b'\\')) {
            self.bytes[self.len..][..label.len()].copy_from_slice(label);
            self.len += label.len() + 1;
            self.bytes[self.len - 1] = b'.';
            return;
        }
        // As in a zone file (RFC 1035, 5.1), so that every dot left is a boundary.
        let escaped = self.escaped.get_or_insert_with(|| self.bytes[..self.len].to_vec());
        for &byte in label {
            match byte {
                b'.' => escaped.extend(br"\046"),
                b'\\' => escaped.extend(br"\092"),
                _ => escaped.push(byte),
            }
        }
        escaped.push(b'.');
    }

    pub fn finish(&mut self) -> &[u8] {
        let dotted = self.escaped.as_deref_mut().unwrap_or(&mut self.bytes[..self.len]);
        dotted.make_ascii_lowercase();
        &dotted[..dotted.len().saturating_sub(1)]
    }
}

/// Empty for a name of one label.
pub(super) fn last_two_labels(name: &[u8]) -> &[u8] {
    let mut dots = (0..name.len()).rev().filter(|&at| name[at] == b'.');
    dots.next().map_or(&[], |_| &name[dots.next().map_or(0, |dot| dot + 1)..])
}

/// The public suffix and one label more. Empty for a name that is a public suffix itself.
pub(super) fn registered_domain(name: &[u8]) -> &[u8] {
    // By the list, each first byte of an address would be a domain of its own.
    match last_two_labels(name) {
        zone if REVERSE_ZONES.contains(&zone) => zone,
        _ => psl::domain(name).map_or(&[], |domain| &name[name.len() - domain.as_bytes().len()..]),
    }
}

/// Whether the name ends in a suffix on the public list, as one under `.lan` does not.
pub fn has_public_suffix(name: &[u8]) -> bool {
    psl::suffix(name).is_some_and(|suffix| suffix.is_known())
}
