//! One direction of SSH in the clear: its banner, then its records up to NEWKEYS.

use serde::{Deserialize, Serialize};

use super::software::{Peer, Software};
use crate::lines::{Lines, run_of};
use crate::protocol::take;
use crate::replaced::Replaced;
use crate::thinning::{Kept, is_control};
use crate::windows::for_each_window;

/// A record's length, the length of its padding, and its message number.
const HEADER_BYTES: usize = 6;
const KEXINIT: u8 = 20;
const NEWKEYS: u8 = 21;
const COOKIE_BYTES: u64 = 16;
/// The key exchanges and the host keys.
const LISTS_BEFORE_CIPHERS: u8 = 2;
const USEFUL_BANNER_BYTES: usize = 32;
/// How many lines a server may send before its banner.
const MAX_EARLY_LINES: u8 = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Handshake {
    Banner {
        lines: Lines,
        early_lines: u8,
    },
    Header(Vec<u8>),
    Record {
        left: u64,
        is_last: bool,
    },
    Encrypted,
    NotSsh,
    /// A KEXINIT, up to the start of its list of ciphers.
    Lists {
        left: u64,
        skip: u64,
        passed: u8,
        held: Vec<u8>,
    },
}

impl Default for Handshake {
    fn default() -> Self {
        Self::Banner { lines: Lines::default(), early_lines: 0 }
    }
}

impl Handshake {
    /// Takes the cleartext off `bytes`. What it shows goes into `peer`.
    pub fn read(&mut self, bytes: &mut &[u8], from_client: bool, peer: &mut Peer) {
        while !bytes.is_empty() {
            match self {
                Self::Encrypted | Self::NotSsh => return,
                Self::Banner { .. } if !from_client && has_control_in_line(bytes) => {
                    *self = Self::NotSsh
                }
                Self::Banner { lines, early_lines } => {
                    let Some(line) = lines.next(bytes, |_| USEFUL_BANNER_BYTES) else { return };
                    if line.starts_with(b"SSH-") {
                        peer.software = Software::of_banner(&line);
                        *self = Self::Header(Vec::new());
                    } else if from_client || *early_lines >= MAX_EARLY_LINES {
                        *self = Self::NotSsh;
                    } else {
                        *early_lines += 1;
                    }
                }
                Self::Header(held) => {
                    held.extend(take(bytes, &mut 1));
                    match held[..] {
                        [0, 0, high, low, _, message] => {
                            let left = u16::from_be_bytes([high, low]).saturating_sub(2).into();
                            *self = match message {
                                KEXINIT if from_client => Self::Lists {
                                    left,
                                    skip: COOKIE_BYTES,
                                    passed: 0,
                                    held: vec![],
                                },
                                _ => Self::Record { left, is_last: message == NEWKEYS },
                            };
                        }
                        _ if held.len() >= HEADER_BYTES => *self = Self::NotSsh,
                        _ => {}
                    }
                }
                Self::Lists { .. } => self.read_lists(bytes, peer),
                Self::Record { left, .. } => {
                    take(bytes, left);
                    self.leave_finished_record();
                }
            }
        }
    }

    /// A list's length and first two letters have the shape of a header, so [`keep`] keeps them.
    fn read_lists(&mut self, bytes: &mut &[u8], peer: &mut Peer) {
        let Self::Lists { left, skip, passed, held } = self else { return };
        if *skip > 0 {
            let skipped = take(bytes, &mut (*skip).min(*left)).len() as u64;
            (*skip, *left) = (*skip - skipped, *left - skipped);
        } else {
            let byte = take(bytes, &mut (*left).min(1));
            *left -= byte.len() as u64;
            held.extend(byte);
        }
        match held[..] {
            [0, 0, high, low] if *passed < LISTS_BEFORE_CIPHERS => {
                (*skip, *passed) = (u16::from_be_bytes([high, low]).into(), *passed + 1);
                held.clear();
            }
            [0, 0, _, _, b'c', b'h'] => peer.prefers_chacha = true,
            _ => {}
        }
        if *left == 0 || held.len() == HEADER_BYTES {
            *self = Self::Record { left: *left, is_last: false };
            self.leave_finished_record();
        }
    }

    fn leave_finished_record(&mut self) {
        if let Self::Record { left: 0, is_last } = *self {
            *self = if is_last { Self::Encrypted } else { Self::Header(Vec::new()) };
        }
    }

    /// Only the high bytes of a record's length can be zeros that steer.
    pub fn could_take_zeros(&self, replaced: Replaced) -> Option<bool> {
        match self {
            Self::Banner { .. } | Self::Encrypted | Self::NotSsh => None,
            Self::Header(held) => {
                Some(replaced.differs() && held.len() + replaced.len() < size_of::<u32>())
            }
            Self::Record { is_last: true, .. } => Some(false),
            Self::Record { left, .. } | Self::Lists { left, .. } => {
                Some(replaced.after(*left).may_start_length())
            }
        }
    }

    /// Whether the bytes so far end inside a line or a record.
    pub fn is_midway(&self) -> bool {
        matches!(self, Self::Record { .. } | Self::Lists { .. }) || self.heap_bytes() > 0
    }

    /// Returns whether the gap lay wholly inside a record.
    pub fn gap(&mut self, len: u64) -> bool {
        if let Self::Lists { left, .. } = *self {
            *self = Self::Record { left, is_last: false };
        }
        match self {
            Self::Record { left, .. } if len <= *left => *left -= len,
            _ => return false,
        }
        self.leave_finished_record();
        true
    }

    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Banner { lines, .. } => lines.heap_bytes(),
            Self::Header(held) | Self::Lists { held, .. } => held.len(),
            _ => 0,
        }
    }
}

fn has_control_in_line(bytes: &[u8]) -> bool {
    bytes.iter().take_while(|&&byte| byte != b'\n').any(|&byte| is_control(byte))
}

/// Keeps whatever could be part of a banner or a record's header: about 13 bytes of ciphertext.
pub(crate) fn keep(segment: &[u8], kept: &mut Kept) {
    let text_bytes = run_of(segment, |byte| !is_control(byte));
    kept.add(0..text_bytes + 1);
    // A client's banner may hold anything.
    if let Some(end) = memchr::memchr(b'\n', &segment[text_bytes..]) {
        kept.add(text_bytes + end..text_bytes + end + 1);
    }
    for_each_window(segment, |[a, b]| a | b == 0, |start| kept.add(start..start + HEADER_BYTES));
}

/// Keeps only the headers that a peer would take, and the starts of lists. Much binary data has two zeros in a row.
pub(crate) fn keep_headers(segment: &[u8], kept: &mut Kept) {
    const BLOCK_BYTES: u8 = 8;
    const MIN_PADDING_BYTES: u8 = 4;
    let is_header = |[a, b, _, low, padding]: [u8; 5]| {
        let is_record = (low % BLOCK_BYTES == BLOCK_BYTES - 4) & (padding >= MIN_PADDING_BYTES);
        (a | b == 0) & (is_record | (padding.wrapping_sub(b'a') < 26))
    };
    for_each_window(segment, is_header, |start| kept.add(start..start + HEADER_BYTES));
}
