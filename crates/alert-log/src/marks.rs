//! Gives readers their marks, and tells those of other logs from its own.

use super::AlertLog;
use crate::message::map::Shape;
use crate::message::search::{LogMark, Origin};

/// A backup of format 6 does not name its cluster.
const ANY_CLUSTER: u64 = 0;

impl AlertLog {
    /// The reader adds the era.
    pub(super) fn origin(&self) -> Origin {
        Origin { cluster: self.keys.cluster(), ..Origin::default() }
    }

    /// Of the alert before that offset. It has no time if retention has dropped that alert.
    pub(super) fn mark_before(&self, next: u64) -> Option<LogMark> {
        let offset = next.checked_sub(1).filter(|offset| *offset < self.len)?;
        let nth = self.runs.partition_point(|run| run.offset <= offset).checked_sub(1);
        let saved_at = nth.map_or(0, |nth| self.runs[nth].saved_at);
        Some(LogMark { offset, saved_at, origin: Some(self.origin()) })
    }

    /// One beyond its end is left to the reader, since only a quorum knows where the log ends.
    pub(super) fn disowns(&self, mark: &LogMark, shape: &Shape) -> bool {
        let Some(own) = self.mark_before(mark.offset.saturating_add(1)) else { return false };
        if mark.saved_at > 0 && own.saved_at > 0 {
            return !mark.is_saved_at(own.saved_at);
        }
        let mut givers = self.lineage(shape).into_iter().filter(|(_, end)| mark.offset < *end);
        mark.origin
            .is_some_and(|it| !givers.any(|(giver, _)| [it.cluster, ANY_CLUSTER].contains(&giver)))
    }

    /// Its forebears and itself, each with the offset at which its alerts end.
    pub(super) fn lineage(&self, shape: &Shape) -> Vec<(u64, u64)> {
        let unnamed = self.restore.end.filter(|_| shape.forebears.is_empty());
        let forebears =
            shape.forebears.iter().copied().chain(unnamed.map(|end| (ANY_CLUSTER, end)));
        forebears.chain([(self.keys.cluster(), self.len)]).collect()
    }
}
