//! What an input of a store partition has produced over spans of packet time.

use std::sync::Arc;

use seine_model::{Moment, Order, SECOND, Stamp, Time, put_varint, take_varint};
use seine_rules::RuleSet;
use serde::{Deserialize, Serialize};

/// How many parts a keyed partition's state has. The top bits of an update's route choose one.
pub(crate) const CELLS: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Followed by its updates. Answered with the time that its inputs have now reached.
    Report(Report),
    /// Only logs of formats 1 to 3 have it, and it no longer does anything.
    Forwarded(u64),
    /// Followed by its bytes.
    Image(ImagePiece),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub spans: Vec<Span>,
    /// Whether its updates have the present head. Those of formats 1 to 3 do not.
    #[serde(default)]
    pub names_cells: bool,
}

impl Report {
    pub fn new(spans: Vec<Span>) -> Self {
        Self { spans, names_cells: true }
    }
}

/// An image is one cell's saved state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ImageHead {
    pub cell: u8,
    /// The state is that before this time, and all output before it is committed.
    pub time: Time,
    pub updates: u64,
    pub skipped: Option<Time>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ImagePiece {
    pub head: ImageHead,
    /// How many pieces come before it.
    pub before: usize,
    pub is_last: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Span {
    pub from: Time,
    pub to: Time,
    /// Each input, and how many bytes of the updates that follow the report are its.
    pub inputs: Vec<(u16, u32)>,
    /// Inputs' totals at `to`, where they have changed.
    pub tallies: Vec<(u16, Tally)>,
    /// Rules that start in this span. They travel with input 0, so they arrive exactly once and
    /// in order.
    pub rules: Vec<(Time, Arc<RuleSet>)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub packets: u64,
    pub checksum: u64,
    pub flows: u64,
    pub worker_bytes: u64,
    pub store_bytes: u64,
    pub updates: u64,
    pub ignored: u64,
    #[serde(default)]
    pub skipped: Skipped,
    #[serde(default)]
    pub withheld: u64,
}

/// The latest packet times at which something malformed was left out, which no sound cluster does.
/// Unlike a count, a time is the same however often a span is replayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    pub slice_ns: Option<Time>,
    pub update_ns: Option<Time>,
}

impl Skipped {
    pub fn latest(self, other: Self) -> Self {
        Self {
            slice_ns: self.slice_ns.max(other.slice_ns),
            update_ns: self.update_ns.max(other.update_ns),
        }
    }
}

impl std::iter::Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), |a, b| Self {
            packets: a.packets.saturating_add(b.packets),
            checksum: a.checksum.wrapping_add(b.checksum),
            flows: a.flows.saturating_add(b.flows),
            worker_bytes: a.worker_bytes.saturating_add(b.worker_bytes),
            store_bytes: a.store_bytes.saturating_add(b.store_bytes),
            updates: a.updates.saturating_add(b.updates),
            ignored: a.ignored.saturating_add(b.ignored),
            skipped: a.skipped.latest(b.skipped),
            withheld: a.withheld.saturating_add(b.withheld),
        })
    }
}

/// Its cell, its place in the merge order, and what the rules read.
pub(crate) type Update<'a> = (u8, Order, &'a [u8]);

pub(crate) fn cell_of(route: u64) -> u8 {
    (route >> (u64::BITS - CELLS.ilog2())) as u8
}

/// Flags beside the cell. Most events come at their packet, or from a timer of whole seconds.
const AGE_IN_SECONDS: u8 = CELLS as u8;
const HAS_TIE_AND_STEP: u8 = AGE_IN_SECONDS << 1;

/// Its head is the cell with the flags, the time after the span's start, the cause's age and source,
/// its tie and the step unless both are 0, and the length.
#[inline]
pub(crate) fn write_update(out: &mut Vec<u8>, from: Time, (cell, order, update): Update) {
    let Order { moment: Moment { time, cause }, step } = order;
    let age = time - cause.time;
    let (in_seconds, has_more) = (age.is_multiple_of(SECOND), (cause.tie, step) != (0, 0));
    out.push(cell + AGE_IN_SECONDS * u8::from(in_seconds) + HAS_TIE_AND_STEP * u8::from(has_more));
    put_varint(out, time - from);
    put_varint(out, if in_seconds { age / SECOND } else { age });
    put_varint(out, cause.source);
    if has_more {
        put_varint(out, cause.tie);
        put_varint(out, step);
    }
    put_varint(out, update.len() as u64);
    out.extend_from_slice(update);
}

#[inline(always)]
pub(crate) fn read_update<'a>(unread: &mut &'a [u8], from: Time) -> Option<Update<'a>> {
    let flags = *unread.split_off_first()?;
    let time = from.checked_add(number(unread)?)?;
    let unit = if flags & AGE_IN_SECONDS != 0 { SECOND } else { 1 };
    let caused = time.checked_sub(unit.checked_mul(number(unread)?)?)?;
    let source = number(unread)?;
    let (tie, step) =
        if flags & HAS_TIE_AND_STEP != 0 { (number(unread)?, number(unread)?) } else { (0, 0) };
    let order = Order { moment: Moment { time, cause: Stamp { time: caused, source, tie } }, step };
    let len: usize = number(unread)?;
    Some((flags % CELLS as u8, order, unread.split_off(..len)?))
}

#[inline(always)]
pub(crate) fn number<T: TryFrom<u64>>(unread: &mut &[u8]) -> Option<T> {
    take_varint(unread)?.try_into().ok()
}

#[test]
fn an_update_is_read_as_it_was_written_and_not_if_it_is_cut() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for _ in 0..10_000 {
        let [time, age, source, tie, step] = [(); 5].map(|()| rng.u64(..) >> rng.u8(..64));
        let age = age.min(time) - if rng.bool() { age.min(time) % SECOND } else { 0 };
        let [tie, step] = [tie, step].map(|number| number as u32 * rng.u32(..2));
        let cause = Stamp { time: time - age, source: source as u16, tie };
        let order = Order { moment: Moment { time, cause }, step };
        let (body, mut bytes) = (vec![rng.u8(..); rng.usize(..200) >> rng.u8(..8)], vec![]);
        let update = (cell_of(rng.u64(..)), order, &body[..]);
        write_update(&mut bytes, 0, update);
        assert_eq!(read_update(&mut &bytes[..], 0), Some(update));
        assert_eq!(read_update(&mut &bytes[..rng.usize(..bytes.len())], 0), None);
    }
}
