//! Where keepers are that have moved, until control's map says so.
//!
//! Only control changes the map, and it may have no quorum until a keeper that has moved is reached.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::keeper::timers::{BELIEVED_AFTER, KEEPERS_GATHER_WITHIN};
use crate::message::map::{Address, KeeperId, KeeperInfo, Map};
#[cfg(test)]
use crate::message::tuning::ms;

/// A keeper's word that it has moved, and how long that has stood unopposed.
struct Move {
    keeper: KeeperInfo,
    /// Where the map had it. Once that changes, control knows better.
    listed: Option<Address>,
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
        let listed = map.address(keeper.id()).cloned();
        if listed.as_ref() != Some(&keeper.address) {
            let heard = earlier.map_or(now, |earlier| earlier.heard.start)..now;
            self.0.insert(keeper.id(), Move { keeper, listed, heard });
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
        self.0.retain(|id, it| {
            now - it.heard.end < KEEPERS_GATHER_WITHIN && map.address(*id) == it.listed.as_ref()
        });
        let believed = self.0.values().filter(|it| it.is_believed());
        for keeper in believed.map(|it| &it.keeper).chain([me]) {
            if map.address(keeper.id()).is_some_and(|known| *known != keeper.address) {
                Arc::make_mut(&mut map).keepers.insert(keeper.id(), keeper.clone());
            }
        }
        map
    }
}

#[test]
fn a_move_is_believed_only_until_the_map_has_a_later_one() {
    let at = |address: &str| KeeperInfo { name: "k".into(), address: address.into() };
    let listing = |address| {
        let keepers = [(at(address).id(), at(address))].into();
        Arc::new(Map { keepers, ..Map::guessed() })
    };
    let (mut addresses, me) = (Addresses::default(), KeeperInfo { name: "me".into(), ..at("") });
    for now in [ms(0), BELIEVED_AFTER] {
        addresses.hear(at("second"), &listing("first"), now);
    }
    for (listed, believed) in [("first", "second"), ("third", "third")] {
        let map = addresses.correct(listing(listed), &me, BELIEVED_AFTER);
        assert_eq!(map.keepers[&at("").id()], at(believed));
    }
}
