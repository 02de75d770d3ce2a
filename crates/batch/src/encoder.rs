use std::hint::select_unpredictable;

use seine_model::{Needs, Packet, Stamp, Time, prefetch};
use seine_protocols::Error as NeedsError;

use crate::Sharder;
use crate::draft::{Draft, Drafter};
use crate::format::{Ends, kind};
use crate::writer::{Writer, Written};

/// Packets that come one by one wait in a small group while their places in the tuple tables load.
const WAITING: usize = 32;
const WAITING_SPILL_BYTES: usize = 4096;

/// The frames of one source over some span of time, sorted by shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// Each shard that has frames, ascending, with its slice's length.
    pub slices: Vec<(u16, u32)>,
    /// The slices, end to end.
    pub data: Vec<u8>,
    /// The wrapping sum of [`checksum`](crate::checksum) over the frames.
    pub checksum: u64,
}

/// Builds one source's batches.
pub struct Encoder {
    drafter: Drafter,
    waiting: Vec<(Stamp, Draft)>,
    spill: Vec<u8>,
    open: Slices,
}

/// The batch so far.
struct Slices {
    by_shard: Vec<Writer>,
    narrow: Box<[Written<1>; 1 << 14]>,
    wide: Box<[Written<4>; 1 << 12]>,
    last_shard: u16,
    bytes: usize,
    frames: u64,
    checksum: u64,
}

impl Encoder {
    pub fn new(sharder: Sharder, needs: &Needs) -> Result<Self, NeedsError> {
        let open = Slices {
            by_shard: vec![Writer::default(); sharder.shards().into()],
            narrow: Written::table(),
            wide: Written::table(),
            last_shard: 0,
            bytes: 0,
            frames: 0,
            checksum: 0,
        };
        let drafter = Drafter::new(sharder, needs)?;
        Ok(Self { drafter, waiting: Vec::new(), spill: Vec::new(), open })
    }

    /// Applies from the next frame on, also in the middle of a batch.
    pub fn set_needs(&mut self, needs: &Needs) -> Result<(), NeedsError> {
        self.drafter.set_needs(needs)
    }

    /// Says that its source has had no frames before, which lets it ship less.
    pub fn begin_source(&mut self) {
        self.drafter.begin_source();
    }

    /// Adds an accepted frame. Stamps must ascend.
    #[inline(always)]
    pub fn push(&mut self, stamp: Stamp, packet: Option<&Packet>) {
        let Some(packet) = packet else {
            self.flush();
            return self.open.put_empty(stamp.time, stamp.tie);
        };
        let draft = self.drafter.draft(packet, &mut self.spill);
        self.prefetch(&draft);
        self.waiting.push((stamp, draft));
        if self.waiting.len() == WAITING || self.spill.len() >= WAITING_SPILL_BYTES {
            self.flush();
        }
    }

    /// Writes the packets that wait.
    #[inline(never)]
    pub fn flush(&mut self) {
        for (stamp, draft) in &self.waiting {
            self.open.put(*stamp, draft, &self.spill);
        }
        self.waiting.clear();
        self.spill.clear();
    }

    pub(crate) fn drafter(&self) -> &Drafter {
        &self.drafter
    }

    /// Adds a packet that [`Self::drafter`] has drafted into this spill.
    pub(crate) fn push_draft(&mut self, stamp: Stamp, draft: &Draft, spill: &[u8]) {
        self.flush();
        self.open.put(stamp, draft, spill);
    }

    /// Starts loading what pushing this draft will read.
    #[inline(always)]
    fn prefetch(&self, draft: &Draft) {
        let (Slices { narrow, wide, .. }, hash) = (&self.open, usize::from(draft.tuple_hash()));
        let narrow = std::ptr::from_ref(&narrow[hash % narrow.len()]).cast::<u8>();
        let wide = std::ptr::from_ref(&wide[hash % wide.len()]).cast();
        prefetch(select_unpredictable(draft.kind() & kind::WIDE == 0, narrow, wide));
        prefetch(&raw const self.open.by_shard[usize::from(draft.shard())]);
    }

    /// The size of the batch so far, which is a guess for the packets that wait.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.open.bytes + self.waiting.len() + self.spill.len()
    }

    /// The frames in the batch so far.
    pub fn frames(&self) -> u64 {
        self.open.frames + self.waiting.len() as u64
    }

    /// Ends the batch and starts the next.
    pub fn finish(&mut self) -> Batch {
        self.flush();
        let Slices { by_shard, bytes, frames, checksum, .. } = &mut self.open;
        let data = Vec::with_capacity(*bytes);
        let mut batch = Batch { slices: Vec::new(), data, checksum: *checksum };
        for (shard, slice) in by_shard.iter_mut().enumerate() {
            if !slice.data.is_empty() {
                batch.slices.push((shard as u16, slice.data.len() as u32));
                batch.data.extend_from_slice(&slice.data);
                slice.clear();
            }
        }
        (*bytes, *frames, *checksum) = (0, 0, 0);
        batch
    }
}

impl Slices {
    #[inline(always)]
    fn put(&mut self, stamp: Stamp, draft: &Draft, spill: &[u8]) {
        self.last_shard = draft.shard();
        let slice = &mut self.by_shard[usize::from(draft.shard())];
        let (start, hash) = (slice.data.len(), usize::from(draft.tuple_hash()));
        let mut tail_at = draft.spill_at();
        let ends = if draft.kind() & kind::WIDE == 0 {
            let tuple = draft.tuple([draft.addresses]);
            slice.put_head(stamp, draft.kind(), &tuple, &mut self.narrow[hash % self.narrow.len()]);
            tuple.ends()
        } else {
            let words = spill[tail_at..][..size_of::<[u64; 4]>()].as_chunks().0;
            let tuple = draft.tuple(std::array::from_fn(|word| u64::from_le_bytes(words[word])));
            tail_at += size_of_val(words);
            slice.put_head(stamp, draft.kind(), &tuple, &mut self.wide[hash % self.wide.len()]);
            tuple.ends()
        };
        if draft.tail_bytes() > 0 {
            slice.data.extend_from_slice(&spill[tail_at..][..draft.tail_bytes()]);
        }
        let bytes = slice.data.len() - start;
        self.count(bytes, ends.checksum(stamp));
    }

    /// Any shard can count a frame without a packet. The last one used has a slice open already.
    #[cold]
    fn put_empty(&mut self, time: Time, tie: u32) {
        let stamp = Stamp { time, source: 0, tie };
        let slice = &mut self.by_shard[usize::from(self.last_shard)];
        let start = slice.data.len();
        slice.put_empty(stamp);
        let bytes = slice.data.len() - start;
        self.count(bytes, Ends::of(None).checksum(stamp));
    }

    #[inline(always)]
    fn count(&mut self, bytes: usize, checksum: u64) {
        self.bytes += bytes;
        self.frames += 1;
        self.checksum = self.checksum.wrapping_add(checksum);
    }
}
