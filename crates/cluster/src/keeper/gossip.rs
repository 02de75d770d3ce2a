//! Keepers compare maps while control is silent.
//!
//! Control's own replicas find each other by the map. A keeper that returns with an old map may not
//! know a member, or that it is one, and control may be unable to elect a leader until it does.
//!
//! Founders with empty disks know only each other, and would found the cluster again. So the
//! keepers that came later keep calling them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::actor::{Now, Outbox, Peer};
use crate::message::map::{Address, Charter, GroupId, KeeperInfo, Map};
use crate::message::tuning::ms;
use crate::message::wire::{self, Kind, Port};

/// Longer than control holds a watch.
const ASK_AFTER: Duration = ms(700);
const CALL_FOUNDERS_EVERY: Duration = ms(300);
/// How long a keeper with no map listens for such a call, with time for the caller to connect.
pub(super) const FOUND_AFTER: Duration = ms(800);

pub(crate) struct Gossip {
    me: KeeperInfo,
    seeds: Vec<Address>,
    /// Where others have heard keepers that the map has elsewhere. They are asked once.
    pub rumours: BTreeSet<Address>,
    ask_at: Option<Duration>,
    has_asked: bool,
    /// Empty on a founder.
    founders: Vec<Address>,
    call_at: Duration,
}

impl Gossip {
    pub fn new(me: KeeperInfo, charter: &Charter, seeds: Vec<Address>) -> Self {
        let came_later = charter.founders.iter().all(|founder| founder.id() != me.id());
        let founders = charter.founders.iter().filter(|_| came_later);
        let founders = founders.map(|founder| founder.address.clone()).collect();
        let (rumours, ask_at, has_asked, call_at) = Default::default();
        Self { me, seeds, rumours, ask_at, has_asked, founders, call_at }
    }

    pub fn control_answered(&mut self) {
        (self.ask_at, self.has_asked) = (None, false);
    }

    pub fn drive(&mut self, now: Now, map: &Map, out: &mut dyn Outbox) -> Duration {
        let ask_at = self.ask_at.get_or_insert(now.uptime + ASK_AFTER);
        if *ask_at <= now.uptime {
            (*ask_at, self.has_asked) = (now.uptime + ASK_AFTER, true);
            let known = map.keepers.values().map(|keeper| &keeper.address).chain(&self.seeds);
            let rumours = std::mem::take(&mut self.rumours);
            for keeper in known.chain(&rumours).collect::<BTreeSet<_>>() {
                out.send(Peer::Keeper(keeper.clone()), frame(&self.me, map, None));
            }
        }
        // While control answers, its members call for all.
        let holds_control = map.groups[&GroupId::Control].holders().any(|id| id == self.me.id());
        if self.founders.is_empty() || !(holds_control || self.has_asked) {
            return *ask_at;
        }
        if self.call_at <= now.uptime {
            self.call_at = now.uptime + CALL_FOUNDERS_EVERY;
            for founder in &self.founders {
                out.send(Peer::Keeper(founder.clone()), frame(&self.me, map, None));
            }
        }
        self.call_at.min(*ask_at)
    }
}

/// Returns the sender's map if that came and is newer. Only committed maps are ever handed out.
pub(crate) fn hear(
    me: &KeeperInfo,
    mine: &Map,
    (from, version, body): (Peer, u64, Bytes),
    out: &mut dyn Outbox,
) -> Option<Arc<Map>> {
    if version < mine.version {
        out.send(from, frame(me, mine, Some(wire::pack(mine))));
    } else if version > mine.version && body.is_empty() {
        out.send(from, frame(me, mine, None));
    }
    let (theirs, _): (Arc<Map>, _) = wire::unpack(&body).ok()?;
    // Versions of two logs do not compare, but one that has forgotten a move was founded again.
    let goes_on = theirs.history.holds(mine.moment()) || !mine.may_follow(&theirs);
    let is_newer = theirs.version > mine.version && goes_on;
    (is_newer && theirs.may_replace(mine)).then_some(theirs)
}

fn frame(me: &KeeperInfo, map: &Map, packed: Option<Bytes>) -> Vec<Bytes> {
    let kind = Kind::Gossip { cluster: map.cluster(), from: me.clone(), version: map.version };
    wire::frame(Port::Node, kind, packed)
}
