use seine_capture::{Frame, Source, frame_hash};
use seine_model::{BURST, Needs, Packet, Stamp};

use crate::Sharder;
use crate::crew::{self, Part, Run};
use crate::desk::{Desk, Drafts};
use crate::draft::Drafter;
use crate::slices::Slices;

/// What comes before a slice's gauges, as a rule.
const GAUGES_HEAD_BYTES: usize = 4;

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
    pub(crate) drafter: Drafter,
    pub(crate) desk: Desk,
    /// The present burst's, and those of the one before, which are yet to be written.
    pub(crate) drafts: [Box<Drafts>; 2],
    /// One for each thread, in the order of their shards.
    pub(crate) open: Vec<Slices>,
    /// None, unless it has several threads.
    pub(crate) parts: Vec<Part>,
    frames: u64,
    /// A batch that has begun with gauges keeps them anyway.
    wants_gauges: bool,
}

impl Encoder {
    pub fn new(sharder: Sharder, needs: &Needs) -> Self {
        let mut encoder = Self {
            drafter: Drafter::new(sharder, needs),
            desk: Desk::default(),
            drafts: Default::default(),
            open: vec![Slices::new(sharder.shards().into())],
            parts: Vec::new(),
            frames: 0,
            wants_gauges: needs.records(),
        };
        encoder.keep_gauges(encoder.wants_gauges);
        encoder
    }

    /// Applies from the next frame on, also in the middle of a batch.
    pub fn set_needs(&mut self, needs: &Needs) {
        let had_gauges = self.drafter.has_gauges;
        self.drafter = Drafter::new(self.drafter.sharder, needs);
        self.wants_gauges = needs.records();
        self.keep_gauges(had_gauges || self.wants_gauges);
    }

    fn keep_gauges(&mut self, keeps: bool) {
        self.drafter.has_gauges = keeps;
        self.open.iter_mut().for_each(|slices| slices.keep_gauges(keeps));
    }

    /// Gives the threads that [`Self::accept_by`] can now keep busy. Their number changes only while the batch is empty.
    pub fn want_threads(&mut self, threads: usize) -> usize {
        if self.frames == 0 && threads != self.open.len() {
            let shards = self.drafter.sharder.shards().into();
            self.open.resize_with(threads, || Slices::new(shards));
            self.parts = if threads > 1 { crew::parts(threads, shards) } else { Vec::new() };
            // It counts the frames without a packet, in a shard that must still be its own.
            self.open[0].forget_last_shard();
            self.keep_gauges(self.drafter.has_gauges);
        }
        self.open.len()
    }

    /// Adds an accepted frame. Stamps must ascend.
    pub fn push(&mut self, stamp: Stamp, packet: Option<&Packet>) {
        let Self { drafter, desk, drafts: [drafts, _], open, parts, .. } = self;
        drafts.clear();
        desk.draft(drafter, (stamp, packet), 0, drafts);
        let range = parts.first().map_or(0, |part| part.range_of(&drafts.all()[0]));
        open[range].put(drafts.all(), &drafts.spill, &[]);
        self.frames += 1;
    }

    /// Has `source` accept the frames at their own times, which must not descend. It writes the
    /// same bytes as [`Self::push`] would for each, but faster. It is fastest with several bursts at once.
    pub fn accept(&mut self, source: &mut Source, frames: &[Frame]) {
        self.accept_by(&mut crew::alone, source, frames, &mut []);
    }

    /// The same on the threads of `run`. While the frames are in a cache, it gives `hashes` each one's
    /// [`frame_hash`], unless there is no room for any.
    pub fn accept_by(
        &mut self,
        run: Run,
        source: &mut Source,
        frames: &[Frame],
        hashes: &mut [u32],
    ) {
        self.frames += frames.len() as u64;
        if !self.parts.is_empty() {
            return self.accept_in_parts(run, source, frames, hashes);
        }
        let Self { drafter, desk, drafts: [drafts, earlier], open, .. } = self;
        let (mut later, mut hashes) = (frames, hashes.chunks_mut(BURST));
        earlier.clear();
        while let Some(burst @ [_, ..]) = later.split_off(..later.len().min(BURST)) {
            hash_all(burst, hashes.next().unwrap_or_default());
            let caught = desk.begin(drafter, source, burst, drafts);
            open[0].prefetch(drafts.all());
            // Meanwhile, what the caught frames need is loading.
            open[0].put(earlier.all(), &earlier.spill, later);
            for place in desk.complete(drafter, caught, burst, drafts) {
                let stamp = desk.headers.stamp(place);
                let packet = source.decode(&burst[place], stamp);
                desk.draft(drafter, (stamp, packet.as_ref()), place, drafts);
            }
            std::mem::swap(drafts, earlier);
        }
        open[0].put(earlier.all(), &earlier.spill, &[]);
    }

    /// The size of the batch so far.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.open.iter().map(Slices::bytes).sum()
    }

    /// The frames in the batch so far.
    pub fn frames(&self) -> u64 {
        self.frames
    }

    /// Ends the batch and starts the next.
    pub fn finish(&mut self) -> Batch {
        let shards =
            usize::from(self.drafter.sharder.shards()) * usize::from(self.drafter.has_gauges);
        let (data, checksum) = (
            Vec::with_capacity(self.bytes() + GAUGES_HEAD_BYTES * shards),
            std::mem::take(&mut self.desk.checksum),
        );
        let mut batch = Batch { slices: Vec::new(), data, checksum };
        self.open.iter_mut().for_each(|slices| slices.finish(&mut batch));
        self.frames = 0;
        self.keep_gauges(self.wants_gauges);
        batch
    }
}

#[inline(never)]
pub(crate) fn hash_all(frames: &[Frame], hashes: &mut [u32]) {
    hashes.iter_mut().zip(frames).for_each(|(hash, frame)| *hash = frame_hash(frame));
}
