//! The classic pcap format.

use seine_model::SECOND;

use super::pcapng::Pcapng;
use super::record::{ByteOrder, MAX_RECORD_BYTES, Parsed, Record};

pub const FILE_HEADER_BYTES: usize = 24;
/// In a usual file.
const RECORD_HEADER_BYTES: usize = 16;

/// The magic number, nanoseconds to a tick, and a record header's length. The last variant is
/// from a patched libpcap that some routers still use.
const VARIANTS: [(u32, u64, usize); 3] =
    [(0xa1b2_c3d4, 1000, 16), (0xa1b2_3c4d, 1, 16), (0xa1b2_cd34, 1000, 24)];

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Pcap {
    order: ByteOrder,
    tick_ns: u64,
    header_bytes: usize,
    link: u16,
}

impl Pcap {
    /// Knows the format by four bytes, but the link type only by the whole file header.
    #[cold]
    pub fn recognise(header: &[u8]) -> Option<Self> {
        VARIANTS.into_iter().find_map(|(magic, tick_ns, header_bytes)| {
            let order = ByteOrder::of(header, 0, magic)?;
            // The upper half describes frame check sequences.
            let link = order.u32(header, 20).unwrap_or(0) as u16;
            Some(Self { order, tick_ns, header_bytes, link })
        })
    }

    /// Whether it is little-endian, with the standard record header.
    pub fn is_usual(&self) -> bool {
        *self == self.assume_usual()
    }

    /// Lets the compiler parse with constants.
    #[inline(always)]
    pub fn assume_usual(&self) -> Self {
        Self { order: ByteOrder::default(), header_bytes: RECORD_HEADER_BYTES, ..*self }
    }

    /// Whether zeros stand in the place of the next record.
    #[inline(always)]
    pub fn is_blank(unread: &[u8]) -> bool {
        unread.first_chunk() == Some(&[0; RECORD_HEADER_BYTES])
    }

    /// What [`Self::parse`] finds at this place, if that is a frame with a length.
    #[inline(always)]
    pub fn parse_ordinary(&self, buffer: &[u8], at: usize) -> Option<Record> {
        let record = self.record(buffer.get(at..at + RECORD_HEADER_BYTES)?.first_chunk()?);
        let record = Record { data_at: at + record.data_at, ..record };
        (record.wire_len != 0
            && record.data_len <= MAX_RECORD_BYTES
            && record.end() <= buffer.len())
        .then_some(record)
    }

    #[inline(always)]
    fn record(&self, header: &[u8; RECORD_HEADER_BYTES]) -> Record {
        let word = |at| self.order.u32(header, at).unwrap_or(0);
        let time = u64::from(word(0)) * SECOND + u64::from(word(4)) * self.tick_ns;
        let (link, data_at) = (self.link, self.header_bytes);
        Record { time, link, wire_len: word(12), data_at, data_len: word(8), joined_after: 0 }
    }

    #[inline(always)]
    pub fn parse(&self, unread: &[u8]) -> Parsed {
        let Some(header) = unread.first_chunk::<16>() else { return Parsed::Incomplete };
        let record @ Record { data_len, wire_len, .. } = self.record(header);
        if data_len > MAX_RECORD_BYTES {
            return match Pcapng::recognise(header) {
                Some(_) => Parsed::NextCapture,
                None => Parsed::Damaged("a frame claims to be longer than 16 MiB"),
            };
        }
        // A magic number is also a valid second, but a file header has 0 where a frame has its length.
        if wire_len == 0 && Self::recognise(header).is_some() {
            return Parsed::NextCapture;
        } else if wire_len == 0 && Self::is_blank(header) {
            return Parsed::Blank(header.len());
        }
        match record.end() {
            bytes if bytes <= unread.len() => Parsed::Frame { record, bytes },
            _ => Parsed::Incomplete,
        }
    }
}
