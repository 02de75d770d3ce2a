//! What a keeper can tell of another build's data before it opens any of it.

use bytes::Bytes;
use seine_replica::Committed;

use super::{Keeper, read_saved};
use crate::control::Control;
use crate::group::state_machine::StateMachine;
use crate::message::map::{Address, Charter, GroupId};
use crate::stored;

pub struct Legacy {
    /// `None` if it has no log of control that it can read.
    pub is_drained: Option<bool>,
    /// The place in control's log up to which it knows.
    pub index: u64,
    pub keepers: Vec<Address>,
    /// The names of those that hold control, and how many of them make a quorum.
    pub holders: Vec<String>,
    pub quorum: usize,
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
        let placement = map.groups.get(&GroupId::Control);
        let holders = placement.iter().flat_map(|it| it.holders());
        Some(Legacy {
            holders: holders.filter_map(|it| Some(map.keepers.get(&it)?.name.clone())).collect(),
            quorum: placement.map_or(0, |it| it.wanted.len() / 2 + 1),
            // A replica that is behind its own keeper's map is being copied, or has been left behind.
            is_drained: (index >= map.version).then(|| control.replayed_by(build).is_none()),
            index: index.max(map.version),
            keepers: map.keepers.into_values().map(|keeper| keeper.address).collect(),
        })
    }
}
