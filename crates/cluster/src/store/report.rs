//! What an input of a store partition has produced over spans of packet time.

use std::sync::Arc;

use seine_model::{Moment, Order, Stamp, Time};
use seine_rules::RuleSet;
use serde::{Deserialize, Serialize};

use crate::wire::WireError;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub spans: Vec<Span>,
}

#[derive(Debug, Serialize, Deserialize)]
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
        })
    }
}

/// Time after the span's start, the cause's age, its source and tie, the step, and the length.
type UpdateHead = (u64, u64, u16, u32, u32, usize);

pub(crate) fn write_update(out: &mut Vec<u8>, from: Time, order: Order, update: &[u8]) {
    let Moment { time, cause } = order.moment;
    let head: UpdateHead =
        (time - from, time - cause.time, cause.source, cause.tie, order.step, update.len());
    postcard::to_io(&head, &mut *out).expect("a Vec takes any length");
    out.extend_from_slice(update);
}

#[inline]
pub(super) fn read_update<'a>(
    bytes: &mut &'a [u8],
    from: Time,
) -> Result<(Order, &'a [u8]), WireError> {
    let ((after, age, source, tie, step, len), rest): (UpdateHead, _) =
        postcard::take_from_bytes(bytes).or(Err(WireError::Malformed))?;
    let (update, rest) = rest.split_at_checked(len).ok_or(WireError::Malformed)?;
    *bytes = rest;
    let time = from.checked_add(after).ok_or(WireError::Malformed)?;
    let cause = Stamp { time: time.checked_sub(age).ok_or(WireError::Malformed)?, source, tie };
    Ok((Order { moment: Moment { time, cause }, step }, update))
}
