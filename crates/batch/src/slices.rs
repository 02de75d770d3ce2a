//! A batch while it is written.

use std::hint::select_unpredictable;

use seine_decode::Frame;
use seine_model::{BURST, Stamp, folded_multiply_in_vectors, places, prefetch};

use crate::Batch;
use crate::draft::{Draft, Drafts};
use crate::format::kind;
use crate::writer::{Writer, Written};

const NARROW_TUPLES: usize = 1 << 16;
const WIDE_TUPLES: usize = 1 << 14;
/// Places have 32 bits, so they start again after so many bytes.
const FORGET_AFTER_BYTES: usize = 1 << 30;

pub(crate) struct Slices {
    by_shard: Vec<Writer>,
    /// By a tuple's hash.
    narrow: Box<[Written<1>; NARROW_TUPLES]>,
    wide: Box<[Written<4>; WIDE_TUPLES]>,
    /// Those of the batches whose tuples the tables can hold.
    earlier_bytes: usize,
    last_shard: u16,
    pub bytes: usize,
    pub frames: u64,
    checksum: u64,
}

impl Slices {
    pub fn new(shards: usize) -> Self {
        fn table<T: Clone, const LEN: usize>(unused: T) -> Box<[T; LEN]> {
            vec![unused; LEN].try_into().ok().expect("the length is right")
        }
        Self {
            by_shard: vec![Writer::default(); shards],
            narrow: table(Written::UNUSED),
            wide: table(Written::UNUSED),
            earlier_bytes: 0,
            last_shard: 0,
            bytes: 0,
            frames: 0,
            checksum: 0,
        }
    }

    /// Starts loading what putting these drafts will read.
    #[inline(always)]
    pub fn prefetch(&self, drafts: &Drafts) {
        for place in places(drafts.len) {
            let draft = drafts.get(place);
            let hash = usize::from(draft.tuple_hash);
            prefetch(self.by_shard.as_ptr().wrapping_add(draft.shard.into()));
            let narrow = std::ptr::from_ref(&self.narrow[hash % NARROW_TUPLES]).cast::<u8>();
            let wide = std::ptr::from_ref(&self.wide[hash % WIDE_TUPLES]).cast::<u8>();
            prefetch(select_unpredictable(draft.tuple.is_wide, wide, narrow));
            prefetch(select_unpredictable(
                draft.tuple.is_wide,
                wide.wrapping_add(size_of::<Written<4>>() - 1),
                narrow,
            ));
        }
    }

    pub fn put(&mut self, stamp: Stamp, draft: &Draft, spill: &[u8]) {
        let mut last_shard = self.last_shard;
        let bytes = self.write(stamp, draft, spill, &mut last_shard);
        self.count(last_shard, bytes, 1, draft.tuple.ends().checksum(stamp));
    }

    /// Meanwhile it starts loading the `later` frames, since loads that are asked for all at once get
    /// dropped.
    #[inline(always)]
    pub fn put_burst(&mut self, drafts: &Drafts, later: &[Frame]) {
        let (len, spill) = (drafts.len, &drafts.spill[..]);
        later.iter().take(BURST).skip(len).for_each(Frame::prefetch);
        let (mut last_shard, mut bytes, mut checksum) = (self.last_shard, 0, 0_u64);
        for place in places(len) {
            let ends = drafts.get(place).tuple.ends();
            let part = ends.checksum_by(drafts.stamp(place), folded_multiply_in_vectors);
            checksum = checksum.wrapping_add(part);
        }
        // A tap that has rested finds them all cold.
        for place in places(len) {
            self.by_shard
                .get(usize::from(drafts.get(place).shard))
                .into_iter()
                .for_each(Writer::prefetch);
        }
        for place in places(len) {
            if let Some(frame) = later.get(place) {
                frame.prefetch();
            }
            bytes += self.write(drafts.stamp(place), &drafts.get(place), spill, &mut last_shard);
        }
        self.count(last_shard, bytes, len as u64, checksum);
    }

    /// Any shard can count a frame without a packet. The last one used has a slice open already.
    #[inline(always)]
    fn write(&mut self, stamp: Stamp, draft: &Draft, spill: &[u8], last_shard: &mut u16) -> usize {
        if draft.kind == kind::NO_PACKET {
            return self.by_shard[usize::from(*last_shard)].put_empty(stamp);
        }
        *last_shard = draft.shard;
        let (writer, hash) =
            (&mut self.by_shard[usize::from(draft.shard)], usize::from(draft.tuple_hash));
        match draft.tuple.is_wide {
            false => writer.put(stamp, draft, &mut self.narrow[hash % NARROW_TUPLES], spill),
            true => writer.put(stamp, draft, &mut self.wide[hash % WIDE_TUPLES], spill),
        }
    }

    #[inline(always)]
    fn count(&mut self, last_shard: u16, bytes: usize, frames: u64, checksum: u64) {
        self.last_shard = last_shard;
        self.bytes += bytes;
        self.frames += frames;
        self.checksum = self.checksum.wrapping_add(checksum);
    }

    /// Ends the batch and starts the next.
    pub fn finish(&mut self) -> Batch {
        let Self { by_shard, earlier_bytes, bytes, frames, checksum, .. } = self;
        let data = Vec::with_capacity(*bytes);
        let mut batch = Batch { slices: Vec::new(), data, checksum: *checksum };
        for (shard, writer) in by_shard.iter_mut().enumerate() {
            if !writer.slice().is_empty() {
                batch.slices.push((shard as u16, writer.slice().len() as u32));
                batch.data.extend_from_slice(writer.slice());
                writer.clear();
            }
        }
        *earlier_bytes += *bytes;
        (*bytes, *frames, *checksum) = (0, 0, 0);
        if *earlier_bytes > FORGET_AFTER_BYTES {
            *self = Self::new(self.by_shard.len());
        }
        batch
    }
}
