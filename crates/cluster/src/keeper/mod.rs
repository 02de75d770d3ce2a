//! A keeper's own actor. It follows control and hosts the replicas that the map gives it.

mod addresses;
mod clock;
mod doubt;
mod fellows;
mod gossip;
mod legacy;
mod relay;
mod timers;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use seine_model::{ConnectionId, Role};
use seine_rules::RuleSet;

use self::addresses::Addresses;
use self::clock::{AgreedClock, SteadyClock};
use self::fellows::Fellows;
use self::gossip::Gossip;
pub use self::legacy::Legacy;
use self::relay::Relayer;
use self::waits::Waits;
use crate::actor::calls::Calls;
use crate::actor::pulse::Pulse;
use crate::actor::steal::{ProcessorTimes, Steal};
use crate::actor::subscription::{NewsError, Subscription};
use crate::actor::vitals::Vitals;
use crate::actor::{Actor, Handicaps, Input, Now, Outbox, Peer};
use crate::alert_log::AlertLog;
use crate::checkpoint_store::CheckpointStore;
use crate::control::Control;
use crate::group::bystander::Bystander;
use crate::group::state_machine::Caller;
use crate::group::{Background, DiskOpener, Group, ReplicaEnv};
use crate::journal::Journal;
use crate::keeper::timers::EACH_HINT_FOR;
use crate::message::history::Moment;
use crate::message::map::{Address, Charter, GroupId, KeeperInfo, Map, View};
use crate::message::memory::MemoryLimit;
use crate::message::status::Builds;
use crate::message::survey::{Founding, Inspection};
use crate::message::watch::{DiskSpace, Watcher};
use crate::message::wire::{self, Introduction, Kind, Message, Path, Port, Response, Verb};
use crate::store::{Central, Partition};
use crate::{stored, timing};

const LEAST_FREE_BYTES: u64 = 4 << 20;

/// The operator's word that all data folders were put back from a copy.
#[derive(Clone, Copy, PartialEq)]
pub enum CopyMark {
    New,
    /// The restored cluster has run since.
    Settled,
}

/// What a keeper needs from the machine that it runs on.
pub trait KeeperHost: Send {
    fn disk(&mut self, group: GroupId) -> DiskOpener;
    /// Whether the disk may have any of that group's data.
    fn has_data(&mut self, group: GroupId) -> bool;
    fn background(&mut self, group: GroupId) -> Background;
    /// Runs the actor, and routes to it the frames for its group. Frames for a group that is
    /// not running go to the keeper.
    fn start(&mut self, group: GroupId, replica: Box<dyn Actor>);
    fn tell(&mut self, group: GroupId, input: Input);
    /// Stops the group's actor if it runs, and deletes its data if there is any.
    fn remove(&mut self, group: GroupId);
    /// A lost or damaged map may be `None`. The keeper then joins the first cluster that it finds.
    fn load_map(&mut self) -> Option<Bytes>;
    fn save_map(&mut self, map: &[u8]);
    fn copy_mark(&mut self) -> Option<CopyMark>;
    fn settle_copy_mark(&mut self);
    fn disk_space(&mut self) -> Option<DiskSpace>;
    /// Of its process. Zero if that is unknown.
    fn resident_bytes(&mut self) -> u64 {
        0
    }
    /// Zero if they are unknown.
    fn processor_times(&mut self) -> ProcessorTimes {
        ProcessorTimes::default()
    }
    /// This keeper's build, and the peers whose connections it refuses for theirs.
    fn builds(&mut self) -> Builds {
        Builds::default()
    }
    /// Told of each version of the rules before the replicas are, and again later.
    fn record_rules(&mut self, _version: u32, _rules: &RuleSet) {}
}

pub struct Keeper {
    me: KeeperInfo,
    host: Box<dyn KeeperHost>,
    charter: Charter,
    memory: Option<MemoryLimit>,
    resident_bytes: Arc<AtomicU64>,
    run: u64,
    nonce: u64,
    calls: Calls<()>,
    control: Subscription,
    addresses: Addresses,
    /// Control's, with those addresses.
    map: Arc<Map>,
    /// Each group's `since` in the last map that it saved before format 5. It is saved after the map.
    placed_before_upgrade: BTreeMap<GroupId, u64>,
    /// Whether control has had it at this address since it started.
    was_listed: bool,
    refusal: Option<String>,
    hosted: BTreeSet<GroupId>,
    /// The groups that reshapes have ended, and that it has deleted since it started.
    ended: BTreeSet<GroupId>,
    gossip: Gossip,
    /// For the groups that it does not host.
    bystanders: BTreeMap<GroupId, Bystander>,
    fellows: Fellows,
    relayer: Relayer,
    clock: SteadyClock,
    agreed: AgreedClock,
    /// Taken here, since a replica's turns are also late when it is merely busy.
    pulse: Pulse,
    waits: Waits,
    steal: Steal,
    has_handicaps: bool,
    /// An operator has ordered this run, or an earlier one on this disk, to found the cluster.
    is_ordered: bool,
    /// The version of the map that `hosted` follows, and where that came from.
    arranged: Option<(Moment, Word)>,
}

/// What a keeper's map rests on.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Word {
    /// The charter alone, which is also all that a keeper with a lost disk has.
    Charter,
    /// The same, and an operator's order. Control may be founded.
    Order,
    /// Control once made it, but it can be an old copy.
    Earlier,
    Control,
}

impl Keeper {
    pub fn new(
        me: KeeperInfo,
        charter: Charter,
        seeds: Vec<Address>,
        nonce: u64,
        mut host: Box<dyn KeeperHost>,
    ) -> Self {
        let saved = host.load_map().and_then(read_saved);
        let (map, placed_before_upgrade) =
            saved.unwrap_or_else(|| (Map::founding(&charter), BTreeMap::new()));
        let is_ordered = map.version == 0 && host.has_data(GroupId::Control);
        if map.version == 0 && !is_ordered {
            tracing::warn!(
                "this keeper is empty, and waits to hear its cluster; to found a new one, run \
                 `seine keepers found` once"
            );
        }
        let (calls, map) = (Calls::new(Port::Node, seeds.clone(), nonce), Arc::new(map));
        let control = Subscription::of_keeper(Map::clone(&map));
        let mut gossip = Gossip::new(me.clone(), &charter, seeds);
        gossip.doubt.is_restored = map.version > 0 && host.copy_mark() == Some(CopyMark::New);
        Self {
            relayer: Relayer::new(me.address.clone(), nonce),
            me,
            host,
            charter,
            memory: None,
            resident_bytes: Arc::default(),
            run: nonce,
            nonce,
            calls,
            control,
            addresses: Addresses::default(),
            placed_before_upgrade,
            map,
            was_listed: false,
            refusal: None,
            hosted: BTreeSet::new(),
            ended: BTreeSet::new(),
            gossip,
            bystanders: BTreeMap::new(),
            fellows: Fellows::default(),
            clock: SteadyClock::default(),
            agreed: AgreedClock::default(),
            pulse: Pulse::default(),
            waits: Waits::default(),
            steal: Steal::default(),
            has_handicaps: false,
            is_ordered,
            arranged: None,
        }
    }

    /// The keeper of that name, if a saved map has replicas on it.
    pub fn holder_in(saved: Bytes, name: &str) -> Option<KeeperInfo> {
        let (map, _) = read_saved(saved)?;
        map.keepers.values().find(|it| it.name == name && map.has_data_on(it.id())).cloned()
    }

    pub fn with_memory(self, limit: MemoryLimit) -> Self {
        Self { memory: Some(limit), ..self }
    }

    /// Why it has been turned away. It should then end.
    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    /// Once its name has passed to another, its replicas may lack what that one promises.
    fn check_name(&mut self, map: &Map, word: Word) {
        match map.address(self.me.id()) {
            Some(listed) if *listed == self.me.address => self.was_listed |= word == Word::Control,
            Some(listed) if self.was_listed => {
                self.refusal = Some(format!("the keeper at {listed} has taken over this name"));
            }
            _ => {}
        }
    }

    /// It has been sent to a running cluster of another charter, and does not find its own.
    fn check_cluster(&mut self, other: &Introduction) {
        let (mine, theirs) = (self.map.cluster(), other.cluster);
        let is_lost = other.hears_control && self.control.answers == 0;
        if is_lost && mine != theirs && ![mine, theirs].contains(&0) {
            let why =
                "this keeper's data is another cluster's; to join this one, empty its data folder";
            self.refusal = Some(why.into());
        }
    }

    fn take_order(&mut self, Founding { awaits_backup }: Founding) {
        if self.map.version > 0 || !self.gossip.doubt.allows_founding() || self.is_ordered {
            return;
        }
        tracing::info!("founding the cluster");
        let shape = &self.charter.shape;
        let shape = if awaits_backup { shape.clone() } else { shape.without_backup() };
        let map = Map::founding(&Charter { shape, ..self.charter.clone() });
        (self.control, self.is_ordered) = (Subscription::of_keeper(map), true);
    }

    fn save(&mut self, map: &Map) {
        let mut saved = wire::pack_to_vec(map);
        saved.extend(wire::pack_to_vec(&self.placed_before_upgrade));
        saved.extend(crc32fast::hash(&saved).to_le_bytes());
        self.host.save_map(&saved);
    }

    fn arrange(&mut self, view: &View, word: Word) {
        for version in view.map.rules.values().chain(&view.map.next_rules) {
            self.host.record_rules(version.number, &version.rules);
        }
        for group in view.map.ended_groups().filter(|group| self.ended.insert(*group)) {
            self.hosted.remove(&group);
            self.host.remove(group);
        }
        for (&group, placement) in &view.map.groups {
            if placement.holders().any(|holder| holder == self.me.id()) {
                let needed = if group == GroupId::Control { Word::Order } else { Word::Earlier };
                if word >= needed && self.hosted.insert(group) {
                    let replica = self.replica(group, view.clone());
                    self.host.start(group, replica);
                }
            } else if word == Word::Control && placement.has_left(self.me.id()) {
                self.hosted.remove(&group);
                self.host.remove(group);
            }
        }
    }

    fn follow_clock(&mut self, now: Now) {
        let Some(View { clock, .. }) = &self.control.view else { return };
        if let Some(time) = clock.wall.and_then(|sent| self.agreed.hear(sent, now)) {
            #[cfg(feature = "planted-bugs")]
            let time = if crate::planted::Bug::SaveByOwnClock.is_planted() { now } else { time };
            self.host.tell(GroupId::AlertLog, Input::Time(time));
        }
    }

    fn describe(&mut self, now: Now, caller: Caller, out: &mut dyn Outbox) {
        let mut map = Box::new(Map::clone(&self.map));
        // Any role may ask.
        map.redact();
        let awaited =
            self.control.view.as_ref().map(|it| self.gossip.doubt.awaited(now.uptime, it));
        let seen = Inspection::Keeper {
            id: self.me.id(),
            run: self.run,
            map,
            hears_control: self.gossip.hears_control(),
            is_disk_full: self.host.disk_space().is_some_and(|it| it.free_bytes < LEAST_FREE_BYTES),
            unheard: self.fellows.unheard(now.uptime),
            longest_silence: self.fellows.longest_silence(now.uptime),
            awaited: awaited.unwrap_or_default(),
        };
        caller.respond(Response::Done, vec![wire::pack(&seen)], out);
    }

    fn replica(&mut self, group: GroupId, view: View) -> Box<dyn Actor> {
        self.nonce = self.nonce.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
        let (disk, background) = (self.host.disk(group), self.host.background(group));
        let (keeper, memory) = (self.me.id(), self.memory);
        let placed_before_upgrade = self.placed_before_upgrade.get(&group).copied();
        let env = ReplicaEnv {
            group,
            keeper,
            memory,
            resident_bytes: self.resident_bytes.clone(),
            view,
            time: self.agreed.reading.filter(|_| group == GroupId::AlertLog),
            placed_before_upgrade,
            disk,
            background,
            seed: self.nonce,
        };
        match group {
            GroupId::Control => {
                let charter = self.charter.clone();
                Box::new(Group::new(env, move |view| Control::for_map(&charter, &view.map)))
            }
            GroupId::AlertLog => {
                let is_copy = self.host.copy_mark().is_some();
                Box::new(Group::new(env, move |view| {
                    AlertLog::new(&view.map.shape).copied(is_copy)
                }))
            }
            GroupId::Central => Box::new(Group::new(env, |view| Central::new(&view.map.shape))),
            GroupId::Partition(index) => {
                Box::new(Group::new(env, move |view| Partition::of_map(index, &view.map)))
            }
            GroupId::Journal(index) => Box::new(Group::new(env, move |_| Journal::new(index))),
            GroupId::Vault(index) => {
                Box::new(Group::new(env, move |view| CheckpointStore::new(index, &view.map.shape)))
            }
        }
    }
}

impl Actor for Keeper {
    fn vitals(&self) -> Option<Vitals> {
        Some(Vitals::Keeper {
            control_answers: self.control.answers,
            packing_share: self.control.packing_share(),
        })
    }

    fn handle_queued(&mut self, now: Now, since: Duration, input: Input, out: &mut dyn Outbox) {
        self.waits.add(now.uptime.saturating_sub(since));
        self.handle(now, input, out);
    }

    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        if let Input::Message { message: Message { to: Port::Group(group), .. }, .. } = input
            && let Some(view) = &self.control.view
            && Bystander::is_asked(self.me.id(), view, &input)
            && !self.host.has_data(group)
        {
            let bystander =
                self.bystanders.entry(group).or_insert(Bystander::new(self.nonce.swap_bytes()));
            return bystander.answer(Some(&self.me.address), view, &input, out);
        }
        match input {
            Input::Message { connection, message, .. } if message.to != Port::Node => {
                turn_away(now, connection, &message, &self.me, &self.map, out);
            }
            Input::Message {
                role: Role::Keeper,
                message: Message { kind: Kind::Response(call, response), body, .. },
                ..
            } if matches!(call.path, Path::For(..)) => {
                self.relayer.pass_back(call, response, body, out)
            }
            Input::Message {
                connection,
                role,
                message: Message { kind: Kind::Relay(call), body, .. },
            } => {
                let unheard = self.fellows.unheard(now.uptime);
                self.relayer.pass_on(&self.map, &unheard, (connection, role), call, body, out)
            }
            Input::Message {
                connection,
                role: Role::Keeper,
                message: Message { kind: Kind::Gossip(sender), body, .. },
            } => {
                self.check_cluster(&sender);
                if let Some(view) = &self.control.view
                    && sender.cluster == view.map.cluster()
                    && view.map.history.holds(sender.version)
                {
                    self.addresses.hear(sender.keeper.clone(), &view.map, now.uptime);
                }
                if let moved @ [_, _, ..] = &self.addresses.moved()[..] {
                    let frame = wire::frame(Port::Node, Kind::Moved(moved.into()), []);
                    out.send(Peer::Caller(connection), frame);
                }
                let heard = (Peer::Caller(connection), sender, body);
                if let Some(view) = &mut self.control.view
                    && let Some(newer) = self.gossip.hear(now, view, heard, out)
                {
                    view.map = newer;
                }
            }
            Input::Message {
                connection,
                role,
                message: Message { kind: Kind::Request(Verb::Inspect, call), body, .. },
            } => {
                if let (Role::Operator, Ok((lost, _))) = (role, wire::unpack(&body))
                    && let Some(view) = &self.control.view
                {
                    self.gossip.doubt.presume_lost(now.uptime, view, lost);
                }
                self.describe(now, Caller { connection, call }, out);
            }
            Input::Message {
                role: Role::Operator,
                message: Message { kind: Kind::Found { run, order }, .. },
                ..
            } if run == self.run => self.take_order(order),
            Input::Seeds(seeds) => {
                self.gossip.seeds.extend(seeds.iter().cloned());
                self.calls.add_seeds(seeds);
            }
            Input::Message {
                role: Role::Keeper,
                message: Message { kind: Kind::Moved(addresses), .. },
                ..
            } => self.gossip.rumours.extend(addresses),
            Input::Message {
                role: Role::Keeper,
                message: Message { kind: Kind::Stranger(sender), .. },
                ..
            } => {
                self.check_cluster(&sender);
                self.gossip.note_stranger(now, sender);
            }
            Input::Message {
                role: Role::Keeper,
                message: Message { kind: Kind::Greeting(keeper), .. },
                ..
            } => self.fellows.hear(keeper, now.uptime),
            Input::Lost(peer) => {
                for &group in &self.hosted {
                    self.host.tell(group, Input::Lost(peer.clone()));
                }
                self.calls.handle(now, Input::Lost(peer));
            }
            input => self.calls.handle(now, input),
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let time = self.clock.read(now);
        let answers_before = self.control.answers;
        if let Some(((), answer)) = self.calls.poll_answer() {
            self.gossip.control_answered();
            self.addresses.control_answered();
            match self.control.hear(answer, &mut self.calls) {
                Ok(Some(_)) => self.follow_clock(now),
                Ok(None) => {}
                Err(NewsError::Refused(why)) => self.refusal = Some(why),
                Err(error) => tracing::error!(%error, "control's log is not the one that it knew"),
            }
        }
        let Some(View { map: heard, clock }) = self.control.view.clone() else {
            return Duration::MAX;
        };
        let view = View { map: self.addresses.correct(heard.clone(), &self.me, now.uptime), clock };
        let before = std::mem::replace(&mut self.map, view.map.clone());
        let has_moves = !Arc::ptr_eq(&before, &view.map) && before.keepers != view.map.keepers;
        self.calls.speak_for(self.me.id(), &view);
        let word = match () {
            _ if view.clock.index > 0 => Word::Control,
            _ if view.map.version > 0 || self.control.answers > 0 => Word::Earlier,
            _ if self.is_ordered && self.gossip.doubt.allows_founding() => Word::Order,
            _ => Word::Charter,
        };
        let arranged = Some((view.map.moment(), word));
        let is_new = std::mem::replace(&mut self.arranged, arranged) != arranged;
        if is_new {
            // First, so that no restart finds a map from before a deletion.
            self.save(&heard);
            if word == Word::Control && std::mem::take(&mut self.gossip.doubt.is_restored) {
                self.host.settle_copy_mark();
            }
            self.check_name(&heard, word);
            self.arrange(&view, word);
        }
        self.fellows.greet(self.me.id(), &view, now.uptime, out);
        // All of it, since only a replica knows what it acts on.
        if is_new || has_moves || self.control.answers != answers_before {
            for &group in &self.hosted {
                self.host.tell(group, Input::View(view.clone().into()));
            }
        }
        let input_wait = self.waits.take_mean();
        if self.pulse.take(now.uptime) {
            let unheard = self.fellows.unheard(now.uptime);
            let (is_starved, lateness) = (self.pulse.is_starved, self.pulse.lateness());
            // Files are always that.
            let is_behind = now.wall.abs_diff(view.clock.saved)
                > timing::span(timing::HEALTHY_DELAY - timing::VERDICT);
            let steal = self.steal.measure(now.uptime, || self.host.processor_times());
            let handicaps =
                Handicaps { is_starved, lateness, input_wait, is_behind, steal, unheard };
            let has_any = self.pulse.stutters()
                || !input_wait.is_zero()
                || steal > 0.0
                || !handicaps.unheard.is_empty();
            // At each beat, for the replicas that have opened since.
            if std::mem::replace(&mut self.has_handicaps, has_any) || has_any {
                for &group in &self.hosted {
                    self.host.tell(group, Input::Handicaps(handicaps.clone()));
                }
            }
        }
        if !self.calls.any(|()| true) {
            let (me, memory) = (self.me.clone(), self.memory);
            let resident_bytes = self.host.resident_bytes();
            self.resident_bytes.store(resident_bytes, Relaxed);
            let who = Watcher::Keeper {
                me,
                run: self.run,
                strangers: self.gossip.strangers.recent(now.uptime).cloned().collect(),
                unheard: self.fellows.unheard(now.uptime),
                memory,
                resident_bytes,
                disk: self.host.disk_space(),
                builds: self.host.builds(),
                time,
                offset: self.agreed.offset_of(time, now),
            };
            self.control.watch(who, &mut self.calls, ());
            self.agreed.asked_at = now.uptime;
        }
        let due = self.calls.drive(now, out).min(self.gossip.drive(now, &view.map, out));
        due.min(self.pulse.due)
    }
}

fn read_saved(saved: Bytes) -> Option<(Map, BTreeMap<GroupId, u64>)> {
    let (body, checksum) = saved.split_last_chunk()?;
    (crc32fast::hash(body).to_le_bytes() == *checksum).then_some(())?;
    let (map, rest): (Map, _) = stored::load(&saved.slice_ref(body)).ok()?;
    let placed = match saved[0] {
        ..stored::v5::FORMAT => {
            map.groups.iter().map(|(&group, placement)| (group, placement.since)).collect()
        }
        format => wire::unpack_format(format, &rest).map(|(placed, _)| placed).unwrap_or_default(),
    };
    Some((map, placed))
}

/// Points a caller of a group that is not here at a keeper that has it.
fn turn_away(
    now: Now,
    connection: ConnectionId,
    message: &Message,
    me: &KeeperInfo,
    map: &Map,
    out: &mut dyn Outbox,
) {
    if let (Port::Group(group), Kind::Request(_, call)) = (message.to, &message.kind) {
        let holders: Vec<_> = map.holders(group).collect();
        // Any one of them may be down, so take turns.
        let turn = now.uptime.div_duration_f64(EACH_HINT_FOR) as usize % holders.len().max(1);
        // If it has yet to start its replica, the others may not have either.
        let hint = holders.get(turn).filter(|_| !holders.contains(&&me.address)).copied().cloned();
        Caller { connection, call: *call }.respond(Response::NotLeader { hint }, Vec::new(), out);
    }
}
