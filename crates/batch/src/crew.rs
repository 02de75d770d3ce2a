//! Spreads the encoding of one source over threads.
//!
//! A run of frames is cut by time into *parts*, which share nothing, since a frame's draft depends on no other
//! frame. So one thread reads each frame, and the busiest address pair is spread like any other. Then each thread
//! writes the drafts of one *range* of shards, part after part. Workers read the same from any number of threads.

use seine_capture::{Frame, Source};
use seine_model::{BURST, Places, Stamp, with_wide_vectors};

use crate::Encoder;
use crate::desk::{Desk, Drafts};
use crate::draft::{Draft, Drafter};
use crate::encoder::hash_all;
use crate::slices::Slices;
use crate::spill::Spill;

/// One that is held up then leaves some of its share to the others.
const PARTS_PER_THREAD: usize = 2;
const LEAST_PART_FRAMES: usize = 256;
/// Fewer frames take less time than waking the threads.
const SHARED_FROM_FRAMES: usize = 2_048;

pub type Task<'a> = Box<dyn FnOnce() + Send + 'a>;
/// Returns once all the tasks are done, in any order and on any threads.
pub type Run<'r> = &'r mut dyn FnMut(Vec<Task>);

pub(crate) fn alone(tasks: Vec<Task>) {
    tasks.into_iter().for_each(|task| task());
}

/// Processors fetch lines in pairs.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Part {
    desk: Desk,
    drafts: Box<Drafts>,
    by_range: Vec<Pile>,
    /// The ranges for each shard, in 65,536ths.
    scale: usize,
    /// Their places and stamps. One may complete a tunnel's datagram, so they are left to the source itself.
    fragments: Vec<(usize, Stamp)>,
}

/// The drafts of one part for one range, in order.
#[derive(Default)]
#[repr(align(64))]
struct Pile {
    drafts: Vec<Draft>,
    spill: Spill,
}

/// The last is for fragments.
pub(crate) fn parts(threads: usize, shards: usize) -> Vec<Part> {
    let part = |_| Part {
        by_range: Vec::from_iter((0..threads).map(|_| Pile::default())),
        scale: (threads << 16) / shards,
        ..Part::default()
    };
    Vec::from_iter((0..=PARTS_PER_THREAD * threads).map(part))
}

impl Encoder {
    pub(crate) fn accept_in_parts(
        &mut self,
        run: Run,
        source: &mut Source,
        frames: &[Frame],
        hashes: &mut [u32],
    ) {
        let Self { drafter, desk, open, parts, .. } = self;
        let (last, parts) = parts.split_last_mut().expect("there are threads");
        let (run, share): (Run, _) = match frames.len() {
            len @ ..SHARED_FROM_FRAMES => (&mut alone, len.max(1)),
            len => (run, len.div_ceil(parts.len()).next_multiple_of(BURST).max(LEAST_PART_FRAMES)),
        };
        let stretches = frames.chunks(share);
        let parts = &mut parts[..stretches.len()];

        let starts = (0..frames.len()).step_by(share);
        let mut sources = Vec::from_iter(starts.map(|start| source.fork(&frames[..start])));
        let (drafter, mut hashes) = (&*drafter, hashes.chunks_mut(share));
        let tasks = parts.iter_mut().zip(&mut sources).zip(stretches.clone());
        run(Vec::from_iter(tasks.map(|((part, source), frames)| {
            let hashes = hashes.next().unwrap_or_default();
            Box::new(move || part.draft(drafter, source, frames, hashes)) as Task
        })));
        sources.into_iter().for_each(|fork| source.join(fork));

        last.clear();
        for (part, frames) in parts.iter_mut().zip(stretches) {
            desk.checksum = desk.checksum.wrapping_add(std::mem::take(&mut part.desk.checksum));
            for (place, stamp) in part.fragments.drain(..) {
                let packet = source.decode(&frames[place], stamp);
                last.drafts.clear();
                desk.draft(drafter, (stamp, packet.as_ref()), 0, &mut last.drafts);
                last.deal(Places::all(1), &[]);
            }
        }

        let (parts, last) = (&*parts, &*last);
        run(Vec::from_iter(open.iter_mut().enumerate().map(|(range, slices)| {
            let piles = parts.iter().map(move |part| &part.by_range[range]);
            Box::new(move || write(slices, piles, &last.by_range[range])) as Task
        })));
    }
}

impl Part {
    #[inline(always)]
    pub fn range_of(&self, draft: &Draft) -> usize {
        (usize::from(draft.head.shard) * self.scale) >> 16
    }

    fn clear(&mut self) {
        for Pile { drafts, spill } in &mut self.by_range {
            drafts.clear();
            spill.clear();
        }
    }

    fn draft(
        &mut self,
        drafter: &Drafter,
        source: &mut Source,
        frames: &[Frame],
        hashes: &mut [u32],
    ) {
        self.clear();
        let mut hashes = hashes.chunks_mut(BURST);
        frames.iter().take(BURST).for_each(Frame::prefetch);
        for (start, burst) in (0..).step_by(BURST).zip(frames.chunks(BURST)) {
            let Self { desk, drafts, fragments, .. } = self;
            hash_all(burst, hashes.next().unwrap_or_default());
            let caught = desk.begin(drafter, source, burst, drafts);
            let mut left_out = Places::default();
            for place in desk.complete(drafter, caught, burst, drafts) {
                let stamp = desk.headers.stamp(place);
                match source.decode_unless_fragment(&burst[place], stamp) {
                    Some(packet) => desk.draft(drafter, (stamp, packet.as_ref()), place, drafts),
                    None => {
                        fragments.push((start + place, stamp));
                        left_out.add_if(place, true);
                    }
                }
            }
            self.deal(Places::all(burst.len()) - left_out, &frames[start + burst.len()..]);
        }
    }

    /// Moves these drafts of the burst to their ranges. Meanwhile it starts loading the next burst.
    fn deal(&mut self, places: Places, later: &[Frame]) {
        with_wide_vectors(
            #[inline(always)]
            || {
                for place in places {
                    if let Some(frame) = later.get(place) {
                        frame.prefetch();
                    }
                    let draft = &self.drafts.all()[place];
                    let range = self.range_of(draft);
                    let Pile { drafts, spill } = &mut self.by_range[range];
                    let (own, mut moved) =
                        (&self.drafts.spill, Draft { at: spill.len(), ..*draft });
                    spill.copy(&own.padded()[draft.at as usize..], draft.bytes as usize);
                    if draft.gauge_bytes > 0 {
                        moved.set_gauge(spill, |out| {
                            out.extend_from_slice(draft.spilled_gauge(own))
                        });
                    }
                    drafts.push(moved);
                }
            },
        );
    }
}

/// Writes one range's piles one after another, with each of the `fragments` in its turn.
fn write<'a>(slices: &mut Slices, piles: impl Iterator<Item = &'a Pile>, fragments: &Pile) {
    let mut late = &fragments.drafts[..];
    let count_before = |drafts: &[Draft], next: Option<&Draft>| {
        next.map_or(drafts.len(), |next| drafts.partition_point(|it| it.stamp() < next.stamp()))
    };
    for Pile { drafts, spill } in piles {
        let mut own = &drafts[..];
        while !own.is_empty() {
            let (due, now);
            (due, late) = late.split_at(count_before(late, own.first()));
            slices.put(due, &fragments.spill, &[]);
            (now, own) = own.split_at(count_before(own, late.first()).max(1));
            slices.put(now, spill, &[]);
        }
    }
    slices.put(late, &fragments.spill, &[]);
}
