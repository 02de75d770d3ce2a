use std::hint::select_unpredictable;

use bytes::Bytes;
use seine_model::{Addr, Fragment, Packet, Stamp, Time};

use crate::body::{self, Payload};
use crate::format::{self, CLASSES, Ends, Fields, SliceError, extra, kind};

/// A place in one slice. It can stop at any frame and go on later.
#[derive(Clone, Debug)]
pub struct Cursor {
    slice: Bytes,
    /// Just past the stamp in `head`.
    at: usize,
    clock: Clock,
    /// Where the last packet's tuple is.
    tuple_at: usize,
    /// Whether there is a frame at `clock`.
    head: Result<bool, SliceError>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Clock {
    time: Time,
    tick_ns: u64,
    tie: u32,
}

/// One frame. It borrows nothing, so a reader can decode ahead of what it applies.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record {
    /// Its payload is empty until [`Cursor::payload`] is asked for it. Its source is 0.
    pub packet: Packet<'static>,
    /// If not, only `packet.stamp` has a meaning.
    pub has_packet: bool,
    /// Set if the packet is no more than a tuple and common flags.
    pub plain: Option<Plain>,
    payload: Payload,
    ends: Ends,
}

/// Tells the plain packets of one slice apart without decoding them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plain {
    /// Packets with the same id differ only in stamp and direction. It is less than 2^40.
    pub id: u64,
    pub reversed: bool,
}

impl Plain {
    #[inline(always)]
    fn of(kind: u8, tuple_at: usize) -> Option<Self> {
        let id = u64::from(tuple_at as u32) << 8 | u64::from(kind & (kind::CLASS | kind::WIDE));
        let is_plain = (kind & kind::BODY == 0) & (kind & kind::CLASS < kind::SPELLED_OUT);
        is_plain.then_some(Self { id, reversed: kind & kind::REVERSED != 0 })
    }
}

impl Record {
    /// What this frame, or a repeat of it, adds to a checksum.
    #[inline]
    pub fn checksum(&self, stamp: Stamp) -> u64 {
        self.ends.checksum(stamp)
    }

    /// Makes this the record of another frame with the same [`Plain::id`].
    #[inline(always)]
    pub fn repeat(&mut self, stamp: Stamp, reversed: bool) {
        let turned = (self.plain.as_mut())
            .is_some_and(|plain| std::mem::replace(&mut plain.reversed, reversed) != reversed);
        let Packet { src, dst, src_port, dst_port, .. } = &mut self.packet;
        let addresses = select_unpredictable(turned, src.0 ^ dst.0, 0);
        let ports = select_unpredictable(turned, *src_port ^ *dst_port, 0);
        (src.0, dst.0) = (src.0 ^ addresses, dst.0 ^ addresses);
        (*src_port, *dst_port) = (*src_port ^ ports, *dst_port ^ ports);
        self.packet.stamp = stamp;
    }

    #[inline]
    pub fn has_payload(&self) -> bool {
        !self.payload.is_empty()
    }
}

impl Cursor {
    /// A fault in the slice shows when reading gets to it.
    pub fn new(slice: Bytes) -> Self {
        let mut clock = Clock::default();
        let mut fields = Fields { data: &slice, at: 0 };
        let head = match fields.byte() {
            None => Ok(false),
            Some(format::VERSION) => clock.advance(&mut fields).ok_or(SliceError::Malformed),
            Some(version) => Err(SliceError::Version(version)),
        };
        Self { at: fields.at, slice, clock, tuple_at: 0, head }
    }

    /// Whether every frame has been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.head == Ok(false)
    }

    /// The next frame's stamp, with source 0.
    #[inline]
    pub fn peek(&self) -> Result<Option<Stamp>, SliceError> {
        Ok(self.head?.then_some(self.clock.stamp()))
    }

    /// Reads the frame that [`peek`](Self::peek) shows into `record`.
    #[inline(always)]
    pub fn read(&mut self, record: &mut Record) -> Result<(), SliceError> {
        self.head?;
        let mut fields = Fields { data: &self.slice, at: self.at };
        let packet = Packet { stamp: self.clock.stamp(), ..Packet::default() };
        *record = Record { packet, ..Record::default() };
        self.head = read_record(&mut fields, &mut self.tuple_at, record)
            .and_then(|()| self.clock.advance(&mut fields))
            .ok_or(SliceError::Malformed);
        self.at = fields.at;
        self.head.map(drop)
    }

    /// Reads on while frames are plain packets of tuples that the slice has had, and `take` takes
    /// them. Most frames are, since a few flows carry most of a shard's traffic.
    #[inline(always)]
    pub fn read_repeats(
        &mut self,
        mut take: impl FnMut(Stamp, Plain) -> bool,
    ) -> Result<(), SliceError> {
        let mut fields = Fields { data: &self.slice, at: self.at };
        let (mut clock, mut tuple_at, mut more) = (self.clock, self.tuple_at, self.head?);
        while more {
            let word = fields.peek();
            let (kind, distance) = (word as u8, (word >> 8) as u16);
            let same = kind & kind::SAME != 0;
            let earlier = (fields.at + 1).wrapping_sub(distance.into());
            let earlier = select_unpredictable(same, tuple_at, earlier);
            let plain = Plain::of(kind, earlier).filter(|_| kind & kind::REPEATED != 0);
            if !plain.is_some_and(|plain| take(clock.stamp(), plain)) {
                break;
            }
            (tuple_at, fields.at) = (earlier, fields.at + select_unpredictable(same, 1, 3));
            let next = select_unpredictable(same, word >> 8, word >> 24) as u32;
            let Some(has_frame) = clock.advance_by(next, &mut fields) else {
                self.head = Err(SliceError::Malformed);
                return Err(SliceError::Malformed);
            };
            more = has_frame;
        }
        (self.at, self.clock, self.tuple_at, self.head) = (fields.at, clock, tuple_at, Ok(more));
        Ok(())
    }

    /// The payload of a record that this cursor read.
    #[inline]
    pub fn payload<'a>(&'a self, record: &Record, scratch: &'a mut Vec<u8>) -> &'a [u8] {
        record.payload.bytes(&self.slice, scratch)
    }
}

impl Clock {
    #[inline(always)]
    fn stamp(&self) -> Stamp {
        Stamp { time: self.time, source: 0, tie: self.tie }
    }

    /// Moves to the next record's stamp, and says whether there is one.
    #[inline(always)]
    fn advance(&mut self, fields: &mut Fields) -> Option<bool> {
        self.advance_by(fields.peek() as u32, fields)
    }

    /// The same, given the next four bytes.
    #[inline(always)]
    fn advance_by(&mut self, word: u32, fields: &mut Fields) -> Option<bool> {
        let extra_bytes = word & 3;
        let end = fields.at + 2 + extra_bytes as usize;
        if extra_bytes == u32::from(format::FULL_STAMP) {
            fields.byte()?;
            let time = u64::from_le_bytes(fields.array()?);
            (time >= self.time).then_some(())?;
            (self.time, self.tie) = (time, fields.varint()?);
            self.tick_ns = format::tick_ns(time);
            return Some(true);
        } else if end > fields.data.len() {
            return (fields.at == fields.data.len()).then_some(false);
        }
        fields.at = end;
        let word = word & [0xffff, 0xff_ffff, u32::MAX, 0][extra_bytes as usize];
        self.time = self.time.checked_add(u64::from(word >> 4) * self.tick_ns)?;
        self.tie = match word >> 2 & 3 {
            format::LONG_TIE => fields.varint()?,
            tie => tie,
        };
        // A slice starts with a full stamp.
        (self.tick_ns != 0).then_some(true)
    }
}

#[inline(always)]
fn read_record(fields: &mut Fields, tuple_at: &mut usize, record: &mut Record) -> Option<()> {
    let kind = fields.byte()?;
    if kind == kind::NO_PACKET {
        return Some(());
    }
    record.has_packet = true;
    let packet = &mut record.packet;
    read_tuple(fields, tuple_at, kind, packet)?;
    record.ends = Ends::of(Some(packet));
    record.plain = Plain::of(kind, *tuple_at);
    let class = kind & kind::CLASS;
    (packet.proto, packet.flags) = match CLASSES.get(usize::from(class)) {
        Some(&common) => common,
        None => fields.array()?.into(),
    };
    if class == kind::WITH_EXTRAS {
        read_extras(fields, packet)?;
    }
    if kind & kind::BODY != 0 {
        record.payload = body::read(fields, packet)?;
    }
    Some(())
}

#[inline(always)]
fn read_tuple(fields: &mut Fields, at: &mut usize, kind: u8, packet: &mut Packet) -> Option<()> {
    let [wide, repeated, same] =
        [kind::WIDE, kind::REPEATED, kind::SAME].map(|bit| kind & bit != 0);
    let tuple_bytes = if wide { format::WIDE_TUPLE_BYTES } else { format::NARROW_TUPLE_BYTES };
    let distance = select_unpredictable(repeated, usize::from(fields.peek() as u16), 0);
    *at = select_unpredictable(same, *at, fields.at.wrapping_sub(distance));
    let tuple = fields.data.get(*at..)?;
    fields.bytes(select_unpredictable(repeated, 2 * usize::from(!same), tuple_bytes))?;

    // Indexing by direction avoids a branch that would be mispredicted half the time.
    let sender = usize::from(kind & kind::REVERSED != 0);
    let ports: &[u8; 4];
    if wide {
        let tuple: &[u8; format::WIDE_TUPLE_BYTES] = tuple.first_chunk()?;
        let end = |side: usize| Addr(u128::from_le_bytes(tuple.as_chunks().0[side]));
        (packet.src, packet.dst, ports) = (end(sender), end(1 - sender), tuple.last_chunk()?);
    } else {
        let tuple: &[u8; format::NARROW_TUPLE_BYTES] = tuple.first_chunk()?;
        let end = |side: usize| Addr::v4(u32::from_le_bytes(tuple.as_chunks().0[side]));
        (packet.src, packet.dst, ports) = (end(sender), end(1 - sender), tuple.last_chunk()?);
    }
    let port = |side: usize| u16::from_le_bytes(ports.as_chunks().0[side]);
    (packet.src_port, packet.dst_port) = (port(sender), port(1 - sender));
    Some(())
}

fn read_extras(fields: &mut Fields, packet: &mut Packet) -> Option<()> {
    let extras = fields.byte()?;
    packet.ssh = extras & extra::SSH != 0;
    if extras & extra::ZONE != 0 {
        packet.zone = fields.varint()?;
    }
    if extras & extra::FRAGMENT != 0 {
        packet.fragment = Some(Fragment {
            id: u32::from_le_bytes(fields.array()?),
            offset_bytes: u16::from_le_bytes(fields.array()?),
            more: extras & extra::MORE_FRAGMENTS != 0,
        });
    }
    if extras & extra::LENGTH != 0 {
        packet.len = fields.varint()?;
    }
    Some(())
}
