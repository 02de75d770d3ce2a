use std::collections::VecDeque;
use std::ops::Range;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::coverage::add_heard;
use crate::{Cause, Delivery, Gap, Milestone, Packer, Record};

/// A delivery is closed at about this size, which is then what is given up at once.
const FULL_BYTES: usize = 256 << 10;

/// A shard's records that no archive is known to have. It is part of the shard's checkpoint, so it can
/// outlive a worker that the journal has forgotten the packets of.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Backlog {
    /// Oldest first. Their shard is 0.
    closed: VecDeque<Delivery>,
    /// The next one, and its records so far.
    open: Delivery,
    packer: Packer,
    /// As an archiver has last said.
    #[serde(skip)]
    stored: Milestone,
}

impl Backlog {
    #[inline]
    pub fn push(&mut self, record: &Record) {
        self.packer.push(record);
    }

    /// Some frames came at this time.
    #[inline]
    pub fn hear(&mut self, span: Range<Time>) {
        add_heard(&mut self.open.heard, span);
    }

    pub fn add_gap(&mut self, gap: Gap) {
        gap.add_to(&mut self.open.gaps);
    }

    /// What is pushed next is due at this time or later.
    pub fn go_on_from(&mut self, time: Time) {
        if time > self.open.span.end {
            self.close();
            (self.open.span, self.open.made) = (time..time, 0);
        }
    }

    /// All that was due before this time has been pushed.
    pub fn pass(&mut self, time: Time) {
        self.open.span.end = self.open.span.end.max(time);
        if self.packer.bytes() >= FULL_BYTES {
            self.close();
        }
    }

    /// Makes a delivery of all that it has passed.
    pub fn close(&mut self) {
        let end = self.open.span.end;
        if self.open.span.is_empty() {
            return;
        }
        let records = self.packer.cut();
        self.open.made += records.len() as u64;
        let next = Delivery { span: end..end, made: self.open.made, ..Delivery::default() };
        self.closed.push_back(Delivery { records, ..std::mem::replace(&mut self.open, next) });
        self.join_empty(self.closed.len() - 1);
    }

    /// So that they do not pile up, one with no records takes in the next such.
    fn join_empty(&mut self, later: usize) {
        let (Some(first), Some(second)) =
            (self.closed.get(later.wrapping_sub(1)), self.closed.get(later))
        else {
            return;
        };
        if first.records.is_empty()
            && second.records.is_empty()
            && first.span.end == second.span.start
        {
            let second = self.closed.remove(later).expect("it was just seen");
            let first = &mut self.closed[later - 1];
            (first.span.end, first.made) = (second.span.end, second.made);
            second.gaps.into_iter().for_each(|gap| gap.add_to(&mut first.gaps));
            second.heard.into_iter().for_each(|span| add_heard(&mut first.heard, span));
        }
    }

    /// Those that end after this time.
    pub fn deliveries_after(&self, time: Time) -> impl Iterator<Item = &Delivery> {
        self.closed.range(self.closed.partition_point(|it| it.span.end <= time)..)
    }

    /// An archive has all before this.
    pub fn acknowledge(&mut self, stored: Milestone) {
        self.closed.drain(..self.closed.partition_point(|it| it.span.end <= stored.time));
        self.stored = stored;
    }

    /// Leaves a gap in the place of the records of the deliveries that end by this time.
    pub fn give_up_until(&mut self, time: Time) {
        for at in (0..self.closed.partition_point(|it| it.span.end <= time)).rev() {
            let old = &mut self.closed[at];
            if let records @ 1.. = std::mem::take(&mut old.records).len() as u64 {
                Gap { records, ..Gap::of(old.span.clone(), Cause::GivenUp) }.add_to(&mut old.gaps);
            }
            self.join_empty(at + 1);
        }
    }

    /// The start of all that it holds.
    pub fn since(&self) -> Time {
        // One with no records goes on growing, and so is never confirmed whole.
        self.closed.front().map_or(self.open.span.start, |it| it.span.start.max(self.stored.time))
    }

    /// Those that no archive is known to have stored or counted.
    pub fn given_up(&self) -> u64 {
        self.closed.iter().flat_map(|it| it.gaps_after(self.stored)).map(|gap| gap.records).sum()
    }

    /// Of its records.
    pub fn bytes(&self) -> usize {
        self.closed.iter().map(|it| it.records.bytes()).sum::<usize>() + self.packer.bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.closed.is_empty() && self.open.span.is_empty()
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("a Vec takes any length");
    }

    pub fn load(bytes: &mut &[u8]) -> Option<Self> {
        let loaded;
        (loaded, *bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(loaded)
    }
}
