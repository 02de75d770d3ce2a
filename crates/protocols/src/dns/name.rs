//! A name as rules see it, and the domains that it lies in.

use super::message::{MAX_NAME_BYTES, Question, first_question, walk_name};

const REVERSE_ZONES: [&[u8]; 2] = [b"in-addr.arpa", b"ip6.arpa"];

/// Room for a name in lower case, with its labels joined by dots.
pub(crate) struct Name {
    bytes: [u8; MAX_NAME_BYTES + 1 + BLOCK_BYTES],
    /// Takes over from `bytes` if a label needs an escape, which is rare.
    escaped: Vec<u8>,
}

/// Labels are copied and tested in whole blocks, so that their lengths cost few branches.
const BLOCK_BYTES: usize = 16;

impl Name {
    #[inline(always)]
    pub fn new() -> Self {
        Self { bytes: [0; _], escaped: Vec::new() }
    }

    /// Reads a message's first question.
    #[inline(always)]
    pub(super) fn read(&mut self, message: &[u8]) -> Option<(Question, &[u8])> {
        self.read_at(message, first_question(message)?)
    }

    #[inline(always)]
    pub(super) fn read_at(&mut self, message: &[u8], start: usize) -> Option<(Question, &[u8])> {
        let mut len = 0;
        let question = walk_name(message, start, |at, label_bytes| {
            let place = &mut self.bytes[len..];
            match message[at..].first_chunk::<BLOCK_BYTES>() {
                Some(block) if label_bytes <= BLOCK_BYTES => {
                    place[..BLOCK_BYTES].copy_from_slice(block)
                }
                _ => place[..label_bytes].copy_from_slice(&message[at..][..label_bytes]),
            }
            place[label_bytes] = b'.';
            len += label_bytes + 1;
        })?;
        self.bytes[len..][..BLOCK_BYTES].fill(0);
        let mut specials = 0;
        for block in &mut self.bytes.as_chunks_mut::<BLOCK_BYTES>().0[..len.div_ceil(BLOCK_BYTES)] {
            block.make_ascii_lowercase();
            let marks = block.iter().map(|&byte| u8::from((byte == b'.') | (byte == b'\\')));
            specials += usize::from(marks.sum::<u8>());
        }
        let dotted = if specials == question.labels {
            &self.bytes[..len]
        } else {
            escape(message, start, &mut self.escaped)
        };
        Some((question, &dotted[..dotted.len().saturating_sub(1)]))
    }
}

/// As in a zone file (RFC 1035, 5.1), so that every dot left is a boundary.
#[cold]
fn escape<'a>(message: &[u8], start: usize, escaped: &'a mut Vec<u8>) -> &'a [u8] {
    walk_name(message, start, |at, label_bytes| {
        for &byte in &message[at..][..label_bytes] {
            match byte {
                b'.' => escaped.extend(br"\046"),
                b'\\' => escaped.extend(br"\092"),
                _ => escaped.push(byte.to_ascii_lowercase()),
            }
        }
        escaped.push(b'.');
    });
    escaped
}

/// Empty for a name of one label.
pub(super) fn last_two_labels(name: &[u8]) -> &[u8] {
    let mut dots = (0..name.len()).rev().filter(|&at| name[at] == b'.');
    dots.next().map_or(&[], |_| &name[dots.next().map_or(0, |dot| dot + 1)..])
}

/// The public suffix and one label more. Empty for a name that is a public suffix itself.
pub(super) fn registered_domain<'a>(name: &'a [u8], last_two_labels: &'a [u8]) -> &'a [u8] {
    // By the list, each first byte of an address would be a domain of its own.
    match last_two_labels {
        zone if REVERSE_ZONES.contains(&zone) => zone,
        _ => psl::domain(name).map_or(&[], |domain| &name[name.len() - domain.as_bytes().len()..]),
    }
}

/// Whether the name ends in a suffix on the public list, as one under `.lan` does not.
pub fn has_public_suffix(name: &[u8]) -> bool {
    psl::suffix(name).is_some_and(|suffix| suffix.is_known())
}
