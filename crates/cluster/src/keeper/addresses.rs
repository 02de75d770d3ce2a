//! Where keepers are that have moved, until control's map says so.
//!
//! Only control changes the map, and it may have no quorum until a keeper that has moved is reached.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::message::map::{Address, KeeperId, KeeperInfo, Map};
use crate::message::tuning::ms;

/// A keeper says where it is for as long as control is silent, and control then needs a few seconds.
const BELIEVED_FOR: Duration = ms(10_000);

/// By then a keeper of that name at the map's address would have spoken too.
const BELIEVED_AFTER: Duration = ms(1_300);

/// A keeper's word that it has moved, and how long that has stood unopposed.
struct Move {
    keeper: KeeperInfo,
    heard: Range<Duration>,
}

impl Move {
    fn is_believed(&self) -> bool {
        self.heard.end - self.heard.start >= BELIEVED_AFTER
    }
}

#[derive(Default)]
pub(super) struct Addresses(BTreeMap<KeeperId, Move>);

impl Addresses {
    pub fn hear(&mut self, keeper: KeeperInfo, map: &Map, now: Duration) {
        let earlier = self.0.remove(&keeper.id()).filter(|earlier| earlier.keeper == keeper);
        if map.address(keeper.id()) != Some(&keeper.address) {
            let heard = earlier.map_or(now, |earlier| earlier.heard.start)..now;
            self.0.insert(keeper.id(), Move { keeper, heard });
        }
    }

    /// Then a namesake has no cause to speak, and control decides.
    pub fn control_answered(&mut self) {
        self.0.retain(|_, it| it.is_believed());
    }

    pub fn moved(&self) -> Vec<Address> {
        self.0.values().map(|it| it.keeper.address.clone()).collect()
    }

    pub fn correct(&mut self, mut map: Arc<Map>, me: &KeeperInfo, now: Duration) -> Arc<Map> {
        self.0.retain(|_, it| now - it.heard.end < BELIEVED_FOR);
        let believed = self.0.values().filter(|it| it.is_believed());
        for keeper in believed.map(|it| &it.keeper).chain([me]) {
            if map.address(keeper.id()).is_some_and(|known| *known != keeper.address) {
                Arc::make_mut(&mut map).keepers.insert(keeper.id(), keeper.clone());
            }
        }
        map
    }
}
