//! A host that has just talked with another is not searching for it. It may try a further service
//! there, as a resolver tries DNS over TLS, or call back, as for ident.
//!
//! A ping or a bare handshake is how scanners find their targets, so neither is a talk.

use seine_model::{Endpoints, Limits, Time, proto};

use crate::memories::{Memories, Name};

/// An entry's state is above this by the misses that it will still excuse. None is a miss's own.
const SPENT: u8 = 5;
/// One service, by TCP and by UDP.
const FRESH: u8 = SPENT + 2;

/// It is the same in both directions. No service has it, since that protocol has no ports.
#[inline(always)]
pub fn name(memories: &Memories, &Endpoints { client, server, zone, .. }: &Endpoints) -> Name {
    let (client, server) = (client.min(server), client.max(server));
    let (client_port, server_port, proto) = (0, 1, u8::MAX);
    memories.service(&Endpoints { client, server, client_port, server_port, proto, zone })
}

/// Takes a contact that is reported, and in which more than a handshake has passed.
#[inline(always)]
pub fn note(memories: &mut Memories, ends: &Endpoints, now: Time, limits: &Limits) {
    if matches!(ends.proto, proto::ICMP | proto::ICMPV6) {
        return;
    }
    // The service's next use may be almost `contact` later, and is then not reported.
    let life = limits.contact + limits.linger;
    let known = memories.find_or_add_unpacked(name(memories, ends), now, Some(FRESH), life);
    // Each open port that a scanner finds must not pay for further misses.
    if let Some(mut known) = known.filter(|known| known.state() == FRESH) {
        known.set(FRESH, life);
    }
}

/// Whether they have talked, however many misses that has excused.
pub fn exists(memories: &mut Memories, ends: &Endpoints, now: Time) -> bool {
    memories.find_or_add_unpacked(name(memories, ends), now, None, 0).is_some()
}

/// Takes a miss.
#[inline(always)]
pub fn excuses(memories: &mut Memories, ends: &Endpoints, now: Time) -> bool {
    let known = memories.find_or_add_unpacked(name(memories, ends), now, None, 0);
    let unspent = known.filter(|known| known.state() > SPENT);
    unspent.map(|mut known| known.set(known.state() - 1, known.left())).is_some()
}
