//! Whose word a keeper takes between its start and control's first answer.
//!
//! It cannot tell whether its own disk is old, or all were restored from a copy. Only the keepers
//! that held data beside it can: a restore takes all of them back, so one that has a later map
//! shows that there was none. Any other keeper may be left over from the history that was given up.
//!
//! A keeper with an empty disk cannot tell its first start from a lost disk, so it founds nothing
//! unless an operator orders that. It takes no such order once it has heard a keeper with data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::keeper::timers::{KEEPERS_GATHER_WITHIN, UNHEARD_AFTER};
use crate::message::map::{GroupId, KeeperId, KeeperInfo, Map, Placement, View};
use crate::message::wire::Introduction;

pub(super) struct Doubt {
    me: KeeperId,
    /// Those that had data when they were last heard of, while this keeper has no map.
    later: BTreeMap<KeeperId, KeeperInfo>,
    /// When it was first offered a map that it has not taken.
    since: Option<Duration>,
    /// When another keeper that holds data in its map last spoke with no later one.
    peer_heard_at: Duration,
    lost: BTreeSet<KeeperId>,
    /// The operator has said that its disk was restored, together with all the others.
    pub is_restored: bool,
}

impl Doubt {
    pub fn new(me: KeeperId) -> Self {
        let (later, since, peer_heard_at, lost, is_restored) = Default::default();
        Self { me, later, since, peer_heard_at, lost, is_restored }
    }

    /// Notes what the sender's introduction shows, with or without a map.
    pub fn hear(&mut self, now: Duration, mine: &Map, sender: &Introduction) {
        let (id, version) = (sender.keeper.id(), sender.version.index);
        if version == 0 {
            self.later.remove(&id);
        } else if version <= mine.version && id != self.me && mine.is_holder(id) {
            self.peer_heard_at = now;
        }
    }

    /// Whether to take `theirs`, which follows from the map of `view`.
    pub fn believes(
        &mut self,
        now: Duration,
        view: &View,
        sender: &Introduction,
        theirs: &Map,
    ) -> bool {
        let (mine, since) = (&*view.map, *self.since.get_or_insert(now));
        let has_waited =
            !self.is_restored && now >= since.max(self.peer_heard_at) + KEEPERS_GATHER_WITHIN;
        let is_believed = if view.clock.index > 0 || mine.is_holder(sender.keeper.id()) {
            true
        } else if mine.has_data_on(self.me) {
            let is_excused = self.fellows(mine).all(|fellow| self.lost.contains(&fellow));
            is_excused && !self.lost.is_empty() || has_waited && self.may_be_only_old(mine, theirs)
        } else {
            sender.hears_control && !self.is_restored || has_waited
        };
        if is_believed {
            self.since = None;
        } else {
            self.later.insert(sender.keeper.id(), sender.keeper.clone());
        }
        is_believed
    }

    /// Whether `theirs` needs this keeper, and no group of it would step back if all that hold
    /// data in `mine` were restored after all.
    fn may_be_only_old(&self, mine: &Map, theirs: &Map) -> bool {
        let outlives_restore = |Placement { wanted, .. }: &Placement| {
            let restored = wanted.iter().filter(|id| mine.is_holder(**id));
            restored.count() <= wanted.len() / 2
        };
        theirs.is_holder(self.me)
            && theirs.groups.values().all(|it| it.wanted == [self.me] || outlives_restore(it))
    }

    /// The other members of its control, without whom no restore could run.
    fn fellows(&self, mine: &Map) -> impl Iterator<Item = KeeperId> {
        mine.groups[&GroupId::Control].holders().filter(|id| *id != self.me)
    }

    /// Whether it has refused a map for so long that an operator has to choose.
    pub fn is_lasting(&self, now: Duration) -> bool {
        self.since.is_some_and(|since| now >= since + KEEPERS_GATHER_WITHIN)
    }

    pub fn allows_founding(&self) -> bool {
        self.later.is_empty()
    }

    /// The keepers whose word would end it.
    pub fn awaited(&self, now: Duration, view: &View) -> Vec<KeeperInfo> {
        let mine = &*view.map;
        let shows = self.since.is_some_and(|since| now >= since + UNHEARD_AFTER);
        if mine.version == 0 {
            self.later.values().cloned().collect()
        } else if shows && view.clock.index == 0 && mine.has_data_on(self.me) {
            let fellows = self.fellows(mine).filter(|id| !self.lost.contains(id));
            fellows.filter_map(|id| mine.keepers.get(&id)).cloned().collect()
        } else {
            Vec::new()
        }
    }

    /// It counts only for those that are awaited now, so that it excuses no later silence.
    pub fn presume_lost(&mut self, now: Duration, view: &View, lost: Vec<KeeperId>) {
        let awaited = self.awaited(now, view);
        self.lost.extend(awaited.iter().map(KeeperInfo::id).filter(|id| lost.contains(id)));
        self.later.retain(|id, _| !lost.contains(id));
    }
}
