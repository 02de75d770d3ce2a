//! Keepers that share a group greet each other. Followers have nothing else to say to one another,
//! so a cut between two would otherwise show only once their leader has gone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::actor::{Outbox, Peer};
use crate::keeper::timers::{GREET_EVERY, UNHEARD_AFTER};
use crate::message::map::{KeeperId, View};
use crate::message::wire::{self, Kind, Port};

#[derive(Default)]
pub(super) struct Fellows {
    /// When each was last heard.
    heard: BTreeMap<KeeperId, Option<Duration>>,
    greet_at: Duration,
}

impl Fellows {
    /// One that a group has failed to reach is a fellow of all that hold any.
    fn list(&mut self, me: KeeperId, View { map, clock }: &View) {
        let is_tried = clock.unreached.contains(&me);
        let shared = map.groups.values().filter(|it| is_tried || it.holders().any(|id| id == me));
        let mut all = BTreeSet::from_iter(shared.flat_map(|group| group.holders()));
        if all.contains(&me) {
            all.extend(&clock.unreached);
        }
        let with_time = |id| (id, self.heard.get(&id).copied().flatten());
        self.heard = all.into_iter().filter(|id| *id != me).map(with_time).collect();
    }

    pub fn hear(&mut self, keeper: KeeperId, now: Duration) {
        self.heard.entry(keeper).and_modify(|at| *at = Some(now));
    }

    pub fn unheard(&self, now: Duration) -> Vec<KeeperId> {
        let unheard =
            self.heard.iter().filter(|(_, at)| at.is_none_or(|at| now - at >= UNHEARD_AFTER));
        unheard.map(|(id, _)| *id).collect()
    }

    /// Of those that are not yet unheard.
    pub fn longest_silence(&self, now: Duration) -> Duration {
        let silences = self.heard.values().flatten().map(|at| now - *at);
        silences.filter(|it| *it < UNHEARD_AFTER).max().unwrap_or_default()
    }

    /// The keeper's pulse gives turns often enough.
    pub fn greet(&mut self, me: KeeperId, view: &View, now: Duration, out: &mut dyn Outbox) {
        if self.greet_at <= now {
            self.greet_at = now + GREET_EVERY;
            self.list(me, view);
            for address in self.heard.keys().filter_map(|id| view.map.address(*id)) {
                let frame = wire::frame(Port::Node, Kind::Greeting(me), []);
                out.send(Peer::Keeper(address.clone()), frame);
            }
        }
    }
}
