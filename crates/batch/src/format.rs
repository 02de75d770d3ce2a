//! The layout of a slice. Integers are little-endian, and `varint` is LEB128.
//!
//! ```text
//! slice  = VERSION record*
//! record = stamp kind [tuple | distance:u16] [proto flags [extras]] [body] [fingerprint:u16]
//! stamp  = 2 to 4 bytes: ticks << 4 | tie << 2 | (width - 2), then [varint tie]
//!        | 3 bytes, from version 6 on: (ticks % LAP) << 4 | (ticks / LAP) << 2 | 3, for 1 to 3 laps and no tie
//!        | FULL_STAMP time:u64 varint tie
//! tuple  = low address, high address, their ports: 12 bytes, or 36 with WIDE
//! extras = bits [varint zone] [id:u32 offset:u16] [varint len] [seen:u16] [wrapper]
//! wrapper = proto port:u16 is_wide sender receiver, of 4 or 16 bytes each
//! ```
//!
//! Ticks count from the record before. They are microseconds if the last full stamp was a whole
//! microsecond, and otherwise nanoseconds. A tuple that is already in the slice is replaced by
//! its distance back from where it would have stood, so a reader needs no table, or by nothing if
//! it is that of the packet before.

use seine_model::{
    Fingerprint, GOLDEN_RATIO, Packet, Stamp, Time, folded_multiply, proto, take_varint, tcp,
};

pub(crate) const VERSION: u8 = 6;

pub(crate) const FULL_STAMP: u8 = 3;
/// In a short stamp: the tie follows as a varint.
pub(crate) const LONG_TIE: u32 = 3;
/// A lap has 2 to this power of ticks. A shard of a busy tap gets a packet about every millisecond, which is one lap of nanoseconds.
pub(crate) const LAP_BITS: u32 = 20;
pub(crate) const MAX_TICKS: u64 = (1 << 28) - 1;

pub(crate) const NARROW_TUPLE_BYTES: usize = 12;
pub(crate) const WIDE_TUPLE_BYTES: usize = 36;

/// The bits of a record's kind.
pub(crate) mod kind {
    /// An index into [`CLASSES`](super::CLASSES), or one of the last two values below.
    pub const CLASS: u8 = 0b111;
    pub const SPELLED_OUT: u8 = 6;
    pub const WITH_EXTRAS: u8 = 7;
    /// The sender is the tuple's high end.
    pub const REVERSED: u8 = 1 << 3;
    pub const WIDE: u8 = 1 << 4;
    pub const REPEATED: u8 = 1 << 5;
    /// With `REPEATED`: the tuple of the packet before.
    pub const SAME: u8 = 1 << 6;
    pub const BODY: u8 = 1 << 7;
    /// The whole kind of a frame without a packet.
    pub const NO_PACKET: u8 = SAME;
}

/// The bits that say which rare fields a record has.
pub(crate) mod extra {
    pub const ZONE: u8 = 1;
    pub const FRAGMENT: u8 = 1 << 1;
    pub const MORE_FRAGMENTS: u8 = 1 << 2;
    // Version 1 marked SSH with 1 << 3.
    /// The length of a packet without a body.
    pub const LENGTH: u8 = 1 << 4;
    /// A TCP segment without a body or a length has data.
    pub const DATA: u8 = 1 << 5;
    /// See `Packet::seen_bytes`.
    pub const SEEN: u8 = 1 << 6;
    pub const WRAPPER: u8 = 1 << 7;
}

/// All that most packets need beside their tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(align(4))]
pub(crate) struct Class {
    pub proto: u8,
    pub flags: u8,
    /// In a TCP segment without a body.
    pub has_data: bool,
}

impl Class {
    pub const fn new(proto: u8, flags: u8, has_data: bool) -> Self {
        Self { proto, flags, has_data }
    }
}

pub(crate) type Classes = [Class; kind::SPELLED_OUT as usize];

pub(crate) static CLASSES: Classes = [
    Class::new(proto::TCP, tcp::ACK, false),
    Class::new(proto::TCP, tcp::SYN, false),
    Class::new(proto::TCP, tcp::SYN | tcp::ACK, false),
    Class::new(proto::TCP, tcp::FIN | tcp::ACK, false),
    Class::new(proto::TCP, tcp::ACK, true),
    Class::new(proto::UDP, 0, false),
];

/// Version 1 did not say whether a segment has data.
pub(crate) static CLASSES_V1: Classes = {
    let mut classes = CLASSES;
    classes[4] = Class::new(proto::TCP, tcp::RST | tcp::ACK, false);
    classes
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SliceError {
    #[error("a slice of packets has version {0}, and this build reads versions 1 to {VERSION}")]
    Version(u8),
    #[error("a slice of packets is malformed")]
    Malformed,
}

/// Whether a record ends in a fingerprint.
#[inline(always)]
pub(crate) fn has_fingerprint(version: u8, packet: &Packet) -> bool {
    let since = if (packet.proto == proto::TCP) & (packet.len > 0) { 6 } else { 4 };
    (version >= since) & Fingerprint::is_of(packet.proto, packet.flags) & packet.fragment.is_none()
}

/// The tick that follows a full stamp.
#[inline]
pub(crate) fn tick_ns(time: Time) -> u64 {
    if time.is_multiple_of(1000) { 1000 } else { 1 }
}

/// What one frame adds to a checksum. It covers only what every rule set ships, and neither
/// the direction nor the source's rank, which changes as sources come and go.
#[inline]
pub fn checksum(stamp: Stamp, packet: Option<&Packet>) -> u64 {
    Ends::of(packet).checksum(stamp)
}

/// The part of a checksum that a packet shares with its repeats.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ends(u64);

impl Ends {
    #[inline(always)]
    pub fn of(packet: Option<&Packet>) -> Self {
        let Some(Packet { src, dst, src_port, dst_port, .. }) = packet else { return Self(0) };
        Self::new((src.0 ^ dst.0) as u64, src_port ^ dst_port)
    }

    /// From the bits in which the two addresses differ, and the two ports.
    #[inline(always)]
    pub fn new(addresses: u64, ports: u16) -> Self {
        Self(addresses ^ u64::from(ports) << 32)
    }

    /// The same from both ports, as a tuple has them.
    #[inline(always)]
    pub fn of_tuple(addresses: u64, ports: u32) -> Self {
        Self::new(addresses, ports as u16 ^ (ports >> 16) as u16)
    }

    #[inline(always)]
    pub fn checksum(self, stamp: Stamp) -> u64 {
        self.checksum_by(stamp, folded_multiply)
    }

    #[inline(always)]
    pub fn checksum_by(self, stamp: Stamp, multiply: impl Fn(u64, u64) -> u64) -> u64 {
        let ends = self.0.wrapping_add(u64::from(stamp.tie) << 1);
        multiply(stamp.time ^ GOLDEN_RATIO, ends ^ !GOLDEN_RATIO)
    }
}

/// A count of frames, and the wrapping sum of their checksums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sum {
    pub frames: u64,
    pub checksum: u64,
}

impl Sum {
    #[inline(always)]
    pub(crate) fn of(ends: Ends, stamp: Stamp) -> Self {
        Self { frames: 1, checksum: ends.checksum(stamp) }
    }
}

impl std::ops::AddAssign for Sum {
    #[inline(always)]
    fn add_assign(&mut self, more: Self) {
        // A checkpoint can start the count anywhere.
        self.frames = self.frames.wrapping_add(more.frames);
        self.checksum = self.checksum.wrapping_add(more.checksum);
    }
}

/// Reads fields from a slice. `None` means that the slice is malformed.
pub(crate) struct Fields<'a> {
    pub data: &'a [u8],
    pub at: usize,
}

impl<'a> Fields<'a> {
    #[inline]
    pub fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        let bytes = self.data.get(self.at..self.at.checked_add(len)?)?;
        self.at += len;
        Some(bytes)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.bytes(N)?.try_into().ok()
    }

    #[inline]
    pub fn byte(&mut self) -> Option<u8> {
        self.array().map(|[byte]| byte)
    }

    /// The next eight bytes, with zeros beyond the end, without moving on.
    #[inline(always)]
    pub fn peek(&self) -> u64 {
        #[cold]
        fn padded(rest: &[u8]) -> u64 {
            rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte))
        }
        match self.data.get(self.at..self.at + 8).and_then(<[u8]>::first_chunk) {
            Some(&word) => u64::from_le_bytes(word),
            None => padded(self.data.get(self.at..).unwrap_or_default()),
        }
    }

    #[inline(always)]
    pub fn varint(&mut self) -> Option<u32> {
        match self.data.get(self.at..)?.first_chunk() {
            // Lengths take one byte or two, by the toss of a coin.
            Some(&[low, high]) if low & high < 0x80 => {
                let is_long = low >> 7;
                self.at += 1 + usize::from(is_long);
                Some(u32::from(low & 0x7f) | u32::from(high & is_long.wrapping_neg()) << 7)
            }
            _ => self.long_varint()?.try_into().ok(),
        }
    }

    #[inline(always)]
    pub fn long_varint(&mut self) -> Option<u64> {
        let value;
        (value, self.at) = long_varint(self.data, self.at)?;
        Some(value)
    }
}

/// With the place after it. It takes no [`Fields`], so that those can stay in registers.
#[cold]
fn long_varint(data: &[u8], at: usize) -> Option<(u64, usize)> {
    let mut unread = data.get(at..)?;
    Some((take_varint(&mut unread)?, data.len() - unread.len()))
}
