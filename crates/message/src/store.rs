//! What an input of a store partition has produced over spans of packet time.

use std::hint::select_unpredictable;
use std::sync::Arc;

use seine_model::{Moment, Order, SECOND, Stamp, Time, put_varint, take_varint};
use seine_rules::{Hoard, RuleSet};
use serde::{Deserialize, Serialize};

use crate::band::Poll;
use crate::layout::Generation;
use crate::scout::ScoutReport;

/// The cluster has so many cells for each partition that it was founded with.
pub const CELLS: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// Followed by its updates. Answered with the [`Order`] that its last input has now reached,
    /// or with nothing if its generation's turn has not come.
    Report(Report),
    /// Only logs of formats 1 to 3 have it, and it no longer does anything.
    Forwarded(u64),
    /// Followed by its bytes.
    Image(ImagePiece),
    /// The same from the cell's former partition, with a checksum of the whole image. Answered with
    /// [`Copied`].
    Copy { piece: ImagePiece, checksum: u32 },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    Scout(ScoutReport),
    Poll(Box<Poll>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copied {
    /// It has this piece and all before it.
    Piece,
    /// It has the cell, perhaps from another image.
    Whole,
    /// Another leader's image has come between, or the pieces do not have the checksum.
    Interrupted,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub spans: Vec<Span>,
    /// Whether its updates have the present head. Those of formats 1 to 3 do not.
    #[serde(default)]
    pub names_cells: bool,
    /// That of a partition, unless it is the first.
    #[serde(default)]
    pub generation: Option<Generation>,
}

impl Report {
    pub fn new(spans: Vec<Span>) -> Self {
        Self { spans, names_cells: true, generation: None }
    }

    /// Whether all of its updates can be told apart, and lie in their spans.
    pub fn is_readable(&self, mut updates: &[u8]) -> bool {
        let mut runs =
            self.spans.iter().flat_map(|span| span.inputs.iter().map(move |it| (span, it.1)));
        self.names_cells
            && runs.all(|(span, len)| {
                let Some(mut run) = updates.split_off(..len as usize) else { return false };
                let read = || (!run.is_empty()).then(|| read_update(&mut run, span.from));
                std::iter::from_fn(read)
                    .all(|it| it.is_some_and(|(_, order, _)| order < span.end()))
            })
    }
}

/// An image is one cell's saved state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageHead {
    pub cell: u16,
    /// The state is that before this time, and all output before it is committed.
    pub time: Time,
    pub updates: u64,
    pub skipped: Option<Time>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ImagePiece {
    pub head: ImageHead,
    /// How many pieces come before it.
    pub before: usize,
    pub is_last: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Span {
    pub from: Time,
    pub to: Time,
    /// Each input, and how many bytes of the updates that follow the report are its.
    pub inputs: Vec<(u16, u32)>,
    /// Inputs' totals at `to`, where they have changed.
    pub tallies: Vec<(u16, Tally)>,
    /// Rules that start in this span. They travel with input 0, so they arrive exactly once and
    /// in order.
    pub rules: Vec<(Time, Arc<RuleSet>)>,
    /// A place within the instant `to`, if the span also has the updates before that place. Its
    /// sender's next span leaves those out, so no instant is too much for a message.
    #[serde(default)]
    pub cut: Option<Order>,
}

impl Span {
    /// It brings its inputs up to this place.
    pub fn end(&self) -> Order {
        self.cut.unwrap_or(start_of(self.to))
    }

    /// All its updates come before this time.
    pub fn until(&self) -> Time {
        self.to.saturating_add(self.cut.is_some().into())
    }

    pub fn cut_at(self, cut: Order) -> Self {
        Self { to: cut.moment.time, cut: Some(cut), ..self }
    }
}

/// No update of this time comes before it.
pub fn start_of(time: Time) -> Order {
    Order { moment: Moment { time, cause: Stamp::default() }, step: 0 }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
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
    #[serde(default)]
    pub worker_hoard: Hoard,
    #[serde(default)]
    pub store_hoard: Hoard,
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
            worker_hoard: [a.worker_hoard, b.worker_hoard].into_iter().sum(),
            store_hoard: [a.store_hoard, b.store_hoard].into_iter().sum(),
        })
    }
}

/// Its cell among the partition's, its place in the merge order, and what the rules read.
pub type Update<'a> = (u16, Order, &'a [u8]);

/// Which cell of one of the first partitions has this route.
pub fn share_of(route: u64) -> u16 {
    (route >> (u64::BITS - CELLS.ilog2())) as u16
}

/// Which cell of a cluster that was founded with so many partitions has it.
#[inline]
pub fn cell_of(route: u64, founded: u16) -> u16 {
    share_of(route) * founded + (route % u64::from(founded)) as u16
}

/// Flags beside the cell. Most events come at their packet, or from a timer of whole seconds.
const AGE_IN_SECONDS: u8 = CELLS as u8;
const HAS_TIE_AND_STEP: u8 = AGE_IN_SECONDS << 1;
const HAS_HIGH_CELL: u8 = AGE_IN_SECONDS << 2;

/// Its head is the cell's low bits with the flags, its high bits unless they are 0, the time after
/// the span's start, the cause's age and source, its tie and the step unless both are 0, and the length.
#[inline]
pub fn write_update(out: &mut Vec<u8>, from: Time, (cell, order, update): Update) {
    let Order { moment: Moment { time, cause }, step } = order;
    let age = time - cause.time;
    let (in_seconds, has_more) = (age.is_multiple_of(SECOND), (cause.tie, step) != (0, 0));
    let flags = AGE_IN_SECONDS * u8::from(in_seconds) + HAS_TIE_AND_STEP * u8::from(has_more);
    let (high, low) = (cell / CELLS as u16, cell as u8 % CELLS as u8);
    out.push(low + flags + HAS_HIGH_CELL * u8::from(high > 0));
    if high > 0 {
        put_varint(out, high);
    }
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
pub fn read_update<'a>(unread: &mut &'a [u8], from: Time) -> Option<Update<'a>> {
    let flags = *unread.split_off_first()?;
    let high: u16 = if flags & HAS_HIGH_CELL != 0 { number(unread)? } else { 0 };
    let cell = high.checked_mul(CELLS as u16)? + u16::from(flags % CELLS as u8);
    let time = from.checked_add(number(unread)?)?;
    let unit = if flags & AGE_IN_SECONDS != 0 { SECOND } else { 1 };
    let caused = time.checked_sub(unit.checked_mul(number(unread)?)?)?;
    let source = number(unread)?;
    let (tie, step) =
        if flags & HAS_TIE_AND_STEP != 0 { (number(unread)?, number(unread)?) } else { (0, 0) };
    let order = Order { moment: Moment { time, cause: Stamp { time: caused, source, tie } }, step };
    let len: usize = number(unread)?;
    Some((cell, order, unread.split_off(..len)?))
}

/// The cell and the bytes of the next update, found with no reading of its place.
#[inline(always)]
pub fn skip_update<'a>(unread: &mut &'a [u8]) -> Option<(u16, &'a [u8])> {
    let all = *unread;
    if let Some(&[flags, ref head @ ..]) = all.first_chunk::<17>()
        && flags & HAS_HIGH_CELL == 0
    {
        // A bit for each of these bytes that ends a number. The length follows three numbers, or five.
        let [low, high] = [0, 1].map(|half| {
            let ends = !u64::from_le_bytes(head.as_chunks().0[half]) & 0x8080_8080_8080_8080;
            (ends.wrapping_mul(0x0002_0408_1020_4081) >> 56) as u32
        });
        let drop_one = |ends: u32| ends & ends.wrapping_sub(1);
        let from_third = drop_one(drop_one(low | high << 8));
        let from_fifth = drop_one(drop_one(from_third));
        let ends = select_unpredictable(flags & HAS_TIE_AND_STEP != 0, from_fifth, from_third);
        let len_at = ends.trailing_zeros() as usize + 1;
        if let Some(&len @ ..0x80) = head.get(len_at) {
            let update = unread.split_off(..2 + len_at + usize::from(len))?;
            return Some(((flags % CELLS as u8).into(), update));
        }
    }
    let (cell, ..) = read_update(unread, 0)?;
    Some((cell, &all[..all.len() - unread.len()]))
}

/// Where to cut one input's updates into pieces of about `most` bytes: each later piece's start, and
/// a place that parts it from all updates before it.
pub fn cuts(updates: &[u8], from: Time, most: usize) -> Vec<(usize, Order)> {
    let (mut cuts, mut unread, mut latest) = (Vec::new(), updates, None);
    while updates.len() > most
        && let start = updates.len() - unread.len()
        && let Some((_, order, _)) = read_update(&mut unread, from)
    {
        // Only a malformed batch makes them go back.
        while cuts.pop_if(|(_, cut)| *cut > order).is_some() {}
        if Some(order) > latest && start - cuts.last().map_or(0, |(start, _)| *start) >= most {
            cuts.push((start, order));
        }
        latest = latest.max(Some(order));
    }
    cuts
}

#[inline(always)]
pub fn number<T: TryFrom<u64>>(unread: &mut &[u8]) -> Option<T> {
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
        let update = (cell_of(rng.u64(..), 1 << rng.u8(..=10)), order, &body[..]);
        write_update(&mut bytes, 0, update);
        assert_eq!(read_update(&mut &bytes[..], 0), Some(update));
        let cut = &bytes[..rng.usize(..bytes.len())];
        assert_eq!((read_update(&mut { cut }, 0), skip_update(&mut { cut })), (None, None));
        let after = Vec::from_iter((0..rng.usize(..20)).map(|_| rng.u8(..)));
        let unread = &mut &[&bytes[..], &after].concat()[..];
        assert_eq!((skip_update(unread), *unread), (Some((update.0, &bytes[..])), &after[..]));
    }
}

#[test]
fn a_cut_may_fall_within_a_moment_but_never_before_an_earlier_place() {
    let cut = |steps: &[u32]| {
        let mut updates = Vec::new();
        for &step in steps {
            write_update(&mut updates, 5, (0, Order { step, ..start_of(5) }, &[0; 3]));
        }
        Vec::from_iter(cuts(&updates, 5, 20).iter().map(|(start, cut)| (*start, cut.step)))
    };
    assert_eq!(cut(&[1, 2, 3, 4, 5]), [(20, 3), (40, 5)]);
    assert_eq!(cut(&[1, 2, 2, 4, 5]), [(30, 4)]);
    assert_eq!(cut(&[1, 2, 4, 3, 5]), [(40, 5)]);
}
