//! What an address pair has lately done, beyond the life of its flows: which services the client
//! has reached or missed, whether the two have talked, and which credentials it has sent.
//!
//! Every event passes through here on its way to the rules. Doing this once spares each rule a
//! table of its own, and the store an update for each connection.

use seine_model::{
    Digest, Endpoints, Event, EventData, EventKind, GOLDEN_RATIO, Limits, Packet, SECOND, Time,
    folded_multiply, proto,
};
use seine_protocols::Service;

use crate::flow::{Flow, serial};
use crate::key::{Ends, Seed, Side};
use crate::memories::{Known, MS, Memories, Name};
use crate::{Config, acquaintance};

/// In the place of a protocol, in the key of some credentials. No event has it.
const CREDENTIALS: u8 = u8::MAX;
/// In the place of a password, in the key of an account that has let its client in. Digests are odd.
const LET_IN: Digest = Digest(2);
/// The same of one that seems to have.
const UNPAIRED: Digest = Digest(4);
/// For this long after a login, further ones to the same account are routine.
const ROUTINE: Time = 300 * SECOND;

/// A service that was reached is remembered for ten times `contact` after its last use, so that its
/// outage is known after a pause. That use may be almost `contact` later than its last report.
const KNOWN_FOR: Time = 11;

/// What a client last found at a service. Every entry of credentials has the first.
const REACHED: u8 = 1;
/// Reached, and then tried in vain: the service has an outage.
const LOST: u8 = 2;
const MISSED: u8 = 3;
/// Missed, though only by stray segments.
const STRAY: u8 = 4;
/// Not missed yet, and a miss is no fault of the client: the server has asked for a connection there,
/// or the client has sent what gets no answer.
const ANNOUNCED: u8 = 5;
/// Not missed yet, and the server has said that it is closed.
const CLOSED: u8 = 6;
/// Not missed yet, and the client has sent the answer to a request that other addresses may show.
const ANSWERED: u8 = 7;

pub fn is_miss(state: u8) -> bool {
    matches!(state, MISSED | STRAY)
}

pub struct History {
    pub memories: Memories,
}

impl History {
    pub fn new(seed: Seed) -> Self {
        Self { memories: Memories::new(seed) }
    }

    /// Starts loading what a contact between these ends will look up, and gives the hashes to go on with:
    /// of its service, and of its hosts' acquaintance.
    #[inline(always)]
    pub fn prefetch_groups(&self, ends: &Endpoints) -> [u64; 2] {
        let memories = &self.memories;
        let (service, hosts) = (memories.service(ends), acquaintance::name(memories, ends));
        memories.prefetch_packed(service);
        let hashes = [memories.hash(service), memories.hash(hosts)];
        memories.table.prefetch_group(hashes[0]);
        memories.table.prefetch_group(hashes[1]);
        hashes
    }

    #[inline(always)]
    pub fn prefetch_entries(&self, [service, hosts]: [u64; 2], is_answered: bool) {
        self.memories.table.prefetch_record(service, true);
        self.memories.table.prefetch_record(hosts, is_answered);
    }

    /// Passes an event on, marked or not at all where the past bears on it.
    #[inline(always)]
    pub fn pass(&mut self, config: &Config, event: &mut Event, emit: &mut dyn FnMut(&Event)) {
        let is_of_datagram = matches!(
            event.kind(),
            EventKind::DnsQuery
                | EventKind::DnsAnswered
                | EventKind::DnsResolved
                | EventKind::DnsReferred
                | EventKind::Nxdomain
                | EventKind::AnswerDue
                | EventKind::ServiceDatagram
        );
        // The past has no bearing on those, and they are many.
        let is_plain = is_of_datagram & config.subscribers.is_none();
        if (is_plain || self.admits(config, event)) && config.handled.has(event.kind()) {
            emit(event);
        }
    }

    #[inline(never)]
    fn admits(&mut self, config: &Config, event: &mut Event) -> bool {
        let (ends, now, limits) =
            (&config.remembered(&event.endpoints), event.moment.time, &config.limits);
        let memories = &mut self.memories;
        // ICMP tells a whole NAT address that a port is closed, whichever subscriber has tried it.
        if ends.client != event.endpoints.client && ends.proto == proto::UDP {
            let known = memories.find_or_add(memories.service(&event.endpoints), now, None, 0);
            if known.is_some_and(|known| known.state() == CLOSED) {
                note_closed(memories, ends, ends.server_port, now, limits);
            }
        }
        if let EventData::LoginSucceeded { user, routine, .. } = &mut event.data {
            let account = credentials(memories, ends, user, Digest::UNKNOWN);
            *routine = memories.find_or_add(account, now, Some(REACHED), ROUTINE).is_some();
        }
        match &mut event.data {
            EventData::ContactMade { answered, late, stray, bare, .. } => {
                let (service, life) = (memories.service(ends), limits.contact * KNOWN_FOR);
                let known = memories.find_or_add(service, now, Some(REACHED), life);
                let is_new = known.is_none_or(|mut known| {
                    let state = known.state();
                    (*late, *stray) = (matches!(state, MISSED | STRAY), state == STRAY);
                    renew(&mut known, REACHED, limits.contact)
                });
                if is_new && *answered && !*bare {
                    acquaintance::note(memories, ends, now, limits);
                }
                is_new
            }
            EventData::ContactMissed { stray, refused, repeated, explained, .. } => {
                // A stray segment to the higher port is a server's, and that port is no service.
                let is_service = !*stray || ends.server_port <= ends.client_port;
                let (service, missed) =
                    (memories.service(ends), if *stray { STRAY } else { MISSED });
                let known = memories.find_or_add(
                    service,
                    now,
                    is_service.then_some(missed),
                    limits.contact,
                );
                if let Some(mut known) = known {
                    let state = known.state();
                    match state {
                        CLOSED => *refused = true,
                        ANSWERED => *explained = true,
                        // Rules may pass over a stray miss, so it does not stand for a real try.
                        STRAY if !*stray => {}
                        STRAY | MISSED => *repeated = true,
                        REACHED | LOST if !*stray => {
                            renew(&mut known, LOST, limits.contact);
                            event.data = EventData::ContactLost {};
                            return state == REACHED;
                        }
                        _ => return false,
                    }
                    known.set(if state == STRAY { missed } else { MISSED }, limits.contact);
                }
                *explained = *explained
                    || !*stray && !*repeated && acquaintance::excuses(memories, ends, now);
                true
            }
            EventData::TryRepeated { explained, .. } | EventData::StrayAnswer { explained, .. } => {
                *explained = acquaintance::exists(memories, ends, now);
                true
            }
            &mut EventData::PortAnnounced { from_client, port } => {
                let ends = if from_client { &event.endpoints } else { ends };
                let ends = Ends(ends).endpoints(Side::high_if(from_client));
                let service = memories.service(&Endpoints { server_port: port, ..ends });
                memories.find_or_add(service, now, Some(ANNOUNCED), limits.contact);
                true
            }
            data @ (EventData::NoticeSent {} | EventData::GroupAnswered { .. }) => {
                let state = if *data == (EventData::NoticeSent {}) { ANNOUNCED } else { ANSWERED };
                memories.find_or_add(
                    memories.service(ends),
                    now,
                    Some(state),
                    until_missed(limits),
                );
                true
            }
            &mut EventData::PortClosed { port } => {
                note_closed(memories, ends, port, now, limits);
                true
            }
            // It may be false, so it leaves nothing that would mark a real login.
            EventData::LoginUnpaired { user, password, repeated, routine, .. } => {
                let account = credentials(memories, ends, user, UNPAIRED);
                *routine = memories.find_or_add(account, now, Some(REACHED), ROUTINE).is_some();
                let sent = credentials(memories, ends, user, *password);
                *repeated = *password != Digest::UNKNOWN
                    && memories.find_or_add(sent, now, None, 0).is_some();
                true
            }
            // SIP forbids a wrong password, and a call that the right one does not allow.
            EventData::LoginSucceeded { service, user, .. } if *service == Service::Sip.into() => {
                let account = credentials(memories, ends, user, LET_IN);
                remember(memories, account, now, 2 * limits.credentials);
                true
            }
            EventData::LoginFailed { user, repeated: is_in_doubt @ true, .. } => {
                *is_in_doubt = false;
                memories
                    .find_or_add(credentials(memories, ends, user, LET_IN), now, None, 0)
                    .is_none()
            }
            EventData::LoginFailed { user, password, repeated, .. }
            | EventData::LoginSucceeded { user, password, repeated, .. }
                if *password != Digest::UNKNOWN =>
            {
                let credentials = credentials(memories, ends, user, *password);
                *repeated = remember(memories, credentials, now, limits.credentials);
                true
            }
            _ => true,
        }
    }

    /// Notes that a flow with a service goes on. Only one that `is_answered` shows a service that is
    /// not known yet. This is no report, so it holds back no contact.
    pub fn keep_in_use(&mut self, ends: &Endpoints, now: Time, is_answered: bool, limits: &Limits) {
        let (service, life) = (self.memories.service(ends), limits.contact * (KNOWN_FOR - 1));
        let known = self.memories.find_or_add(service, now, is_answered.then_some(REACHED), life);
        if let Some(mut known) = known
            && let state @ (REACHED | LOST) = known.state()
            && known.left() < life
        {
            known.set(state, life);
        }
    }

    /// As [`seine_protocols::Notes`], for the addresses of `ends`.
    pub fn note(
        &mut self,
        ends: &Endpoints,
        now: Time,
        name: u64,
        new: Option<(u8, Time)>,
    ) -> Option<u8> {
        let name = credentials(&self.memories, ends, &[], Digest(name));
        let (state, life) = (new.map(|new| new.0), new.map_or(0, |new| new.1));
        let mut known = self.memories.find_or_add(name, now, state, life)?;
        let old = known.state();
        state.into_iter().for_each(|state| known.set(state, life));
        Some(old)
    }

    /// Takes an entry as versions 2 and 3 saved it: as a flow, whose serial is the time of its last
    /// report. A client's port was 0, or 1 where the service's was.
    pub fn convert(&mut self, ends: &Endpoints, entry: &Flow, now: Time, limits: &Limits) {
        let has_ports = matches!(ends.proto, proto::TCP | proto::UDP);
        let service = Ends(ends).endpoints(Side::high_if((ends.client_port == 0) != has_ports));
        let since_report = Time::from(serial(now, None).wrapping_sub(entry.serial)) * MS;
        let (state, left) = (entry.state.trailing_zeros() as u8 + 1, entry.deadline - now);
        let (name, life) = match (ends.proto, state) {
            (CREDENTIALS, _) => (self.memories.hashed(ends), left),
            (_, REACHED | LOST) => {
                let life = (limits.contact * KNOWN_FOR).saturating_sub(since_report);
                (self.memories.service(&service), life.max(left))
            }
            _ => (self.memories.service(&service), left),
        };
        self.memories.find_or_add(name, now, Some(state.min(CLOSED)), life);
    }
}

fn note_closed(memories: &mut Memories, ends: &Endpoints, port: u16, now: Time, limits: &Limits) {
    let [by_tcp, by_udp] = [proto::TCP, proto::UDP]
        .map(|proto| memories.service(&Endpoints { server_port: port, proto, ..*ends }));
    // Whoever uses a port by TCP may try it by UDP, as browsers do for QUIC.
    let known = memories.find_or_add(by_tcp, now, None, 0);
    if known.is_none_or(|known| known.state() != REACHED) {
        let known = memories.find_or_add(by_udp, now, Some(CLOSED), until_missed(limits));
        // A refusal is all that a scanner can learn by a notice.
        if let Some(mut known) = known.filter(|known| known.state() == ANNOUNCED) {
            known.set(CLOSED, until_missed(limits));
        }
    }
}

/// How long a datagram bears on the miss that may follow it.
fn until_missed(limits: &Limits) -> Time {
    limits.attempt + limits.linger
}

/// Notes a use of a service that is known to be there. Says whether the last was noted over `contact` ago.
#[inline(always)]
fn renew(known: &mut Known, state: u8, contact: Time) -> bool {
    let (life, left) = (contact * KNOWN_FOR, known.left());
    let is_recent =
        matches!(known.state(), REACHED | LOST) && (life - contact + 1..=life).contains(&left);
    if !is_recent || known.state() != state {
        known.set(state, if is_recent { left } else { life });
    }
    !is_recent
}

/// Keeps a name for `life` from now, and says whether it was known.
fn remember(memories: &mut Memories, name: Name, now: Time, life: Time) -> bool {
    let known = memories.find_or_add(name, now, Some(REACHED), life);
    known.map(|mut known| known.set(REACHED, life)).is_some()
}

/// The name of what a client has sent to a server, on any port. It holds 64 bits of a hash, in the places
/// of the ports and the zone. The digest is keyed, so nobody can aim for a collision.
fn credentials(memories: &Memories, ends: &Endpoints, user: &[u8], password: Digest) -> Name {
    let &Endpoints { client: src, server: dst, zone, .. } = ends;
    let words = user.iter().map(|&byte| byte.into()).chain([zone.into(), (src < dst).into()]);
    let hash = words.fold(password.0, |hash, word: u64| folded_multiply(hash ^ word, GOLDEN_RATIO));
    let (src_port, dst_port, zone) = (hash as u16, (hash >> 16) as u16, (hash >> 32) as u32);
    let packet =
        Packet { src, dst, src_port, dst_port, proto: CREDENTIALS, zone, ..Packet::default() };
    memories.hashed(&packet.ordered_ends().0)
}
