//! The store as formats 1 to 3 hold it. A snapshot had all the rule state, with no cells, and the
//! updates and output that were waiting.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use seine_model::{Moment, Order, Stamp, Time};
use seine_rules::RuleSet;
use serde::Deserialize;

use super::catalog::Inputs;
use super::cell::Tier;
use crate::group::state_machine::Rejection;
use crate::message::store::{Skipped, Tally, Update, number};
use crate::stored;

#[derive(Deserialize)]
pub struct Inbox {
    pub frontiers: Vec<Time>,
    tallies: Vec<Tally>,
    pending: Backlog,
    schedule: BTreeMap<Time, Arc<RuleSet>>,
    pub applied: Time,
    pub updates: u64,
    #[serde(default)]
    skipped: Skipped,
}

#[derive(Deserialize)]
struct Backlog {
    /// By input.
    runs: Vec<Vec<Run>>,
}

#[derive(Deserialize)]
pub struct Run {
    pub from: Time,
    pub updates: Bytes,
}

/// A keyed partition's output.
#[derive(Deserialize)]
pub struct Unforwarded {
    pub from: Time,
    pub updates: Vec<(Order, Vec<u8>)>,
}

impl Inbox {
    /// Each with its input's frontier.
    pub fn runs(&self) -> impl Iterator<Item = (&Run, Time)> {
        let inputs = self.pending.runs.iter().zip(&self.frontiers);
        inputs.flat_map(|(runs, &frontier)| runs.iter().map(move |run| (run, frontier)))
    }
}

pub struct Earlier {
    pub snapshot: Bytes,
    pub applied: Time,
}

impl Earlier {
    /// A store to which nothing was reported leaves no state.
    pub fn open<T: Tier>(snapshot: Bytes) -> Result<(Inputs, Option<Self>), Rejection> {
        let Inbox { frontiers, tallies, schedule, applied, skipped, .. } =
            contents::<T>(&snapshot)?.0;
        let cells_from = frontiers.iter().copied().max().unwrap_or(0);
        let inputs =
            Inputs { frontiers, tallies, schedule, skipped, cells_from, ..Inputs::default() };
        Ok((inputs, (cells_from > 0).then_some(Self { snapshot, applied })))
    }

    pub fn bytes(&self) -> u64 {
        self.snapshot.len() as u64
    }
}

/// The last part is the saved tier.
pub(super) fn contents<T: Tier>(
    snapshot: &Bytes,
) -> Result<(Inbox, T::EarlierOutput, Bytes), Rejection> {
    let ((inbox, held), saved) = stored::load_with(T::READ_EARLIER, snapshot)?;
    Ok((inbox, held, saved))
}

/// Its head is the time after the span's start, the cause's age, its source and tie, the step, and
/// the length.
pub(super) fn read_update<'a>(unread: &mut &'a [u8], from: Time) -> Option<Update<'a>> {
    let time = from.checked_add(number(unread)?)?;
    let caused = time.checked_sub(number(unread)?)?;
    let cause = Stamp { time: caused, source: number(unread)?, tie: number(unread)? };
    let order = Order { moment: Moment { time, cause }, step: number(unread)? };
    let len: usize = number(unread)?;
    Some((0, order, unread.split_off(..len)?))
}

#[test]
fn every_snapshot_of_an_earlier_format_converts() {
    stored::assert_converts_with::<(Inbox, Unforwarded)>(stored::read::partition_snapshot, 1..4);
}
