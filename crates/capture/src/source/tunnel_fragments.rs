//! Reassembles the outer fragments of tunnels, which show no inner addresses to shard by.
//!
//! Only a datagram's start shows whether it is a tunnel, and a plain datagram's fragments may
//! come over different taps. So a fragment is both held and passed on, until a tunnel shows.
//! The rest may pass another tap, so a tunnel's first fragment is opened at once, as if a snap length
//! had cut it. It is still held, and the whole packet follows if the rest does come.

use std::collections::BTreeMap;

use seine_decode::{Datagram, Defragmenter, Key, tunnel};
use seine_model::{Fragment, Packet, SECOND, Time};

use super::crowd::{Kind, crowding};
use super::leftovers::Leftovers;
use super::saved::Changed;
use super::siege::Siege;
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
    pub siege: Option<Siege>,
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
            let payload = if is_reassembled { &self.payload } else { packet.payload };
            let is_held = self.datagrams.get(&key).is_some();
            let is_barred = !is_held
                && self.siege.as_ref().is_some_and(|siege| {
                    let kind = kind_of_first(&Packet { payload, ..packet }, fragment, zones);
                    siege.bars(kind, [packet.src, packet.dst], stamp.time)
                });
            if is_barred && fragment.offset_bytes > 0 {
                break;
            } else if !is_barred {
                self.note_arrival(key, is_held, stamp.time, zones, counts);
            }
            let payload = if is_reassembled { &self.payload } else { packet.payload };
            let piece = Packet { payload, ..packet };
            let shown = |start: &Datagram| shown_bytes(start, depth, zones);
            let mut passing = Defragmenter::default();
            let datagrams = if is_barred { &mut passing } else { &mut self.datagrams };
            let whole = datagrams.push(&piece);
            let datagrams = if is_barred { &passing } else { &self.datagrams };
            let seen = if whole.is_some() {
                self.opened.remove(&key)
            } else {
                self.opened.get(&key).copied()
            };
            self.leftovers.release(key, &self.datagrams);
            let mut alone = Defragmenter::default();
            let (datagram, seen_bytes) = match (&whole, datagrams.get(&key)) {
                (Some(whole), _) if whole.is_tunnel(zones) => {
                    self.siege.iter_mut().for_each(|it| it.note_completed(whole));
                    (Some(whole), seen)
                }
                (None, Some(held)) if held.is_tunnel(zones) => {
                    // A further first fragment is a copy, or its ID has come round.
                    if seen.is_some() && fragment.offset_bytes == 0 {
                        alone.push(&piece);
                    }
                    let start = if seen.is_some() { alone.get(&key) } else { Some(held) };
                    let bytes = start.and_then(shown);
                    self.opened.extend(seen.or(bytes).filter(|_| !is_barred).map(|it| (key, it)));
                    counts.incomplete_tunnel_datagrams += u64::from(is_barred);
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

    /// Takes a fragment that is about to be held.
    fn note_arrival(
        &mut self,
        key: Key,
        is_held: bool,
        now: Time,
        zones: Zones,
        counts: &mut Counts,
    ) {
        self.changed.note(key, is_held);
        let overtaken_before = self.leftovers.count(key, now, &self.datagrams);
        if !is_held {
            self.free_next_ids(
                key,
                overtaken_before.min(now.saturating_sub(PATIENCE)),
                zones,
                counts,
            );
        }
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
        self.siege.take_if(|it| it.is_over(now));
        if self.datagrams.memory_bytes() > MAX_HELD_BYTES {
            let excess = self.datagrams.memory_bytes() - (MAX_HELD_BYTES - FREED_BYTES);
            for key in crowding(&self.datagrams, excess, zones) {
                if let Some(datagram) = self.datagrams.remove(&key) {
                    self.siege
                        .get_or_insert_default()
                        .note_given_up(Kind::of(&datagram, zones), now);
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

/// That of the datagram which has only this fragment.
fn kind_of_first(packet: &Packet, fragment: Fragment, zones: Zones) -> Kind {
    if fragment.offset_bytes > 0 {
        return Kind::Unknown;
    }
    let mut alone = Defragmenter::default();
    alone.push(packet);
    alone.get(&Key::of(packet, fragment)).map_or(Kind::Plain, |it| Kind::of(it, zones))
}
