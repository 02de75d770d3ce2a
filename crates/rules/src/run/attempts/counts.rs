//! A keyed partition's counts of firings, and when it reports them.
//!
//! A firing is *due* at a time that follows from its key and its own time alone, so all who run a
//! partition report it in one place. Any other report is optional, since each has a running count.

use std::collections::BTreeMap;

use seine_incidents::Attempts;
use seine_model::{GOLDEN_RATIO, Moment, Order, SECOND, Stamp, Time, put_varint};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Key, Row, report_marker};
use crate::StateError;
use crate::run::Updates;
use crate::run::state::State;
use crate::table::stable_hash;

/// The longest that a firing waits. Keys take turns within that time.
pub const REPORT_EVERY: Time = 10 * SECOND;
const TURN_BITS: u32 = 4;
/// Reports of one instant have steps of so many bits, so that a message can end between them.
const STEP_BITS: u32 = 21;
/// No event's updates come near this step.
const FIRST_CLOSING_STEP: u32 = 1 << 30;
/// Begins a saved partition that has counts. No version of a saved state is as high.
const SAVED_MARK: u8 = 0xc0;

type OwnedKey = SmallVec<[u8; 16]>;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Count {
    firings: u64,
    first: Order,
    last: Time,
}

/// By the time at which they are due. So each is of one window and one minute.
#[derive(Default)]
pub struct Counts(BTreeMap<Time, foldhash::HashMap<OwnedKey, Count>>);

/// After every event of that time.
pub fn end_of_instant(time: Time) -> Order {
    Order { moment: Moment { time, cause: Stamp { time, source: u16::MAX, tie: 0 } }, step: 0 }
}

/// Whether an update in this place belongs to the rules that end at its time.
pub fn is_closing(Order { moment, step }: Order) -> bool {
    moment.cause == Stamp::default() && step >> STEP_BITS == FIRST_CLOSING_STEP >> STEP_BITS
}

/// The end of the key's turn. Keys that are chosen to share one only make their reports uneven.
fn turn_after(key: Key, time: Time) -> Time {
    let hash = key.iter().fold(0_u64, |hash, &byte| hash.rotate_left(8) ^ u64::from(byte));
    let offset =
        (hash.wrapping_mul(GOLDEN_RATIO) >> (64 - TURN_BITS)) * (REPORT_EVERY >> TURN_BITS);
    time.saturating_add(REPORT_EVERY - (time % REPORT_EVERY + offset) % REPORT_EVERY)
}

impl Counts {
    fn len(&self) -> usize {
        self.0.values().map(|counts| counts.len()).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.values().map(|it| it.capacity() * size_of::<(OwnedKey, Count)>()).sum()
    }

    /// In an order that no hash decides.
    fn sorted(&self, keep: impl Fn(&Count) -> bool) -> Vec<(Time, Key<'_>, Count)> {
        let all = self.0.iter().flat_map(|(due, counts)| {
            counts.iter().filter(|it| keep(it.1)).map(|(key, count)| (*due, &key[..], *count))
        });
        let mut all = Vec::from_iter(all);
        all.sort_unstable_by_key(|&(due, key, _)| (due, key));
        all
    }

    /// Writes nothing if there are none.
    pub fn save(&self, out: &mut Vec<u8>) {
        if !self.0.is_empty() {
            out.push(SAVED_MARK);
            postcard::to_io(&self.sorted(|_| true), out).expect("numbers always serialise");
        }
    }

    /// Takes what `save` wrote off the front.
    pub fn load(saved: &mut &[u8]) -> Result<Self, StateError> {
        let (mut counts, all): (Self, Vec<(Time, Key, Count)>);
        let Some(rest) = saved.strip_prefix(&[SAVED_MARK]) else { return Ok(Self::default()) };
        (all, *saved) = postcard::take_from_bytes(rest).or(Err(StateError::Malformed))?;
        counts = Self::default();
        for (due, key, count) in all {
            (count.last < due).then_some(()).ok_or(StateError::Malformed)?;
            counts.0.entry(due).or_default().insert(key.into(), count);
        }
        Ok(counts)
    }
}

impl State {
    pub fn count_firing(&mut self, key: Key, order: Order) -> Result<(), StateError> {
        let (rule, time) = (self.rule_of(key)?, order.moment.time);
        let window_ends =
            self.window_of(rule, time).saturating_add(self.program.rules[rule].window_ns);
        let due = turn_after(key, time).min(window_ends).min(Attempts::end_of_minute(time));
        let counts = self.tallying.counts.0.entry(due).or_default();
        match counts.get_mut(key) {
            Some(Count { firings, first, last }) => {
                (*firings, *first, *last) =
                    (firings.saturating_add(1), order.min(*first), time.max(*last));
            }
            None => _ = counts.insert(key.into(), Count { firings: 1, first: order, last: time }),
        }
        Ok(())
    }

    /// Reports what is due by this time. No earlier firing may be still to come.
    pub fn report_due(&mut self, until: Time, out: &mut impl Updates) {
        let counts = &mut self.tallying.counts.0;
        let due = Counts(counts.extract_if(..=until, |_, _| true).collect());
        self.settle(due, |due, _| end_of_instant(due.saturating_sub(1)), out);
    }

    /// Reports all, each after its last firing.
    pub fn report_at_once(&mut self, out: &mut impl Updates) {
        let all = std::mem::take(&mut self.tallying.counts);
        self.settle(all, |_, count| end_of_instant(count.last), out);
    }

    /// Reports all, before anything else of the time at which the program ends.
    pub fn report_closing(&mut self, time: Time, out: &mut impl Updates) {
        let (all, cause) = (std::mem::take(&mut self.tallying.counts), Stamp::default());
        self.settle(
            all,
            |_, _| Order { moment: Moment { time, cause }, step: FIRST_CLOSING_STEP },
            out,
        );
    }

    /// Reports all ahead of their time, in this place.
    pub fn preview_all(&mut self, place: Order, out: &mut impl Updates) {
        self.preview(0, |_| place, out);
    }

    /// The same for the keys that have fired since that time, unless over `most` wait.
    pub fn preview_few(&mut self, (since, most): (Time, usize), out: &mut impl Updates) {
        if self.tallying.counts.len() <= most {
            self.preview(since, |count| end_of_instant(count.last), out);
        }
    }

    fn preview(&mut self, since: Time, place: impl Fn(&Count) -> Order, out: &mut impl Updates) {
        let counts = std::mem::take(&mut self.tallying.counts);
        for (_, key, count) in counts.sorted(|count| count.last >= since) {
            self.report((key, count), place(&count), false, out);
        }
        self.tallying.counts = counts;
    }

    fn settle(
        &mut self,
        counts: Counts,
        place: impl Fn(Time, &Count) -> Order,
        out: &mut impl Updates,
    ) {
        for (due, key, count) in counts.sorted(|_| true) {
            self.report((key, count), place(due, &count), true, out);
        }
    }

    /// If it `settles` the count, that becomes part of the key's running one.
    fn report(
        &mut self,
        (key, Count { firings, first, last }): (Key, Count),
        place: Order,
        settles: bool,
        out: &mut impl Updates,
    ) {
        // Only a damaged image has such a key.
        let Ok(rule) = self.rule_of(key) else { return };
        let mut bytes = std::mem::take(&mut self.tallying.report);
        bytes.clear();
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(&self.window_of(rule, last).to_le_bytes());
        let (now, mut counted) = (place.moment.time, [0; 2]);
        self.update_as_of((rule, now), last, (Row::Counted, &[], &bytes), |known| {
            let [origin, before] = known.unwrap_or_else(|| [origin_of(first), 0]);
            counted = [origin, before.saturating_add(firings)];
            settles.then_some(counted)
        });
        bytes.clear();
        for number in
            [report_marker(&self.program), now.saturating_sub(last), counted[0], counted[1]]
        {
            put_varint(&mut bytes, number);
        }
        bytes.extend_from_slice(key);
        let step =
            place.step | (stable_hash(self.tables.hasher.seed, key) >> (64 - STEP_BITS)) as u32;
        out.push(0, Order { step, ..place }, &bytes);
        self.tallying.report = bytes;
    }
}

fn origin_of(first_firing: Order) -> u64 {
    let mut room = [0; 2 * size_of::<Order>()];
    stable_hash(0, postcard::to_slice(&first_firing, &mut room).expect("it has room"))
}
