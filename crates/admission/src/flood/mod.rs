//! Refuses a flood, and nothing else, when the cluster has no room or no time for it.
//!
//! The [`Census`] samples the packets that start state, and the *suspects* are the narrowest descriptions
//! of most of those. A suspect is watched once it is a *surge*, or would soon use up what is left.
//!
//! - **Time** is rationed before any is lost. Control grants floods some work, and a source whose surges
//!   need more refuses groups of their address pairs.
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
use self::usual::Usual;
use self::watch::{Lack, Watch};
use crate::message::grant::{Demand, Grant, TAKEN_OF_GRANT, fair_share};
use crate::message::ledger::MOST_FLOODS;
use crate::shedding::Arrear;
use crate::timers::{FLOW_LASTS_S, REFUSED_WITHIN_S, UNSEEN_FOR_S, WATCHED_WITHIN_S};

/// A surge is described from the newest batches that have so many samples.
const NEWEST_SAMPLES: usize = 64;
/// One with no prefix of this length, in IPv4 or IPv6, holds much that is honest, and must be that much larger.
const NARROW_FROM_BITS: [u8; 2] = [12, 40];
const WIDE_DISCOUNT: f64 = 4.0;
/// The shares of a source's work from which a set pays for a backlog, however it came: while ground is
/// being lost, once alerts are late, and if the set is wide.
const MOST_WORK: f64 = 0.75;
const MUCH_WORK: f64 = 1.0 / 3.0;
const NEARLY_ALL_WORK: f64 = 0.9;
/// No grant is under this share of its source's other work, since to refuse so little would not help.
const LEAST_GRANT: f64 = 0.25;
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
    /// The packet time whose frames are accepted, and have yet to take their room.
    pub unapplied: Time,
    /// Without one, the last still holds.
    pub grant: Option<Grant>,
    pub arrear: Arrear,
    /// A lack of time then costs it nothing.
    pub can_wait: bool,
}

#[derive(Default)]
pub struct Floodgate {
    watches: Vec<Watch>,
    usual: Usual,
    pub screen: Screen,
    grant: Option<Grant>,
    /// The work that surges have taken beyond their grant, before the last review.
    debt: f64,
    /// What they took in a second of that one, and its seconds. It is charged once control has heard of it.
    uncharged: (f64, f64),
    /// What they offer, over about a second. A scan comes in bursts.
    mean_offered: f64,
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

    pub fn refuses(&self) -> bool {
        !self.screen.floods().sets.is_empty()
    }

    /// Whether floods are enough of its source's work to make a backlog.
    pub fn has_large_flood(&self) -> bool {
        let Demand { flood_offered, other, .. } = self.demand;
        flood_offered > 0.0 && flood_offered >= MUCH_WORK * (flood_offered + other)
    }

    #[inline]
    pub fn reason(&self) -> Refusal {
        if self.lacks_room { Refusal::NoMemory } else { Refusal::Overload }
    }

    /// Decides on the coming frames, by the batches that have ended. `now` is the source's packet time.
    pub fn review(&mut self, census: &Census, means: Means, now: Time) {
        self.decide(census, means, now, None);
    }

    /// Decides on the census's last batch, which has yet to be screened. Nothing is carried over but debt.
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
        self.grant = means.grant.or(self.grant);
        for (watch, refused) in self.watches.iter_mut().zip(self.screen.take_refused()) {
            watch.refused_per_s =
                if hindsight.is_some() { 0.0 } else { refused as f64 / elapsed_s };
        }

        if !means.can_wait {
            self.find_surges(census, now);
        }
        let room = Room::of(&means);
        self.find_burdens(census, &means, &room, hindsight.is_some(), now);
        let other = self.measure(&news, now, hindsight);
        let limit = self.limit(&means, other, news.seconds, hindsight.is_some());
        let surges = Vec::from_iter(self.surges().map(|it| it.offered));
        let share = limit.map_or(f64::INFINITY, |it| fair_share(surges, it));
        let has_recovered = limit.is_none() && self.has_fitted() && means.arrear == Arrear::None;
        for watch in &mut self.watches {
            let fitting = match watch.lack {
                Some(Lack::Room) => room.share_for(watch.lasting_bytes_per_s(), &means),
                Some(Lack::Bulk) => 0.0,
                _ => 1.0,
            };
            if has_recovered {
                watch.give_back();
            }
            watch.allow(fitting, means.lacks_disk, share, news.seconds, now);
        }
        self.watches.retain(|it| it.goes_on(now));
        self.lacks_room = self.watches.iter().any(|it| it.lack == Some(Lack::Room));
        self.note_demand(&news, other, hindsight.is_some());
        self.set_screen(census.key, hindsight.is_some());
    }

    fn has_fitted(&self) -> bool {
        self.grant.is_some_and(|it| it.has_fitted)
    }

    /// The share of its source's work from which a set pays for the backlog, whatever the grant.
    fn blamed_share(&self, arrear: Arrear) -> Option<f64> {
        match arrear {
            Arrear::Late => Some(MUCH_WORK),
            Arrear::Growing if !self.has_fitted() => Some(MOST_WORK),
            _ => None,
        }
    }

    fn surges(&self) -> impl Iterator<Item = &Watch> {
        self.watches.iter().filter(|it| it.is_surge)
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
        let blamed_share = self.blamed_share(means.arrear);
        let least = blamed_share.map_or(watched.min(too_bulky), |_| LEAST_BYTES_PER_S);
        let is_answered = |traits: &Traits, time| {
            let mut refused = self.watches.iter().filter(|it| it.lack.is_some());
            refused.any(|it| (has_hindsight || time <= it.cut_at) && it.matches(traits))
        };
        let refused = self.watches.iter().map(|it| it.refused_per_s * it.work_per_packet);
        let work = census.work_per_s() + refused.sum::<f64>();
        for suspect in census.suspects(least, is_answered) {
            let (weight, is_wide) = (suspect.bytes_per_s / discount(&suspect), is_wide(&suspect));
            let too_large = (room.too_large / suspect.lasting_share).max(LEAST_BYTES_PER_S);
            // Even one flow's names can fill the memory, and all other pairs would pay for that.
            if suspect.flows_per_s < LEAST_FLOWS_PER_S && weight < too_large {
                continue;
            }
            // Honest first packets are small, and ever so many of them are not bulky.
            let bulk = suspect.bytes_per_s - 2.0 * FLOW_BYTES * suspect.packets_per_s;
            let lack = (weight >= too_large)
                .then_some(Lack::Room)
                .or((bulk >= too_bulky).then_some(Lack::Bulk));
            let blamed_share = blamed_share.map(|it| if is_wide { NEARLY_ALL_WORK } else { it });
            let is_blamed = blamed_share.is_some_and(|it| suspect.work_per_s() >= work * it);
            if (lack.is_some() || is_blamed || weight >= watched)
                && let Some(watch) = self.watch(&suspect, now)
            {
                watch.is_surge |= is_blamed;
                watch.is_near_refusal |= weight >= watched;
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
    fn measure(&mut self, news: &Excerpt, now: Time, hindsight: Option<Sifted>) -> f64 {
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
        // What is refused must not become usual, or it would pass when it comes again.
        let unrefused = whole.into_iter().filter(|(_, is_refused, _)| !is_refused);
        rest.samples.extend(unrefused.flat_map(|(.., own)| own));
        self.usual.add(&rest);
        other
    }

    /// The work a second that the surges may take, if they are over their grant.
    fn limit(&mut self, means: &Means, other: f64, seconds: f64, is_ahead: bool) -> Option<f64> {
        let [offered, taken] = [|it: &Watch| it.offered, |it: &Watch| it.taken]
            .map(|work| self.surges().map(work).sum::<f64>());
        let blamed_share = self.blamed_share(means.arrear);
        let is_blamed = blamed_share.is_some_and(|it| offered >= it * (offered + other));
        let grant = if is_blamed { Grant::default() } else { self.grant? };
        let is_scan = self.surges().all(Watch::is_from_one_host);
        let goes_on = !is_ahead && self.surges().any(Watch::is_refused);
        // One that has been too much must fit with room to spare, or its refusal would come and go.
        let is_new = !goes_on || grant.has_fitted;
        let grant = if is_scan && is_new { grant.at_least(grant.for_one_host) } else { grant };
        let Grant { per_s, burst, .. } = grant.at_least(LEAST_GRANT * other.max(self.demand.other));
        let owed =
            |debt: f64, (taken, seconds): (f64, f64)| (debt + (taken - per_s) * seconds).max(0.0);
        self.debt = owed(self.debt, self.uncharged).min(burst);
        let debt = owed(self.debt, (taken, seconds));
        self.mean_offered += (offered - self.mean_offered) * seconds / (seconds + 1.0);
        let is_quiet = self.grant.is_some_and(|it| self.mean_offered <= it.quiet);
        let most = if is_new { per_s } else { per_s * TAKEN_OF_GRANT };
        let is_over = !(means.can_wait || is_quiet) && offered > most && (goes_on || debt > burst);
        self.uncharged = (if is_over { per_s * TAKEN_OF_GRANT } else { taken }, seconds);
        // Conversations must be known before their set is refused.
        for watch in self.watches.iter_mut().filter(|it| it.is_surge && !it.is_of_handshakes()) {
            watch.is_near_refusal |= !is_ahead && offered > per_s * TAKEN_OF_GRANT;
        }
        if offered > 0.0 {
            tracing::debug!(
                offered, taken, other, per_s, debt, is_blamed, is_ahead, is_over, "surges"
            );
        }
        // A flood's price is unknown at first.
        let part = if goes_on || is_scan { TAKEN_OF_GRANT } else { TAKEN_OF_GRANT / 2.0 };
        is_over.then_some(per_s * part)
    }

    fn note_demand(&mut self, news: &Excerpt, other: f64, has_hindsight: bool) {
        let taken = |it: &Watch| if has_hindsight { it.taken * it.share_left() } else { it.taken };
        let newest = Demand {
            other,
            flood_taken: self.surges().map(taken).sum(),
            flood_offered: self.surges().map(|it| it.offered).sum(),
            is_rationed: self.surges().any(Watch::is_refused),
        };
        self.demand.follow(newest, news.seconds);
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
