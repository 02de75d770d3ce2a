//! What the records of flows need of a packet, and detection does not. Gauges travel beside their packets,
//! and only while records are wanted, so they cannot change what flows read.
//!
//! ```text
//! gauge = word:u32 [kind length bytes, if it has a note]
//! ```

use crate::{Packet, proto};

const HOP_AT: u32 = 16;
const HASH_AT: u32 = 19;
const HAS_NOTE: u32 = 1 << 31;
/// In the place of a length: the packet has come before, cut short.
const AGAIN: u16 = 1;

/// The default is that of a packet which was not gauged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gauge {
    /// From the low end: its IP length, three bits of its TTL, a hash and [`HAS_NOTE`].
    word: u32,
    note_at: u32,
}

/// What only some packets show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Note<'a> {
    DnsName(&'a [u8]),
    /// The addresses in a response.
    DnsAnswer(&'a [u8]),
    TlsName(&'a [u8]),
    HttpName(&'a [u8]),
    /// The excerpt of an Initial that may hold a part of its name. A whole one is a `TlsName`.
    QuicPart(&'a [u8]),
    /// What a first fragment says of its datagram.
    Head {
        proto: u8,
        flags: u8,
        ports: [u16; 2],
    },
    /// An IP length that a word cannot hold.
    Length(u32),
    /// The start of a hello or a request that goes on, and has shown no name yet.
    Unfinished(Opening),
    /// What looks like a name in a later segment of one. Only the flow can tell that from a body's text.
    LateName(Opening, &'a [u8]),
    /// Some others in a row, as [`Note::join`] writes them.
    Several(&'a [u8]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opening {
    Hello,
    Request,
}

/// Those of a burst's first arrivals. The others have none.
#[derive(Default)]
pub struct Gauges {
    each: Vec<Gauge>,
    notes: Vec<u8>,
}

impl Gauge {
    pub const LEAST_BYTES: usize = 4;

    /// All of a packet's, unless that has a note or its length needs one.
    #[inline(always)]
    pub fn word_of(packet: &Packet) -> u32 {
        let len = if packet.seen_bytes.is_some() { AGAIN } else { packet.ip_len as u16 };
        u32::from(len) | u32::from(packet.ttl & 7) << HOP_AT | hash(packet) << HASH_AT
    }

    /// Writes a packet's.
    #[inline(always)]
    pub fn put(packet: &Packet, note: Option<Note>, out: &mut Vec<u8>) {
        let word = Self::word_of(packet);
        let is_long = packet.ip_len > u16::MAX.into() && packet.seen_bytes.is_none();
        match if is_long { Some(Note::Length(packet.ip_len)) } else { note } {
            None => out.extend_from_slice(&word.to_le_bytes()),
            Some(note) => note.put(word | if is_long { u16::MAX.into() } else { 0 }, out),
        }
    }

    /// Takes the bytes of one from the front. Where they are cut short it takes all, and gives none.
    #[inline(always)]
    pub fn take<'a>(unread: &mut &'a [u8]) -> &'a [u8] {
        let len = match **unread {
            [_, _, _, 0x80..=0xff, _, len, ..] => 6 + usize::from(len),
            [_, _, _, 0x80..=0xff, ..] => usize::MAX,
            _ => Self::LEAST_BYTES,
        };
        let (own, rest) = unread.split_at_checked(len).unwrap_or_default();
        *unread = rest;
        own
    }

    /// The bytes of the note that follows this word, if it has one. Gives `None` where that is cut short.
    #[inline(always)]
    pub fn note_after(word: u32, bytes: &[u8]) -> Option<&[u8]> {
        match word & HAS_NOTE {
            0 => Some(&[]),
            _ => bytes.get(..2 + usize::from(*bytes.get(1)?)),
        }
    }

    /// A word's other 20 bits, of which the low 16 are the length, and its hash.
    #[inline(always)]
    pub fn split(word: u32) -> (u32, u32) {
        (word & ((1 << HASH_AT) - 1) | word >> 31 << HASH_AT, (word & !HAS_NOTE) >> HASH_AT)
    }

    #[inline(always)]
    pub fn join(others: u32, hash: u32) -> u32 {
        others & ((1 << HASH_AT) - 1) | hash << HASH_AT | others >> HASH_AT << 31
    }

    /// Unless its note has it.
    #[inline(always)]
    pub fn ip_len(self) -> u16 {
        self.word as u16
    }

    /// Whether its packet has been counted already.
    #[inline(always)]
    pub fn is_again(self) -> bool {
        self.ip_len() == AGAIN
    }

    #[inline(always)]
    pub fn has_note(self) -> bool {
        self.word & HAS_NOTE != 0
    }

    /// Where on its path it was seen.
    #[inline(always)]
    pub fn hop(self) -> u8 {
        (self.word >> HOP_AT & 7) as u8
    }

    /// What is the same all along its path, however much a tap captures.
    #[inline(always)]
    pub fn content(self) -> u32 {
        self.word & !(HAS_NOTE | 7 << HOP_AT)
    }
}

/// Twelve bits. Where there is an ID, nothing else counts that a firewall may rewrite.
#[inline(always)]
fn hash(packet: &Packet) -> u32 {
    let mut said = u32::from(packet.birthmark.ip_id);
    if said == 0 {
        said = u32::from(packet.fingerprint.content() >> 4) ^ packet.seq;
    }
    if said == 0 && packet.proto != proto::TCP {
        // ESP numbers its packets there.
        let start = packet.payload.first_chunk().map_or(0, |&it| u64::from_be_bytes(it));
        said = start as u32 ^ (start >> 32) as u32 ^ u32::from(packet.icmp_sum);
    }
    if let Some(fragment) = packet.fragment {
        said = fragment.id ^ u32::from(fragment.offset_bytes) << 5;
    }
    (said ^ said >> 12 ^ said >> 24 ^ u32::from(packet.flags) << 4) & 0xfff
}

impl<'a> Note<'a> {
    #[inline(never)]
    fn put(self, word: u32, out: &mut Vec<u8>) {
        out.extend_from_slice(&(word | HAS_NOTE).to_le_bytes());
        self.write(out);
    }

    /// Adds it to the bytes of [`Self::Several`], if those have room.
    pub fn join(self, several: &mut Vec<u8>) {
        let before = several.len();
        self.write(several);
        if several.len() > u8::MAX.into() {
            several.truncate(before);
        }
    }

    fn write(self, out: &mut Vec<u8>) {
        let mut put = |kind: u8, bytes: &[u8]| {
            let bytes = &bytes[..bytes.len().min(u8::MAX.into())];
            out.extend_from_slice(&[kind, bytes.len() as u8]);
            out.extend_from_slice(bytes);
        };
        match self {
            Self::DnsName(name) => put(1, name),
            Self::TlsName(name) => put(2, name),
            Self::HttpName(name) => put(3, name),
            Self::QuicPart(excerpt) => put(6, excerpt),
            Self::DnsAnswer(answer) => put(7, answer),
            Self::Head { proto, flags, ports: [from, to] } => {
                put(4, [[proto, flags], from.to_le_bytes(), to.to_le_bytes()].as_flattened())
            }
            Self::Length(len) => put(5, &len.to_le_bytes()),
            Self::Unfinished(opening) => put(8 + opening as u8, &[]),
            Self::LateName(opening, name) => put(10 + opening as u8, name),
            Self::Several(notes) => put(12, notes),
        }
    }

    fn read(bytes: &'a [u8]) -> Option<Self> {
        let opening = |kind: u8| [Opening::Hello, Opening::Request][usize::from(kind % 2)];
        Some(match *bytes {
            [1, _, ref name @ ..] => Self::DnsName(name),
            [2, _, ref name @ ..] => Self::TlsName(name),
            [3, _, ref name @ ..] => Self::HttpName(name),
            [4, _, proto, flags, a, b, c, d] => {
                Self::Head { proto, flags, ports: [[a, b], [c, d]].map(u16::from_le_bytes) }
            }
            [5, _, a, b, c, d] => Self::Length(u32::from_le_bytes([a, b, c, d])),
            [6, _, ref excerpt @ ..] => Self::QuicPart(excerpt),
            [7, _, ref answer @ ..] => Self::DnsAnswer(answer),
            [kind @ (8 | 9), _] => Self::Unfinished(opening(kind)),
            [kind @ (10 | 11), _, ref name @ ..] => Self::LateName(opening(kind), name),
            [12, _, ref notes @ ..] => Self::Several(notes),
            _ => return None,
        })
    }

    /// The notes that it joins, or else itself.
    pub fn parts(self) -> impl Iterator<Item = Self> {
        let (own, mut rest) = match self {
            Self::Several(notes) => (None, notes),
            _ => (Some(self), &[][..]),
        };
        let next = move || Self::read(rest.split_off(..2 + usize::from(*rest.get(1)?))?);
        own.into_iter().chain(std::iter::from_fn(next))
    }
}

impl Gauges {
    /// Takes so many from the front, for the arrivals from this one on.
    #[inline]
    pub fn read(&mut self, first: usize, count: usize, unread: &mut &[u8]) {
        self.read_by(first, count, || {
            let (word, note) = Gauge::take(unread).split_first_chunk()?;
            Some((u32::from_le_bytes(*word), note))
        });
    }

    /// The same from their words and notes.
    #[inline(always)]
    pub fn read_by<'a>(
        &mut self,
        first: usize,
        count: usize,
        mut next: impl FnMut() -> Option<(u32, &'a [u8])>,
    ) {
        self.each.resize(first, Gauge::default());
        self.each.resize(first + count, Gauge::default());
        for gauge in &mut self.each[first..] {
            let Some((word, note)) = next() else { return };
            *gauge = Gauge { word, note_at: self.notes.len() as u32 };
            if !note.is_empty() {
                self.notes.extend_from_slice(note);
            }
        }
    }

    /// Takes those of another burst's arrivals, for the arrivals from this one on.
    #[inline]
    pub fn extend(&mut self, first: usize, other: &Self, arrivals: std::ops::Range<usize>) {
        if other.each.is_empty() {
            return;
        }
        self.each.resize(first, Gauge::default());
        for gauge in arrivals.map(|at| other.of(at)) {
            self.each.push(Gauge { note_at: self.notes.len() as u32, ..gauge });
            self.notes.extend_from_slice(other.bytes_of_note(gauge));
        }
    }

    /// Whether each of so many arrivals has one.
    pub fn are_whole(&self, arrivals: usize) -> bool {
        self.each.len() == arrivals && self.each.iter().fold(true, |all, it| all & (it.word != 0))
    }

    #[inline(always)]
    pub fn of(&self, arrival: usize) -> Gauge {
        self.each.get(arrival).copied().unwrap_or_default()
    }

    fn bytes_of_note(&self, gauge: Gauge) -> &[u8] {
        match &self.notes[gauge.note_at as usize..] {
            rest @ [_, len, ..] if gauge.has_note() => &rest[..2 + usize::from(*len)],
            _ => &[],
        }
    }

    pub fn note(&self, gauge: Gauge) -> Option<Note<'_>> {
        Note::read(self.bytes_of_note(gauge))
    }

    #[inline]
    pub fn clear(&mut self) {
        self.each.clear();
        self.notes.clear();
    }
}
