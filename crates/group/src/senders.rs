//! Whose frames a replica takes.
//!
//! The rejoin rule takes a member's earlier run to be over. But a machine that was given up can wake
//! beside its replacement, and would vote without what that has promised. So a run is not heard
//! again once another has been.

use std::collections::{BTreeMap, VecDeque};

use super::ReplicaEnv;
use crate::actor::{Outbox, Peer};
use crate::message::map::KeeperId;
use crate::message::wire::{self, Kind, Port, Route};

const REMEMBERED_RUNS: usize = 1_024;

#[derive(Default)]
pub(super) struct Senders {
    latest: BTreeMap<KeeperId, u64>,
    replaced: VecDeque<u64>,
}

impl ReplicaEnv {
    pub(super) fn route(&self, from: KeeperId, run: u64, to: KeeperId) -> Route {
        Route::new(&self.view.map, (from, self.view.map.address(from)), run, to)
    }
}

impl Senders {
    pub fn admit(&mut self, env: &ReplicaEnv, route: Route, out: &mut dyn Outbox) -> bool {
        let (Route { from, run, descent, .. }, map) = (route, &env.view.map);
        let expected = Route { descent, ..env.route(from, run, env.keeper) };
        if route != expected || env.view.doubts(from) || !map.history.is_kin(map.version, descent) {
            return false;
        } else if self.latest.get(&from) == Some(&run) {
            return true;
        } else if !self.replaced.contains(&run) {
            self.replaced.extend(self.latest.insert(from, run));
            self.replaced.drain(..self.replaced.len().saturating_sub(REMEMBERED_RUNS));
            return true;
        }
        // Not back where it came from, or two that share an address would replace each other for ever.
        if let Some(address) = env.view.map.address(from) {
            let frame = wire::frame(Port::Group(env.group), Kind::Replaced { run }, []);
            out.send(Peer::Keeper(address.clone()), frame);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::message::map::{GroupId, Map, View};

    #[test]
    fn a_frame_for_another_keeper_or_cluster_or_from_another_address_is_dropped() {
        let env = ReplicaEnv {
            time: None,
            placed_before_upgrade: None,
            group: GroupId::Control,
            keeper: 1,
            memory: None,
            resident_bytes: Default::default(),
            view: View { map: Arc::new(Map::guessed()), clock: Default::default() },
            disk: Box::new(|| unreachable!()),
            background: Box::new(|_, job| job()),
            seed: 1,
        };
        let admits = |route| Senders::default().admit(&env, route, &mut 0_usize);
        let sound = env.route(2, 7, 1);
        assert!(admits(sound));
        assert!(!admits(Route { to: 3, ..sound }));
        assert!(!admits(Route { cluster: 5, ..sound }));
        assert!(!admits(Route { from_address: Some(5), ..sound }));
    }
}
