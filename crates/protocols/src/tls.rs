//! The server name of a TLS ClientHello, read as it passes, over any segments and records.

use std::ops::Range;

use seine_model::{EventData, EventKind};
use serde::{Deserialize, Serialize};

use crate::Probe;
use crate::protocol::{
    Context, Emit, Finding, Outcome, Protocol, Reads, Registration, Segment, Tcp, take,
    without_root,
};
use crate::replaced::Replaced;
use crate::thinning::Kept;
use crate::windows::{for_each_window, has_window};

const HANDSHAKE_RECORD: u8 = 22;
const CLIENT_HELLO: u64 = 1;
const SERVER_NAME_EXTENSION: u64 = 0;
const MAX_NAME_BYTES: u64 = 255;
/// On the wire, where a hello may be cut into many records.
const MAX_HELLO_BYTES: u32 = 1 << 16;
const RECORD_HEADER_BYTES: usize = 5;
/// A hello's type and length.
const HELLO_HEADER_BYTES: usize = 4;
const VERSION_AND_RANDOM_BYTES: u64 = 34;
/// The type and length of its extension, the length of the list, and its own type and length.
pub(crate) const NAME_HEADER_BYTES: usize = 9;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tls {
    record_header: Vec<u8>,
    record_left: u64,
    /// The bytes to pass over before `field`.
    skip: u64,
    field: Field,
    /// What has come of `field`.
    held: Vec<u8>,
    /// What is left of the hello after `field`.
    hello_left: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Field {
    #[default]
    TypeAndLength,
    SessionIdLength,
    CipherSuitesLength,
    CompressionLength,
    ExtensionTypeAndLength,
    NameTypeAndLength,
    Name(u64),
    Done,
    /// The end of a hello that names no server.
    End,
    /// A length was missed or omitted, so names are known by their headers, which are held. If nothing but
    /// searched bytes was left out, and no name has come, `skip` counts down to the hello's end.
    Sought,
}

fn hello_to(name: &[u8]) -> Finding<'_> {
    Finding { data: EventData::TlsHello { name: without_root(name) }, from_client: true }
}

impl Field {
    fn bytes(self) -> u64 {
        match self {
            Self::Done | Self::End | Self::Sought => 0,
            Self::SessionIdLength | Self::CompressionLength => 1,
            Self::CipherSuitesLength => 2,
            Self::NameTypeAndLength => 3,
            Self::TypeAndLength | Self::ExtensionTypeAndLength => 4,
            Self::Name(len) => len,
        }
    }
}

impl Tls {
    fn lost() -> Self {
        Self { field: Field::Sought, record_left: u64::MAX, ..Self::default() }
    }

    fn handshake(&mut self, mut bytes: &[u8], emit: Emit) {
        while !self.is_done() {
            if self.field == Field::Sought {
                return self.seek(bytes, emit);
            }
            take(&mut bytes, &mut self.skip);
            let mut missing = self.field.bytes().saturating_sub(self.held.len() as u64);
            self.held.extend(take(&mut bytes, &mut missing));
            if missing > 0 || self.skip > 0 {
                return;
            }
            self.finish_field(emit);
        }
    }

    /// It goes on after a name, which may be a decoy.
    fn seek(&mut self, bytes: &[u8], emit: Emit) {
        self.held.extend(bytes);
        let mut rest = &self.held[..];
        while let Some((header, after)) = rest.split_first_chunk() {
            let Some(len) = name_bytes(header) else {
                rest = &rest[1..];
                continue;
            };
            let Some((name, after)) = after.split_at_checked(len) else { break };
            emit(hello_to(&name.to_ascii_lowercase()));
            (rest, self.skip) = (after, 0);
        }
        self.held = rest.into();
        self.count_down(bytes.len() as u64, emit);
    }

    fn count_down(&mut self, len: u64, emit: Emit) {
        if (1..=len).contains(&self.skip) {
            emit(hello_to(&[]));
            self.field = Field::Done;
        }
        self.skip = self.skip.saturating_sub(len);
    }

    /// What is left of the hello, if that lies in the record at hand.
    fn rest_in_record(&self) -> Option<u64> {
        let left = match self.field {
            Field::Sought => return Some(self.skip),
            Field::TypeAndLength | Field::Name(_) | Field::NameTypeAndLength => return None,
            field => {
                (self.skip + field.bytes() + self.hello_left).saturating_sub(self.held.len() as u64)
            }
        };
        (left <= self.record_left).then_some(left)
    }

    fn finish_field(&mut self, emit: Emit) {
        let mut held = std::mem::take(&mut self.held);
        let value = held.iter().fold(0, |value, &byte| value << 8 | u64::from(byte));
        // The 2s pass over the length of a list.
        (self.skip, self.field) = match self.field {
            Field::TypeAndLength if value >> 24 == CLIENT_HELLO => {
                self.hello_left = value & 0xff_ffff;
                (VERSION_AND_RANDOM_BYTES, Field::SessionIdLength)
            }
            Field::SessionIdLength => (value, Field::CipherSuitesLength),
            Field::CipherSuitesLength => (value, Field::CompressionLength),
            Field::CompressionLength => (value + 2, Field::ExtensionTypeAndLength),
            Field::ExtensionTypeAndLength if value >> 16 == SERVER_NAME_EXTENSION => {
                (2, Field::NameTypeAndLength)
            }
            Field::ExtensionTypeAndLength => (value & 0xffff, Field::ExtensionTypeAndLength),
            Field::NameTypeAndLength if (1..=MAX_NAME_BYTES).contains(&value) => {
                (0, Field::Name(value))
            }
            Field::NameTypeAndLength => (self.hello_left, Field::End),
            Field::Name(_) | Field::End => {
                held.make_ascii_lowercase();
                emit(hello_to(&held));
                (0, Field::Done)
            }
            _ => (0, Field::Done),
        };
        // Another copy of the bytes before has cut into a thinned segment.
        if self.field == Field::ExtensionTypeAndLength && self.skip > self.hello_left + 2 {
            *self = Self::lost();
        }
        match self.hello_left.checked_sub(self.skip + self.field.bytes()) {
            Some(left) => self.hello_left = left,
            None if self.field == Field::ExtensionTypeAndLength => {
                (self.skip, self.field) = (std::mem::take(&mut self.hello_left), Field::End);
            }
            None => self.field = Field::Done,
        }
    }
}

/// How long the name is that follows, if this is the header of one.
fn name_bytes(header: &[u8; NAME_HEADER_BYTES]) -> Option<usize> {
    let number = |at: usize| usize::from(header[at]) << 8 | usize::from(header[at + 1]);
    let len = number(7);
    let fits =
        [number(0), number(2), header[6].into()] == [0, number(4) + 2, 0] && number(4) >= len + 3;
    (fits && (1..=MAX_NAME_BYTES).contains(&(len as u64))).then_some(len)
}

/// Visits each name that its header shows, with that header.
#[inline]
fn for_each_name(segment: &[u8], mut visit: impl FnMut(Range<usize>)) {
    let may_be_header = |[a, b, _, low, _, list_low, kind, high]: [u8; 8]| {
        (a | b | kind | high == 0) & (low == list_low.wrapping_add(2))
    };
    for_each_window(segment, may_be_header, |start| {
        let len = segment[start..].first_chunk().and_then(name_bytes);
        len.into_iter().for_each(|len| visit(start..start + NAME_HEADER_BYTES + len));
    });
}

/// The first name that is whole in a segment.
pub(crate) fn first_name(segment: &[u8]) -> Option<&[u8]> {
    let mut first = None;
    for_each_name(segment, |it| {
        first = first.or(segment.get(it.start + NAME_HEADER_BYTES..it.end));
    });
    first
}

/// Whether a segment has the small numbers of extensions, or a record of a handshake, whose header may part a name.
/// One in 300 full segments of ciphertext has either.
pub(crate) fn may_be_of_hello(segment: &[u8]) -> bool {
    has_window(segment, |[a, b, c]| {
        (a | b | c & !1 == 0) | (a == HANDSHAKE_RECORD) & (b == 3) & (c <= 4)
    })
}

/// Whether it has the header of such a record, or ends in one.
pub(crate) fn has_handshake_record(segment: &[u8]) -> bool {
    has_window(segment, |[a, b, c]| (a == HANDSHAKE_RECORD) & (b == 3) & (c <= 4))
        || segment.ends_with(&[HANDSHAKE_RECORD, 3])
}

/// Whether a segment starts with the hello of a client, or else of a server.
#[inline(always)]
pub(crate) fn starts_hello(segment: &[u8]) -> Option<bool> {
    let [HANDSHAKE_RECORD, _, _, _, _, kind @ 1..=2, ..] = *segment else { return None };
    Some(u64::from(kind) == CLIENT_HELLO)
}

/// Whether it starts with a client's, or is too short to show that.
#[inline(always)]
pub(crate) fn may_start_hello(segment: &[u8]) -> bool {
    segment.first() == Some(&HANDSHAKE_RECORD)
        && segment.get(5).is_none_or(|&it| u64::from(it) == CLIENT_HELLO)
}

/// Whether the hello that such a segment starts goes on in another.
pub(crate) fn is_unfinished(segment: &[u8]) -> bool {
    let len = segment.get(RECORD_HEADER_BYTES..).and_then(hello_bytes);
    segment.get(1).is_none_or(|&major| major == 3)
        && len.is_none_or(|len| RECORD_HEADER_BYTES + usize::from(len) > segment.len())
}

/// Whether a segment starts as a hello does, has the header of a name, or ends in what may begin one.
pub(crate) fn may_hold_name(segment: &[u8]) -> bool {
    if segment.first() == Some(&HANDSHAKE_RECORD) {
        return true;
    }
    let tail = &segment[segment.len().saturating_sub(NAME_HEADER_BYTES - 1)..];
    let mut has_one = tail.last() == Some(&0) || tail.windows(2).any(|pair| pair == [0, 0]);
    for_each_name(segment, |_| has_one = true);
    has_one
}

/// Where a name's header starts whose name the end of these bytes cuts.
pub(crate) fn start_of_cut_name(bytes: &[u8]) -> Option<usize> {
    let (from, mut first) =
        (bytes.len().saturating_sub(NAME_HEADER_BYTES + MAX_NAME_BYTES as usize), None);
    for_each_name(&bytes[from..], |it| {
        first = first.or((from + it.end > bytes.len()).then_some(from + it.start));
    });
    first
}

/// The length of a client's hello that starts so, with no record around it.
pub(crate) fn hello_bytes(hello: &[u8]) -> Option<u16> {
    let [kind, 0, high, low, ..] = *hello else { return None };
    let len = u16::from_be_bytes([high, low]).checked_add(HELLO_HEADER_BYTES as u16);
    len.filter(|_| u64::from(kind) == CLIENT_HELLO)
}

/// The name to which the lengths of such a hello lead.
pub(crate) fn name_in_hello(hello: &[u8]) -> Option<&[u8]> {
    let end = hello_bytes(hello)?.into();
    let at = walk_to_name(0..end, |at, len| number(hello, at..at + len)).filter(|&at| at < end)?;
    let (header, rest) = hello.get(at..)?.split_first_chunk()?;
    rest.get(..name_bytes(header)?)
}

fn number(bytes: &[u8], place: Range<usize>) -> Option<usize> {
    Some(bytes.get(place)?.iter().fold(0, |value, &byte| value << 8 | usize::from(byte)))
}

/// Follows the lengths of a hello to the header of its name, or else to its end. `field` reads so many bytes.
#[inline]
fn walk_to_name(
    hello: Range<usize>,
    mut field: impl FnMut(usize, usize) -> Option<usize>,
) -> Option<usize> {
    let mut at = hello.start + HELLO_HEADER_BYTES + VERSION_AND_RANDOM_BYTES as usize;
    // The session's id, the cipher suites and the methods of compression.
    for len in [1, 2, 1] {
        at += len + field(at, len)?;
    }
    at += 2;
    while at < hello.end && field(at, 2)? != SERVER_NAME_EXTENSION as usize {
        at += 4 + field(at + 2, 2)?;
    }
    Some(at)
}

/// Keeps the lengths that lead from a hello's start to its name. One that is cut into records is kept whole.
fn keep_of_hello(segment: &[u8], kept: &mut Kept) {
    kept.add(0..3);
    let mut field = |at: usize, len: usize| {
        kept.add(at..at + len);
        number(segment, at..at + len)
    };
    let mut walk = || {
        let record_end = RECORD_HEADER_BYTES + field(3, 2)?;
        let hello_end = RECORD_HEADER_BYTES + HELLO_HEADER_BYTES + field(6, 3)?;
        if record_end < hello_end {
            return Some(0..segment.len());
        }
        let at = walk_to_name(RECORD_HEADER_BYTES..hello_end, &mut field)?;
        let len = field(at + 7, 2).unwrap_or(0).min(MAX_NAME_BYTES as usize);
        Some(at..at + NAME_HEADER_BYTES + len)
    };
    walk().into_iter().for_each(|range| kept.add(range));
}

/// A hello that lies in its first record ends with it.
fn probe(Segment { bytes, from_client, is_start }: Segment) -> Probe {
    match *bytes {
        _ if !from_client || !is_start => Probe::No,
        [HANDSHAKE_RECORD, 3, 0..=4, 0, 1..4, 1, ..] => Probe::Yes(MAX_HELLO_BYTES),
        [HANDSHAKE_RECORD, 3, 0..=4, high, low, 1, 0, hello_high, hello_low, ..] => {
            let record = u16::from_be_bytes([high, low]);
            let is_whole = u16::from_be_bytes([hello_high, hello_low]).saturating_add(4) <= record;
            Probe::Yes(if is_whole { 5 + u32::from(record) } else { MAX_HELLO_BYTES })
        }
        [HANDSHAKE_RECORD] | [HANDSHAKE_RECORD, 3, ..] if bytes.len() < 9 => Probe::More,
        _ => Probe::No,
    }
}

impl Tls {
    pub const REGISTRATION: Registration = Registration {
        name: "tls",
        events: &[EventKind::TlsHello],
        tcp: Some(Tcp {
            probe,
            encrypted_ports: &[443, 465, 636, 853, 990, 992, 993, 995, 5061, 8443],
            from_server: Reads::Nothing,
            keep: keep_of_hello,
            keep_headers: Some(|segment, kept| for_each_name(segment, |name| kept.add(name))),
            ..Tcp::DEFAULT
        }),
        udp: None,
    };
}

impl Protocol for Tls {
    fn data(&mut self, from_client: bool, mut bytes: &[u8], _: Context, emit: Emit) {
        while from_client && !bytes.is_empty() && !self.is_done() {
            if self.record_left > 0 {
                let fragment = take(&mut bytes, &mut self.record_left);
                self.handshake(fragment, emit);
                continue;
            }
            self.record_header.extend(take(&mut bytes, &mut 1));
            match self.record_header[..] {
                [HANDSHAKE_RECORD, 3, _, high, low] => {
                    self.record_left = u16::from_be_bytes([high, low]).into();
                    self.record_header.clear();
                }
                [HANDSHAKE_RECORD, ..] if self.record_header.len() < 5 => {}
                _ => self.field = Field::Done,
            }
        }
    }

    fn could_take_zeros(&self, replaced: Replaced) -> Option<bool> {
        let content = if self.field == Field::Sought { 0 } else { self.skip.min(self.record_left) };
        let is_inside = self.record_left > 0 || !self.record_header.is_empty();
        Some(is_inside && replaced.after(content).differs())
    }

    fn omitted(&mut self, _: bool, len: u32, _: Context, emit: Emit) -> bool {
        let len = u64::from(len);
        if len <= self.skip.min(self.record_left) {
            (self.skip, self.record_left) = (self.skip - len, self.record_left - len);
            self.handshake(&[], emit);
        } else if !self.is_done() {
            let is_sound =
                matches!(self.field, Field::ExtensionTypeAndLength | Field::End | Field::Sought);
            *self = Self {
                skip: self.rest_in_record().filter(|_| is_sound).unwrap_or(0),
                // The header of the next record may part the name.
                record_left: self.record_left.checked_sub(len).unwrap_or(u64::MAX),
                ..Self::lost()
            };
            self.count_down(len, emit);
            return true;
        }
        false
    }

    /// Thinning keeps each name that its header shows, unless a record's header parts it.
    fn has_stake(&self, _: bool) -> bool {
        self.rest_in_record().is_none()
    }

    /// If names are read, an upload is bulk only once it has been searched for them.
    fn unsearched(&mut self, from_client: bool, len: u32, context: Context, _: Emit) -> Outcome {
        self.gap(from_client, len);
        if context.is_client_on_tls_port { Outcome::Suspect } else { Outcome::Read }
    }

    fn gap(&mut self, from_client: bool, _len: u32) {
        if from_client && !self.is_done() {
            *self = Self::lost();
        }
    }

    fn is_done(&self) -> bool {
        self.field == Field::Done
    }

    fn heap_bytes(&self) -> usize {
        self.record_header.len() + self.held.len()
    }
}
