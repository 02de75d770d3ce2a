//! What an input of a store partition has produced over spans of packet time.

use std::sync::Arc;

use seine_model::{Moment, Order, Role, Stamp, Time, put_varint, take_varint};
use seine_rules::RuleSet;
use serde::{Deserialize, Serialize};

use crate::message::wire::WireError;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Followed by its updates. Answered with the time that its inputs have now reached.
    Report(Report),
    /// Output before this time is committed downstream, and can be dropped. Before format 4 the
    /// central partition had a count of alerts here, which as a time drops nothing.
    Forwarded(Time),
}

impl Command {
    pub fn is_report_from(&self, role: Role, reporter: Role) -> bool {
        role == reporter && matches!(self, Self::Report(_))
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub spans: Vec<Span>,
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

/// Its head is the time after the span's start, the cause's age, its source and tie, the step, and
/// the length.
pub(crate) fn write_update(out: &mut Vec<u8>, from: Time, order: Order, update: &[u8]) {
    let Moment { time, cause } = order.moment;
    let (source, tie, step) = (cause.source.into(), cause.tie.into(), order.step.into());
    for number in [time - from, time - cause.time, source, tie, step, update.len() as u64] {
        put_varint(out, number);
    }
    out.extend_from_slice(update);
}

#[inline(always)]
pub(crate) fn read_update<'a>(
    bytes: &mut &'a [u8],
    from: Time,
) -> Result<(Order, &'a [u8]), WireError> {
    let mut unread = *bytes;
    let time = from.checked_add(number(&mut unread)?).ok_or(WireError::Malformed)?;
    let caused = time.checked_sub(number(&mut unread)?).ok_or(WireError::Malformed)?;
    let cause = Stamp { time: caused, source: number(&mut unread)?, tie: number(&mut unread)? };
    let order = Order { moment: Moment { time, cause }, step: number(&mut unread)? };
    let len: usize = number(&mut unread)?;
    let update = unread.split_off(..len).ok_or(WireError::Malformed)?;
    *bytes = unread;
    Ok((order, update))
}

#[inline(always)]
fn number<T: TryFrom<u64>>(unread: &mut &[u8]) -> Result<T, WireError> {
    take_varint(unread).and_then(|number| number.try_into().ok()).ok_or(WireError::Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_update_is_stored_as_postcard_stores_its_head() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for _ in 0..10_000 {
            let [time, age, source, tie, step] = [(); 5].map(|()| rng.u64(..) >> rng.u8(..64));
            let (age, source, tie, step) = (age.min(time), source as u16, tie as u32, step as u32);
            let cause = Stamp { time: time - age, source, tie };
            let order = Order { moment: Moment { time, cause }, step };
            let (update, mut bytes) = (vec![rng.u8(..); rng.usize(..200) >> rng.u8(..8)], vec![]);
            write_update(&mut bytes, 0, order, &update);
            let head = postcard::to_stdvec(&(time, age, source, tie, step, update.len())).unwrap();
            assert_eq!(bytes, [head, update.clone()].concat());
            assert_eq!(read_update(&mut &bytes[..], 0).ok(), Some((order, &update[..])));
            assert!(read_update(&mut &bytes[..rng.usize(..bytes.len())], 0).is_err());
        }
    }
}
