//! Puts IP fragments back together.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use seine_model::{Addr, Birthmark, Fingerprint, Fragment, Packet, SECOND, Stamp, Time};
use serde::{Deserialize, Serialize};

use crate::{Undecoded, Zones, ip, tunnel};

/// How long fragments are kept, from the first to arrive.
const LIFETIME: Time = 30 * SECOND;
const MAX_DATAGRAM_BYTES: u32 = 65_535;
/// Estimates of what the trees and the allocator take beyond the data.
const DATAGRAM_OVERHEAD_BYTES: usize = 384;
const PIECE_OVERHEAD_BYTES: usize = 64;

/// What the fragments of one datagram share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    id: u32,
    src: Addr,
    dst: Addr,
    zone: u32,
    /// 0 for IPv6, whose fragments need not agree on it.
    proto: u8,
}

/// A direction's keys lie together.
impl Ord for Key {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |key: &Self| (key.src, key.dst, key.zone, key.proto, key.id);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Key {
    pub fn of(packet: &Packet, fragment: Fragment) -> Self {
        let proto = if packet.src.is_v4() { packet.proto } else { 0 };
        Self { id: fragment.id, src: packet.src, dst: packet.dst, zone: packet.zone, proto }
    }

    /// What all datagrams between its two ends share.
    pub fn direction(self) -> Self {
        Self { id: 0, ..self }
    }
}

/// A run of a datagram's bytes, of which a snap length may have cut off the last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Piece {
    len: u32,
    captured: Vec<u8>,
}

/// A datagram, whole once [`Defragmenter::push`] has returned it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Datagram {
    key: Key,
    expires: Time,
    /// That of the latest fragment.
    stamp: Stamp,
    /// As in the fragment at offset 0.
    proto: u8,
    /// That fragment's too. Version 1 of what holds a datagram has 0 or 1 here.
    ttl: u8,
    /// As in the first fragment that claimed to be the last.
    len: Option<u32>,
    /// All bytes before the first hole.
    head: Piece,
    /// The others by offset, with no overlaps. A tree would take 400 bytes for a lone one.
    pieces: VecDeque<(u32, Piece)>,
    notes: Notes,
}

/// They are saved as one number, of which earlier formats have only the low bits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
struct Notes {
    memory_bytes: u32,
    first_splice: Option<u16>,
    fragments: u16,
}

const FRAGMENTS_AT: u32 = 49;

impl From<u64> for Notes {
    fn from(saved: u64) -> Self {
        Self {
            memory_bytes: saved as u32,
            first_splice: ((saved % (1 << FRAGMENTS_AT)) >> 32).checked_sub(1).map(|at| at as u16),
            fragments: (saved >> FRAGMENTS_AT) as u16,
        }
    }
}

impl From<Notes> for u64 {
    fn from(Notes { memory_bytes, first_splice, fragments }: Notes) -> Self {
        u64::from(fragments) << FRAGMENTS_AT
            | first_splice.map_or(0, |at| u64::from(at) + 1) << 32
            | u64::from(memory_bytes)
    }
}

impl Datagram {
    /// The datagram as one packet, with the stamp of the fragment that completed it.
    ///
    /// A tunnel is [`Undecoded::SplitTunnel`]: had one tap seen all its fragments, that tap's
    /// source would have opened it.
    pub fn packet(&self) -> Result<Packet<'_>, Undecoded> {
        let mut depth = 0;
        let packet = tunnel::innermost(self.ip_packet()?, Zones::None, &mut depth);
        match packet {
            _ if depth > 0 => Err(Undecoded::SplitTunnel),
            Ok(Packet { fragment: Some(_), .. }) => Err(Undecoded::BadIpHeader),
            _ => packet,
        }
    }

    /// The bytes before the first hole, as a packet that a snap length has cut.
    pub fn ip_packet(&self) -> Result<Packet<'_>, Undecoded> {
        let len = self.len.unwrap_or(MAX_DATAGRAM_BYTES);
        let captured = &self.head.captured;
        let Key { src, dst, zone, id, .. } = self.key;
        let ip_id = if src.is_v4() { id as u16 } else { 0 };
        let packet = ip::skip_extensions(Packet {
            stamp: self.stamp,
            src,
            dst,
            zone,
            proto: self.proto,
            ttl: self.ttl,
            // No source ships the TTL of a UDP fragment.
            fingerprint: Fingerprint::of_ip(ip_id, 0),
            birthmark: Birthmark::of_ip(ip_id),
            len,
            payload: &captured[..captured.len().min(len as usize)],
            ..Packet::default()
        })?;
        // Its fragments went to the shard of their own addresses, whatever routing header they hid.
        Ok(Packet { dst, ..packet })
    }

    /// Whether the bytes so far show a tunnel.
    pub fn is_tunnel(&self, zones: Zones) -> bool {
        let mut depth = 0;
        _ = self.ip_packet().and_then(|outer| tunnel::innermost(outer, zones, &mut depth));
        depth > 0
    }

    pub fn key(&self) -> Key {
        self.key
    }

    pub fn sender(&self) -> Addr {
        self.key.src
    }

    pub fn receiver(&self) -> Addr {
        self.key.dst
    }

    pub fn has_start(&self) -> bool {
        self.head.len > 0
    }

    pub fn memory_bytes(&self) -> usize {
        self.notes.memory_bytes as usize
    }

    /// The first place within a fragment at which another's bytes begin or end, or 0 if its fragments name
    /// different protocols.
    pub fn first_splice(&self) -> Option<u16> {
        self.notes.first_splice
    }

    /// Those that have brought new bytes.
    pub fn fragments(&self) -> u16 {
        self.notes.fragments
    }

    fn note_splice(&mut self, at: u32) {
        self.notes.first_splice = Some(self.notes.first_splice.unwrap_or(u16::MAX).min(at as u16));
    }

    fn add(&mut self, packet: &Packet, fragment: Fragment) {
        let start = u32::from(fragment.offset_bytes);
        let end = start + packet.len;
        self.stamp = packet.stamp;
        if packet.proto != self.proto {
            self.note_splice(0);
        }
        if start == 0 && self.head.len == 0 {
            (self.proto, self.ttl) = (packet.proto, packet.ttl);
        }
        if !fragment.more {
            self.len.get_or_insert(end);
        }
        // The first copy of a byte wins, so only holes are filled.
        let mut at = start.max(self.head.len);
        if let Some((offset, before)) = self.pieces.range(..self.place_of(at)).next_back() {
            at = at.max(offset.saturating_add(before.len));
        }
        let later = self.pieces.range(self.place_of(at)..).take_while(|(offset, _)| *offset < end);
        let later = later.map(|(offset, next)| (*offset, offset.saturating_add(next.len)));
        let mut holes = Vec::new();
        for (hole_end, resume) in later.chain([(end, end)]) {
            holes.extend((at < hole_end).then(|| (at, hole_end - at)));
            at = at.max(resume);
        }
        let most = (u64::MAX >> FRAGMENTS_AT) as u16;
        self.notes.fragments = (self.notes.fragments + u16::from(!holes.is_empty())).min(most);
        for (at, len) in holes {
            let cuts = [at, at + len].into_iter().filter(|cut| ![start, end].contains(cut));
            cuts.for_each(|cut| self.note_splice(cut));
            let captured = packet.payload.get((at - start) as usize..).unwrap_or_default();
            self.fill(at, len, &captured[..captured.len().min(len as usize)]);
        }
        while let Some((_, piece)) = self.pieces.pop_front_if(|(at, _)| *at == self.head.len) {
            self.head.append(piece.len, &piece.captured);
        }
    }

    /// That of the first piece at or after this offset.
    fn place_of(&self, offset: u32) -> usize {
        self.pieces.partition_point(|(at, _)| *at < offset)
    }

    fn fill(&mut self, offset: u32, len: u32, captured: &[u8]) {
        let bytes = (captured.len() + PIECE_OVERHEAD_BYTES) as u32;
        self.notes.memory_bytes = self.notes.memory_bytes.saturating_add(bytes);
        if offset == self.head.len {
            self.head.append(len, captured);
        } else {
            self.pieces.reserve_exact(usize::from(self.pieces.is_empty()));
            let piece = Piece { len, captured: captured.to_vec() };
            self.pieces.insert(self.place_of(offset), (offset, piece));
        }
    }
}

impl Piece {
    fn append(&mut self, len: u32, captured: &[u8]) {
        if self.captured.len() == self.len as usize {
            self.captured.extend_from_slice(captured);
        }
        self.len = self.len.saturating_add(len);
    }
}

/// Holds fragments until their datagram is whole or has expired. Empty, it owns no memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Defragmenter {
    datagrams: BTreeMap<Key, Datagram>,
    by_expiry: BTreeSet<(Time, Key)>,
    memory_bytes: usize,
    expired: u64,
}

impl Defragmenter {
    /// Takes a fragment, and returns its datagram if that is now whole. Ignores a packet that is
    /// no fragment or that ends beyond the largest datagram. First calls [`Self::expire`].
    pub fn push(&mut self, packet: &Packet) -> Option<Datagram> {
        self.push_keeping(packet, LIFETIME)
    }

    /// As [`Self::push`], but a new datagram is kept for `lifetime`.
    pub fn push_keeping(&mut self, packet: &Packet, lifetime: Time) -> Option<Datagram> {
        let fragment = packet.fragment?;
        self.expire(packet.stamp.time);
        if packet.len > MAX_DATAGRAM_BYTES - u32::from(fragment.offset_bytes) {
            return None;
        }
        let key = Key::of(packet, fragment);
        let mut datagram = self.remove(&key).unwrap_or_else(|| Datagram {
            key,
            expires: packet.stamp.time.saturating_add(lifetime),
            stamp: packet.stamp,
            proto: packet.proto,
            ttl: 0,
            len: None,
            head: Piece::default(),
            pieces: VecDeque::new(),
            notes: Notes {
                memory_bytes: DATAGRAM_OVERHEAD_BYTES as u32,
                first_splice: None,
                fragments: 0,
            },
        });
        datagram.add(packet, fragment);
        if datagram.len.is_some_and(|len| datagram.head.len >= len) {
            return Some(datagram);
        }
        self.insert(datagram);
        None
    }

    /// Gives up the datagrams that are due at or before `now`.
    #[inline]
    pub fn expire(&mut self, now: Time) {
        while !self.is_empty() && self.next_expiry().is_some_and(|due| due <= now) {
            self.remove_oldest();
            self.expired += 1;
        }
    }

    #[inline]
    pub fn next_expiry(&self) -> Option<Time> {
        self.by_expiry.first().map(|&(due, _)| due)
    }

    /// How many datagrams have expired incomplete.
    pub fn expired(&self) -> u64 {
        self.expired
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get(&self, key: &Key) -> Option<&Datagram> {
        self.datagrams.get(key)
    }

    /// How many datagrams it holds between the ends of a key, up to `most`.
    pub fn count_of_direction(&self, key: Key, most: usize) -> usize {
        self.datagrams.range(key.direction()..=Key { id: u32::MAX, ..key }).take(most).count()
    }

    /// The datagrams that [`Self::push`] has held since before `time`, and whose IDs a sender that
    /// counts is about to use again after `key`.
    pub fn soon_reused(&self, key: Key, time: Time) -> Vec<Key> {
        const IPV4_IDS: u32 = 1 << 16;
        const NEXT_IDS: u32 = 256;

        if !key.src.is_v4() {
            return Vec::new();
        }
        let last = key.id.saturating_add(NEXT_IDS);
        let wrapped = last.checked_sub(IPV4_IDS).map(|last| (0, last));
        let between =
            |(from, to)| self.datagrams.range(Key { id: from, ..key }..=Key { id: to, ..key });
        let next = wrapped.into_iter().chain([(key.id, last)]).flat_map(between);
        next.filter(|(_, it)| it.expires.saturating_sub(LIFETIME) < time).map(|it| *it.0).collect()
    }

    pub fn oldest_first(&self) -> impl ExactSizeIterator<Item = &Key> {
        self.by_expiry.iter().map(|(_, key)| key)
    }

    pub fn insert(&mut self, datagram: Datagram) {
        self.memory_bytes = self.memory_bytes.saturating_add(datagram.memory_bytes());
        self.by_expiry.insert((datagram.expires, datagram.key));
        self.datagrams.insert(datagram.key, datagram);
    }

    pub fn remove_oldest(&mut self) -> Option<Datagram> {
        let (_, key) = self.by_expiry.pop_first()?;
        self.remove(&key)
    }

    pub fn remove(&mut self, key: &Key) -> Option<Datagram> {
        let datagram = self.datagrams.remove(key)?;
        self.by_expiry.remove(&(datagram.expires, *key));
        self.memory_bytes = self.memory_bytes.saturating_sub(datagram.memory_bytes());
        Some(datagram)
    }
}
