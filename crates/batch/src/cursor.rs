use std::hint::select_unpredictable;

use bytes::Bytes;
use seine_model::{Addr, Body, Fragment, Packet, Stamp, Time, Wrapper};

use crate::body::{self, StoredPayload};
use crate::format::{self, CLASSES, CLASSES_V1, Class, Ends, Fields, SliceError, Sum, extra, kind};
use crate::gauges::GaugeCursor;

const PREFETCH_LINES: usize = 16;

/// Reads one slice. It can stop at any frame and go on later.
#[derive(Clone, Debug)]
pub struct Cursor {
    pub(crate) slice: Bytes,
    pub(crate) version: u8,
    pub(crate) place: Place,
    pub(crate) gauges: Option<Box<GaugeCursor>>,
}

/// How far a cursor has read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place {
    /// Just past the stamp in `head`.
    pub at: usize,
    pub clock: Clock,
    /// Where the last packet's tuple is.
    pub tuple_at: usize,
    /// Whether there is a frame at `clock`.
    pub head: Result<bool, SliceError>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Clock {
    pub time: Time,
    pub tick_ns: u64,
    pub tie: u32,
}

/// One frame. It borrows nothing, so a reader can decode ahead of what it applies.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record {
    /// Its payload is filler, and no longer than what [`Cursor::payload`] gives. Its source is 0.
    pub packet: Packet<'static>,
    /// If not, only `packet.stamp` has a meaning.
    pub has_packet: bool,
    pub(crate) payload: StoredPayload,
    pub(crate) ends: Ends,
}

impl Record {
    /// What this frame adds to a sum.
    #[inline]
    pub fn sum(&self) -> Sum {
        Sum::of(self.ends, self.packet.stamp)
    }
}

impl Cursor {
    /// A fault in the slice shows when reading gets to it.
    pub fn new(mut slice: Bytes) -> Self {
        let gauges = GaugeCursor::split_off(&mut slice);
        Self::gauged(slice, gauges)
    }

    fn gauged(slice: Bytes, gauges: Option<Box<GaugeCursor>>) -> Self {
        let mut clock = Clock::default();
        let mut fields = Fields { data: &slice, at: 0 };
        let head = match fields.byte() {
            None => Ok(false),
            Some(1..=format::VERSION) => clock.advance(&mut fields).ok_or(SliceError::Malformed),
            Some(version) => Err(SliceError::Version(version)),
        };
        let version = slice.first().copied().unwrap_or(format::VERSION);
        Self { place: Place { at: fields.at, clock, tuple_at: 0, head }, version, slice, gauges }
    }

    /// Goes back to the first frame.
    pub fn rewind(&mut self) {
        self.gauges.iter_mut().for_each(|gauges| gauges.rewind());
        *self = Self::gauged(std::mem::take(&mut self.slice), self.gauges.take());
    }

    /// Starts loading the next frames.
    #[inline]
    pub fn prefetch(&self) {
        let ahead = self.slice.get(self.place.at..).unwrap_or_default();
        ahead.iter().step_by(64).take(PREFETCH_LINES).for_each(|byte| seine_model::prefetch(byte));
    }

    /// Whether every frame has been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.place.head == Ok(false)
    }

    /// The next frame's stamp, with source 0.
    #[inline]
    pub fn peek(&self) -> Result<Option<Stamp>, SliceError> {
        Ok(self.place.head?.then_some(self.place.clock.stamp()))
    }

    /// Reads the frame that [`peek`](Self::peek) shows into `record`.
    #[inline(always)]
    pub fn read(&mut self, record: &mut Record) -> Result<(), SliceError> {
        let Place { at, clock, tuple_at, head } = &mut self.place;
        (*head)?;
        let mut fields = Fields { data: &self.slice, at: *at };
        let packet = Packet { stamp: clock.stamp(), ..Packet::default() };
        *record = Record { packet, ..Record::default() };
        *head = read_record(&mut fields, self.version, tuple_at, record)
            .and_then(|()| clock.advance(&mut fields))
            .ok_or(SliceError::Malformed);
        *at = fields.at;
        if let Some(gauges) = self.gauges.as_mut().filter(|_| record.has_packet) {
            gauges.skip_one();
        }
        head.map(drop)
    }

    /// The same as `read`, and gives the record's kind and its bytes between the tuple and any fingerprint.
    pub(crate) fn read_with_tail(
        &mut self,
        record: &mut Record,
    ) -> Result<(u8, &[u8]), SliceError> {
        let Place { at, tuple_at, .. } = self.place;
        if let Some(&version) = self.slice.first().filter(|version| **version < 2) {
            return Err(SliceError::Version(version));
        }
        self.read(record)?;
        let [mut head, mut whole] = [(); 2].map(|()| Fields { data: &self.slice, at });
        let kind = head.byte().ok_or(SliceError::Malformed)?;
        if record.has_packet {
            read_tuple(&mut head, &mut { tuple_at }, kind, &mut Packet::default());
        }
        read_record(&mut whole, self.version, &mut { tuple_at }, &mut Record::default());
        let end = whole.at - 2 * usize::from(format::has_fingerprint(self.version, &record.packet));
        Ok((kind, &self.slice[head.at..end]))
    }

    pub fn unread_bytes(&self) -> usize {
        self.slice.len().saturating_sub(self.place.at)
    }

    /// The payload of a record that this cursor read.
    #[inline]
    pub fn payload<'a>(&'a self, record: &Record, scratch: &'a mut Vec<u8>) -> &'a [u8] {
        record.payload.bytes(&self.slice, false, scratch)
    }
}

impl Clock {
    #[inline(always)]
    fn stamp(&self) -> Stamp {
        Stamp { time: self.time, source: 0, tie: self.tie }
    }

    /// Moves to the next record's stamp, and says whether there is one.
    #[inline(always)]
    pub fn advance(&mut self, fields: &mut Fields) -> Option<bool> {
        let word = fields.peek();
        if fields.at == fields.data.len() {
            return Some(false);
        } else if let Some((next, width)) = self.after_common_stamp(word) {
            *self = next;
            fields.bytes(width)?;
        } else if let laps @ 1.. = word >> 2 & 3
            && word & 3 == 3
        {
            fields.bytes(3)?;
            let ticks = laps << format::LAP_BITS | (word & 0xff_ffff) >> 4;
            (self.time, self.tie) = (self.time.checked_add(ticks * self.tick_ns)?, 0);
        } else if word as u8 & 3 == format::FULL_STAMP {
            fields.byte()?;
            let time = u64::from_le_bytes(fields.array()?);
            (time >= self.time).then_some(())?;
            *self = Self { time, tick_ns: format::tick_ns(time), tie: fields.varint()? };
        } else {
            let (time, width) = self.after_ticks(word)?;
            fields.bytes(width)?;
            (self.time, self.tie) = (time, fields.varint()?);
        }
        // A slice starts with a full stamp.
        (self.tick_ns != 0).then_some(true)
    }

    /// The clock after the stamp that `word` starts with, and the stamp's width, if that is a short
    /// stamp whose tie takes a byte at most.
    #[inline(always)]
    fn after_common_stamp(self, word: u64) -> Option<(Self, usize)> {
        let (time, width) = self.after_ticks(word)?;
        let (short, long) = (word as u32 >> 2 & 3, u32::from((word >> (8 * width)) as u8));
        let is_long = short == format::LONG_TIE;
        let tie = select_unpredictable(is_long, long, short);
        (tie < 0x80).then_some((Self { time, tie, ..self }, width + usize::from(is_long)))
    }

    /// The time after a short stamp, and its width without a long tie.
    #[inline(always)]
    fn after_ticks(self, word: u64) -> Option<(Time, usize)> {
        static MASKS: [u32; 3] = [0xffff, 0xff_ffff, u32::MAX];
        let extra_bytes = word as usize & 3;
        let ticks = (word as u32 & MASKS.get(extra_bytes)?) >> 4;
        Some((self.time.checked_add(u64::from(ticks) * self.tick_ns)?, 2 + extra_bytes))
    }
}

#[inline(always)]
fn read_record(
    fields: &mut Fields,
    version: u8,
    tuple_at: &mut usize,
    record: &mut Record,
) -> Option<()> {
    let kind = fields.byte()?;
    if kind == kind::NO_PACKET {
        return Some(());
    }
    record.has_packet = true;
    let packet = &mut record.packet;
    read_tuple(fields, tuple_at, kind, packet)?;
    record.ends = Ends::of(Some(packet));
    let (class, has_body) = (kind & kind::CLASS, kind & kind::BODY != 0);
    packet.is_header_only = !has_body;
    match if version == 1 { &CLASSES_V1 } else { &CLASSES }.get(usize::from(class)) {
        Some(&Class { proto, flags, has_data }) => {
            (packet.proto, packet.flags, packet.len) = (proto, flags, has_data.into())
        }
        None => [packet.proto, packet.flags] = fields.array()?,
    }
    if class == kind::WITH_EXTRAS {
        read_extras(fields, packet)?;
    }
    if has_body {
        let (mut body, shape) =
            (Body::default(), (packet.proto, packet.flags, packet.fragment.is_some()));
        record.payload = body::read(fields, version, shape, &mut body)?;
        let Body { seq, len, ttl, tcp_header, birthmark, route, payload, is_thinned } = body;
        *packet =
            Packet { seq, len, ttl, tcp_header, birthmark, route, payload, is_thinned, ..*packet };
    }
    if format::has_fingerprint(version, packet) {
        packet.fingerprint.0 = u16::from_le_bytes(fields.array()?);
    }
    Some(())
}

/// Passes over a tuple or its distance, and moves `at` to where the tuple is.
#[inline(always)]
fn find_tuple(fields: &mut Fields, at: &mut usize, kind: u8) -> Option<()> {
    let [repeated, same, wide] =
        [kind::REPEATED, kind::SAME, kind::WIDE].map(|bit| kind & bit != 0);
    let tuple_bytes =
        select_unpredictable(wide, format::WIDE_TUPLE_BYTES, format::NARROW_TUPLE_BYTES);
    let distance = select_unpredictable(repeated, usize::from(fields.peek() as u16), 0);
    *at = select_unpredictable(same, *at, fields.at.wrapping_sub(distance));
    fields.bytes(select_unpredictable(repeated, 2 * usize::from(!same), tuple_bytes)).map(drop)
}

#[inline(always)]
fn read_tuple(fields: &mut Fields, at: &mut usize, kind: u8, packet: &mut Packet) -> Option<()> {
    find_tuple(fields, at, kind)?;
    let tuple = fields.data.get(*at..)?;
    // Indexing by direction avoids a branch that would be mispredicted half the time.
    let sender = usize::from(kind & kind::REVERSED != 0);
    let ports: &[u8; 4];
    if kind & kind::WIDE != 0 {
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
    packet.len = (extras & extra::DATA != 0).into();
    if extras & extra::LENGTH != 0 {
        packet.len = fields.varint()?;
    }
    if extras & extra::SEEN != 0 {
        packet.seen_bytes = Some(u16::from_le_bytes(fields.array()?));
    }
    if extras & extra::WRAPPER != 0 {
        let [proto, low, high, is_wide] = fields.array()?;
        let mut end = || match is_wide {
            0 => fields.array().map(u32::from_le_bytes).map(Addr::v4),
            _ => fields.array().map(u128::from_le_bytes).map(Addr),
        };
        let port = u16::from_le_bytes([low, high]);
        packet.wrapper = Wrapper { sender: end()?, receiver: end()?, port, proto };
        packet.wrapper.is_some().then_some(())?;
    }
    Some(())
}
