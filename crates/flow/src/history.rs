//! What an address pair has lately done, beyond the life of its flows: which services the client
//! has reached or missed, and which credentials it has sent.
//!
//! Every event passes through here on its way to the rules. Doing this once spares each rule a
//! table of its own, and the store an update for each connection.

use seine_model::{
    Digest, Endpoints, Event, EventData, GOLDEN_RATIO, Packet, SECOND, Time, folded_multiply, proto,
};

use seine_protocols::Service;

use crate::Config;
use crate::flow::{Flow, serial};
use crate::key::{Key, Narrow, Seed, Wide};
use crate::table::{Reaper, Slot, Table};

/// In the place of a protocol, in the key of some credentials. No event has it.
const CREDENTIALS: u8 = u8::MAX;
/// In the place of a password, in the key of an account that has let its client in. Digests are odd.
const LET_IN: Digest = Digest(2);
/// For this long after a login, further ones to the same account are routine.
const ROUTINE: Time = 300 * SECOND;

/// A service that was reached is remembered for ten times `contact` after its last use, so that its
/// outage is known after a pause. That use may be almost `contact` later than its last report.
const KNOWN_FOR: Time = 11;

/// What a client last found at a service. Every entry of credentials has the first.
const REACHED: u16 = 1;
/// Reached, and then tried in vain: the service has an outage.
const LOST: u16 = 2;
const MISSED: u16 = 4;
/// Missed, though only by stray segments.
const STRAY: u16 = 8;
/// Not tried yet, and the server has asked for a connection there: a miss is no fault of the client.
const ANNOUNCED: u16 = 16;
/// Not missed yet, and the server has said that it is closed.
const CLOSED: u16 = 32;

/// Each entry is kept as a flow would be, with the time of its last report as its serial.
#[derive(Default)]
pub struct History {
    pub seed: Seed,
    pub narrow: Table<Narrow>,
    pub wide: Table<Wide>,
}

impl History {
    pub fn new(seed: Seed) -> Self {
        Self { seed, narrow: Table::default(), wide: Table::default() }
    }

    /// Starts loading what a contact between these ends will look up.
    #[inline(always)]
    pub fn prefetch(&self, ends: &Endpoints) {
        let key = service(ends);
        match Narrow::fits(&key) {
            true => self.narrow.prefetch(Narrow::of(&key).0.hash(&self.seed)),
            false => self.wide.prefetch(Wide::of(&key).0.hash(&self.seed)),
        }
    }

    /// Passes an event on, marked or not at all where the past bears on it.
    #[inline(always)]
    pub fn pass(&mut self, config: &Config, event: &Event, emit: &mut impl FnMut(&Event)) {
        let mut event = *event;
        if self.admits(config, &mut event) && config.handled.has(event.kind()) {
            emit(&event);
        }
    }

    #[inline(never)]
    fn admits(&mut self, config: &Config, event: &mut Event) -> bool {
        let (ends, limits) = (&event.endpoints, &config.limits);
        let now = event.moment.time - event.moment.time % (SECOND / 1000);
        if let EventData::LoginSucceeded { user, routine, .. } = &mut event.data {
            let account = credentials(ends, user, Digest::UNKNOWN);
            *routine = self.find_or_add(&account, now, Some(REACHED), ROUTINE).is_some();
        }
        match &mut event.data {
            EventData::ContactMade { late, stray, .. } => {
                let (service, life) = (service(ends), limits.contact.saturating_mul(KNOWN_FOR));
                let Some(known) = self.find_or_add(&service, now, Some(REACHED), life) else {
                    return true;
                };
                (*late, *stray) = (known.has(MISSED | STRAY), known.state == STRAY);
                let is_due = renew(known, now, limits.contact);
                known.state = REACHED;
                is_due
            }
            EventData::ContactMissed { stray, refused, repeated, .. } => {
                // A stray segment to the higher port is a server's, and that port is no service.
                let is_service = !*stray || ends.server_port <= ends.client_port;
                let missed = is_service.then_some(if *stray { STRAY } else { MISSED });
                let Some(known) = self.find_or_add(&service(ends), now, missed, limits.contact)
                else {
                    return true;
                };
                match known.state {
                    CLOSED => (known.state, *refused) = (MISSED, true),
                    // Rules may pass over a stray miss, so it does not stand for a real try.
                    STRAY if !*stray => known.state = MISSED,
                    STRAY | MISSED => *repeated = true,
                    REACHED | LOST if !*stray => {
                        renew(known, now, limits.contact);
                        event.data = EventData::ContactLost {};
                        return std::mem::replace(&mut known.state, LOST) == REACHED;
                    }
                    _ => return false,
                }
                known.deadline = now.saturating_add(limits.contact);
                true
            }
            &mut EventData::PortAnnounced { from_client, port } => {
                let mut ends = Endpoints { server_port: port, ..*ends };
                if from_client {
                    std::mem::swap(&mut ends.client, &mut ends.server);
                }
                self.find_or_add(&service(&ends), now, Some(ANNOUNCED), limits.contact);
                true
            }
            &mut EventData::PortClosed { port } => {
                let ends = Endpoints { server_port: port, proto: proto::UDP, ..*ends };
                let life = limits.attempt.saturating_add(limits.linger);
                self.find_or_add(&service(&ends), now, Some(CLOSED), life);
                true
            }
            // SIP forbids a wrong password, and a call that the right one does not allow.
            EventData::LoginSucceeded { service, user, .. } if *service == Service::Sip.into() => {
                let (account, life) = (credentials(ends, user, LET_IN), 2 * limits.credentials);
                if let Some(known) = self.find_or_add(&account, now, Some(REACHED), life) {
                    known.deadline = now.saturating_add(life);
                }
                true
            }
            EventData::LoginFailed { user, repeated: is_in_doubt @ true, .. } => {
                *is_in_doubt = false;
                self.find_or_add(&credentials(ends, user, LET_IN), now, None, 0).is_none()
            }
            EventData::LoginFailed { user, password, repeated, .. }
            | EventData::LoginSucceeded { user, password, repeated, .. }
                if *password != Digest::UNKNOWN =>
            {
                let credentials = credentials(ends, user, *password);
                let known = self.find_or_add(&credentials, now, Some(REACHED), limits.credentials);
                *repeated = known.is_some();
                if let Some(known) = known {
                    known.deadline = now.saturating_add(limits.credentials);
                }
                true
            }
            _ => true,
        }
    }

    /// Gives the key's entry. If it has none, it gets one for `life`, if a state is given for that.
    #[inline(always)]
    fn find_or_add(
        &mut self,
        key: &Packet,
        now: Time,
        state: Option<u16>,
        life: Time,
    ) -> Option<&mut Flow> {
        let (deadline, serial) = (now.saturating_add(life), serial(now, None));
        let new = state.map(|state| Flow { state, deadline, serial, reading: 0 });
        match Narrow::fits(key) {
            true => find_or_add(&mut self.narrow, Narrow::of(key).0, &self.seed, now, new),
            false => find_or_add(&mut self.wide, Wide::of(key).0, &self.seed, now, new),
        }
    }

    pub fn sweep(&mut self, now: Time, elapsed: Time) {
        let reaper = &mut Reaper { seed: &self.seed, now, release: |_: &Flow| {} };
        self.narrow.sweep(elapsed, reaper);
        self.wide.sweep(elapsed, reaper);
    }

    pub fn memory_bytes(&self) -> usize {
        self.narrow.memory_bytes() + self.wide.memory_bytes()
    }
}

/// Notes a use of a service that is known to be there, unless one was noted within `contact`.
fn renew(known: &mut Flow, now: Time, contact: Time) -> bool {
    let clock = serial(now, None);
    let since_report = Time::from(clock.wrapping_sub(known.serial)) * (SECOND / 1000);
    let is_due = !known.has(REACHED | LOST) || since_report >= contact;
    if is_due {
        known.deadline = now.saturating_add(contact.saturating_mul(KNOWN_FOR));
        known.serial = clock;
    }
    is_due
}

#[inline(always)]
fn find_or_add<'a, K: Key>(
    table: &'a mut Table<K>,
    key: K,
    seed: &Seed,
    now: Time,
    new: Option<Flow>,
) -> Option<&'a mut Flow> {
    let spot = table.find(&key, key.hash(seed));
    if table.flow(spot).is_some_and(|entry| entry.deadline > now) {
        return table.flow(spot);
    }
    table.insert(Slot { key, flow: new? }, spot, &mut Reaper { seed, now, release: |_: &Flow| {} });
    None
}

/// The key of a client and a service. Its two ports always differ, which keeps the direction.
#[inline(always)]
fn service(ends: &Endpoints) -> Packet<'static> {
    let &Endpoints { client: src, server: dst, server_port: dst_port, proto, zone, .. } = ends;
    let src_port = u16::from(dst_port == 0);
    Packet { src, dst, src_port, dst_port, proto, zone, ..Packet::default() }
}

/// The key of what a client has sent to a server, on any port: 64 bits of a hash, in the places of
/// the ports and the zone. The digest is keyed, so nobody can aim for a collision.
fn credentials(ends: &Endpoints, user: &[u8], password: Digest) -> Packet<'static> {
    let &Endpoints { client: src, server: dst, zone, .. } = ends;
    let words = user.iter().map(|&byte| byte.into()).chain([zone.into(), (src < dst).into()]);
    let hash = words.fold(password.0, |hash, word: u64| folded_multiply(hash ^ word, GOLDEN_RATIO));
    let (src_port, dst_port, zone) = (hash as u16, (hash >> 16) as u16, (hash >> 32) as u32);
    Packet { src, dst, src_port, dst_port, proto: CREDENTIALS, zone, ..Packet::default() }
}
