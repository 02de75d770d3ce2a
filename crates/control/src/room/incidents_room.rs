//! Incidents never expire, and replicas must all keep the same ones. So a keeper that is too small for
//! the most that there can be is kept within its limit by refusing the frames that would bring more.

use std::time::Duration;

use super::keeper_memory::KeeperMemory;
use crate::keepers::placement::Placer;
use crate::message::map::{GroupId, Map};
use crate::message::status::Memory;

#[derive(Default)]
pub(crate) struct IncidentsRoom {
    bytes: u64,
    /// The smallest keeper of the alert log, if they have outgrown it.
    pub outgrown: Option<Memory>,
}

impl IncidentsRoom {
    pub fn hear(&mut self, group: GroupId, lasting_bytes: u64) {
        if group == GroupId::AlertLog {
            self.bytes = lasting_bytes;
        }
    }

    pub fn read(&mut self, map: &Map, keepers: &KeeperMemory, placer: &Placer, now: Duration) {
        let members = map.groups[&GroupId::AlertLog].wanted.iter();
        let rooms = members.filter(|id| placer.is_up(**id, now)).filter_map(|id| {
            Some((keepers.ledgers.get(id)?.incident_bytes(), &map.keepers.get(id)?.name))
        });
        self.outgrown = rooms.min().filter(|(room, _)| *room < self.bytes).map(|(room, name)| {
            Memory { node: name.clone(), state_bytes: self.bytes, state_limit_bytes: room }
        });
    }
}
