//! Calls to the leaders of groups, repeated until they are answered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seine_encryption::Envelope;
use seine_model::{GOLDEN_RATIO, Role};
use serde::de::DeserializeOwned;

use crate::message::history::Moment;
use crate::message::map::{Address, GroupId, KeeperId, Map, View};
use crate::message::timers::{POLL_ANSWERED, SECOND_POLL_ANSWERED};
use crate::message::tuning::ms;
use crate::message::wire::{self, CallId, Kind, Message, Path, Port, Relay, Response, Verb};
use crate::{Input, Now, Outbox, Peer};

const PROBE_AGAIN_AFTER: Duration = ms(100);
const PROBE_DOUBTED_AFTER: Duration = ms(40);
const HURRIED_PROBE_AFTER: Duration = ms(5);
/// Unanswered probes after which keepers are asked to relay.
const RELAY_AFTER_PROBES: u32 = 3;
/// Each probe then goes through the next so many of all keepers.
const RELAYS_TRIED: usize = 2;
/// In a long wait, each so many taps slow all probes down once more, or theirs would keep the keepers from recovering.
const TAPS_PER_SLOWDOWN: usize = 32;
const MOST_SLOWDOWN: u32 = 5;
/// The same for worker nodes, from the first probe on, since a leader that is slow hears from all of them at once.
const NODES_PER_SLOWDOWN: usize = 256;
/// With more, a node would be taken for dead before it had found control's new leader.
const MOST_CROWD_SLOWDOWN: usize = 4;
/// A node that has yet to hear control expects so many others for each keeper.
const NODES_PER_SEED: usize = 32;
/// Beyond these, the seeds take turns.
const SEEDS_PROBED: usize = 5;

struct Call<T> {
    tag: T,
    group: GroupId,
    verb: Verb,
    body: Vec<Bytes>,
    enveloped_bytes: usize,
    attempt: u32,
    probes: u32,
    /// The leaders that this attempt was told of. With no leader, keepers guess at each member in turn.
    hints: BTreeSet<Address>,
    /// Where the present attempt went; `None` until it is sent.
    sent_to: Option<Address>,
    due: Duration,
    /// The last sign that its leader may have changed.
    turned_away_at: Option<Duration>,
}

impl<T> Call<T> {
    fn slowdown(&self, map: Option<&Map>, of_crowd: u32) -> u32 {
        let most = (self.probes / RELAY_AFTER_PROBES).clamp(1, MOST_SLOWDOWN) as usize;
        let taps = map.iter().flat_map(|map| map.sources.values()).filter(|source| source.live);
        let taps = taps.take((most - 1) * TAPS_PER_SLOWDOWN).count();
        of_crowd.max(1 + (taps / TAPS_PER_SLOWDOWN) as u32)
    }

    fn start_again(&mut self) {
        (self.attempt, self.probes) = (self.attempt + 1, 0);
        (self.sent_to, self.due) = (None, Duration::ZERO);
        self.hints.clear();
    }
}

/// The way to a leader that did not answer directly.
struct Detour {
    via: Address,
    /// Any further keepers, and last the leader.
    onward: Vec<Address>,
}

/// What a leader answered, or why it would not.
pub struct Answer(Result<Bytes, String>);

impl Answer {
    pub fn body(self) -> Result<Bytes, String> {
        self.0
    }

    pub fn read<R: DeserializeOwned>(self) -> Result<(R, Bytes), String> {
        wire::unpack(&self.0?).map_err(|error| format!("unreadable answer: {error}"))
    }

    pub fn value<R: DeserializeOwned>(self) -> Result<R, String> {
        self.read().map(|(value, _)| value)
    }
}

/// An actor's open calls, each with a tag that says what its answer is for. A command may be
/// applied more than once, so every command is idempotent.
pub struct Calls<T> {
    pub port: Port,
    /// Goes with each call.
    pub heard: Option<Moment>,
    /// The wait for control's first answer costs frames, so other ways to it are soon tried.
    pub is_in_a_hurry: bool,
    /// How many worker nodes call the same leaders, as control last said.
    pub crowd: Option<usize>,
    /// Other keepers may lead to a history that a restore has replaced.
    asks_only_holders: bool,
    seeds: Vec<Address>,
    map: Option<Arc<Map>>,
    leaders: BTreeMap<GroupId, Address>,
    detours: BTreeMap<GroupId, Detour>,
    answered_at: BTreeMap<GroupId, Duration>,
    next_number: u64,
    open: BTreeMap<u64, Call<T>>,
    answers: VecDeque<(T, Answer)>,
}

impl<T> Calls<T> {
    /// `nonce` tells these calls from those of other callers, and of this one's earlier lives.
    pub fn new(port: Port, seeds: Vec<Address>, nonce: u64) -> Self {
        Self {
            port,
            heard: None,
            is_in_a_hurry: false,
            crowd: Some(0),
            asks_only_holders: false,
            seeds,
            map: None,
            leaders: BTreeMap::new(),
            detours: BTreeMap::new(),
            answered_at: BTreeMap::new(),
            next_number: nonce.wrapping_mul(GOLDEN_RATIO) >> 8,
            open: BTreeMap::new(),
            answers: VecDeque::new(),
        }
    }

    pub fn set_map(&mut self, map: Arc<Map>) {
        self.map = Some(map);
    }

    /// The same for a keeper, whose calls only that map's history may answer.
    pub fn speak_for(&mut self, keeper: KeeperId, View { map, clock }: &View) {
        self.heard = Some(map.moment());
        self.asks_only_holders = clock.index == 0 && map.has_data_on(keeper);
        self.set_map(map.clone());
    }

    fn crowd_slowdown(&self) -> u32 {
        let crowd = self.crowd.unwrap_or(self.seeds.len() * NODES_PER_SEED);
        (1 + crowd / NODES_PER_SLOWDOWN).min(MOST_CROWD_SLOWDOWN) as u32
    }

    pub fn seeds(&self) -> &[Address] {
        &self.seeds
    }

    pub fn add_seeds(&mut self, seeds: impl IntoIterator<Item = Address>) {
        for seed in seeds {
            if !self.seeds.contains(&seed) {
                self.seeds.push(seed);
            }
        }
    }

    pub fn command(&mut self, group: GroupId, body: Vec<Bytes>, tag: T) {
        self.enveloped_command(group, body, None, tag);
    }

    pub fn enveloped_command(
        &mut self,
        group: GroupId,
        body: Vec<Bytes>,
        envelope: Option<Envelope>,
        tag: T,
    ) {
        self.call(
            group,
            Verb::Command,
            (body, envelope.map_or(0, |envelope| envelope.bytes())),
            tag,
        );
    }

    pub fn query(&mut self, group: GroupId, body: Bytes, tag: T) {
        self.call(group, Verb::Query, (vec![body], 0), tag);
    }

    fn call(
        &mut self,
        group: GroupId,
        verb: Verb,
        (body, enveloped_bytes): (Vec<Bytes>, usize),
        tag: T,
    ) {
        self.next_number += 1;
        let call = Call {
            tag,
            group,
            verb,
            body,
            enveloped_bytes,
            attempt: 0,
            probes: 0,
            hints: BTreeSet::new(),
            sent_to: None,
            due: Duration::ZERO,
            turned_away_at: None,
        };
        self.open.insert(self.next_number, call);
    }

    pub fn any(&self, is_it: impl Fn(&T) -> bool) -> bool {
        self.tags().any(is_it)
    }

    /// Of the calls that are open, or whose answers have yet to be taken.
    pub fn tags(&self) -> impl Iterator<Item = &T> {
        let answered = self.answers.iter().map(|(tag, _)| tag);
        self.open.values().map(|call| &call.tag).chain(answered)
    }

    pub fn awaits(&self, message: &Message) -> bool {
        matches!(message.kind, Kind::Response(id, _) if self.open.contains_key(&id.number))
    }

    pub fn cancel(&mut self, is_it: impl Fn(&T) -> bool) {
        self.open.retain(|_, call| !is_it(&call.tag));
        self.answers.retain(|(tag, _)| !is_it(tag));
    }

    /// Sends all calls that are open with other journals to this one, which has taken over.
    pub fn redirect_to_journal(&mut self, journal: GroupId) {
        for call in self.open.values_mut() {
            if matches!(call.group, GroupId::Journal(_)) && call.group != journal {
                call.group = journal;
                call.start_again();
            }
        }
    }

    /// Whether an open call has found the group's leader gone within this span.
    pub fn seeks_leader(&self, group: GroupId, within: Duration, now: Now) -> bool {
        let open = self.open.values().filter(|call| call.group == group);
        open.filter_map(|call| call.turned_away_at).any(|at| now.uptime - at < within)
    }

    pub fn poll_answer(&mut self) -> Option<(T, Answer)> {
        self.answers.pop_front()
    }

    /// Takes what concerns calls from an actor's input, and ignores the rest.
    pub fn handle(&mut self, now: Now, input: Input) {
        match input {
            Input::Message {
                role: Role::Keeper,
                message: Message { kind: Kind::Response(id, response), body, .. },
                ..
            } => self.respond(now, id, response, body),
            Input::Seeds(seeds) => self.add_seeds(seeds),
            Input::Lost(Peer::Keeper(address)) => {
                self.leaders.retain(|_, leader| *leader != address);
                self.detours.retain(|_, detour| detour.via != address);
                for call in self.open.values_mut() {
                    if call.sent_to.as_ref() == Some(&address) {
                        call.due = call.due.min(now.uptime + PROBE_AGAIN_AFTER / 4);
                        call.turned_away_at = Some(now.uptime);
                    }
                }
            }
            _ => {}
        }
    }

    fn respond(&mut self, now: Now, id: CallId, response: Response, body: Bytes) {
        let of_crowd = self.crowd_slowdown();
        let Some(call) = self.open.get_mut(&id.number) else { return };
        if !matches!(response, Response::NotLeader { .. }) {
            self.answered_at.insert(call.group, now.uptime);
        }
        let answer = match response {
            Response::Done => Ok(body),
            Response::Denied(why) => Err(why),
            _ if id.attempt != call.attempt => return,
            Response::Resend { to, via } => {
                let group = call.group;
                let former = call.sent_to.clone().filter(|at| at != via.first().unwrap_or(&to));
                self.leaders.insert(group, to.clone());
                self.detours.remove(&group);
                if let [via, further @ ..] = &via[..] {
                    let onward = [further, &[to]].concat();
                    self.detours.insert(group, Detour { via: via.clone(), onward });
                }
                call.start_again();
                // A group's calls then arrive in order. Other groups may have left that keeper too.
                for other in
                    self.open.values_mut().filter(|it| former.is_some() && it.sent_to == former)
                {
                    if other.group == group {
                        other.start_again()
                    } else {
                        other.due = Duration::ZERO
                    }
                }
                return;
            }
            Response::NotLeader { hint } => {
                if hint != call.sent_to {
                    call.turned_away_at = Some(now.uptime);
                }
                let is_news = hint.clone().is_some_and(|hint| call.hints.insert(hint));
                let soon = if is_news { PROBE_AGAIN_AFTER / 10 } else { PROBE_AGAIN_AFTER };
                if hint.is_none() || hint.as_ref() != self.leaders.get(&call.group) {
                    let slowdown = call.slowdown(self.map.as_deref(), of_crowd);
                    call.due = call.due.min(now.uptime + soon * slowdown);
                }
                self.leaders.extend(hint.map(|hint| (call.group, hint)));
                return;
            }
        };
        let call = self.open.remove(&id.number).expect("it was just found");
        self.answers.push_back((call.tag, Answer(answer)));
    }

    /// Sends what is due, and returns when more will be.
    pub fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let (mut next, mut refused) = (Duration::MAX, Vec::new());
        let of_crowd = self.crowd_slowdown();
        for (&number, call) in &mut self.open {
            if call.due <= now.uptime {
                let holders = self.map.iter().flat_map(|map| map.holders(call.group));
                let may_ask = |address: &&Address| {
                    !self.asks_only_holders
                        || self.map.as_ref().is_some_and(|map| map.has_holder_at(address))
                };
                let own_turn = (number.wrapping_mul(GOLDEN_RATIO) >> 48) as u32;
                let (skipped, asked) = match of_crowd {
                    1 => (0, self.seeds.len()),
                    _ if self.map.is_some() && call.probes < RELAY_AFTER_PROBES => (0, 0),
                    _ => ((own_turn + call.probes) as usize * SEEDS_PROBED, SEEDS_PROBED),
                };
                let seeds = self.seeds.iter().cycle().skip(skipped % self.seeds.len().max(1));
                let seeds =
                    seeds.take(asked).filter(|it| call.group == GroupId::Control && may_ask(it));
                let leader = self.leaders.get(&call.group);
                let mut candidates = leader.into_iter().chain(holders).chain(seeds);
                let (group, detour) = (call.group, self.detours.get(&call.group));
                let (port, heard) = (self.port, self.heard);
                let id = CallId { port, number, attempt: call.attempt, path: Path::Direct, heard };
                let direct =
                    |verb, body| wire::frame(Port::Group(group), Kind::Request(verb, id), body);
                let relayed = |verb, way, body| {
                    let relay = Relay { group, way, passed: Vec::new(), verb, call: id };
                    wire::frame(Port::Node, Kind::Relay(relay), body)
                };
                let answered_at = self.answered_at.get(&call.group);
                let is_doubted =
                    answered_at.is_none_or(|at| now.uptime - *at > SECOND_POLL_ANSWERED);
                if call.sent_to.is_some() {
                    for keeper in candidates.collect::<BTreeSet<_>>() {
                        out.send(Peer::Keeper(keeper.clone()), direct(Verb::Probe, Vec::new()));
                    }
                    if let Some(Detour { via, onward }) = detour {
                        let probe = relayed(Verb::Probe, onward.clone(), Vec::new());
                        out.send(Peer::Keeper(via.clone()), probe);
                    }
                    let slowdown = call.slowdown(self.map.as_deref(), of_crowd);
                    // On a way that is only slow, each change of way would send all calls again.
                    if is_doubted
                        && call.probes.is_multiple_of(slowdown)
                        && (detour.is_some() || call.probes >= RELAY_AFTER_PROBES)
                    {
                        // The way to control is the likeliest to be open.
                        let known = detour.or(self.detours.get(&GroupId::Control));
                        let known = known.map(|it| &it.via).or(self.leaders.get(&GroupId::Control));
                        let turn = own_turn + call.probes / slowdown;
                        let others = keepers_in_turn(self.map.as_deref(), &self.seeds, turn);
                        for keeper in others.filter(may_ask).chain(known).collect::<BTreeSet<_>>() {
                            out.send(
                                Peer::Keeper(keeper.clone()),
                                relayed(Verb::Probe, Vec::new(), Vec::new()),
                            );
                        }
                    }
                    call.probes += 1;
                    call.due = now.uptime + 2 * slowdown * PROBE_AGAIN_AFTER;
                } else {
                    // Once the cut is over, this comes first, and its answer ends the detour.
                    if let Some(to) = detour.and_then(|it| it.onward.last()) {
                        out.send(Peer::Keeper(to.clone()), direct(Verb::Probe, Vec::new()));
                    }
                    call.sent_to = detour.map(|it| &it.via).or(candidates.next()).cloned();
                    if let Some(keeper) = call.sent_to.clone() {
                        let frame = match detour {
                            Some(it) => relayed(call.verb, it.onward.clone(), call.body.clone()),
                            None => direct(call.verb, call.body.clone()),
                        };
                        if let Some(why) = out.refusal(&frame) {
                            refused.push((id, format!("cannot ask {}: {why}", call.group)));
                            continue;
                        }
                        match call.enveloped_bytes {
                            0 => out.send(Peer::Keeper(keeper), frame),
                            enveloped => out.send_enveloped(Peer::Keeper(keeper), frame, enveloped),
                        }
                    }
                    let patience = if is_doubted { PROBE_DOUBTED_AFTER } else { POLL_ANSWERED };
                    call.due = now.uptime + patience + (of_crowd - 1) * PROBE_AGAIN_AFTER;
                }
                let is_first_call = group == GroupId::Control && answered_at.is_none();
                if self.is_in_a_hurry && is_first_call && call.probes <= RELAY_AFTER_PROBES {
                    call.due = now.uptime + HURRIED_PROBE_AFTER;
                }
            }
            next = next.min(call.due);
        }
        for (id, why) in refused {
            self.respond(now, id, Response::Denied(why), Bytes::new());
            next = now.uptime;
        }
        next
    }
}

fn keepers_in_turn<'a>(
    map: Option<&'a Map>,
    seeds: &'a [Address],
    turn: u32,
) -> impl Iterator<Item = &'a Address> {
    let all = match map {
        Some(map) => Vec::from_iter(map.keepers.values().map(|keeper| &keeper.address)),
        None => Vec::from_iter(seeds),
    };
    let first = turn as usize * RELAYS_TRIED % all.len().max(1);
    all.into_iter().cycle().skip(first).take(RELAYS_TRIED)
}

#[test]
fn keepers_that_guess_at_different_leaders_do_not_keep_a_call_in_a_hurry() {
    let seeds = Vec::from(["a", "b"].map(Address::from));
    let (mut calls, mut sent) = (Calls::new(Port::Node, seeds.clone(), 0), 0_usize);
    calls.query(GroupId::Control, Bytes::new(), ());
    let id = CallId { port: Port::Node, number: 1, attempt: 0, path: Path::Direct, heard: None };
    let mut rounds = Vec::new();
    for at in 0..1_000 {
        let (now, before) = (Now { uptime: ms(at), wall: 0 }, sent);
        calls.drive(now, &mut sent);
        if sent > before {
            rounds.push(at);
            for hint in seeds.iter().cloned().map(Some) {
                calls.respond(now, id, Response::NotLeader { hint }, Bytes::new());
            }
        }
    }
    assert_eq!(rounds[..4], [0, 10, 110, 210]);
}

#[test]
fn a_long_wait_has_fewer_probes_beside_many_taps() {
    use crate::message::map::SourceInfo;
    let [few, many] = [16, 160].map(|taps| {
        let (name, journal, session, writer, start, abandoned, joined, first_session) =
            Default::default();
        let tap = SourceInfo {
            name,
            journal,
            live: true,
            session,
            writer,
            start,
            abandoned,
            joined,
            first_session,
        };
        let (mut calls, mut sent) = (Calls::new(Port::Node, vec!["a".into()], 0), 0_usize);
        let sources = (0..taps).map(|id| (id, tap.clone())).collect();
        calls.set_map(Arc::new(Map { sources, ..Map::guessed() }));
        calls.query(GroupId::Control, Bytes::new(), ());
        (0..20_000).for_each(|at| _ = calls.drive(Now { uptime: ms(at), wall: 0 }, &mut sent));
        sent
    });
    assert!(few >= 100 && (20..few / 3).contains(&many), "{few} and {many}");
}

#[test]
fn a_crowd_that_finds_no_leader_sends_a_keeper_few_frames_and_still_asks_each() {
    #[derive(Default)]
    struct Counts(BTreeMap<Address, usize>);
    impl Outbox for Counts {
        fn send(&mut self, to: Peer, _: Vec<Bytes>) {
            let Peer::Keeper(address) = to else { unreachable!() };
            *self.0.entry(address).or_default() += 1;
        }
    }
    for crowd in [None, Some(1_000)] {
        let seeds = (0..24).map(|nth| Address::from(format!("k{nth}"))).collect();
        let (mut calls, mut sent) = (Calls::new(Port::Node, seeds, 0), Counts::default());
        calls.crowd = crowd;
        calls.query(GroupId::Control, Bytes::new(), ());
        (0..10_000).for_each(|at| _ = calls.drive(Now { uptime: ms(at), wall: 0 }, &mut sent));
        assert_eq!(sent.0.len(), 24);
        assert!(sent.0.values().all(|frames| *frames <= 6), "{:?}", sent.0);
    }
}
