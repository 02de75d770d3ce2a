//! Gives readers their marks, and tells those of other logs from its own.

use super::AlertLog;
use crate::message::search::{LogMark, Origin};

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
    pub(super) fn disowns(&self, mark: &LogMark) -> bool {
        let Some(own) = self.mark_before(mark.offset.saturating_add(1)) else { return false };
        if mark.saved_at > 0 && own.saved_at > 0 {
            return !mark.is_saved_at(own.saved_at);
        }
        let is_inherited = self.restore.end.is_some_and(|end| mark.offset < end);
        mark.origin.is_some_and(|it| it.cluster != self.keys.cluster() && !is_inherited)
    }
}
