//! Moves batches that wait for the horizon to the log's end. A log is cut only from its start, so
//! a source that is ahead would keep on the disks all that the others have written since.

use std::collections::BTreeMap;

use super::batch_index::BatchIndex;
use crate::group::state_machine::{Context, Rejection};
use crate::message::journal::Command;
use crate::message::map::SourceId;
use crate::message::wire::pack;

#[derive(Default)]
pub(super) struct Requeuer {
    /// Nothing before this entry is to be moved until more has been trimmed.
    reviewed: u64,
    /// Kept below the bytes that sources have written, so that copies are at most half of the log.
    spent_bytes: u64,
}

impl Requeuer {
    /// Proposes a batch's worth of copies. All earlier proposals must have been applied.
    pub fn tend(
        &mut self,
        batch_indexes: &BTreeMap<SourceId, BatchIndex>,
        written_bytes: u64,
        context: &mut Context,
    ) -> Result<(), Rejection> {
        let released = batch_indexes.values().map(BatchIndex::released).max().unwrap_or(0);
        if released <= self.reviewed {
            return Ok(());
        }
        let clock = &context.view.clock;
        let mut waiting = BTreeMap::new();
        for (&source, batch_index) in batch_indexes {
            let ahead = batch_index.ahead_of(clock.horizon, released);
            waiting.extend(ahead.map(|(index, number, bytes)| (index, (source, number, bytes))));
        }
        let waiting_bytes = waiting.values().map(|&(.., bytes)| bytes as u64).sum();
        self.spent_bytes = self.spent_bytes.max(written_bytes.saturating_sub(waiting_bytes));
        let turn_ends = self.spent_bytes.saturating_add(context.view.map.shape.tuning.batch_bytes);
        for (index, (source, number, bytes)) in waiting {
            // With full disks, sources write nothing until these have been moved.
            if self.spent_bytes > written_bytes && !clock.pressure.disks_are_full {
                break;
            } else if self.spent_bytes > turn_ends {
                return Ok(());
            }
            let head = pack(&Command::Requeue(batch_indexes[&source].describe(source, number)));
            let entry = [head, context.read_tail(index, bytes)?].concat();
            self.spent_bytes += entry.len() as u64;
            context.propose_packed(entry.into());
        }
        self.reviewed = released;
        Ok(())
    }
}
