//! What a keeper can tell of another build's data before it opens any of it.

use bytes::Bytes;
use seine_replica::Committed;

use super::{Keeper, read_saved};
use crate::control::Control;
use crate::group::state_machine::StateMachine;
use crate::message::map::{Address, Charter};
use crate::stored;

pub struct Legacy {
    /// `None` if it has no log of control that it can read.
    pub is_drained: Option<bool>,
    /// The place in control's log up to which it knows.
    pub index: u64,
    pub keepers: Vec<Address>,
}

impl Keeper {
    /// Takes its saved map, and its log of control. `None` if it has never been part of a cluster.
    pub fn legacy(
        charter: &Charter,
        saved: Bytes,
        log: Option<impl Iterator<Item = Result<Committed, seine_replica::Error>>>,
        build: &str,
    ) -> Option<Legacy> {
        let (map, _) = read_saved(saved).filter(|(map, _)| map.version > 0)?;
        let (mut control, mut index) = (Control::for_map(charter, &map), 0);
        for committed in log.into_iter().flatten().map_while(Result::ok) {
            let reached = match committed {
                Committed::Snapshot { index, data } => control.restore(data).ok().map(|()| index),
                Committed::Entry { index, data } => {
                    stored::load(&data).ok().map(|(command, bulk)| {
                        // A refused command changes nothing.
                        _ = control.apply(index, command, bulk);
                        index
                    })
                }
            };
            let Some(reached) = reached else { break };
            index = reached;
        }
        Some(Legacy {
            // A replica that is behind its own keeper's map is being copied, or has been left behind.
            is_drained: (index >= map.version).then(|| control.replayed_by(build).is_none()),
            index: index.max(map.version),
            keepers: map.keepers.into_values().map(|keeper| keeper.address).collect(),
        })
    }
}
