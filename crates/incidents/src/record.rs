//! What is kept of one actor. Its size has a bound, however many alerts name it.

use seine_model::{Addr, Alert, SECOND, Time, Way};
use serde::{Deserialize, Serialize};

use crate::actor::digest;
use crate::tally::Tally;
use crate::{Actor, Attempts, Note, Side};

/// An actor that has been quiet for this long has stopped.
pub const QUIET: Time = 15 * 60 * SECOND;
const REMEMBERED_PAUSES: usize = 256;
/// The severity of a break-in for its victim, and of one that anybody could have made up.
const WORST: u8 = 1;
const DOUBTFUL: u8 = 2;
/// The client of such an alert is ours.
pub const FROM_US: [Way; 2] = [Way::Outbound, Way::Internal];

#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub actor: Actor,
    pub zone: u32,
    pub parts: Vec<Part>,
    pub was_handled: bool,
    /// The packet time of the backup that it came with, until it is seen again.
    pub restored_at: Time,
    /// Few have one, so [`Records`](crate::records::Records) stores it apart.
    #[serde(skip)]
    pub note: Option<Box<Note>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Mark {
    Open,
    Handled,
    /// It was handled, and has got worse.
    Returned,
}

/// What one rule says of the actor. A silence covers a part whole, or not at all.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub rule: String,
    /// It is stored apart, as a record's note is.
    #[serde(skip)]
    pub side: Side,
    /// Rules of one category and IP protocol count the same attempts.
    pub family: u16,
    pub severity: u8,
    pub alerts: u64,
    /// The alerts in each of [`Way::ALL`].
    pub ways: [u32; 4],
    pub first_seen: Time,
    pub last_seen: Time,
    /// The lowest and the highest of its alerts' servers.
    pub servers: [Addr; 2],
    pub proof: Option<Proof>,
    pub tally: Tally,
    pub attempts_when_handled: u64,
    /// Since then it has come, grown more severe, or surely come back after a quiet time.
    pub is_worse: bool,
    /// Its last quiet times since then.
    pub pauses: Vec<[Time; 2]>,
    pub comebacks: Vec<Comeback>,
}

/// An alert that seemed to follow a quiet time. Tallies of that time may yet come.
#[derive(Clone, Serialize, Deserialize)]
pub struct Comeback {
    time: Time,
    /// The rules that were silenced then.
    unheard: Vec<String>,
}

/// The last saved alert that proved its client's address, and blamed it for what it did itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proof {
    pub time: Time,
    pub saved_at: Time,
    /// The packet time of the backup that it came with.
    pub restored_at: Time,
}

pub fn is_proof(alert: &Alert) -> bool {
    alert.shows("spoofable") == Some("false")
}

fn severity(alert: &Alert, side: Side) -> u8 {
    match side {
        Side::Attacker => alert.severity,
        Side::Victim if alert.shows("spoofable") == Some("true") => DOUBTFUL,
        Side::Victim => WORST,
    }
}

/// The time of the first attempt that its evidence tells of.
pub fn first_seen(alert: &Alert) -> Option<Time> {
    let began = alert.shows("first_seen")?.parse::<jiff::Timestamp>().ok()?;
    Time::try_from(began.as_nanosecond()).ok().filter(|&time| time > 0)
}

impl Record {
    pub fn new(actor: Actor, zone: u32) -> Self {
        Self { actor, zone, parts: Vec::new(), was_handled: false, restored_at: 0, note: None }
    }

    pub fn add_alert(
        &mut self,
        (alert, side): (&Alert, Side),
        saved_at: Time,
        is_silenced: impl Fn(&Actor, &Part) -> bool,
    ) {
        let known = self.parts.iter().position(|part| part.is_of(&alert.rule, side));
        let is_heard =
            |part: &&Part| part.is_of(&alert.rule, side) || !is_silenced(&self.actor, part);
        let (heard, unheard): (Vec<_>, Vec<_>) =
            self.parts.iter().filter(|_| self.was_handled).partition(is_heard);
        let unheard = Vec::from_iter(unheard.into_iter().map(|part| part.rule.clone()));
        // After a restore of format 7 or earlier, it may be of an older capture.
        let is_earlier = |part: &&Part| part.first_seen.saturating_sub(alert.time) > QUIET;
        let is_worse = self.was_handled
            && ((side, severity(alert, side)) == (Side::Victim, WORST)
                || known.is_none_or(|at| severity(alert, side) < self.parts[at].severity)
                || heard.iter().all(is_earlier));
        let at = known.unwrap_or_else(|| {
            let part = Part::new(alert, side);
            let at = self.parts.partition_point(|other| other.family <= part.family);
            self.parts.reserve_exact(1);
            self.parts.insert(at, part);
            at
        });
        if self.was_handled {
            self.parts[at].note_pause(alert.time);
        }
        self.parts[at].add(alert, saved_at);
        self.parts[at].is_worse |= is_worse;
        self.restored_at = 0;
        let comeback = Comeback { time: alert.time, unheard };
        if self.was_handled && self.follows_quiet(&comeback) {
            self.parts[at].comebacks.retain(|earlier| earlier.unheard != comeback.unheard);
            self.parts[at].comebacks.push(comeback);
        }
        self.settle_if_full();
    }

    fn follows_quiet(&self, Comeback { time, unheard }: &Comeback) -> bool {
        let heard = self.parts.iter().filter(|part| !unheard.contains(&part.rule));
        let mut ends = heard.clone().flat_map(|part| &part.pauses).map(|[_, until]| *until);
        ends.any(|end| end <= *time && heard.clone().all(|part| part.was_quiet_until(end)))
    }

    fn is_worse(&self, part: &Part) -> bool {
        part.is_worse || part.comebacks.iter().any(|it| self.follows_quiet(it))
    }

    /// What the oldest pauses show must outlast them.
    fn settle_if_full(&mut self) {
        if self.parts.iter().any(|it| it.pauses.len().max(it.comebacks.len()) > REMEMBERED_PAUSES) {
            let verdicts = Vec::from_iter(self.parts.iter().map(|part| self.is_worse(part)));
            for (part, is_worse) in self.parts.iter_mut().zip(verdicts) {
                (part.is_worse, part.comebacks) = (is_worse, Vec::new());
                part.pauses.drain(..part.pauses.len().saturating_sub(REMEMBERED_PAUSES / 2));
            }
        }
    }

    pub fn add_attempts(&mut self, tally: &Attempts) {
        let own = self.parts.iter_mut().find(|part| part.is_of(&tally.rule, Side::Attacker));
        let Some(part) = own else { return };
        part.tally.add(tally);
        if self.was_handled {
            part.note_pause(tally.latest);
        }
        part.last_seen = part.last_seen.max(tally.latest);
        self.settle_if_full();
    }

    pub fn set_handled(&mut self, is_handled: bool, note: Option<Box<Note>>) {
        (self.was_handled, self.note) = (is_handled, note);
        for part in &mut self.parts {
            (part.attempts_when_handled, part.is_worse) = (part.attempts(), false);
            (part.pauses, part.comebacks) = Default::default();
        }
    }

    /// It goes by the parts that no silence covers, as all else that an incident shows.
    pub fn mark(&self, heard: &[&Part]) -> Mark {
        if !self.was_handled {
            return Mark::Open;
        }
        let then = weigh(heard.iter().copied(), |part| part.attempts_when_handled);
        let has_grown = attempts(heard.iter().copied()) > then.saturating_add(then / 2);
        if has_grown || heard.iter().any(|it| self.is_worse(it)) {
            Mark::Returned
        } else {
            Mark::Handled
        }
    }

    /// Nothing of it is younger than it was at this packet time.
    pub fn age_to(&mut self, time: Time) {
        self.restored_at = self.restored_at.max(time);
        for proof in self.parts.iter_mut().flat_map(|part| &mut part.proof) {
            proof.restored_at = proof.restored_at.max(time);
        }
    }
}

pub fn attempts<'a>(parts: impl IntoIterator<Item = &'a Part>) -> u64 {
    weigh(parts, Part::attempts)
}

/// The most that a rule has counted, summed over families. Those of one family must come together.
fn weigh<'a>(parts: impl IntoIterator<Item = &'a Part>, count: fn(&Part) -> u64) -> u64 {
    let (mut others, mut most, mut family) = (0_u64, 0, None);
    for part in parts {
        if family.replace(part.family) != family {
            others = others.saturating_add(std::mem::take(&mut most));
        }
        most = count(part).max(most);
    }
    others.saturating_add(most)
}

/// That of most of its own alerts, or else of the break-ins.
pub fn way(parts: &[&Part]) -> Option<Way> {
    [Side::Attacker, Side::Victim].into_iter().find_map(|side| {
        let parts = parts.iter().filter(|part| part.side == side);
        let alerts =
            |way: &Way| parts.clone().map(|it| u64::from(it.ways[*way as usize])).sum::<u64>();
        Way::ALL.into_iter().max_by_key(alerts).filter(|way| alerts(way) > 0)
    })
}

/// Whether any alert tells of a break-in at it, even one that may be made up.
pub fn is_victim<'a>(parts: impl IntoIterator<Item = &'a Part>) -> bool {
    parts.into_iter().any(|part| part.side == Side::Victim)
}

pub fn is_broken_into<'a>(parts: impl IntoIterator<Item = &'a Part>) -> bool {
    is_victim(parts.into_iter().filter(|part| part.severity == WORST))
}

/// Whether any alert has found it in the operator's networks.
pub fn is_ours(actor: &Actor, parts: &[&Part]) -> bool {
    let is_from_us = |part: &&Part| FROM_US.iter().any(|way| part.ways[*way as usize] > 0);
    matches!(actor, Actor::Hosts(_))
        && (is_victim(parts.iter().copied()) || parts.iter().any(is_from_us))
}

impl Part {
    fn new(alert: &Alert, side: Side) -> Self {
        let family = digest(&(&alert.category, alert.endpoints.proto)) as u16;
        let (family, first_seen) = match side {
            Side::Attacker => (family, first_seen(alert).unwrap_or(alert.time)),
            Side::Victim => (!family, alert.time),
        };
        Self {
            rule: alert.rule.clone(),
            side,
            family,
            severity: severity(alert, side),
            alerts: 0,
            ways: [0; 4],
            first_seen,
            last_seen: alert.time,
            servers: [alert.endpoints.server; 2],
            proof: None,
            tally: Tally::default(),
            attempts_when_handled: 0,
            is_worse: false,
            pauses: Vec::new(),
            comebacks: Vec::new(),
        }
    }

    fn is_of(&self, rule: &str, side: Side) -> bool {
        self.rule == rule && self.side == side
    }

    pub fn attempts(&self) -> u64 {
        self.tally.sum().max(self.alerts)
    }

    /// An attempt at this time ends a pause, or cuts one.
    fn note_pause(&mut self, time: Time) {
        self.pauses.push([self.last_seen, time]);
        if let Some(at) = self.pauses.iter().position(|it| it[0] < time && time < it[1]) {
            let until = std::mem::replace(&mut self.pauses[at][1], time);
            self.pauses.insert(at + 1, [time, until]);
        }
        self.pauses.retain(|[from, until]| until.saturating_sub(*from) > QUIET);
    }

    fn was_quiet_until(&self, time: Time) -> bool {
        let mut pauses = self.pauses.iter().copied().chain([[self.last_seen, Time::MAX]]);
        pauses.any(|[from, until]| time.saturating_sub(from) > QUIET && time <= until)
            || time <= self.first_seen
    }

    fn add(&mut self, alert: &Alert, saved_at: Time) {
        let ([lowest, highest], server) = (self.servers, alert.endpoints.server);
        self.alerts += 1;
        self.tally.reread.iter_mut().for_each(|it| it.note_new_alert(alert.time));
        self.severity = self.severity.min(severity(alert, self.side));
        self.first_seen = self.first_seen.min(alert.time);
        self.last_seen = self.last_seen.max(alert.time);
        self.servers = [lowest.min(server), highest.max(server)];
        if let Some(way) = alert.way() {
            self.ways[way as usize] = self.ways[way as usize].saturating_add(1);
        }
        // An older capture, after a restore of format 7 or earlier, must not shorten a proof.
        if is_proof(alert) && alert.shows("blockable") != Some("false") {
            let time = self.proof.as_ref().map_or(0, |it| it.time).max(alert.time);
            self.proof = Some(Proof { time, saved_at, restored_at: 0 });
        }
    }
}
