//! Remembers which directions of TCP flows have shown an SSH banner.
//!
//! Ingress ships payload by port. These marks add the first bytes of SSH on any other port.

use std::hint::select_unpredictable;

use hashbrown::HashMap;
use seine_model::{Addr, Packet, SECOND, Time, proto};
use serde::{Deserialize, Serialize};

use super::saved::Changed;
use crate::Counts;

pub const BANNER: &[u8] = b"SSH-";
const SSH_PORT: u16 = 22;
/// As long as an idle TCP flow is remembered.
const IDLE: Time = 300 * SECOND;
/// Idle marks are removed at the first change to the table in each such period.
const SWEEP_PERIOD: Time = 60 * SECOND;
const MAX_MARKS: usize = 1 << 18;
const FILTER_BITS: usize = 1 << 16;

/// 64 KiB of the sequence numbers of one direction of a flow. A mark covers its banner's region
/// and the next, which outlasts any login. A forged banner elsewhere cannot displace it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Region {
    src: Addr,
    dst: Addr,
    zone: u32,
    src_port: u16,
    dst_port: u16,
    index: u16,
}

#[derive(Clone, Copy)]
struct Segment<'a> {
    seq: u32,
    payload: &'a [u8],
    now: Time,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mark {
    banner_seq: u32,
    /// How much of [`BANNER`] has come. Until all has, other bytes there remove the mark.
    matched: u8,
    last_seen: Time,
}

#[derive(Debug)]
pub struct SshMarks {
    pub marks: HashMap<Region, Mark>,
    /// A bit for the ports of every mark, so that other packets skip the table.
    filter: Box<[u64; FILTER_BITS / 64]>,
    pub swept_period: u64,
    pub changed: Changed<Region>,
}

impl Default for SshMarks {
    fn default() -> Self {
        let filter = Box::new([0; FILTER_BITS / 64]);
        Self { marks: HashMap::new(), filter, swept_period: 0, changed: Changed::default() }
    }
}

impl SshMarks {
    /// Whether a packet is in the marked part of a stream, which it may begin.
    #[inline(always)]
    pub fn covers(&mut self, packet: &Packet, counts: &mut Counts) -> bool {
        let Packet { src, dst, zone, src_port, dst_port, seq, payload, .. } = *packet;
        let may_begin = may_begin_banner(payload);
        if !may_begin && !self.may_cover(src_port, dst_port) {
            return false;
        }
        if packet.proto != proto::TCP || src_port == SSH_PORT || dst_port == SSH_PORT {
            return false;
        }
        let own = Region { src, dst, zone, src_port, dst_port, index: (seq >> 16) as u16 };
        let before = Region { index: own.index.wrapping_sub(1), ..own };
        let segment = Segment { seq, payload, now: packet.stamp.time };
        self.follow(before, segment, false, counts) | self.follow(own, segment, may_begin, counts)
    }

    #[inline(always)]
    pub fn may_cover(&self, src_port: u16, dst_port: u16) -> bool {
        let (word, bit) = filter_place(src_port, dst_port);
        self.filter[word] & bit != 0
    }

    /// Moves on the mark of a region, or with `may_begin` starts one. Says whether there is one.
    #[inline(never)]
    fn follow(
        &mut self,
        region: Region,
        segment: Segment,
        may_begin: bool,
        counts: &mut Counts,
    ) -> bool {
        let Segment { seq, now, .. } = segment;
        let old = self.marks.get(&region).filter(|mark| mark.is_live(now));
        if old.is_none() && !may_begin {
            return false;
        }
        let fresh = Mark { banner_seq: seq, matched: 0, last_seen: now };
        let begun = fresh.after(segment).filter(|_| may_begin);
        let followed = old.and_then(|mark| mark.after(segment));
        let new = begun.into_iter().chain(followed).max_by_key(|mark| mark.matched);
        self.sweep(now);
        let existed = self.marks.contains_key(&region);
        if !existed && self.marks.len() >= MAX_MARKS {
            counts.unmarked_ssh_banners += 1;
            return false;
        }
        self.changed.note(region, existed);
        match new {
            Some(mark) => self.insert(region, mark),
            None => drop(self.marks.remove(&region)),
        }
        new.is_some()
    }

    pub fn insert(&mut self, region: Region, mark: Mark) {
        self.marks.insert(region, mark);
        let (word, bit) = filter_place(region.src_port, region.dst_port);
        self.filter[word] |= bit;
    }

    fn sweep(&mut self, now: Time) {
        if std::mem::replace(&mut self.swept_period, now / SWEEP_PERIOD) == now / SWEEP_PERIOD {
            return;
        }
        self.filter.fill(0);
        for (region, mark) in std::mem::take(&mut self.marks) {
            if mark.is_live(now) {
                self.insert(region, mark);
            } else {
                self.changed.note(region, true);
            }
        }
    }
}

impl Mark {
    fn is_live(&self, now: Time) -> bool {
        now.saturating_sub(self.last_seen) < IDLE
    }

    /// The mark after a segment, or `None` if that shows that there is no banner.
    fn after(self, Segment { seq, payload, now }: Segment) -> Option<Self> {
        let at = seq.wrapping_sub(self.banner_seq) as usize;
        let matched = usize::from(self.matched);
        let missing = BANNER.get(matched..).unwrap_or_default();
        let new_bytes = matched.checked_sub(at).and_then(|old| payload.get(old..)).unwrap_or(&[]);
        let matched = self.matched + new_bytes.len().min(missing.len()) as u8;
        agrees(new_bytes, missing).then_some(Self { matched, last_seen: now, ..self })
    }
}

#[inline(always)]
pub fn may_begin_banner(payload: &[u8]) -> bool {
    // Whether there is a payload is a coin toss, so it is not branched on.
    let first = select_unpredictable(payload.is_empty(), &[0][..], payload)[0];
    first == BANNER[0] && agrees(payload, BANNER)
}

/// Whether one is a prefix of the other.
#[inline]
fn agrees(a: &[u8], b: &[u8]) -> bool {
    a.iter().zip(b).all(|(a, b)| a == b)
}

#[inline(always)]
fn filter_place(src_port: u16, dst_port: u16) -> (usize, u64) {
    let place = usize::from(src_port ^ dst_port);
    (place / 64, 1 << (place % 64))
}
