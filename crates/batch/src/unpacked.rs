//! Reads slices into a [`Burst`].

use bytes::Bytes;
use seine_model::{Arrival, Bodies, Body, Burst, Narrow, Numbers, Packet, Series, Time, Wide};

use crate::body::{self, StoredPayload};
use crate::cursor::{Cursor, Record};
use crate::format::{
    Ends, Fields, NARROW_TUPLE_BYTES, SliceError, Sum, VERSION, WIDE_TUPLE_BYTES, kind,
};
use crate::walk::{BodyReader, Id, MOST_RECORDS, Walker};

/// It gives up its buffers after a burst with more packets than this.
const KEPT_ARRIVALS: usize = 1 << 16;
/// Between the places of two slices, so that no distance leads from one into another.
const GAP: u64 = 1 << 17;

/// The packets that some cursors have been read for.
pub struct Unpacked {
    pub burst: Burst,
    pub bodies: StoredBodies,
    walker: Box<Walker>,
    /// The bytes of all slices so far.
    base: u64,
    /// Of the series that are being read. The first `count` are in use.
    ids: Vec<Id>,
    count: usize,
    /// The narrow ones among them, and the wide.
    families: [Vec<u32>; 2],
    checks: Vec<Ends>,
    /// The rare packets that get series of their own, each with its arrival.
    odd: Vec<(usize, Record)>,
}

#[derive(Default)]
pub struct StoredBodies {
    /// Each with its slice.
    bodies: Vec<(Body<'static>, StoredPayload, u32)>,
    slices: Vec<Bytes>,
}

impl Bodies for StoredBodies {
    fn body(&self, arrival: &Arrival) -> Body<'_> {
        self.bodies[arrival.detail as usize].0
    }

    fn numbers(&self, arrival: &Arrival) -> Option<Numbers> {
        Numbers::of(arrival, &self.bodies[arrival.detail as usize].0)
    }

    fn complete<'a>(
        &'a self,
        arrival: &Arrival,
        sketch: &mut Packet<'a>,
        scratch: &'a mut Vec<u8>,
    ) {
        let (_, payload, slice) = &self.bodies[arrival.detail as usize];
        sketch.payload = payload.bytes(&self.slices[*slice as usize], scratch);
    }
}

impl StoredBodies {
    /// Takes one of the slice that is being read, and gives its number.
    #[inline(always)]
    fn add(&mut self, body: Body<'static>, payload: StoredPayload) -> u32 {
        self.bodies.push((body, payload, self.slices.len() as u32));
        self.bodies.len() as u32 - 1
    }
}

impl BodyReader for StoredBodies {
    #[inline(never)]
    fn read(&mut self, fields: &mut Fields, proto: u8, flags: u8) -> Option<(u32, bool)> {
        // It is read in its place, since a copy would wait for each of its small writes.
        let number = self.add(Body::default(), StoredPayload::default());
        let (body, payload, _) = self.bodies.last_mut()?;
        *payload = body::read(fields, VERSION, (proto, flags, false), body)?;
        Some((number, body.len > 0))
    }
}

impl Default for Unpacked {
    fn default() -> Self {
        let (burst, bodies, ids, count, families, checks, odd) = Default::default();
        Self { burst, bodies, walker: Walker::new(), base: GAP, ids, count, families, checks, odd }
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
        // Each slice then uses the same few slots of the walker, which stay in the cache.
        self.base += (cursor.slice.len() as u64).next_multiple_of(GAP) + GAP;
        self.count = 0;
        self.odd.clear();
        let first_gauge = cursor.gauges.as_ref().map_or(0, |gauges| gauges.at);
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
        if let Some(gauges) = &mut cursor.gauges {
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
            } else if cursor.place.at > cursor.slice.len() {
                cursor.place.head = Err(SliceError::Malformed);
            }
        }
        Ok(())
    }

    /// Says whether it has read any.
    #[inline(never)]
    fn walk(&mut self, cursor: &mut Cursor, (source, until): (u16, Time), base: u64) -> bool {
        let (next, arrivals) =
            ((self.burst.series.len() + self.count) as u32, &mut self.burst.arrivals);
        arrivals.reserve(MOST_RECORDS);
        let room = arrivals.spare_capacity_mut().first_chunk_mut();
        let Some(room) = room.zip(self.ids[self.count..].first_chunk_mut()) else { return false };
        let slice = (&cursor.slice[..], base, &mut cursor.place);
        let (written, count) =
            self.walker.walk(slice, (source, until, next), room, &mut self.bodies);
        // SAFETY: the walk has written so many.
        unsafe { arrivals.set_len(arrivals.len() + written) };
        self.count += count;
        written > 0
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
            let series =
                self.series(Id::new(base + cursor.place.tuple_at as u64, kind, packet.proto));
            let body = self.body_of(&record);
            self.burst.arrivals.push(Arrival::of(packet, series, kind & kind::REVERSED != 0, body));
        }
        Ok(())
    }

    #[inline(always)]
    fn series(&mut self, id: Id) -> u32 {
        let (series, is_new) =
            self.walker.series(id, (self.burst.series.len() + self.count) as u32);
        self.ids[self.count] = id;
        self.count += usize::from(is_new);
        series
    }

    /// Adds the series that have ids, family by family. It gives up at a tuple that is not in order.
    #[inline(never)]
    fn spell_out(&mut self, slice: &[u8], base: u64) -> Option<()> {
        let (ids, [narrow, wide]) = (&self.ids[..self.count], &mut self.families);
        if narrow.len() < ids.len() {
            [&mut *narrow, wide].into_iter().for_each(|own| own.resize(2 * ids.len(), 0));
        }
        let mut wides = 0;
        for (index, id) in ids.iter().enumerate() {
            (narrow[index - wides], wide[wides]) = (index as u32, index as u32);
            wides += usize::from(id.is_wide());
        }
        let (first, burst) = (self.burst.series.len(), &mut self.burst);
        burst.series.resize(first + ids.len(), Series::default());
        self.checks.resize(ids.len(), Ends::default());
        let (series, checks) =
            (&mut burst.series[first..][..ids.len()], &mut self.checks[..ids.len()]);
        let bytes = |id: Id| slice.get(id.place().wrapping_sub(base) as usize..);
        let mut is_ordered = true;
        let own = (burst.narrow.len()..).zip(&narrow[..ids.len() - wides]);
        burst.narrow.extend(own.map(|(place, &index)| {
            let (id, at) = (ids[index as usize], index as usize);
            let bytes = bytes(id).and_then(<[u8]>::first_chunk).unwrap_or(&[0; NARROW_TUPLE_BYTES]);
            let [low, high, ports] =
                [0, 1, 2].map(|word| u32::from_le_bytes(bytes.as_chunks().0[word]));
            is_ordered &= low < high;
            (series[at], checks[at]) =
                (Series::new(place, false, ports, id.proto()), check((low ^ high).into(), ports));
            (
                Narrow {
                    addresses: u64::from(high) << 32 | u64::from(low),
                    ports,
                    proto: id.proto(),
                },
                first as u32 + index,
            )
        }));
        let own = (burst.wide.len()..).zip(&wide[..wides]);
        burst.wide.extend(own.map(|(place, &index)| {
            let (id, at) = (ids[index as usize], index as usize);
            let bytes = bytes(id).and_then(<[u8]>::first_chunk).unwrap_or(&[0; WIDE_TUPLE_BYTES]);
            let [low, high] = [0, 1].map(|side| u128::from_le_bytes(bytes.as_chunks().0[side]));
            let ports = u32::from_le_bytes(bytes.as_chunks().0[8]);
            is_ordered &= (low < high) & ((low >> 32 != 0xffff) | (high >> 32 != 0xffff));
            (series[at], checks[at]) =
                (Series::new(place, true, ports, id.proto()), check((low ^ high) as u64, ports));
            (Wide { low, high, ports, zone: 0, proto: id.proto() }, first as u32 + index)
        }));
        is_ordered.then_some(())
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

#[inline(always)]
fn check(addresses: u64, ports: u32) -> Ends {
    Ends::new(addresses, ports as u16 ^ (ports >> 16) as u16)
}
