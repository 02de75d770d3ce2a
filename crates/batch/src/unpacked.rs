//! Reads slices into a [`Burst`].

use bytes::Bytes;
use seine_model::{
    Arrival, Bodies, Body, Burst, Narrow, Numbers, Packet, Series, Time, Wide, prefetch,
};

use crate::body::{self, Bare, StoredPayload};
use crate::cursor::{Cursor, Record};
use crate::format::{
    Ends, Fields, NARROW_TUPLE_BYTES, SliceError, Sum, VERSION, WIDE_TUPLE_BYTES, kind,
};
use crate::series::{Id, Latest};
use crate::walk::{BodyReader, Form, MOST_RECORDS, Walked, walk};

/// It gives up its buffers after a burst with more packets than this.
const KEPT_ARRIVALS: usize = 1 << 16;
/// Between the places of two slices, so that no distance leads from one into another.
const GAP: u64 = 1 << 17;

/// The packets that some cursors have been read for.
pub struct Unpacked {
    pub burst: Burst,
    pub bodies: StoredBodies,
    latest: Box<Latest>,
    /// The bytes of all slices so far.
    base: u64,
    /// Of the series that are being read. The first `count` are in use.
    ids: Vec<Id>,
    count: usize,
    /// The wide ones among them.
    wides: Vec<u32>,
    checks: Vec<Ends>,
    /// The rare packets that get series of their own, each with its arrival.
    odd: Vec<(usize, Record)>,
}

#[derive(Default)]
pub struct StoredBodies {
    /// Each with its slice.
    bodies: Vec<(Body<'static>, StoredPayload, u32)>,
    slices: Vec<Bytes>,
    /// Their numbers have [`Self::BARE`].
    bare: Vec<Bare>,
    /// For rules that read no `Host`, though the frames may have been shipped for some that do.
    pub hides_hosts: bool,
}

impl Bodies for StoredBodies {
    fn body(&self, arrival: &Arrival) -> Body<'_> {
        match self.bodies.get(arrival.detail as usize) {
            Some((body, ..)) => *body,
            None => self.bare(arrival).body(arrival.marks as u8),
        }
    }

    fn numbers(&self, arrival: &Arrival) -> Option<Numbers> {
        match self.bodies.get(arrival.detail as usize) {
            Some((body, ..)) => Numbers::of(arrival, body),
            None => Some(self.bare(arrival).numbers(arrival.marks as u8)),
        }
    }

    fn abridged<'a>(
        &'a self,
        arrival: &Arrival,
        longest: usize,
        scratch: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let (_, payload, slice) =
            self.bodies.get(arrival.detail as usize).filter(|it| it.0.is_thinned)?;
        Some(payload.assembled(&self.slices[*slice as usize], (longest, self.hides_hosts), scratch))
    }

    fn complete<'a>(
        &'a self,
        arrival: &Arrival,
        sketch: &mut Packet<'a>,
        scratch: &'a mut Vec<u8>,
    ) {
        if let Some((_, payload, slice)) = self.bodies.get(arrival.detail as usize) {
            sketch.payload =
                payload.bytes(&self.slices[*slice as usize], self.hides_hosts, scratch);
        }
    }
}

impl StoredBodies {
    const BARE: u32 = 1 << 31;

    #[inline(always)]
    fn bare(&self, arrival: &Arrival) -> &Bare {
        &self.bare[(arrival.detail ^ Self::BARE) as usize]
    }

    #[inline(never)]
    fn read_whole(
        &mut self,
        mut fields: Fields,
        proto: u8,
        flags: u8,
    ) -> Option<(u32, bool, usize)> {
        // It is read in its place, since a copy would wait for each of its small writes.
        let number = self.add(Body::default(), StoredPayload::default());
        let (body, payload, _) = self.bodies.last_mut()?;
        *payload = body::read(&mut fields, VERSION, (proto, flags, false), body)?;
        Some((number, body.len > 0, fields.at))
    }

    /// Takes one of the slice that is being read, and gives its number.
    #[inline(always)]
    fn add(&mut self, body: Body<'static>, payload: StoredPayload) -> u32 {
        self.bodies.push((body, payload, self.slices.len() as u32));
        self.bodies.len() as u32 - 1
    }
}

impl BodyReader for StoredBodies {
    #[inline(always)]
    fn read(&mut self, fields: &mut Fields, proto: u8, flags: u8) -> Option<(u32, bool)> {
        if let Some(bare) = Bare::read(fields, proto, flags) {
            self.bare.push(bare);
            return Some(((self.bare.len() as u32 - 1) | Self::BARE, false));
        }
        let (number, has_data, end) = self.read_whole(Fields { ..*fields }, proto, flags)?;
        fields.at = end;
        Some((number, has_data))
    }
}

impl Default for Unpacked {
    fn default() -> Self {
        let (burst, bodies, ids, count, wides, checks, odd) = Default::default();
        Self { burst, bodies, latest: Latest::new(), base: GAP, ids, count, wides, checks, odd }
    }
}

impl Unpacked {
    pub fn clear(&mut self) {
        if self.burst.arrivals.capacity() > KEPT_ARRIVALS || self.base >= 1 << 50 {
            *self = Self::default();
        }
        self.burst.clear();
        self.bodies.bodies.clear();
        self.bodies.slices.clear();
        self.bodies.bare.clear();
    }

    /// Adds a cursor's frames before `until`, and gives their sum. After an error it must be cleared.
    pub fn read(
        &mut self,
        cursor: &mut Cursor,
        source: u16,
        until: Time,
    ) -> Result<Sum, SliceError> {
        let (first_arrival, first_body) = (self.burst.arrivals.len(), self.bodies.bodies.len());
        let (base, start, mut sum) = (self.base, cursor.place, Sum::default());
        // Each slice then uses the same few slots for its series, which stay in the cache.
        self.base += (cursor.slice.len() as u64).next_multiple_of(GAP) + GAP;
        self.count = 0;
        self.odd.clear();
        let first_gauge = cursor.gauges.as_ref().map(|gauges| gauges.prefetch());
        self.read_records(cursor, (source, until), base, &mut sum)?;
        let first_series = self.burst.series.len();
        if self.spell_out(&cursor.slice, base).is_none() {
            // A host that talks to itself has its ends in any order, or else the slice is malformed.
            let Burst { arrivals, series, narrow, wide, .. } = &mut self.burst;
            arrivals.truncate(first_arrival);
            series.truncate(first_series);
            narrow.retain(|&(_, series)| (series as usize) < first_series);
            wide.retain(|&(_, series)| (series as usize) < first_series);
            self.bodies.bodies.truncate(first_body);
            cursor.place = start;
            sum = self.read_plainly(cursor, source, until)?;
        } else {
            sum += self.finish(first_arrival, first_series);
        }
        if let Some((gauges, first_gauge)) = cursor.gauges.as_mut().zip(first_gauge) {
            let arrivals = first_arrival..self.burst.arrivals.len();
            gauges.read(first_gauge, arrivals, &mut self.burst.gauges);
        }
        if self.bodies.bodies.len() > first_body {
            self.bodies.slices.push(cursor.slice.clone());
        }
        Ok(sum)
    }

    /// The general path, which gives each packet a series of its own.
    #[cold]
    fn read_plainly(
        &mut self,
        cursor: &mut Cursor,
        source: u16,
        until: Time,
    ) -> Result<Sum, SliceError> {
        let (mut record, mut sum) = (Record::default(), Sum::default());
        while cursor.peek()?.is_some_and(|stamp| stamp.time < until) {
            cursor.read(&mut record)?;
            sum += record.sum();
            if record.has_packet {
                record.packet.stamp.source = source;
                let body = self.body_of(&record);
                self.burst.push(&record.packet, body, 0);
            }
        }
        Ok(sum)
    }

    fn body_of(&mut self, Record { packet, payload, .. }: &Record) -> Option<u32> {
        let has_body = !packet.is_header_only || packet.fragment.is_some();
        has_body.then(|| self.bodies.add(Body::of(packet), *payload))
    }

    #[inline(never)]
    fn read_records(
        &mut self,
        cursor: &mut Cursor,
        (source, until): (u16, Time),
        base: u64,
        sum: &mut Sum,
    ) -> Result<(), SliceError> {
        while cursor.place.head? && cursor.place.clock.time < until {
            if self.ids.len() <= self.count + MOST_RECORDS {
                self.ids.resize(2 * (self.count + MOST_RECORDS), Id::default());
            }
            if cursor.version != VERSION || !self.walk(cursor, (source, until), base) {
                self.read_rare(cursor, source, base, sum)?;
            }
        }
        Ok(())
    }

    /// Says whether it has read any.
    #[inline(never)]
    fn walk(&mut self, cursor: &mut Cursor, (source, until): (u16, Time), base: u64) -> bool {
        let Self { burst: Burst { arrivals, series, .. }, bodies, latest, ids, count, .. } = self;
        arrivals.reserve(MOST_RECORDS);
        let (first, latest) = (series.len(), &mut **latest);
        let (mut unwritten, mut next) =
            (arrivals.as_mut_ptr().wrapping_add(arrivals.len()), first + *count);
        // By series.
        let ids = ids[..*count + MOST_RECORDS].as_mut_ptr().wrapping_sub(first);
        let slice = cursor.slice.as_ptr();
        let add = |Walked { form, tuple_at, time, tie, fingerprint }: Walked| {
            // A repeated tuple may lie in an earlier burst's bytes, which have left the cache.
            prefetch(slice.wrapping_add(tuple_at));
            let id = Id::new(base.wrapping_add(tuple_at as u64), form.family);
            let ((series, is_new), &Form { detail, marks, .. }) =
                (latest.series(id, next as u32), form);
            let arrival =
                Arrival { time, tie, series, detail, marks, source, fingerprint, seen_bytes: None };
            // SAFETY: both have room for the most records of a walk.
            unsafe {
                ids.wrapping_add(next).write(id);
                unwritten.write(arrival);
            }
            (unwritten, next) = (unwritten.wrapping_add(1), next + usize::from(is_new));
        };
        let has_read = walk((&cursor.slice, &mut cursor.place), until, bodies, add);
        // SAFETY: the walk has written up to there.
        unsafe { arrivals.set_len(unwritten.offset_from_unsigned(arrivals.as_ptr())) };
        *count = next - first;
        has_read
    }

    #[inline(never)]
    fn read_rare(
        &mut self,
        cursor: &mut Cursor,
        source: u16,
        base: u64,
        sum: &mut Sum,
    ) -> Result<(), SliceError> {
        let (mut record, kind) = (Record::default(), cursor.slice.get(cursor.place.at).copied());
        cursor.read(&mut record)?;
        let kind = kind.ok_or(SliceError::Malformed)?;
        record.packet.stamp.source = source;
        let packet = &record.packet;
        if !record.has_packet {
            *sum += record.sum();
        } else if packet.zone != 0 || packet.fragment.is_some() || packet.wrapper.is_some() {
            *sum += record.sum();
            self.odd.push((self.burst.arrivals.len(), record));
            self.burst.arrivals.push(Arrival { series: u32::MAX, ..Arrival::default() });
        } else {
            let series = self.series(Id::new(
                base + cursor.place.tuple_at as u64,
                Form::family(kind, packet.proto),
            ));
            let body = self.body_of(&record);
            self.burst.arrivals.push(Arrival::of(packet, series, kind & kind::REVERSED != 0, body));
        }
        Ok(())
    }

    #[inline(always)]
    fn series(&mut self, id: Id) -> u32 {
        let (series, is_new) =
            self.latest.series(id, (self.burst.series.len() + self.count) as u32);
        self.ids[self.count] = id;
        self.count += usize::from(is_new);
        series
    }

    /// Adds the series that have ids. It gives up at a tuple that is not in order.
    #[inline(never)]
    fn spell_out(&mut self, slice: &[u8], base: u64) -> Option<()> {
        let (ids, burst) = (&self.ids[..self.count], &mut self.burst);
        let (first, first_place) = (burst.series.len(), burst.narrow.len());
        if self.checks.len() < ids.len() {
            self.checks.resize(2 * ids.len(), Ends::default());
            self.wides.resize(2 * ids.len(), 0);
        }
        burst.series.reserve(ids.len());
        burst.narrow.reserve(ids.len());
        let (narrow, wides) = (burst.narrow.spare_capacity_mut(), &mut self.wides[..]);
        let at = |id: Id| id.place().wrapping_sub(base) as usize;
        let last_at =
            slice.len().checked_sub(NARROW_TUPLE_BYTES).or(ids.is_empty().then_some(0))?;
        let (mut narrows, mut is_sound) = (0, true);
        // Each is taken for narrow, so that no branch asks. The wide ones are then put right.
        let each = ids.iter().zip(burst.series.spare_capacity_mut()).zip(&mut self.checks);
        for (index, ((&id, series), checked)) in each.enumerate() {
            // SAFETY: the slice has a tuple's bytes from `last_at` on.
            let bytes: [u8; NARROW_TUPLE_BYTES] =
                unsafe { *slice.as_ptr().add(at(id).min(last_at)).cast() };
            let [low, high, ports] =
                [0, 1, 2].map(|word| u32::from_le_bytes(bytes.as_chunks().0[word]));
            is_sound &= (low < high) & (at(id) <= last_at) | id.is_wide();
            series.write(Series::new(first_place + narrows, false, ports, id.proto()));
            *checked = Ends::of_tuple((low ^ high).into(), ports);
            let addresses = u64::from(high) << 32 | u64::from(low);
            let tuple = (Narrow { addresses, ports, proto: id.proto() }, (first + index) as u32);
            // SAFETY: both have room for all ids.
            unsafe {
                narrow.get_unchecked_mut(narrows).write(tuple);
                *wides.get_unchecked_mut(index - narrows) = index as u32;
            }
            narrows += usize::from(!id.is_wide());
        }
        // SAFETY: so many have been written.
        unsafe {
            burst.series.set_len(first + ids.len());
            burst.narrow.set_len(first_place + narrows);
        }
        for index in wides[..ids.len() - narrows].iter().map(|&index| index as usize) {
            let id = ids[index];
            let bytes: &[u8; WIDE_TUPLE_BYTES] = slice.get(at(id)..)?.first_chunk()?;
            let [low, high] = [0, 1].map(|side| u128::from_le_bytes(bytes.as_chunks().0[side]));
            let ports = u32::from_le_bytes(bytes.as_chunks().0[8]);
            is_sound &= (low < high) & ((low >> 32 != 0xffff) | (high >> 32 != 0xffff));
            burst.series[first + index] = Series::new(burst.wide.len(), true, ports, id.proto());
            self.checks[index] = Ends::of_tuple((low ^ high) as u64, ports);
            let tuple = Wide { low, high, ports, zone: 0, proto: id.proto() };
            burst.wide.push((tuple, (first + index) as u32));
        }
        is_sound.then_some(())
    }

    /// Tells each series of its packets, and gives the sum of all but the odd ones.
    #[inline(never)]
    fn finish(&mut self, first_arrival: usize, first_series: usize) -> Sum {
        let arrivals = &self.burst.arrivals[first_arrival..];
        let (series, mut checksum) = (&mut self.burst.series[first_series..], 0u64);
        let checks = &self.checks[..series.len()];
        for arrival in arrivals {
            let at = (arrival.series as usize).wrapping_sub(first_series);
            if at < series.len() {
                series[at].add(arrival);
                checksum = checksum.wrapping_add(checks[at].checksum(arrival.stamp()));
            }
        }
        let sum = Sum { frames: (arrivals.len() - self.odd.len()) as u64, checksum };
        let mut odd = std::mem::take(&mut self.odd);
        for (at, record) in odd.drain(..) {
            let body = self.body_of(&record);
            let mut arrival = self.burst.arrival_for(&record.packet, body, 0);
            self.burst.set_apart((at as u32, &mut arrival), &record.packet);
            self.burst.arrivals[at] = arrival;
        }
        self.odd = odd;
        sum
    }
}
