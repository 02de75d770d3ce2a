//! How a run that has read its input leaves its source.

use super::{Ingress, IngressOptions};
use crate::message::ledger::Close;

impl Ingress {
    pub(super) fn close(&self) -> Close {
        let IngressOptions { more, waits, was_open, .. } = self.options;
        let stays_open = if self.reading.is_refused { was_open } else { more };
        let has_failed = self.reading.is_refused || self.reading.has_broken_off;
        match (stays_open, has_failed && !waits) {
            (true, _) => Close::More,
            (_, true) => Close::Cut,
            _ => Close::End,
        }
    }
}
