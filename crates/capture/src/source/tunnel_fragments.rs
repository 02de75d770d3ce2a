//! Reassembles the outer fragments of tunnels, which show no inner addresses to shard by.
//!
//! Only a datagram's start shows whether it is a tunnel, and a plain datagram's fragments may
//! come over different taps. So a fragment is both held and passed on, until a tunnel shows.

use std::collections::BTreeMap;

use seine_decode::{Datagram, Defragmenter, Key, tunnel};
use seine_model::{Packet, Time};

use super::saved::Changed;
use crate::{Counts, Undecoded, Zones};

/// Beyond this, datagrams are given up early.
const MAX_HELD_BYTES: usize = 32 << 20;
/// So much at once, which pays for the search through all of them.
const FREED_BYTES: usize = MAX_HELD_BYTES / 8;

#[derive(Debug, Default)]
pub struct TunnelFragments {
    pub datagrams: Defragmenter,
    pub changed: Changed<Key>,
    /// What the last packet from a reassembled tunnel borrows.
    payload: Vec<u8>,
}

impl TunnelFragments {
    /// Takes a fragment that was found `depth` tunnels deep. Returns it, or what the tunnel that
    /// it completes carries, or `None` if it belongs to an incomplete tunnel.
    pub fn take<'a>(
        &'a mut self,
        mut packet: Packet<'a>,
        mut depth: u8,
        zones: Zones,
        counts: &mut Counts,
    ) -> Result<Option<Packet<'a>>, Undecoded> {
        let stamp = packet.stamp;
        let mut is_reassembled = false;
        while let Some(fragment) = packet.fragment.filter(|_| tunnel::is_possible(&packet)) {
            let key = Key::of(&packet, fragment);
            self.make_room(stamp.time, counts);
            self.changed.note(key, self.datagrams.get(&key).is_some());
            let payload = if is_reassembled { &self.payload } else { packet.payload };
            let Some(whole) = self.datagrams.push(&Packet { payload, ..packet }) else {
                match self.datagrams.get(&key) {
                    Some(held) if held.is_tunnel() => return Ok(None),
                    _ => break,
                }
            };
            if !whole.is_tunnel() {
                break;
            }
            let inner = tunnel::innermost(whole.ip_packet()?, zones, &mut depth)?;
            inner.payload.clone_into(&mut self.payload);
            let tcp_header = inner.decoded_tcp_header();
            (packet, is_reassembled) = (Packet { stamp, payload: &[], tcp_header, ..inner }, true);
        }
        Ok(Some(if is_reassembled { Packet { payload: &self.payload, ..packet } } else { packet }))
    }

    fn make_room(&mut self, now: Time, counts: &mut Counts) {
        while self.datagrams.next_expiry().is_some_and(|due| due <= now)
            && let Some(oldest) = self.datagrams.remove_oldest()
        {
            self.give_up(&oldest, counts);
        }
        if self.datagrams.memory_bytes() > MAX_HELD_BYTES {
            for key in crowding(&self.datagrams) {
                if self.datagrams.memory_bytes() > MAX_HELD_BYTES - FREED_BYTES
                    && let Some(datagram) = self.datagrams.remove(&key)
                {
                    self.give_up(&datagram, counts);
                }
            }
        }
    }

    fn give_up(&mut self, datagram: &Datagram, counts: &mut Counts) {
        counts.incomplete_tunnel_datagrams += u64::from(datagram.is_tunnel());
        self.changed.note(datagram.key(), true);
    }
}

/// The datagrams that take the room, oldest first, so that a flood pushes out its own. They are of
/// the heaviest kind (tunnel, plain or not yet known), and one sender's if that has most of the kind.
fn crowding(datagrams: &Defragmenter) -> Vec<Key> {
    let all = Vec::from_iter(datagrams.oldest_first());
    let kind = heaviest(&all, |datagram| (datagram.has_start(), datagram.is_tunnel()));
    let sender = heaviest(&kind, Datagram::sender);
    let crowd = if bytes(&sender) > bytes(&kind) / 2 { sender } else { kind };
    crowd.into_iter().map(Datagram::key).collect()
}

fn heaviest<'a, G: Ord>(all: &[&'a Datagram], group: fn(&Datagram) -> G) -> Vec<&'a Datagram> {
    let mut groups = BTreeMap::<G, Vec<_>>::new();
    all.iter().for_each(|&datagram| groups.entry(group(datagram)).or_default().push(datagram));
    groups.into_values().max_by_key(|members| bytes(members)).unwrap_or_default()
}

fn bytes(datagrams: &[&Datagram]) -> usize {
    datagrams.iter().map(|datagram| datagram.memory_bytes()).sum()
}
