use seine_capture::{Frame, Source};
use seine_decode::Headers;
use seine_model::{BURST, Needs, Packet, Places, Stamp, with_wide_vectors};
use seine_protocols::Sieve;

use crate::Sharder;
use crate::draft::{Draft, Drafter, Drafts};
use crate::gauges::Gauging;
use crate::slices::Slices;
use crate::writer::SHORT_TAIL_BYTES;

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
    sieve: Sieve,
    /// The present burst's.
    headers: Box<Headers>,
    /// The present burst's, and those of the one before, which are yet to be written.
    drafts: [Box<Drafts>; 2],
    open: Slices,
    gauging: Option<Box<Gauging>>,
}

impl Encoder {
    pub fn new(sharder: Sharder, needs: &Needs) -> Self {
        Self {
            drafter: Drafter::new(sharder, needs),
            headers: Headers::new(),
            sieve: Sieve::default(),
            drafts: Default::default(),
            open: Slices::new(sharder.shards().into()),
            gauging: needs.records().then(|| Gauging::new(sharder.shards(), false)),
        }
    }

    /// Applies from the next frame on, also in the middle of a batch.
    pub fn set_needs(&mut self, needs: &Needs) {
        self.drafter = Drafter::new(self.drafter.sharder, needs);
        if needs.records() && self.gauging.is_none() {
            self.gauging = Some(Gauging::new(self.drafter.sharder.shards(), self.frames() > 0));
        }
        self.gauging.iter_mut().for_each(|it| it.is_last = !needs.records());
    }

    /// Adds an accepted frame. Stamps must ascend.
    pub fn push(&mut self, stamp: Stamp, packet: Option<&Packet>) {
        let spill = &mut self.drafts[0].spill;
        spill.clear();
        let draft = self.drafter.draft(packet, spill);
        spill.extend([0; SHORT_TAIL_BYTES]);
        self.open.put(stamp, &draft, spill);
        self.gauging.iter_mut().zip(packet).for_each(|(it, packet)| it.put(draft.shard, packet));
    }

    /// Has `source` accept the frames at their own times, which must not descend. It writes the
    /// same bytes as [`Self::push`] would for each, but faster. It is fastest with several bursts at once.
    pub fn accept(&mut self, source: &mut Source, frames: &[Frame]) {
        self.accept_tied(source, frames, &[]);
    }

    /// The same for some of another source's frames, with the ties of the stamps that it gave them.
    pub fn accept_tied(&mut self, source: &mut Source, frames: &[Frame], ties: &[u32]) {
        let (mut later, mut ties) = (frames, ties.iter());
        while !later.is_empty() {
            let burst;
            (burst, later) = later.split_at(later.len().min(BURST));
            source.accept_burst(burst, &mut self.headers);
            self.headers.tie.iter_mut().zip(&mut ties).for_each(|(own, &tie)| *own = tie.into());
            let caught = self.draft_bare(burst);
            // Meanwhile, what the caught frames need is loading.
            self.write_earlier(later);
            self.complete(caught, source, burst);
            self.drafts.swap(0, 1);
        }
        self.write_earlier(&[]);
    }

    /// Gives the plain frames that must be taken one by one. Those of a kind take the same branches, so they go together.
    fn draft_bare(&mut self, frames: &[Frame]) -> [Places; 3] {
        let Self { drafter, headers, sieve, drafts: [drafts, _], open, .. } = self;
        with_wide_vectors(
            #[inline(always)]
            || {
                let with_tails = drafter.draft_bare(headers, frames.len(), drafts);
                let [with_data, without, datagrams] =
                    sieve.sift(drafter.readers(), headers, frames);
                open.prefetch(drafts);
                [
                    without,
                    datagrams | ((with_tails & headers.plain) - with_data - without),
                    with_data,
                ]
            },
        )
    }

    #[inline(never)]
    fn complete(&mut self, caught: [Places; 3], source: &mut Source, frames: &[Frame]) {
        let Self { drafter, headers, drafts: [drafts, _], gauging, .. } = self;
        let mut gauged = 0;
        for place in caught.into_iter().flatten() {
            let tail = drafter.tail(&headers.packet(place, &frames[place]), &mut drafts.spill);
            drafts.set_tail(place, tail);
        }
        for place in Places::all(frames.len()) - headers.plain {
            let packet = source.decode(&frames[place], headers.stamp(place));
            let draft = drafter.draft(packet.as_ref(), &mut drafts.spill);
            drafts.set(place, &draft);
            if let Some(gauging) = gauging {
                gauging.put_plain(gauged..place, (headers, frames), |at| drafts.get(at).shard);
                packet.iter().for_each(|packet| gauging.put(draft.shard, packet));
                gauged = place + 1;
            }
        }
        if let Some(gauging) = gauging {
            gauging.put_plain(gauged..frames.len(), (headers, frames), |at| drafts.get(at).shard);
        }
        drafts.spill.extend([0; SHORT_TAIL_BYTES]);
    }

    fn write_earlier(&mut self, later: &[Frame]) {
        let Self { drafts: [_, drafts], open, .. } = self;
        with_wide_vectors(
            #[inline(always)]
            || open.put_burst(drafts, later),
        );
        drafts.len = 0;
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
        self.open.bytes + self.gauging.as_ref().map_or(0, |it| it.bytes)
    }

    /// The frames in the batch so far.
    pub fn frames(&self) -> u64 {
        self.open.frames
    }

    /// Ends the batch and starts the next.
    pub fn finish(&mut self) -> Batch {
        let mut batch = self.open.finish();
        self.gauging.iter_mut().for_each(|it| it.attach_to(&mut batch));
        self.gauging.take_if(|it| it.is_last);
        batch
    }
}
