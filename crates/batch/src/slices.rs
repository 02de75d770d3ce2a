//! A batch while it is written, or its share for a range of shards.

use std::hint::select_unpredictable as select;

use seine_decode::Frame;
use seine_model::{BURST, Column, Gauge, Places, places, prefetch, with_wide_vectors};

use crate::Batch;
use crate::draft::Draft;
use crate::format::{NARROW_TUPLE_BYTES, WIDE_TUPLE_BYTES, kind};
use crate::gauges::Gauging;
use crate::rooms::Rooms;
use crate::spill::Spill;
use crate::writer::{ShortStamp, Writer};
use crate::written::{NARROW_TUPLES, Tuples, WIDE_TUPLES, Written};

/// Places have 32 bits, so they start again after so many bytes.
const FORGET_AFTER_BYTES: usize = 1 << 30;

pub(crate) struct Slices {
    by_shard: Vec<Writer>,
    rooms: Rooms,
    tuples: Tuples,
    /// Those of the batches whose tuples the tables can hold.
    earlier_bytes: usize,
    last_shard: u16,
    bytes: usize,
    gauging: Option<Box<Gauging>>,
    stamps: Box<Stamps>,
}

/// Those of a burst, on their way to their bytes.
#[repr(C, align(64))]
struct Stamps {
    shards: [u16; BURST],
    ticks: Column,
    ties: Column,
    short: Column,
}

impl Slices {
    pub fn new(shards: usize) -> Self {
        let stamps =
            Box::new(Stamps { shards: [0; _], ticks: [0; _], ties: [0; _], short: [0; _] });
        Self {
            by_shard: vec![Writer::default(); shards],
            rooms: Rooms::new(),
            tuples: Tuples::new(),
            earlier_bytes: 0,
            last_shard: 0,
            bytes: 0,
            gauging: None,
            stamps,
        }
    }

    /// They may begin in the middle of a batch, but end only with one.
    pub fn keep_gauges(&mut self, keeps: bool) {
        let new = || Gauging::new(self.bytes > 0);
        self.gauging = keeps.then(|| self.gauging.take().unwrap_or_else(new));
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn forget_last_shard(&mut self) {
        self.last_shard = 0;
    }

    /// Starts loading what putting these drafts will read.
    #[inline(always)]
    pub fn prefetch(&self, drafts: &[Draft]) {
        let tuples = &*self.tuples;
        for Draft { head, .. } in drafts {
            let (hash, is_wide) = (usize::from(head.tuple_hash), head.kind & kind::WIDE != 0);
            let narrow = std::ptr::from_ref(&tuples.narrow[hash % NARROW_TUPLES]).cast::<u8>();
            let wide = std::ptr::from_ref(&tuples.wide[hash % WIDE_TUPLES]).cast::<u8>();
            prefetch(select(is_wide, wide, narrow));
            let own = self.by_shard.as_ptr().wrapping_add(head.shard.into()).cast::<u8>();
            prefetch(own);
            prefetch(select(is_wide, wide.wrapping_add(WIDE_TUPLE_BYTES), own));
        }
    }

    /// Meanwhile it starts loading a burst of `later` frames, since loads that are asked for all at once
    /// get dropped.
    pub fn put(&mut self, drafts: &[Draft], spill: &Spill, later: &[Frame]) {
        later.iter().take(BURST).skip(drafts.len()).for_each(Frame::prefetch);
        with_wide_vectors(
            #[inline(always)]
            || {
                let mut bursts = drafts.chunks(BURST).peekable();
                while let Some(burst) = bursts.next() {
                    self.prefetch(bursts.peek().copied().unwrap_or_default());
                    match self.gauging {
                        Some(_) => self.put_burst::<true>(burst, spill, later),
                        None => self.put_burst::<false>(burst, spill, later),
                    }
                }
            },
        );
    }

    #[inline(always)]
    fn put_burst<const GAUGES: bool>(&mut self, drafts: &[Draft], whole: &Spill, later: &[Frame]) {
        let spill = whole.padded();
        let (by_shard, nowhere) = (&mut self.by_shard[..], Written::unused());
        let (tuples, rooms) = (&*self.tuples, &mut self.rooms);
        let each = || places(drafts.len()).zip(drafts);
        let Stamps { shards, ticks, ties, short } = &mut *self.stamps;
        let mut shard = self.last_shard;
        for (place, draft) in each() {
            // Any shard can count a frame without a packet. The last one used has a slice open already.
            shard = select(draft.head.kind == kind::NO_PACKET, shard, draft.head.shard);
            let writer = &mut by_shard[usize::from(shard)];
            writer.prefetch(rooms);
            if GAUGES {
                rooms.prefetch(&writer.gauges, Gauge::LEAST_BYTES);
            }
            (shards[place], ticks[place], ties[place]) =
                (shard, writer.pass(draft.time), draft.tie.into());
        }
        self.last_shard = shard;
        for place in places(drafts.len()) {
            short[place] = ShortStamp::new(ticks[place], ties[place]).0;
        }

        let (mut written, mut wide) = ([(false, &nowhere.at); BURST], Places::default());
        for (place, Draft { at, head, .. }) in each() {
            let own = &tuples.narrow[usize::from(head.tuple_hash) % NARROW_TUPLES];
            let is_narrow = usize::from(head.tuple_bytes) == NARROW_TUPLE_BYTES;
            written[place] = select(is_narrow, own, &nowhere).replace(&spill[*at as usize..]);
            wide.add_if(place, head.kind & kind::WIDE != 0);
        }
        for place in wide {
            let Draft { at, head, .. } = &drafts[place];
            let own = &tuples.wide[usize::from(head.tuple_hash) % WIDE_TUPLES];
            written[place] = own.replace(&spill[*at as usize..]);
        }

        let mut bytes = self.bytes;
        for (place, draft) in each() {
            if let Some(frame) = later.get(place) {
                frame.prefetch();
            }
            let (writer, stamp) =
                (&mut by_shard[usize::from(shards[place])], ShortStamp(short[place]));
            if stamp.0 == 0 {
                bytes += writer.put_stamp(rooms, draft.stamp(), ticks[place]);
            }
            if GAUGES && draft.head.kind != kind::NO_PACKET {
                bytes += writer.put_gauge(rooms, draft, whole);
            }
            bytes += match draft.head.kind {
                kind::NO_PACKET => writer.put_empty(rooms, stamp),
                _ => writer.put(rooms, (stamp, draft), written[place], spill),
            };
        }
        self.bytes = bytes;
    }

    /// Adds its slices to a batch, and starts the next.
    pub fn finish(&mut self, batch: &mut Batch) {
        for (shard, writer) in self.by_shard.iter().enumerate().filter(|(_, it)| it.slice.len > 0) {
            let (start, slice) = (batch.data.len(), self.rooms.filled(&writer.slice));
            if let Some(gauging) = &mut self.gauging {
                gauging.put_before(slice, self.rooms.filled(&writer.gauges), &mut batch.data);
            }
            batch.data.extend_from_slice(slice);
            batch.slices.push((shard as u16, (batch.data.len() - start) as u32));
        }
        self.rooms.clear(self.by_shard.iter_mut().flat_map(Writer::end));
        self.gauging.iter_mut().for_each(|it| it.begin_batch());
        self.earlier_bytes += std::mem::take(&mut self.bytes);
        if self.earlier_bytes > FORGET_AFTER_BYTES {
            *self = Self { gauging: self.gauging.take(), ..Self::new(self.by_shard.len()) };
        }
    }
}
