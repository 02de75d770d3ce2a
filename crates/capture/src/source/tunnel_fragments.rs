//! Reassembles the outer fragments of tunnels, which show no inner addresses to shard by.
//!
//! Only a datagram's start shows whether it is a tunnel, and a plain datagram's fragments may
//! come over different taps. So a fragment is both held and passed on, until a tunnel shows.
//! Where the rest passes another tap, a first fragment is opened alone, as if a snap length had cut it.
//! That is a guess, so it is still held, and the whole packet follows if the rest does come.

use std::collections::BTreeMap;

use seine_decode::{Datagram, Defragmenter, Key, tunnel};
use seine_model::{Packet, Time};

use super::leftovers::Leftovers;
use super::saved::Changed;
use super::split_tunnels::{PATIENCE, SplitTunnels};
use crate::{Counts, Undecoded, Zones};

/// Beyond this, datagrams are given up early.
const MAX_HELD_BYTES: usize = 32 << 20;
/// So much at once, which pays for the search through all of them.
const FREED_BYTES: usize = MAX_HELD_BYTES / 8;

#[derive(Debug, Default)]
pub struct TunnelFragments {
    pub datagrams: Defragmenter,
    pub changed: Changed<Key>,
    pub has_met_tunnel: bool,
    pub split: SplitTunnels,
    pub leftovers: Leftovers,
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
            self.make_room(stamp.time, zones, counts);
            let is_held = self.datagrams.get(&key).is_some();
            self.changed.note(key, is_held);
            let overtaken_before = self.leftovers.count(key, stamp.time, &self.datagrams);
            if !is_held {
                let before = overtaken_before.min(stamp.time.saturating_sub(PATIENCE));
                self.free_next_ids(key, before, zones, counts);
            }
            let payload = if is_reassembled { &self.payload } else { packet.payload };
            let is_first = fragment.offset_bytes == 0;
            if !is_first {
                self.split.take_later(&packet);
            } else if self.split.is_split(&packet)
                && self.datagrams.get(&key).is_some_and(|it| it.is_tunnel(zones))
            {
                // Its ID has come round.
                self.datagrams.remove(&key);
                counts.incomplete_tunnel_datagrams += 1;
            }
            let whole = self.datagrams.push(&Packet { payload, ..packet });
            self.leftovers.release(key, &self.datagrams);
            let datagram = match whole {
                Some(whole) if whole.is_tunnel(zones) => Some(whole),
                None if self.datagrams.get(&key).is_some_and(|it| it.is_tunnel(zones)) => {
                    let is_alone = is_first && self.split.take_first(&packet);
                    is_alone.then(|| self.start_of(&key, depth, zones)).flatten()
                }
                _ => break,
            };
            self.has_met_tunnel = true;
            let Some(datagram) = datagram else { return Ok(None) };
            let outer = Packet { route: packet.route, ..datagram.ip_packet()? };
            let inner = tunnel::innermost(outer, zones, &mut depth)?;
            inner.payload.clone_into(&mut self.payload);
            let (tcp_header, birthmark) = (inner.decoded_tcp_header(), inner.whole_birthmark());
            (packet, is_reassembled) =
                (Packet { stamp, payload: &[], tcp_header, birthmark, ..inner }, true);
        }
        Ok(Some(if is_reassembled { Packet { payload: &self.payload, ..packet } } else { packet }))
    }

    /// What has come of a datagram, if that shows the inner headers.
    fn start_of(&self, key: &Key, mut depth: u8, zones: Zones) -> Option<Datagram> {
        let start = self.datagrams.get(key)?;
        tunnel::innermost(start.ip_packet().ok()?, zones, &mut depth).ok()?;
        Some(start.clone())
    }

    /// A busy tunnel goes through all IDs in seconds, and a leftover would join the wrong datagram.
    fn free_next_ids(&mut self, key: Key, before: Time, zones: Zones, counts: &mut Counts) {
        for stale in self.datagrams.soon_reused(key, before) {
            if let Some(datagram) = self.datagrams.remove(&stale) {
                self.give_up(&datagram, zones, counts);
            }
        }
    }

    fn make_room(&mut self, now: Time, zones: Zones, counts: &mut Counts) {
        while self.datagrams.next_expiry().is_some_and(|due| due <= now)
            && let Some(oldest) = self.datagrams.remove_oldest()
        {
            self.give_up(&oldest, zones, counts);
        }
        if self.datagrams.memory_bytes() > MAX_HELD_BYTES {
            for key in crowding(&self.datagrams, zones) {
                if self.datagrams.memory_bytes() > MAX_HELD_BYTES - FREED_BYTES
                    && let Some(datagram) = self.datagrams.remove(&key)
                {
                    self.give_up(&datagram, zones, counts);
                }
            }
        }
    }

    fn give_up(&mut self, datagram: &Datagram, zones: Zones, counts: &mut Counts) {
        if let Some(start) = datagram.ip_packet().ok().filter(|_| datagram.is_tunnel(zones)) {
            counts.incomplete_tunnel_datagrams += 1;
            self.split.forget_if_single(&start);
        }
        self.changed.note(datagram.key(), true);
        self.leftovers.release(datagram.key(), &self.datagrams);
    }
}

/// The datagrams that take the room, oldest first, so that a flood pushes out its own. They are of
/// the heaviest kind (tunnel, plain or not yet known), and within that of the sender, the receiver and the
/// senders' size that have most of it.
fn crowding(datagrams: &Defragmenter, zones: Zones) -> Vec<Key> {
    let all = Vec::from_iter(datagrams.oldest_first());
    let kind = heaviest(&all, |datagram| (datagram.has_start(), datagram.is_tunnel(zones)));
    let crowd = most_of(most_of(kind, Datagram::sender), Datagram::receiver);
    // A flood's forged senders each hold about as many.
    let mut held = BTreeMap::<_, usize>::new();
    crowd.iter().for_each(|datagram| *held.entry(datagram.sender()).or_default() += 1);
    let crowd = most_of(crowd, |datagram| held[&datagram.sender()].ilog2());
    crowd.into_iter().map(Datagram::key).collect()
}

/// The heaviest group if that has most of them, or else all.
fn most_of<G: Ord>(all: Vec<&Datagram>, group: impl Fn(&Datagram) -> G) -> Vec<&Datagram> {
    let members = heaviest(&all, group);
    if bytes(&members) > bytes(&all) / 2 { members } else { all }
}

fn heaviest<'a, G: Ord>(all: &[&'a Datagram], group: impl Fn(&Datagram) -> G) -> Vec<&'a Datagram> {
    let mut groups = BTreeMap::<G, Vec<_>>::new();
    all.iter().for_each(|&datagram| groups.entry(group(datagram)).or_default().push(datagram));
    groups.into_values().max_by_key(|members| bytes(members)).unwrap_or_default()
}

fn bytes(datagrams: &[&Datagram]) -> usize {
    datagrams.iter().map(|datagram| datagram.memory_bytes()).sum()
}
