//! Where the log has gone back, so that offsets which readers were given now name other alerts.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::AlertLog;
use crate::group::state_machine::Context;
use crate::message::incidents::Annotation;
use crate::message::map::Shape;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Setbacks {
    /// The end of the first copy that the operator put back.
    pub copied_until: Option<u64>,
    /// The last offsets that it had confirmed, and then lacked.
    pub lost: Option<Range<u64>>,
}

impl Setbacks {
    pub fn expect(&mut self, lacking: Range<u64>) {
        if !lacking.is_empty() {
            self.lost = Some(lacking);
        }
    }
}

impl AlertLog {
    pub(super) fn first_setback(&self, shape: &Shape) -> Option<u64> {
        let earlier = shape.forebears.iter().map(|(_, end)| *end);
        earlier.chain(self.restore.end).chain(self.setbacks.copied_until).min()
    }

    /// A leader that lacks what control has heard of may only be deposed. Its entry then never commits.
    pub(super) fn unnoted_setback(&self, context: &Context) -> Option<Annotation> {
        let (Setbacks { copied_until, lost }, confirmed) =
            (&self.setbacks, context.view.clock.confirmed_alerts);
        if self.is_copy && copied_until.is_none() {
            return Some(Annotation::Copied);
        }
        let known = lost.as_ref().map_or(0, |lost| lost.end).max(self.len);
        (confirmed > known).then_some(Annotation::Expected(confirmed))
    }
}
