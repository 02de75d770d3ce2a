//! Refuses a flood, and nothing else, when the cluster has no room or no time for it.
//!
//! The [`Census`] samples the accepted packets that start state, and the *suspects* are the narrowest
//! descriptions of most of those. A suspect is refused once it alone would use up what is left, so
//! the largest goes first and leaves room in proportion to its size. Since the census sees only what
//! is accepted, it then finds whatever remains, such as the victim's replies.
//!
//! All of this is guesswork, and none of it reaches an alert: a receipt says which frames were
//! refused, by the flood's description and a list of those that were spared.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use seine_capture::Refusal;
use seine_detect::{Flood, FloodKind, Traits};
use seine_intake::census::sightings::{self, Sightings};
use seine_intake::census::suspects::Suspect;
use seine_intake::census::{Census, FLOW_BYTES, FRAMES_PER_BLAMED_FLOW, LEAST_FLOWS_PER_S};
use seine_model::{Packet, SECOND, Time};

use super::refusals::Verdict;
use crate::message::ledger::MOST_FLOODS;

const REVIEW_EVERY: Time = SECOND / 5;
/// Once room is about to be short, a suspect is refused if it would fill the room in this many seconds.
const REFUSED_WITHIN_S: f64 = 10.0;
/// It takes this long for a packet's state to show in control's figures.
const UNSEEN_FOR_S: f64 = 2.0;
/// So long does a flow's first packet leave state under the built-in rules.
pub const LASTS_S: f64 = 60.0;
/// From this many on it is watched, so that the conversations among it are known by then.
const WATCHED_WITHIN_S: f64 = 30.0;
/// One with no prefix of this length holds much that is honest, and must be that much larger.
const NARROW_FROM_BITS: u8 = 12;
const WIDE_DISCOUNT: f64 = 4.0;
/// A source that cannot wait may fill the journal at this rate, or with this much for each frame.
const FREE_JOURNAL_BYTES_PER_S: f64 = 16e6;
const JOURNAL_BYTES_PER_FRAME: f64 = 100.0;
/// A flood has ended once it has stayed under half of its rate for this long.
const ENDED_AFTER: Time = 5 * SECOND;
/// One that goes on is tried again once the cluster has lacked nothing for this long. Each trial that it
/// fails doubles that, so many times.
const RETRIED_AFTER: Time = 30 * SECOND;
const MOST_DOUBLINGS: u8 = 5;
/// A flow with this many packets is a conversation. A forged one has no more than its forger sends.
const CONVERSATION_PACKETS: u8 = 4;
const TCP_KINDS: [FloodKind; 3] = [FloodKind::Syn, FloodKind::SynAck, FloodKind::Segment];
const HANDSHAKE_KINDS: [FloodKind; 2] = [FloodKind::Syn, FloodKind::SynAck];
const WATCHED_FLOWS: usize = 4 << 20;

/// What the cluster has left for one source.
#[derive(Clone, Copy, Default)]
pub struct Means {
    pub room_bytes: Option<u64>,
    /// What all sources together can add before room is short.
    pub spare_bytes: u64,
    /// What a file may add to state that crowds the disks.
    pub disk_room_bytes: Option<u64>,
    /// The packet time whose frames are accepted, and have yet to take their room.
    pub unapplied: Time,
    pub is_short_of_time: bool,
    /// It will be if a flood goes on.
    pub is_losing_ground: bool,
    /// The first sign of that.
    pub is_behind: bool,
    pub can_wait: bool,
    /// So few are no burden to the cluster.
    pub quiet_frames_per_s: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum FloodState {
    #[default]
    None,
    /// One costs the cluster ground, but may be only a burst.
    Tolerated,
    /// One is refused.
    GoesOn,
    /// Those that are refused have fallen to under half.
    Ebbs,
}

/// With so much, only a flood that starts a flow with this share of all frames is refused.
pub fn room_for(share: f64, census: &Census) -> u64 {
    (census.frames_per_s() * share * FLOW_BYTES * REFUSED_WITHIN_S) as u64
}

/// Which of a flood's packets are accepted. It gets stricter for as long as the flood gets through.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Spared {
    All,
    /// Those of flows that have state, and those that open one.
    Whole,
    /// Also those of a flow that keeps sending, and of two hosts that have had a conversation.
    Regulars,
    /// Instead those of a connection that is past its handshake, unless it has lost a packet.
    Connections,
    /// Those of flows that have state.
    UnderWay,
    None,
}

#[derive(Clone, Copy)]
struct Watch {
    flood: Flood,
    /// Whether it is for every segment between those ends, either way.
    takes_connections: bool,
    spared: Spared,
    /// When that last changed.
    since: Time,
    /// What matched at that time, and what has since the last review.
    packets_per_s: f64,
    packets: u64,
    strong_at: Time,
    needed_at: Time,
    /// While it is let in again: what it goes back to at the first sign of a backlog.
    on_trial: Option<Spared>,
    failed_trials: u8,
}

#[derive(Default)]
pub struct Floodgate {
    watches: Vec<Watch>,
    /// Those that are refused, and whether for lack of room.
    pub refused: Arc<[Flood]>,
    lacks_room: bool,
    tolerates: bool,
    sightings: Option<Sightings>,
    reviewed_at: Time,
    is_after_thinning: bool,
}

impl Floodgate {
    /// For frames that are thinned already. A connection that loses one must lose all that follow.
    pub fn after_thinning() -> Self {
        Self { is_after_thinning: true, ..Self::default() }
    }

    pub fn is_open(&self) -> bool {
        self.watches.is_empty()
    }

    pub fn state(&self) -> FloodState {
        let mut refused = self.watches.iter().filter(|it| it.spared > Spared::All);
        if self.tolerates {
            FloodState::Tolerated
        } else if refused.any(|it| it.since < it.strong_at && it.strong_at == self.reviewed_at) {
            FloodState::GoesOn
        } else if self.refused.is_empty() {
            FloodState::None
        } else {
            FloodState::Ebbs
        }
    }

    pub fn reason(&self) -> Refusal {
        if self.lacks_room { Refusal::NoMemory } else { Refusal::Overload }
    }

    /// `now` is the source's packet time.
    pub fn review(&mut self, census: &Census, means: Means, now: Time) {
        let Some(elapsed) = now.checked_sub(self.reviewed_at) else {
            // A tap's clock has been set.
            return *self = Self { is_after_thinning: self.is_after_thinning, ..Self::default() };
        };
        if elapsed < REVIEW_EVERY {
            return;
        }
        self.reviewed_at = now;
        self.watches.retain_mut(|watch| watch.goes_on(means, elapsed, now));
        self.tighten(census, means, now);
        let refused =
            self.watches.iter().filter(|it| it.spared > Spared::All).flat_map(Watch::floods);
        if !refused.clone().eq(self.refused.iter().copied()) {
            self.refused = refused.collect();
            let floods = Vec::from_iter(self.refused.iter().map(Flood::to_string));
            tracing::info!(?floods, "the floods that are refused have changed");
        }
        self.lacks_room &= !self.refused.is_empty();
        if self.is_open() {
            self.sightings = None;
        } else if self.sightings.is_none() {
            self.sightings = Some(Sightings::new(census.key, WATCHED_FLOWS));
        }
    }

    fn tighten(&mut self, census: &Census, means: Means, now: Time) {
        let room = means.room_bytes.map_or(f64::INFINITY, |bytes| bytes as f64);
        let blamed_flows =
            (census.frames_per_s() / FRAMES_PER_BLAMED_FLOW).max(means.quiet_frames_per_s as f64);
        let unapplied_s = (means.unapplied as f64 / SECOND as f64).min(LASTS_S);
        let filling = |bytes: f64, within_s: f64| bytes / (within_s + unapplied_s);
        let too_large =
            filling(room, REFUSED_WITHIN_S).max(filling(means.spare_bytes as f64, UNSEEN_FOR_S));
        let on_disks = means.disk_room_bytes.map_or(f64::INFINITY, |bytes| bytes as f64);
        let too_large = too_large.min(filling(on_disks, REFUSED_WITHIN_S));
        let [too_fast, costs_ground] = [means.is_short_of_time, means.is_losing_ground]
            .map(|is_so| if is_so { blamed_flows * FLOW_BYTES } else { f64::INFINITY });
        let costs_ground = costs_ground.max(LEAST_FLOWS_PER_S * FLOW_BYTES);
        let refused_from =
            |too_large: f64| too_large.min(too_fast).max(LEAST_FLOWS_PER_S * FLOW_BYTES);
        let journal = census.journal_bytes_per_s();
        let allowed = FREE_JOURNAL_BYTES_PER_S.max(JOURNAL_BYTES_PER_FRAME * census.frames_per_s());
        let too_bulky =
            if journal > allowed && !means.can_wait { journal / 2.0 } else { f64::INFINITY };
        let is_answered = |traits: &Traits, time| {
            let mut refused = self.watches.iter().filter(|it| it.spared > Spared::All);
            refused.any(|it| time <= it.since && it.matches(traits))
        };
        let least = refused_from(too_large)
            .min(too_bulky)
            .min(costs_ground)
            .min(filling(room.min(on_disks), WATCHED_WITHIN_S))
            .max(LEAST_FLOWS_PER_S * FLOW_BYTES);
        self.tolerates = false;
        for Suspect { flood, bytes_per_s, lasting_share, packets_per_s, flows_per_s, example } in
            census.suspects(least, is_answered)
        {
            let is_wide = flood.prefix().prefix_len() < NARROW_FROM_BITS;
            let weight = bytes_per_s / if is_wide { WIDE_DISCOUNT } else { 1.0 };
            // Honest first packets are small, and ever so many of them are not bulky.
            let is_bulky = bytes_per_s - 2.0 * FLOW_BYTES * packets_per_s >= too_bulky;
            let too_large = too_large / lasting_share;
            // Even one flow's names can fill the memory, and all other pairs would pay for that.
            if flows_per_s < LEAST_FLOWS_PER_S && weight < too_large {
                continue;
            }
            let refused_from = if is_bulky { 0.0 } else { refused_from(too_large) };
            self.tolerates |= (costs_ground..refused_from).contains(&weight);
            let known = self.watches.iter().position(|it| it.matches(&example));
            let spared = match known.map(|at| self.watches[at].spared) {
                None if (least..refused_from).contains(&weight) => Spared::All,
                _ if weight < refused_from => continue,
                None | Some(Spared::All)
                    if self.is_after_thinning && HANDSHAKE_KINDS.contains(&flood.kind) =>
                {
                    Spared::Connections
                }
                _ if self.is_after_thinning => Spared::UnderWay,
                None | Some(Spared::All) => Spared::Regulars,
                Some(Spared::Regulars) => Spared::UnderWay,
                Some(_) => Spared::None,
            };
            self.lacks_room |= weight >= too_large;
            let (since, strong_at, needed_at) = (now, now, now);
            let takes_connections = self.is_after_thinning && TCP_KINDS.contains(&flood.kind);
            let new = Watch {
                flood,
                spared,
                takes_connections,
                since,
                packets_per_s,
                packets: 0,
                strong_at,
                needed_at,
                on_trial: None,
                failed_trials: 0,
            };
            match known {
                Some(at) if self.watches[at].spared > Spared::All => {
                    self.watches[at] =
                        Watch { spared, since, strong_at, needed_at, ..self.watches[at] };
                }
                Some(at) => self.watches[at] = new,
                None => self.watches.push(new),
            }
            // A packet is judged by the strictest that it matches.
            self.watches.sort_by_key(|it| std::cmp::Reverse(it.spared as u8));
            let floods_of_each = if self.is_after_thinning { 2 * TCP_KINDS.len() } else { 1 };
            self.watches.truncate(MOST_FLOODS / floods_of_each);
        }
    }

    /// Is shown a chunk's packets before any is judged, so that a real handshake is told from a forged one.
    pub fn foresee(&mut self, packet: &Packet, time: Time) {
        let traits = Traits::of(packet);
        if traits.kind == FloodKind::Segment
            && sightings::may_start_flow(packet)
            && let Some(watch) = self.watches.iter().find(|it| it.matches(&traits))
            && let Some(sightings) =
                self.sightings.as_mut().filter(|_| watch.spared == Spared::Connections)
            && let flow = sightings.flow_of(packet)
            && sightings.of(flow, time).packets == 0
        {
            sightings.note(flow, time, true);
        }
    }

    #[inline]
    pub fn judge(&mut self, packet: &Packet, time: Time) -> Verdict {
        let traits = Traits::of(packet);
        let is_touched = self.watches.iter().any(|it| it.flood.touches(&traits));
        let Some(sightings) = self.sightings.as_mut().filter(|_| is_touched) else {
            return Verdict::Accepted;
        };
        let watch = self.watches.iter_mut().find(|it| it.matches(&traits));
        let spared = watch.as_ref().map_or(Spared::All, |it| it.spared);
        let (flow, pair) = (sightings.flow_of(packet), sightings.pair_of(packet));
        let before = sightings.of(flow, time);
        let converses = matches!(traits.kind, FloodKind::Segment | FloodKind::Udp)
            && before.packets + 1 >= CONVERSATION_PACKETS;
        let is_accepted = match spared {
            Spared::All => true,
            Spared::Whole => before.has_state || traits.kind != FloodKind::Segment,
            Spared::Regulars => before.has_state || converses || sightings.of(pair, time).has_state,
            Spared::Connections | Spared::UnderWay => before.has_state,
            Spared::None => false,
        };
        if sightings::may_start_flow(packet) {
            sightings.note(flow, time, is_accepted);
        }
        if is_accepted && converses && traits.kind == FloodKind::Segment {
            sightings.note(pair, time, true);
        }
        let Some(watch) = watch else { return Verdict::Accepted };
        watch.packets += u64::from(!watch.takes_connections || watch.flood.matches(&traits));
        match spared {
            Spared::All => Verdict::Accepted,
            _ if is_accepted => Verdict::Spared,
            _ => Verdict::OfFlood(watch.flood),
        }
    }
}

impl Watch {
    #[inline]
    fn matches(&self, packet: &Traits) -> bool {
        match self.takes_connections {
            true => TCP_KINDS.contains(&packet.kind) && self.flood.touches(packet),
            false => self.flood.matches(packet),
        }
    }

    /// The same, as a receipt says it.
    fn floods(&self) -> Vec<Flood> {
        let flood @ Flood { from: to, to: from, from_port: to_port, to_port: from_port, .. } =
            self.flood;
        let both = |kind| [Flood { kind, ..flood }, Flood { kind, from, to, from_port, to_port }];
        if self.takes_connections { TCP_KINDS.map(both).concat() } else { vec![flood] }
    }

    fn goes_on(&mut self, means: Means, elapsed: Time, now: Time) -> bool {
        let packets_per_s =
            std::mem::take(&mut self.packets) as f64 * SECOND as f64 / elapsed as f64;
        if packets_per_s * 2.0 >= self.packets_per_s {
            self.strong_at = now;
        }
        if means.spare_bytes == 0 || means.disk_room_bytes.is_some() || means.is_short_of_time {
            self.needed_at = now;
        }
        let patience =
            RETRIED_AFTER << if self.on_trial.is_some() { 0 } else { self.failed_trials };
        if let Some(spared) = self.on_trial.take_if(|_| means.is_behind) {
            (self.spared, self.since, self.needed_at) = (spared, now, now);
            self.failed_trials = MOST_DOUBLINGS.min(self.failed_trials + 1);
        } else if now - self.needed_at >= patience
            && self.spared > Spared::All
            && !self.takes_connections
        {
            (self.on_trial, self.spared, self.needed_at) = (Some(self.spared), Spared::All, now);
        }
        let goes_on = now - self.strong_at < ENDED_AFTER && now - self.needed_at < patience;
        if !goes_on && self.takes_connections && self.spared > Spared::All {
            self.spared = Spared::Whole;
        }
        goes_on || self.spared == Spared::Whole
    }
}
