//! Reassembles the outer fragments of tunnels, which show no inner addresses to shard by.
//!
//! Only a datagram's start shows whether it is a tunnel, and a plain datagram's fragments may
//! come over different taps. So a fragment is both held and passed on, until a tunnel shows.
//! The rest may pass another tap, so a tunnel's first fragment is opened at once, as if a snap length
//! had cut it. It is still held, and the whole packet follows if the rest does come.

use std::collections::BTreeMap;

use seine_decode::{Datagram, Defragmenter, Key, tunnel};
use seine_model::{Packet, SECOND, Time};

use super::leftovers::Leftovers;
use super::saved::Changed;
use crate::{Counts, Undecoded, Zones};

/// Longer than one of a card's queues runs ahead of another.
const PATIENCE: Time = SECOND / 10;
/// Beyond this, datagrams are given up early.
const MAX_HELD_BYTES: usize = 32 << 20;
/// So much at once, which pays for the search through all of them.
const FREED_BYTES: usize = MAX_HELD_BYTES / 8;

#[derive(Debug, Default)]
pub struct TunnelFragments {
    pub datagrams: Defragmenter,
    /// How much payload the start of each has shown, once that was opened.
    pub opened: BTreeMap<Key, u16>,
    pub changed: Changed<Key>,
    pub leftovers: Leftovers,
    /// What the last packet from a reassembled tunnel borrows.
    payload: Vec<u8>,
}

impl TunnelFragments {
    /// Takes a fragment that was found `depth` tunnels deep. Returns it, or what the tunnel that
    /// it begins or completes carries, or `None` if it is another of a tunnel's.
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
            let piece = Packet { payload, ..packet };
            let shown = |start: &Datagram| shown_bytes(start, depth, zones);
            let whole = self.datagrams.push(&piece);
            let seen = if whole.is_some() {
                self.opened.remove(&key)
            } else {
                self.opened.get(&key).copied()
            };
            self.leftovers.release(key, &self.datagrams);
            let mut alone = Defragmenter::default();
            let (datagram, seen_bytes) = match (&whole, self.datagrams.get(&key)) {
                (Some(whole), _) if whole.is_tunnel(zones) => (Some(whole), seen),
                (None, Some(held)) if held.is_tunnel(zones) => {
                    // A further first fragment is a copy, or its ID has come round.
                    if seen.is_some() && fragment.offset_bytes == 0 {
                        alone.push(&piece);
                    }
                    let start = if seen.is_some() { alone.get(&key) } else { Some(held) };
                    let bytes = start.and_then(shown);
                    self.opened.extend(seen.or(bytes).map(|bytes| (key, bytes)));
                    (start.filter(|_| bytes.is_some()), None)
                }
                _ => break,
            };
            let Some(datagram) = datagram else { return Ok(None) };
            let outer = Packet { route: packet.route, ..datagram.ip_packet()? };
            let inner = tunnel::innermost(outer, zones, &mut depth)?;
            inner.payload.clone_into(&mut self.payload);
            let (tcp_header, birthmark) = (inner.decoded_tcp_header(), inner.whole_birthmark());
            (packet, is_reassembled) =
                (Packet { stamp, payload: &[], tcp_header, birthmark, seen_bytes, ..inner }, true);
        }
        Ok(Some(if is_reassembled { Packet { payload: &self.payload, ..packet } } else { packet }))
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
        counts.incomplete_tunnel_datagrams += u64::from(datagram.is_tunnel(zones));
        self.opened.remove(&datagram.key());
        self.changed.note(datagram.key(), true);
        self.leftovers.release(datagram.key(), &self.datagrams);
    }
}

/// How much payload the start of a tunnel's datagram shows, if it shows the inner headers. An inner
/// fragment counts as none, since its cut copy would keep the whole one out of its own datagram.
fn shown_bytes(start: &Datagram, mut depth: u8, zones: Zones) -> Option<u16> {
    let outside = depth;
    let inner = tunnel::innermost(start.ip_packet().ok()?, zones, &mut depth).ok()?;
    (depth > outside && inner.fragment.is_none()).then_some(inner.payload.len() as u16)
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
