//! Refuses a flood, and nothing else, when the cluster has no room or no time for it.
//!
//! The [`Census`] samples the packets that start state, and the *suspects* are the narrowest descriptions
//! of most of those. A suspect is watched once it is a *surge*, or would soon use up what is left.
//!
//! - **Time** is lacking once the source has a [`Cut`]. Its largest sets then lose groups of their address
//!   pairs, until the rest fits.
//! - **Room** is lacking once a suspect alone would fill it. That one is refused whole, so the largest goes
//!   first. The census then finds whatever remains, such as the victim's replies.
//!
//! All of this is guesswork, and none of it reaches an alert: a receipt says which frames were
//! refused, by the flood's description, its groups, and a list of those that were spared.

mod screen;
#[cfg(test)]
mod tests;
mod usual;
mod watch;

use ipnet::IpNet;
use seine_capture::Refusal;
use seine_detect::{Flood, Traits};
use seine_intake::census::suspects::Suspect;
use seine_intake::census::{Census, Excerpt, FLOW_BYTES, LEAST_FLOWS_PER_S};
use seine_model::{SECOND, Time};

pub use self::screen::Screen;
use self::usual::{Usual, converses};
use self::watch::{Lack, Watch};
use crate::message::demand::{Cut, Demand};
use crate::message::ledger::MOST_FLOODS;
use crate::timers::{FLOW_LASTS_S, LATELY_S, REFUSED_WITHIN_S, UNSEEN_FOR_S, WATCHED_WITHIN_S};

/// A surge is described from the newest batches that have so many samples.
const NEWEST_SAMPLES: usize = 64;
/// One with no prefix of this length, in IPv4 or IPv6, holds much that is honest, and must be that much larger.
const NARROW_FROM_BITS: [u8; 2] = [12, 40];
const WIDE_DISCOUNT: f64 = 4.0;
/// The shares of a source's work from which sets pay for a backlog, however they came, and from which wide
/// ones of conversations do.
const MUCH_WORK: f64 = 1.0 / 3.0;
const NEARLY_ALL_WORK: f64 = 0.9;
/// Shares of a cut's capacity. Sets pay until the source needs no more than the first, which leaves time to
/// catch up. Those that pay keep the second between them, so that a scanner is still named.
const FITTING_SHARE: f64 = 0.75;
const SAMPLE_SHARE: f64 = 0.125;
/// A set is no part of the flood if it has under these shares of the heaviest, and of the capacity.
const BYSTANDER_UNDER: [f64; 2] = [0.25, 0.5];
/// Work is estimated from samples, so this much more is the same.
const SAME_WORK: f64 = 1.1;
/// The groups that are let in of a set which would fill the room may take this share of it.
const ROOM_FOR_PART: f64 = 0.25;
/// A source that cannot wait may fill the journal at this rate, or with this much for each frame.
const FREE_JOURNAL_BYTES_PER_S: f64 = 16e6;
const JOURNAL_BYTES_PER_FRAME: f64 = 100.0;
const LEAST_BYTES_PER_S: f64 = LEAST_FLOWS_PER_S * FLOW_BYTES;

/// What the cluster has left for one source.
#[derive(Clone, Copy, Default)]
pub struct Means {
    pub room_bytes: Option<u64>,
    /// What all sources together can add before room is short.
    pub spare_bytes: u64,
    /// What a file may add to state that crowds the disks.
    pub disk_room_bytes: Option<u64>,
    /// State crowds the disks, which costs a tap its surges.
    pub lacks_disk: bool,
    pub are_disks_tight: bool,
    /// The packet time whose frames are accepted, and have yet to take their room.
    pub unapplied: Time,
    pub cut: Option<Cut>,
    /// The sample of the sets that pay, as a multiple of the least one.
    pub sample_gain: f64,
    /// A cut may be near.
    pub is_on_trial: bool,
    /// Other frames than a flood's are about to be refused.
    pub is_late: bool,
    /// A lack of time then costs it nothing.
    pub can_wait: bool,
}

#[derive(Default)]
pub struct Floodgate {
    watches: Vec<Watch>,
    usual: Usual,
    pub screen: Screen,
    /// Work a second that is no surge's.
    other: f64,
    /// In hindsight, the share of the last batch's work that stays.
    share_left: f64,
    largest_payer: Option<f64>,
    demand: Demand,
    lacks_room: bool,
    /// The end of the last batch that it has reviewed, and the source's time by then.
    reviewed: (Time, Time),
}

/// The share of a set's groups that a batch still has.
type Sifted<'a> = &'a dyn Fn(&Traits) -> f64;

impl Floodgate {
    pub fn demand(&self) -> Demand {
        self.demand
    }

    /// The work a second of the largest set that pays for a lack of time.
    pub fn largest_payer(&self) -> Option<f64> {
        self.largest_payer
    }

    pub fn share_left(&self) -> f64 {
        self.share_left
    }

    pub fn refuses(&self) -> bool {
        !self.screen.floods().sets.is_empty()
    }

    /// Whether floods are enough of its source's work to make a backlog.
    pub fn has_large_flood(&self) -> bool {
        let offered = self.demand.flood_offered;
        offered > 0.0 && offered >= MUCH_WORK * (offered + self.other)
    }

    #[inline]
    pub fn reason(&self) -> Refusal {
        if self.lacks_room { Refusal::NoMemory } else { Refusal::Overload }
    }

    /// Decides on the coming frames, by the batches that have ended. `now` is the source's packet time.
    pub fn review(&mut self, census: &Census, means: Means, now: Time) {
        self.decide(census, means, now, None);
    }

    /// Decides on the census's last batch, which has yet to be screened.
    pub fn review_in_hindsight(&mut self, census: &Census, means: Means, sifted: Sifted) {
        self.decide(census, means, census.until(), Some(sifted));
    }

    fn decide(&mut self, census: &Census, means: Means, now: Time, hindsight: Option<Sifted>) {
        if census.until() < self.reviewed.0 || now < self.reviewed.1 {
            // A tap's clock has been set.
            *self = Self::default();
        }
        let Some(news) = census.since(self.reviewed.0) else { return };
        let (_, before) = std::mem::replace(&mut self.reviewed, (census.until(), now));
        let elapsed_s = ((now - before) as f64 / SECOND as f64).max(news.seconds / 2.0);
        for (watch, refused) in self.watches.iter_mut().zip(self.screen.take_refused()) {
            watch.refused_per_s =
                if hindsight.is_some() { 0.0 } else { refused as f64 / elapsed_s };
        }

        if !means.can_wait {
            self.find_surges(census, now);
        }
        let room = Room::of(&means);
        self.find_burdens(census, &means, &room, hindsight.is_some(), now);
        let other = self.measure(&news, means.is_on_trial, now, hindsight);
        self.other += (other - self.other) * news.seconds / (news.seconds + LATELY_S);
        let (slight_under, disks_from) = self.payers_from();
        let shares = self.shares(&means, other, slight_under);
        self.largest_payer = (self.watches.iter().zip(&shares))
            .filter_map(|(watch, share)| {
                share.filter(|it| *it < watch.offered).map(|_| watch.offered)
            })
            .reduce(f64::max);
        for (watch, share) in self.watches.iter_mut().zip(shares) {
            let may_pay = watch.is_surge && watch.lately >= slight_under;
            watch.may_lack_time = may_pay && (means.is_on_trial || means.cut.is_some());
            let fitting = match watch.lack {
                Some(Lack::Room) => room.share_for(watch.lasting_bytes_per_s(), &means),
                Some(Lack::Bulk) => 0.0,
                _ => 1.0,
            };
            // State shrinks as soon as its flood is refused, which is no reason to let that in again.
            let lacks_disk = means.lacks_disk || watch.has_lacked_disk && means.are_disks_tight;
            watch.has_lacked_disk = lacks_disk && watch.is_surge && watch.lately >= disks_from;
            if means.cut.is_none() && !(means.is_late || means.is_on_trial || lacks_disk) {
                watch.give_back();
            }
            watch.allow(fitting, share, news.seconds, now);
        }
        self.watches.retain(|it| it.goes_on(now));
        self.lacks_room = self.watches.iter().any(|it| it.lack == Some(Lack::Room));
        self.note_demand(other, hindsight.is_some());
        self.set_screen(census.key, hindsight.is_some());
    }

    fn surges(&self) -> impl Iterator<Item = &Watch> {
        self.watches.iter().filter(|it| it.is_surge)
    }

    /// The work a second of all surges, and of the largest.
    fn surging(&self, work: fn(&Watch) -> f64) -> (f64, f64) {
        self.surges().map(work).fold((0.0, 0.0), |(all, most), it| (all + it, it.max(most)))
    }

    /// The work a second from which a surge may pay for time, and for disks. A smaller one causes no lack, and its
    /// refusal would end none. Plain traffic has some surges, such as resolvers that are seen from the start.
    fn payers_from(&self) -> (f64, f64) {
        let (all, largest) = self.surging(|it| it.lately);
        let (noise, much) = (self.other * (SAME_WORK - 1.0), MUCH_WORK * (all + self.other));
        let like_largest = largest * BYSTANDER_UNDER[0];
        if all < much { (noise, f64::INFINITY) } else { (noise.min(like_largest), like_largest) }
    }

    fn find_surges(&mut self, census: &Census, now: Time) {
        let mut newest = census.newest(NEWEST_SAMPLES);
        for watch in self.watches.iter_mut().filter(|it| it.is_surge) {
            watch.follow_drift(&newest.samples);
        }
        newest.samples.retain(|it| !self.surges().any(|watch| watch.matches(&it.traits)));
        for suspect in self.usual.surges(newest) {
            self.watch(&suspect, now).into_iter().for_each(|it| it.is_surge = true);
        }
    }

    /// Finds the suspects that are too large for what is left, whether or not they are new.
    fn find_burdens(
        &mut self,
        census: &Census,
        means: &Means,
        room: &Room,
        has_hindsight: bool,
        now: Time,
    ) {
        let journal = census.journal_bytes_per_s();
        let allowed = FREE_JOURNAL_BYTES_PER_S.max(JOURNAL_BYTES_PER_FRAME * census.frames_per_s());
        let is_journal_full = journal > allowed && !means.can_wait && !has_hindsight;
        let too_bulky = if is_journal_full { journal / 2.0 } else { f64::INFINITY };
        let watched = room.watched.min(room.too_large).max(LEAST_BYTES_PER_S);
        let lacks_time = !means.can_wait && (means.is_late || means.cut.is_some());
        let least = if lacks_time { LEAST_BYTES_PER_S } else { watched.min(too_bulky) };
        let is_answered = |traits: &Traits, time| {
            let mut refused = self.watches.iter().filter(|it| it.lack.is_some());
            refused.any(|it| (has_hindsight || time <= it.cut_at) && it.matches(traits))
        };
        let refused = self.watches.iter().map(|it| it.refused_per_s * it.work_per_packet);
        let work = census.work_per_s() + refused.sum::<f64>();
        let suspects = census.suspects(least, is_answered);
        let unanswered = suspects.iter().filter(|it| !converses(it)).map(Suspect::work_per_s);
        let are_many_unanswered = unanswered.sum::<f64>() >= census.work_per_s() * MUCH_WORK;
        for suspect in suspects {
            let (weight, is_wide) = (suspect.bytes_per_s / discount(&suspect), is_wide(&suspect));
            let too_large = (room.too_large / suspect.lasting_share).max(LEAST_BYTES_PER_S);
            let blamed_share = if is_wide { NEARLY_ALL_WORK } else { MUCH_WORK };
            let is_large = suspect.work_per_s() >= work * blamed_share;
            let are_conversations = converses(&suspect) && suspect.flows_per_s >= LEAST_FLOWS_PER_S;
            let is_cut = means.cut.is_some_and(|cut| {
                // Beside a flood that is refused, honest connections are much of what is left.
                let is_large =
                    is_large && !(are_conversations && cut.heaviest > 0.0 && !cut.is_repeated);
                suspect.work_per_s() >= bystander_under(cut, 0.0)
                    && (is_large || are_many_unanswered && !converses(&suspect))
            });
            // Conversations go on without their first packets, so a slow cluster gains nothing by those.
            let is_late = is_large && means.is_late && !are_conversations;
            let is_blamed = lacks_time && (is_cut || is_late) && !self.usual.has(&suspect);
            // Even one flow's names can take the memory or the time, and all other pairs would pay for that.
            if suspect.flows_per_s < LEAST_FLOWS_PER_S
                && weight < too_large
                && !(is_blamed && is_cut && is_large)
            {
                continue;
            }
            // Honest first packets are small, and ever so many of them are not bulky.
            let bulk = suspect.bytes_per_s - 2.0 * FLOW_BYTES * suspect.packets_per_s;
            let lack = (weight >= too_large)
                .then_some(Lack::Room)
                .or((bulk >= too_bulky).then_some(Lack::Bulk));
            if (lack.is_some() || is_blamed || weight >= watched)
                && let Some(watch) = self.watch(&suspect, now)
            {
                watch.is_surge |= is_blamed;
                watch.may_lack_room |= weight >= watched;
                lack.into_iter().for_each(|lack| watch.refuse_for(lack, now));
            }
        }
    }

    /// One that is not refused takes the newest description.
    fn watch(&mut self, suspect: &Suspect, now: Time) -> Option<&mut Watch> {
        let new = Watch::new(suspect, now);
        match self.watches.iter().position(|it| it.matches(&suspect.example)) {
            Some(at) if self.watches[at].is_refused() || self.watches[at].is_surge => {
                Some(&mut self.watches[at])
            }
            Some(at) => Some(&mut self.watches[at]).map(|known| {
                *known = new;
                known
            }),
            // Each may be listed with its replies.
            None if self.watches.len() >= MOST_FLOODS / 2 => None,
            None => {
                self.watches.push(new);
                self.watches.last_mut()
            }
        }
    }

    /// Gives each watch its samples, and the rest to the past. Returns the work a second that is no surge's.
    fn measure(
        &mut self,
        news: &Excerpt,
        is_on_trial: bool,
        now: Time,
        hindsight: Option<Sifted>,
    ) -> f64 {
        let (mut rest, mut frames) = (news.clone(), news.frames_per_s);
        let mut whole = Vec::new();
        for watch in &mut self.watches {
            let own = Vec::from_iter(rest.samples.extract_if(.., |it| watch.matches(&it.traits)));
            watch.measure(&own, news.seconds, hindsight.map(|it| it(&watch.example)), now);
            if watch.is_surge {
                frames -= watch.taken / watch.work_per_packet;
            }
            whole.push((watch.is_surge, watch.is_refused(), own));
        }
        let unrationed = whole.iter().filter(|(is_surge, ..)| !is_surge);
        let samples = rest.samples.iter().chain(unrationed.flat_map(|(.., own)| own));
        let other = frames.max(0.0) + samples.map(|it| it.state_work()).sum::<f64>();
        // What is refused or on trial must not become usual, or it would pass when it comes again.
        let unrefused = whole.into_iter().filter(|(_, is_refused, _)| !is_refused);
        rest.samples.extend(unrefused.flat_map(|(.., own)| own));
        if !is_on_trial {
            self.usual.add(&rest);
        }
        other
    }

    /// For each watch that pays for a lack of time, the work a second that it may take. The largest go first.
    fn shares(&self, means: &Means, other: f64, slight_under: f64) -> Vec<Option<f64>> {
        let mut shares = vec![None; self.watches.len()];
        let (offered, largest) = self.surging(|it| it.offered);
        let cut = match means.cut {
            _ if means.can_wait => return shares,
            cut if means.is_late && offered >= MUCH_WORK * (offered + other) => {
                Cut { capacity: 0.0, fitted: 0.0, ..cut.unwrap_or_default() }
            }
            Some(cut) => cut,
            None => return shares,
        };
        let fitting = (cut.capacity * FITTING_SHARE).max(cut.fitted * SAME_WORK);
        let bystander = bystander_under(cut, largest);
        let mut surges = Vec::from_iter(self.watches.iter().enumerate().filter(|it| it.1.is_surge));
        surges.sort_by(|a, b| b.1.offered.total_cmp(&a.1.offered));
        let mut rest = offered + other.min(self.other);
        surges.retain(|(_, it)| {
            let least = if it.is_refused() { slight_under } else { slight_under.max(bystander) };
            let pays = rest > fitting && it.lately >= least;
            rest -= if pays { it.offered } else { 0.0 };
            pays
        });
        let gain = means.sample_gain - if cut.is_repeated { 1.0 } else { 0.0 };
        let sample = cut.capacity * SAMPLE_SHARE * gain.max(0.0);
        for (at, watch) in &surges {
            tracing::debug!(watch.offered, self.other, fitting, means.is_late, ?watch.example, "a set pays");
            shares[*at] = Some(watch.sample_of(sample / surges.len() as f64));
        }
        shares
    }

    fn note_demand(&mut self, other: f64, has_hindsight: bool) {
        let taken = |it: &Watch| if has_hindsight { it.taken * it.share_left() } else { it.taken };
        let flood_taken = self.surges().map(taken).sum();
        let flood_offered = self.surges().map(|it| it.offered).sum();
        let recorded = other + self.surges().map(|it| it.taken).sum::<f64>();
        self.share_left = if recorded > 0.0 { (other + flood_taken) / recorded } else { 1.0 };
        self.demand = Demand { flood_taken, flood_offered, debt: 0.0 };
    }

    fn set_screen(&mut self, key: u64, has_hindsight: bool) {
        let was = self.screen.floods().sets.clone();
        let orders = self.watches.iter().map(|it| it.order(has_hindsight));
        self.screen.set(key, orders.collect());
        if self.screen.floods().sets != was && !has_hindsight {
            let floods = Vec::from_iter(self.screen.floods().sets.iter().map(|it| it.to_string()));
            tracing::info!(?floods, "the floods that are refused have changed");
        }
    }
}

/// The work a second under which a set is no part of the flood, beside this `largest` one.
fn bystander_under(cut: Cut, largest: f64) -> f64 {
    let beside_flood = cut.heaviest.max(largest) * BYSTANDER_UNDER[0];
    match cut {
        Cut { is_repeated: true, .. } => largest * BYSTANDER_UNDER[0],
        Cut { capacity: 0.0, .. } => beside_flood,
        _ => beside_flood.min(cut.capacity * BYSTANDER_UNDER[1]),
    }
}

/// In bytes of state a second, from which a set is refused, and from which it is watched.
struct Room {
    too_large: f64,
    watched: f64,
}

impl Room {
    fn of(means: &Means) -> Self {
        let bytes = |room: Option<u64>| room.map_or(f64::INFINITY, |bytes| bytes as f64);
        let (memory, disks) = (bytes(means.room_bytes), bytes(means.disk_room_bytes));
        let unapplied_s = (means.unapplied as f64 / SECOND as f64).min(FLOW_LASTS_S);
        let filling = |bytes: f64, within_s: f64| bytes / (within_s + unapplied_s);
        let in_memory =
            filling(memory, REFUSED_WITHIN_S).max(filling(means.spare_bytes as f64, UNSEEN_FOR_S));
        Self {
            too_large: in_memory.min(filling(disks, REFUSED_WITHIN_S)),
            watched: filling(memory.min(disks), WATCHED_WITHIN_S),
        }
    }

    /// How much of a set that was refused for lack of it may come in again.
    fn share_for(&self, bytes_per_s: f64, means: &Means) -> f64 {
        let lasting_room = self.watched * WATCHED_WITHIN_S / FLOW_LASTS_S;
        match means.spare_bytes == 0 || means.disk_room_bytes.is_some() {
            true => 0.0,
            false if bytes_per_s < self.watched => 1.0,
            false => lasting_room * ROOM_FOR_PART / bytes_per_s,
        }
    }
}

/// With so much, only a flood that starts a flow with this share of all frames is refused.
pub fn room_for(share: f64, census: &Census) -> u64 {
    (census.frames_per_s() * share * FLOW_BYTES * REFUSED_WITHIN_S) as u64
}

/// Widens the end that does not name it.
fn widen(mut flood: Flood, is_enough: impl FnMut(&IpNet) -> bool) -> Flood {
    let far = if flood.prefix() == flood.to { &mut flood.from } else { &mut flood.to };
    *far = std::iter::successors(Some(*far), IpNet::supernet).find(is_enough).unwrap_or(*far);
    flood
}

fn is_wide(suspect: &Suspect) -> bool {
    let prefix = suspect.flood.prefix();
    prefix.prefix_len() < NARROW_FROM_BITS[usize::from(prefix.addr().is_ipv6())]
}

fn discount(suspect: &Suspect) -> f64 {
    if is_wide(suspect) { WIDE_DISCOUNT } else { 1.0 }
}
