//! Decides which pull to serve next. A replay reads from the disk, and a leader that did so for
//! long would send no heartbeat, lose its place, and leave the next to read it all again.

use std::collections::BTreeMap;

use super::batch_index::{self, BatchIndex};
use super::previews::Previews;
use crate::group::state_machine::{Caller, Context};
use crate::message::journal::Pull;
use crate::message::map::SourceId;

#[derive(Default)]
pub(super) struct Pulls {
    /// The one that is furthest behind comes last.
    waiting: Vec<(Caller, Pull)>,
    /// What the replica had read from its disk when this turn began.
    read_before: u64,
    pub previews: Previews,
}

impl Pulls {
    pub fn add(&mut self, caller: Caller, pull: Pull) {
        let place = self.waiting.partition_point(|(_, other)| other.base > pull.base);
        self.waiting.insert(place, (caller, pull));
    }

    /// Serves pulls until this turn has read its share of the disk. Those furthest behind go
    /// first: alerts wait for them, and once they have caught up with others, one read serves all.
    pub fn serve(
        &mut self,
        batch_indexes: &mut BTreeMap<SourceId, BatchIndex>,
        context: &mut Context,
    ) {
        while context.replica.reread_bytes() - self.read_before < batch_index::disk_bytes(context)
            && let Some((caller, pull)) = self.waiting.pop()
        {
            match batch_index::serve(batch_indexes, &self.previews, &pull, context) {
                Ok((pulled, slices)) => {
                    let enveloped_bytes = if pull.is_wary { 0 } else { pulled.enveloped_bytes() };
                    context.answer_enveloped(caller, &pulled, slices, enveloped_bytes);
                }
                Err(rejection) => context.waiting.answer(caller, Err(rejection), context.out),
            }
        }
    }

    /// Returns whether any pull still waits.
    pub fn end_turn(&mut self, context: &Context) -> bool {
        self.read_before = context.replica.reread_bytes();
        !self.waiting.is_empty()
    }
}
