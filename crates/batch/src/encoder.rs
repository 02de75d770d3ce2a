use std::hint::select_unpredictable;

use seine_capture::{Frame, Source};
use seine_model::{BURST, Needs, Packet, Places, Stamp, prefetch};
use seine_protocols::{Error as NeedsError, Sieve};

use crate::Sharder;
use crate::draft::{Draft, Drafter};
use crate::format::{Ends, kind};
use crate::writer::{SHORT_TAIL_BYTES, Writer, Written};

const NARROW_TUPLES: usize = 1 << 14;
const WIDE_TUPLES: usize = 1 << 12;
/// Places have 32 bits, so they start again after so many bytes.
const FORGET_AFTER_BYTES: usize = 1 << 30;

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
    /// Those of the present burst.
    drafts: [Draft; BURST],
    spill: Vec<u8>,
    open: Slices,
}

/// The batch so far.
struct Slices {
    by_shard: Vec<Writer>,
    /// By a tuple's hash.
    narrow: Box<[Written<1>; NARROW_TUPLES]>,
    wide: Box<[Written<4>; WIDE_TUPLES]>,
    /// Those of the batches whose tuples the tables can hold.
    earlier_bytes: usize,
    last_shard: u16,
    bytes: usize,
    frames: u64,
    checksum: u64,
}

impl Encoder {
    pub fn new(sharder: Sharder, needs: &Needs) -> Result<Self, NeedsError> {
        let (drafter, open) = (Drafter::new(sharder, needs)?, Slices::new(sharder.shards().into()));
        Ok(Self { drafter, drafts: [Draft::EMPTY; BURST], spill: Vec::new(), open })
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
    pub fn push(&mut self, stamp: Stamp, packet: Option<&Packet>) {
        self.spill.clear();
        let draft = self.drafter.draft(packet, &mut self.spill);
        self.spill.extend([0; SHORT_TAIL_BYTES]);
        self.open.put(stamp, &draft, &self.spill);
    }

    /// Has `source` accept the frames at their own times, which must not descend. It writes the
    /// same bytes as [`Self::push`] would for each, but faster.
    pub fn accept(&mut self, source: &mut Source, frames: &[Frame]) {
        frames.chunks(BURST).for_each(|burst| self.accept_burst(source, burst));
    }

    #[inline(never)]
    fn accept_burst(&mut self, source: &mut Source, frames: &[Frame]) {
        let Self { drafter, drafts, spill, open } = self;
        let (mut sieve, mut caught) = (Sieve::default(), Places::default());
        spill.clear();
        let burst = source.accept_plain(
            frames,
            #[inline(always)]
            |place, plain| {
                let (draft, is_whole) = drafter.draft_bare(&plain.packet(), spill);
                open.prefetch(&draft);
                drafts[place] = draft;
                caught.add_if(place, !is_whole);
                sieve.add(place, &plain);
            },
        );
        caught |= burst.others | sieve.sift(drafter.thinner());

        // All but datagrams change the thinner or the source, so they go in order.
        let mut datagrams = caught - (caught - sieve.datagrams());
        caught = caught - datagrams;
        while let Some(place) = datagrams.next().or_else(|| caught.next()) {
            let stamp = burst.stamp(place);
            drafts[place] = match sieve.plain(place) {
                Some(plain) => {
                    let packet = &Packet { stamp, ..plain.packet() };
                    drafter.complete(
                        drafts[place],
                        packet,
                        |thinner| sieve.thin(thinner, place, packet),
                        spill,
                    )
                }
                None => drafter.draft(source.decode(&frames[place], stamp).as_ref(), spill),
            };
            caught |= sieve.sift_again(drafter.thinner(), place);
        }

        spill.extend([0; SHORT_TAIL_BYTES]);
        for (place, draft) in drafts[..frames.len()].iter().enumerate() {
            open.put(burst.stamp(place), draft, spill);
        }
    }

    pub(crate) fn drafter(&self) -> &Drafter {
        &self.drafter
    }

    /// Adds a packet that [`Self::drafter`] has drafted into this spill, which ends in a short
    /// tail's worth of padding.
    pub(crate) fn push_draft(&mut self, stamp: Stamp, draft: &Draft, spill: &[u8]) {
        self.open.put(stamp, draft, spill);
    }

    /// The size of the batch so far.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.open.bytes
    }

    /// The frames in the batch so far.
    pub fn frames(&self) -> u64 {
        self.open.frames
    }

    /// Ends the batch and starts the next.
    pub fn finish(&mut self) -> Batch {
        let Slices { by_shard, earlier_bytes, bytes, frames, checksum, .. } = &mut self.open;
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
            self.open = Slices::new(by_shard.len());
        }
        batch
    }
}

impl Slices {
    fn new(shards: usize) -> Self {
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

    /// Starts loading what putting this draft will read.
    #[inline(always)]
    fn prefetch(&self, draft: &Draft) {
        let hash = usize::from(draft.tuple_hash());
        let narrow = std::ptr::from_ref(&self.narrow[hash % NARROW_TUPLES]).cast::<u8>();
        let wide = std::ptr::from_ref(&self.wide[hash % WIDE_TUPLES]).cast();
        prefetch(select_unpredictable(draft.kind() & kind::WIDE == 0, narrow, wide));
        prefetch(self.by_shard.as_ptr().wrapping_add(draft.shard().into()));
    }

    #[inline(always)]
    fn put(&mut self, stamp: Stamp, draft: &Draft, spill: &[u8]) {
        if draft.kind() == kind::NO_PACKET {
            return self.put_empty(stamp);
        }
        self.last_shard = draft.shard();
        let (writer, hash) = (&mut self.by_shard[usize::from(draft.shard())], draft.tuple_hash());
        let (head, tail) = ((stamp, draft.kind()), (&spill[draft.tail_at()..], draft.tail_bytes()));
        let (bytes, ends) = if draft.kind() & kind::WIDE == 0 {
            let (tuple, written) =
                (draft.narrow(), &mut self.narrow[usize::from(hash) % NARROW_TUPLES]);
            (writer.put(head, &tuple, written, tail), tuple.ends())
        } else {
            let (tuple, written) =
                (draft.wide(spill), &mut self.wide[usize::from(hash) % WIDE_TUPLES]);
            (writer.put(head, &tuple, written, tail), tuple.ends())
        };
        self.count(bytes, ends.checksum(stamp));
    }

    /// Any shard can count a frame without a packet. The last one used has a slice open already.
    #[cold]
    fn put_empty(&mut self, stamp: Stamp) {
        let bytes = self.by_shard[usize::from(self.last_shard)].put_empty(stamp);
        self.count(bytes, Ends::of(None).checksum(stamp));
    }

    #[inline(always)]
    fn count(&mut self, bytes: usize, checksum: u64) {
        self.bytes += bytes;
        self.frames += 1;
        self.checksum = self.checksum.wrapping_add(checksum);
    }
}
