//! Keepers compare maps while control is silent.
//!
//! Control's own replicas find each other by the map. A keeper that returns with an old map may not
//! know a member, or that it is one, and control may be unable to elect a leader until it does.
//!
//! Founders with empty disks know only each other, so the keepers that came later keep calling them.
//!
//! A keeper never leaves the history of its map, since its replicas' logs belong to that one. Those
//! of another are strangers, and are only named.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::doubt::Doubt;
use crate::actor::{Now, Outbox, Peer};
use crate::keeper::timers::CALL_FOUNDERS_EVERY;
use crate::message::history::{Stranger, Strangers};
use crate::message::map::{Address, Charter, GroupId, KeeperId, KeeperInfo, Map, View};
use crate::message::timers::SECOND_POLL_ANSWERED;
use crate::message::wire::{self, Introduction, Kind, Port};

pub(crate) struct Gossip {
    me: KeeperInfo,
    pub seeds: BTreeSet<Address>,
    /// Where others have heard keepers that the map has elsewhere. They are asked once.
    pub rumours: BTreeSet<Address>,
    pub strangers: Strangers,
    pub doubt: Doubt,
    ask_at: Option<Duration>,
    /// Whether it has asked since control's last answer.
    is_asking: bool,
    has_heard_control: bool,
    /// Those that found control. Every other keeper counts as a later one.
    founders: BTreeMap<KeeperId, Address>,
    call_at: Duration,
}

impl Gossip {
    pub fn new(me: KeeperInfo, charter: &Charter, seeds: Vec<Address>) -> Self {
        let (seeds, doubt) = (seeds.into_iter().collect(), Doubt::new(me.id()));
        let ids = Map::founding(charter).groups[&GroupId::Control].founders.clone();
        let founders = charter.founders.iter().filter(|founder| ids.contains(&founder.id()));
        let founders = founders.map(|founder| (founder.id(), founder.address.clone())).collect();
        let (rumours, strangers, ask_at, is_asking, has_heard_control, call_at) =
            Default::default();
        Self {
            me,
            seeds,
            rumours,
            strangers,
            doubt,
            ask_at,
            is_asking,
            has_heard_control,
            founders,
            call_at,
        }
    }

    fn is_founder(&self, id: KeeperId) -> bool {
        self.founders.contains_key(&id)
    }

    pub fn control_answered(&mut self) {
        (self.ask_at, self.is_asking, self.has_heard_control) = (None, false, true);
    }

    pub fn hears_control(&self) -> bool {
        self.has_heard_control && !self.is_asking
    }

    pub fn drive(&mut self, now: Now, map: &Map, out: &mut dyn Outbox) -> Duration {
        let mut ask_at = *self.ask_at.get_or_insert(now.uptime + SECOND_POLL_ANSWERED);
        if ask_at <= now.uptime {
            ask_at = *self.ask_at.insert(now.uptime + SECOND_POLL_ANSWERED);
            self.is_asking = true;
            let known = map.keepers.values().map(|keeper| &keeper.address).chain(&self.seeds);
            let rumours = std::mem::take(&mut self.rumours);
            for keeper in known.chain(&rumours).collect::<BTreeSet<_>>() {
                out.send(Peer::Keeper(keeper.clone()), self.frame(Kind::Gossip, map, None));
            }
        }
        // While control answers, its members call for all.
        let holds_control = map.groups[&GroupId::Control].holders().any(|id| id == self.me.id());
        let calls_founders = !self.is_founder(self.me.id()) && (holds_control || self.is_asking);
        let founders = self.founders.values().filter(|_| calls_founders);
        // Control's only member has no peer that could say where it has moved.
        let is_control = map.groups[&GroupId::Control].wanted == [self.me.id()];
        let others = map.keepers.values().filter(|it| is_control && it.id() != self.me.id());
        let called = BTreeSet::from_iter(founders.chain(others.map(|keeper| &keeper.address)));
        if called.is_empty() {
            return ask_at;
        }
        if self.call_at <= now.uptime {
            self.call_at = now.uptime + CALL_FOUNDERS_EVERY;
            for keeper in called {
                out.send(Peer::Keeper(keeper.clone()), self.frame(Kind::Gossip, map, None));
            }
        }
        self.call_at.min(ask_at)
    }

    /// Returns the sender's map if that came and should replace that of `view`. Only committed maps
    /// are ever handed out. Of two keepers, the one with the later version can tell whether they
    /// have parted.
    pub fn hear(
        &mut self,
        now: Now,
        view: &View,
        (from, sender, body): (Peer, Introduction, Bytes),
        out: &mut dyn Outbox,
    ) -> Option<Arc<Map>> {
        let (mine, version) = (&*view.map, sender.version);
        self.doubt.hear(now.uptime, mine, &sender);
        if version.index <= mine.version && !mine.history.holds(version) {
            out.send(from, self.frame(Kind::Stranger, mine, None));
            self.note_stranger(now, sender);
            return None;
        } else if version.index < mine.version {
            out.send(from.clone(), self.frame(Kind::Gossip, mine, Some(wire::pack(mine))));
        } else if version.index > mine.version && body.is_empty() {
            out.send(from.clone(), self.frame(Kind::Gossip, mine, None));
        }
        let (theirs, _): (Arc<Map>, _) = wire::unpack(&body).ok()?;
        let is_newer = theirs.version > mine.version && theirs.history.holds(mine.moment());
        (is_newer && theirs.may_replace(mine)).then_some(())?;
        if self.doubt.believes(now.uptime, view, &sender, &theirs) {
            return Some(theirs);
        } else if self.doubt.is_lasting(now.uptime) && sender.hears_control {
            // For the status. Without control, the survey names the doubt.
            let awaited = self.doubt.awaited(now.uptime, view).into_iter().map(|it| it.name);
            let me = Introduction { awaited: awaited.collect(), ..self.introduction(mine) };
            out.send(from, wire::frame(Port::Node, Kind::Stranger(me), None));
        }
        None
    }

    pub fn note_stranger(&mut self, now: Now, Introduction { keeper, awaited, .. }: Introduction) {
        let is_foreign = awaited.is_empty();
        if self.strangers.hear(Stranger { keeper: keeper.clone(), awaited }, now.uptime)
            && is_foreign
        {
            let (name, address) = (&*keeper.name, &*keeper.address);
            tracing::warn!(name, address, "that keeper's data is of another founding or restore");
        }
    }

    fn frame(&self, kind: fn(Introduction) -> Kind, map: &Map, body: Option<Bytes>) -> Vec<Bytes> {
        wire::frame(Port::Node, kind(self.introduction(map)), body)
    }

    fn introduction(&self, map: &Map) -> Introduction {
        Introduction {
            keeper: self.me.clone(),
            cluster: map.cluster(),
            version: map.moment(),
            hears_control: self.hears_control(),
            awaited: Vec::new(),
        }
    }
}
