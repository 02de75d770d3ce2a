//! One set of packets that is watched: what it needs, and how many of its groups are let in.

use std::net::IpAddr;
use std::ops::Range;

use ipnet::IpNet;
use seine_detect::{Flood, FloodKind, GROUPS, Group, Traits};
use seine_intake::census::LEAST_FLOWS_PER_S;
use seine_intake::census::suspects::{LEAST_SAMPLES, Sample, Suspect};
use seine_model::Time;

use super::screen::{Order, Spared, is_handshake};
use super::usual::SURGE;
use super::widen;
use crate::message::demand::FLOW_WORK;
use crate::timers::{
    CALM_FOR, FLOW_LASTS_S, GIVEN_BACK_IN_S, LATELY_S, MISS_LASTS_S, RATE_OVER_S, seconds_between,
};

const ALL_GROUPS: f64 = GROUPS as f64;
/// A smaller cut is noise, and each one begins a new run in the receipt.
const LEAST_CUT: f64 = 7.0 / 8.0;
/// A flood gets through as conversations if this share of it is taken beyond twice its groups' share.
const LEAK: f64 = 1.0 / 16.0;

/// The packets of its flows, if it has replies and no conversations.
const ANSWERED: Range<f64> = 1.5..2.75;

/// Why a set is refused whole.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lack {
    Room,
    /// It would fill the journal.
    Bulk,
}

pub(super) struct Watch {
    flood: Flood,
    pub example: Traits,
    /// It pays for a lack of time or of disks.
    pub is_surge: bool,
    /// Either is a reason to learn its conversations, which must be known before it is refused.
    pub may_lack_time: bool,
    pub may_lack_room: bool,
    pub has_lacked_disk: bool,
    pub lack: Option<Lack>,
    spared: Spared,
    /// Its replies go with it, or they would start the flows instead.
    is_answered: bool,
    has_few_flows: bool,
    is_scattered: bool,
    /// The groups that are let in, from the first on.
    kept: f64,
    /// In hindsight, those that the batch still has.
    sifted: Option<f64>,
    /// Work a second: what it would take if nothing were refused, and what the last batches have of it.
    pub offered: f64,
    pub taken: f64,
    /// The first of those without the noise of single batches.
    pub lately: f64,
    pub refused_per_s: f64,
    pub work_per_packet: f64,
    lasting_bytes_per_work: f64,
    first_offered: f64,
    /// When it last had half of that, when it was last cut, and when some of it last had to be refused.
    strong_at: Time,
    pub cut_at: Time,
    needed_at: Time,
}

impl Watch {
    pub fn new(suspect: &Suspect, now: Time) -> Self {
        let work = suspect.work_per_s();
        Self {
            flood: suspect.flood,
            example: suspect.example,
            is_surge: false,
            may_lack_time: false,
            may_lack_room: false,
            has_lacked_disk: false,
            lack: None,
            spared: Spared::Regulars,
            is_answered: ANSWERED.contains(&suspect.packets_per_flow),
            has_few_flows: suspect.flows_per_s < LEAST_FLOWS_PER_S,
            is_scattered: suspect.is_scattered,
            kept: ALL_GROUPS,
            sifted: None,
            offered: work,
            taken: work,
            lately: work,
            refused_per_s: 0.0,
            work_per_packet: work / suspect.packets_per_s,
            lasting_bytes_per_work: suspect.bytes_per_s * suspect.lasting_share / work,
            first_offered: work,
            strong_at: now,
            cut_at: 0,
            needed_at: now,
        }
    }

    pub fn matches(&self, packet: &Traits) -> bool {
        self.flood.matches(packet)
    }

    /// Forged addresses may count upwards, and so leave the prefix that they began in.
    pub fn follow_drift(&mut self, samples: &[Sample]) {
        let named = widen(self.flood, |it| it.prefix_len() == 0);
        let is_stray = |it: &&Sample| named.matches(&it.traits) && !self.matches(&it.traits);
        let strays = Vec::from_iter(samples.iter().filter(is_stray).copied());
        if strays.len() >= LEAST_SAMPLES
            && let Some(strays) = Suspect::of(named, strays)
            && strays.work_per_s() >= self.offered / SURGE
        {
            let far = usize::from(named.prefix() != named.to);
            let address = IpAddr::from(strays.example.addresses[far]);
            self.flood = widen(self.flood, |it| it.contains(&address));
        }
    }

    pub fn is_refused(&self) -> bool {
        self.kept < ALL_GROUPS
    }

    /// What it keeps of this work a second. The groups of few pairs are no sample, and a batch that has
    /// been sifted is not cut again for the noise in its count.
    pub fn sample_of(&self, work: f64) -> f64 {
        let is_sifted = self.sifted.is_some_and(|it| it < ALL_GROUPS);
        let is_host = |it: IpNet| it.prefix_len() == it.max_prefix_len();
        match self.has_few_flows || is_host(self.flood.from) && is_host(self.flood.to) {
            true => 0.0,
            false if is_sifted => 2.0 * work,
            false => work,
        }
    }

    pub fn lasting_bytes_per_s(&self) -> f64 {
        self.offered * self.lasting_bytes_per_work
    }

    /// In hindsight, how much of what the batch has of it is to stay.
    pub fn share_left(&self) -> f64 {
        self.sifted.filter(|it| self.kept < *it).map_or(1.0, |sifted| self.kept / sifted)
    }

    /// If it was refused for that already, and is still too much, fewer of its packets are spared.
    pub fn refuse_for(&mut self, lack: Lack, now: Time) {
        if self.lack.replace(lack).is_some() && self.kept == 0.0 {
            self.spared = self.spared.stricter();
        }
        (self.kept, self.cut_at, self.needed_at, self.strong_at) = (0.0, now, now, now);
    }

    /// Takes its samples of so many seconds. In hindsight, `sifted` is the share of its groups that they are from.
    pub fn measure(&mut self, samples: &[Sample], seconds: f64, sifted: Option<f64>, now: Time) {
        // What is left of a rationed set may be a few samples, which would pass for all there is.
        self.taken = match self.is_scattered {
            true => samples.iter().map(|it| it.packets * it.pairs + it.state_work()).sum(),
            false => Suspect::of(self.flood, samples.to_vec()).map_or(0.0, |it| it.work_per_s()),
        };
        let newest = self.taken + self.refused_per_s * self.work_per_packet;
        let is_onset = samples.len() >= LEAST_SAMPLES && newest > 2.0 * self.offered;
        let weight =
            if is_onset || sifted.is_some() { 1.0 } else { seconds / (seconds + RATE_OVER_S) };
        self.offered += (newest - self.offered) * weight;
        self.lately += (newest - self.lately) * seconds / (seconds + LATELY_S);
        if let Some(share) = sifted {
            (self.kept, self.sifted) = (share * ALL_GROUPS, Some(share * ALL_GROUPS));
        }
        if newest * 2.0 >= self.first_offered || self.sifted.is_some() && self.is_refused() {
            self.strong_at = now;
        }
        let leak = self.taken - 2.0 * self.offered * self.kept / ALL_GROUPS;
        let is_of_these_terms = samples.iter().all(|it| it.time > self.cut_at);
        if leak > (LEAK * self.offered).max(LEAST_FLOWS_PER_S * FLOW_WORK)
            && samples.len() >= LEAST_SAMPLES
            && is_of_these_terms
            && self.lack.is_none()
            && sifted.is_none()
        {
            (self.spared, self.cut_at) = (self.spared.stricter(), now);
        }
    }

    /// Cuts it at once to a surge's `share` of work, or to its part that is `fitting` the room, and gives groups back slowly.
    pub fn allow(&mut self, fitting: f64, share: Option<f64>, seconds: f64, now: Time) {
        // A sample follows its probe at once, or that would grow without feeling it.
        let is_sampled = share.is_some() && self.lack.is_none();
        let share = share.unwrap_or(f64::INFINITY);
        let whole = self.sifted.unwrap_or(ALL_GROUPS);
        let wanted = match self.is_surge {
            true if self.has_lacked_disk => 0.0,
            true if share < self.offered => whole * share / self.offered,
            _ => whole,
        }
        .min(whole * fitting);
        if wanted < ALL_GROUPS {
            self.needed_at = now;
        }
        if self.is_surge && share < self.offered {
            self.strong_at = now;
        }
        if wanted < self.kept * LEAST_CUT {
            (self.kept, self.cut_at) = (wanted.floor(), now);
        } else if wanted * LEAST_CUT > self.kept || wanted == ALL_GROUPS {
            let is_calm = now.saturating_sub(self.cut_at) >= CALM_FOR;
            let given_back = if is_calm { ALL_GROUPS * seconds / GIVEN_BACK_IN_S } else { 0.0 };
            self.kept = if is_sampled { wanted } else { wanted.min(self.kept + given_back) };
        }
        self.lack = self.lack.filter(|_| self.is_refused());
    }

    /// Ends a refusal for lack of time.
    pub fn give_back(&mut self) {
        if self.lack.is_none() {
            self.kept = self.sifted.unwrap_or(ALL_GROUPS);
        }
    }

    /// One that has fitted for as long as its state lasts is usual from then on.
    pub fn goes_on(&self, now: Time) -> bool {
        let lasts_s = if self.is_surge { MISS_LASTS_S } else { FLOW_LASTS_S };
        now.saturating_sub(self.strong_at) < CALM_FOR
            && seconds_between(self.needed_at, now) < lasts_s
    }

    pub fn order(&self, has_hindsight: bool) -> Order {
        // A batch's first frames come before its first refusal, so they seem not to have been sifted.
        let refuses = match self.sifted {
            Some(sifted) => {
                self.kept < sifted && (self.lack.is_none() || sifted > ALL_GROUPS * LEAK)
            }
            None => self.is_refused(),
        };
        let replies = match self.flood.kind {
            FloodKind::Syn => Some(FloodKind::SynAck),
            FloodKind::Udp => Some(FloodKind::Udp),
            _ => None,
        };
        // In hindsight all frames must be decoded for that, and no handshake is spared for its pair.
        let is_near = match is_handshake(self.flood.kind) {
            true => self.may_lack_room && !has_hindsight,
            false => self.may_lack_room || self.may_lack_time,
        };
        let Flood { from: to, to: from, from_port: to_port, to_port: from_port, .. } = self.flood;
        Order {
            flood: self.flood,
            replies: replies.filter(|_| self.is_answered).map(|kind| Flood {
                kind,
                from,
                to,
                from_port,
                to_port,
            }),
            first_group: refuses.then_some(self.kept as Group),
            spared: match has_hindsight {
                // Its flows are the flood.
                _ if self.is_surge && self.has_few_flows => Spared::None,
                true => Spared::UnderWay,
                false => self.spared,
            },
            is_followed: refuses || is_near && self.sifted.is_none_or(|it| it == ALL_GROUPS),
        }
    }
}
