//! Most packets repeat an earlier one of their slice, and only keep its flow alive. A reader passes
//! over those, so that only the first of each run is merged and looked up. In the rare span where a
//! flow ends or restarts among its repeats, the readers go back, and give every packet.

use std::collections::VecDeque;

use seine_batch::{Cursor, Place, Record, Repeats, SliceError, Sum};
use seine_flow::{CONVERSATION_PACKETS, Config, Flows, Head, Rest};
use seine_model::{Packet, Stamp, Time, proto};

/// The most runs in a stretch: few enough that they, and their flows, stay in the cache.
const MAX_RUNS: usize = 1 << u8::BITS;

/// One source's unread slices for one shard, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Lane {
    /// The source's rank by name.
    pub rank: u16,
    pub slices: VecDeque<Cursor>,
}

/// Reads a stretch of a lane's first slice ahead of the merge. It holds nothing between spans, so
/// all shards of a thread can share it.
#[derive(Default)]
pub(crate) struct LaneReader {
    stretch: Option<Stretch>,
    /// The first `filled` are in use.
    runs: Vec<Run>,
    filled: usize,
    /// The records of the runs that are more than their heads. Some at the end may be stale.
    records: Vec<Record>,
    taken: usize,
    /// The runs that have repeats, in order, each with the time of its last.
    repeated: Vec<(u8, Time)>,
}

struct Stretch {
    start: Place,
    /// That of the frame after it, or of the slice's last.
    end: Stamp,
    frames: Sum,
}

/// A packet that stands for its repeats too.
#[derive(Clone, Copy, Default)]
pub(crate) struct Run {
    pub head: Head,
    /// Its place among the records, if it has one.
    record: u8,
    /// How many runs its flow has had in the stretch, with this one, or fewer.
    nth: u8,
}

impl Run {
    /// A new flow counts its first datagrams, and passing over them would mean going back.
    #[inline]
    fn takes_repeats(&self) -> bool {
        (self.head.proto != proto::UDP) | (self.nth >= CONVERSATION_PACKETS)
    }
}

/// Where the rest of a run's packet is.
pub(crate) struct Stored<'a> {
    pub run: &'a Run,
    pub records: &'a [Record],
    pub lane: &'a Lane,
    pub scratch: &'a mut Vec<u8>,
}

impl<'a> Rest<'a> for Stored<'a> {
    #[inline(always)]
    fn parts(self) -> (impl Fn() -> Packet<'a>, impl FnOnce() -> &'a [u8]) {
        let record = &self.records[usize::from(self.run.record)];
        (
            || record.packet,
            move || {
                let Self { lane, scratch, .. } = self;
                lane.slices[0].payload(record, scratch)
            },
        )
    }
}

impl Lane {
    /// Passes over the frames before `start`, and drops the slices that are used up.
    pub(crate) fn skip_to(&mut self, start: Time) -> Result<(), SliceError> {
        while let Some(cursor) = self.slices.front_mut() {
            match cursor.peek()? {
                None => drop(self.slices.pop_front()),
                Some(stamp) if stamp.time < start => cursor.read(&mut Record::default())?,
                Some(_) => break,
            }
        }
        Ok(())
    }
}

impl LaneReader {
    /// The stamp of the next packet, or else of the stretch's end.
    #[inline]
    pub fn next_stamp(&self) -> Option<Stamp> {
        match self.runs[..self.filled].get(self.taken) {
            Some(run) => Some(run.head.stamp),
            None => self.stretch.as_ref().map(|stretch| stretch.end),
        }
    }

    /// Takes runs until `apply` gives something for one, or the stretch has ended.
    #[inline(always)]
    pub fn take_runs<T>(
        &mut self,
        mut apply: impl FnMut(&Run, &[Record]) -> Option<T>,
    ) -> Option<(T, &Run)> {
        let mut runs = self.runs[self.taken..self.filled].iter();
        let stop = runs.find_map(
            #[inline(always)]
            |run| Some((apply(run, &self.records)?, run)),
        );
        self.taken = self.filled - runs.len();
        stop
    }

    /// Whether it may leave out packets of this flow, or of any if none is given, when the flow is
    /// steady only `until` this time.
    pub fn may_have_passed_over(&self, flow: Option<u64>, until: Time) -> bool {
        self.stretch.as_ref().is_some_and(|stretch| stretch.end.time >= until)
            && self.repeated_runs().any(|(run, _)| flow.is_none_or(|hash| hash == run.head.hash()))
    }

    /// The runs that were taken and have repeats.
    fn repeated_runs(&self) -> impl Iterator<Item = (&Run, Time)> {
        let taken = &self.runs[..self.taken];
        self.repeated.iter().map_while(|&(run, last)| Some((taken.get(usize::from(run))?, last)))
    }

    /// Applies the repeats, once the merge has reached the stretch's end, and gives its frames.
    pub fn finish(&mut self, flows: &mut Flows, config: &Config) -> Sum {
        self.keep_alive(flows, config, Time::MAX);
        self.stretch.take().map_or_else(Sum::default, |stretch| stretch.frames)
    }

    /// Ends the stretch early, with the packets up to `now` applied, and gives those frames.
    #[cold]
    pub fn rewind(
        &mut self,
        lane: &mut Lane,
        now: Stamp,
        flows: &mut Flows,
        config: &Config,
    ) -> Result<Sum, SliceError> {
        self.keep_alive(flows, config, now.time);
        let mut frames = Sum::default();
        if let Some(Stretch { start, .. }) = self.stretch.take() {
            let (cursor, mut record) = (&mut lane.slices[0], Record::default());
            cursor.rewind(start);
            while let Some(stamp) = cursor.peek()?
                && (Stamp { source: lane.rank, ..stamp }) <= now
            {
                cursor.read(&mut record)?;
                frames += record.sum();
            }
        }
        Ok(frames)
    }

    /// Applies the repeats of the runs that have ended by `now`.
    fn keep_alive(&self, flows: &mut Flows, config: &Config, now: Time) {
        for (run, last) in self.repeated_runs().filter(|&(_, last)| last <= now) {
            flows.keep_alive(config, &run.head, last);
        }
    }

    /// Reads the next stretch before `end`, if there is one, and prefetches its flows. Without
    /// `repeats`, every packet is a run.
    #[inline(never)]
    pub fn read_ahead(
        &mut self,
        lane: &mut Lane,
        end: Time,
        flows: &Flows,
        mut repeats: Option<&mut Repeats>,
    ) -> Result<(), SliceError> {
        (self.stretch, self.filled, self.taken) = (None, 0, 0);
        self.repeated.clear();
        lane.skip_to(0)?;
        let Some(cursor) = lane.slices.front_mut() else { return Ok(()) };
        let read = self.read_runs(cursor, lane.rank, end, flows, repeats.as_deref_mut());
        if let Some(repeats) = repeats {
            self.repeated.resize(self.filled, (0, 0));
            let mut kept = 0;
            for run in (0..self.filled).map(|run| run as u8) {
                let last = repeats.forget(run);
                self.repeated[kept] = (run, last.unwrap_or(0));
                kept += usize::from(last.is_some());
            }
            self.repeated.truncate(kept);
        }
        read
    }

    #[inline(always)]
    fn read_runs(
        &mut self,
        cursor: &mut Cursor,
        source: u16,
        end: Time,
        flows: &Flows,
        mut repeats: Option<&mut Repeats>,
    ) -> Result<(), SliceError> {
        let (start, mut frames) = (cursor.place(), Sum::default());
        self.runs.resize_with(MAX_RUNS, Run::default);
        let runs = self.runs.first_chunk_mut().expect("it was resized");
        let (mut filling, mut recorded) = (Filling { runs, filled: 0, latest: [0; MAX_RUNS] }, 0);
        let read = loop {
            match cursor.peek() {
                Ok(Some(stamp)) if stamp.time < end && filling.filled < MAX_RUNS => {}
                other => break other,
            }
            let is_bare = cursor.read_bare(
                #[inline(always)]
                |record| {
                    frames += record.sum();
                    filling.add((record, 0), source, flows, repeats.as_deref_mut());
                },
            );
            if !is_bare {
                if recorded == self.records.len() {
                    self.records.push(Record::default());
                }
                // Decoded in place: a copy would wait for the many small stores that made it.
                let record = &mut self.records[recorded];
                if let Err(error) = cursor.read(record) {
                    break Err(error);
                }
                record.packet.stamp.source = source;
                frames += record.sum();
                if record.has_packet {
                    filling.add((record, recorded as u8), source, flows, repeats.as_deref_mut());
                    recorded += 1;
                }
            }
            if let Some(repeats) = &mut repeats {
                cursor.pass_repeats(repeats, end, &mut frames);
            }
        };
        self.filled = filling.filled;
        read?;
        let end = Stamp { source, ..cursor.place().stamp() };
        self.stretch = (frames.frames > 0).then_some(Stretch { start, end, frames });
        Ok(())
    }
}

/// The runs of a stretch that is being read.
struct Filling<'a> {
    runs: &'a mut [Run; MAX_RUNS],
    filled: usize,
    /// By a byte of a flow's hash, the run that may be its latest.
    latest: [u8; MAX_RUNS],
}

impl Filling<'_> {
    #[inline(always)]
    fn add(
        &mut self,
        (record, place): (&Record, u8),
        source: u16,
        flows: &Flows,
        repeats: Option<&mut Repeats>,
    ) {
        let (mut head, number) = (flows.prefetch(&record.packet), self.filled as u8);
        head.stamp.source = source;
        let latest = std::mem::replace(&mut self.latest[usize::from(head.hash() as u8)], number);
        let before = &self.runs[usize::from(latest)];
        let is_same = (before.head.hash() == head.hash()) & (latest < number);
        let run =
            Run { head, record: place, nth: (before.nth * u8::from(is_same)).saturating_add(1) };
        if let Some(repeats) = repeats {
            repeats.expect(number, record, run.takes_repeats());
        }
        self.runs[usize::from(number)] = run;
        self.filled += 1;
    }
}
