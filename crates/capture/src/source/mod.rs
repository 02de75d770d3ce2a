//! The per-source stage that the reference and ingress share.

mod saved;
mod tunnel_fragments;

use seine_decode as decode;
use seine_model::{Addr, BURST, Packet, Places, Plain, Stamp, Time};

use crate::clock::Clock;
use crate::{Counts, Frame, Refusal, Zones};
use tunnel_fragments::TunnelFragments;

/// Turns one tap's frames into stamped packets: it keeps time from going back, and opens
/// tunnels, also where they are fragmented.
///
/// All of it is a function of the accepted frames.
#[derive(Debug, Default)]
pub struct Source {
    zones: Zones,
    clock: Clock,
    counts: Counts,
    fragments: TunnelFragments,
    /// The clock as of the last [`Self::take_changes`]. `None` unless resumed.
    saved_clock: Option<Clock>,
    /// Saved entries that only an earlier version had a use for.
    obsolete_keys: Vec<Vec<u8>>,
}

/// A burst that a source has accepted.
pub struct Burst<'a> {
    frames: &'a [Frame<'a>],
    ties: [u32; BURST],
    /// The frames that are not plain, which [`Source::decode`] must have, in order.
    pub others: Places,
}

impl Burst<'_> {
    #[inline(always)]
    pub fn stamp(&self, place: usize) -> Stamp {
        Stamp { time: self.frames[place].time, source: 0, tie: self.ties[place] }
    }
}

impl Source {
    pub fn new(zones: Zones) -> Self {
        Self { zones, ..Self::default() }
    }

    /// The time of the last accepted frame.
    pub fn latest(&self) -> Option<Time> {
        self.clock.latest()
    }

    /// A copy, with which the frames of a burst can be judged before any is accepted.
    pub fn clock(&self) -> Clock {
        self.clock
    }

    pub fn counts(&self) -> &Counts {
        &self.counts
    }

    /// See [`Clock::admit_from`].
    #[inline]
    pub fn admit(&self, frame: &Frame, promised: Time) -> Result<Time, Refusal> {
        self.clock.admit_from(promised, frame)
    }

    /// Takes a frame at the time that [`Self::admit`] gave. The stamp's `source` is 0.
    #[inline(always)]
    pub fn accept<'a>(&'a mut self, frame: &Frame<'a>, time: Time) -> (Stamp, Option<Packet<'a>>) {
        self.accept_then(frame, time, |stamp, packet| (stamp, packet))
    }

    /// The same, for a hot loop. If `then` is inlined, it is compiled for each common kind of
    /// packet, which never leaves the registers.
    #[inline(always)]
    pub fn accept_then<'a, R>(
        &'a mut self,
        frame: &Frame<'a>,
        time: Time,
        mut then: impl FnMut(Stamp, Option<Packet<'a>>) -> R,
    ) -> R {
        let stamp = self.clock.stamp(time);
        let plain = decode::plain(
            frame,
            self.zones,
            #[inline(always)]
            |plain| {
                self.counts.ip_frames += 1;
                then(stamp, Some(Packet { stamp, ..plain.packet() }))
            },
        );
        match plain {
            Some(outcome) => outcome,
            None => then(stamp, self.decode(frame, stamp)),
        }
    }

    /// Takes at most a [`BURST`] of frames, whose times are those that [`Self::admit`] would give.
    /// `take` gets the plain packets with their places, in no order.
    #[inline(always)]
    pub fn accept_plain<'a>(
        &mut self,
        frames: &'a [Frame<'a>],
        take: impl FnMut(usize, Plain<'a>),
    ) -> Burst<'a> {
        let (mut ties, mut clock) = ([0; BURST], self.clock);
        ties.iter_mut().zip(frames).for_each(|(tie, frame)| *tie = clock.stamp(frame.time).tie);
        let others = decode::plain_burst(frames, self.zones, take);
        self.counts.ip_frames += (frames.len() - others.len()) as u64;
        self.clock = clock;
        Burst { frames, ties, others }
    }

    /// The packet of one of a burst's other frames.
    #[inline(always)]
    pub fn decode<'a>(&'a mut self, frame: &Frame<'a>, stamp: Stamp) -> Option<Packet<'a>> {
        self.accept_any(frame.link, frame.data, frame.wire_len, stamp.time, stamp.tie)
    }

    /// The addresses of the packet that a frame holds. For a tunnel's fragment, the outer ones.
    #[inline]
    pub fn peek_pair(&self, frame: &Frame) -> Option<(Addr, Addr)> {
        let pair = |packet: Packet| (packet.src, packet.dst);
        decode::plain(frame, self.zones, |plain| pair(plain.packet()))
            .or_else(|| decode::any(frame, self.zones, &mut 0, &mut 0).ok().map(pair))
    }

    /// Passing the parts lets the caller keep a frame in registers.
    #[inline(never)]
    fn accept_any<'a>(
        &'a mut self,
        link: u16,
        data: &'a [u8],
        wire_len: u32,
        time: Time,
        tie: u32,
    ) -> Option<Packet<'a>> {
        let stamp = Stamp { time, source: 0, tie };
        let frame = Frame { time, link, data, wire_len, next_time: None };
        let mut depth = 0;
        match decode::any(&frame, self.zones, &mut self.counts.ip_frames, &mut depth) {
            Ok(packet @ Packet { fragment: None, .. }) => Some(Packet { stamp, ..packet }),
            Ok(fragment) => self.accept_fragment(Packet { stamp, ..fragment }, depth),
            Err(reason) => {
                self.counts.add(reason);
                None
            }
        }
    }

    #[inline(never)]
    fn accept_fragment<'a>(&'a mut self, fragment: Packet<'a>, depth: u8) -> Option<Packet<'a>> {
        let Self { zones, counts, fragments, .. } = self;
        let taken = fragments.take(fragment, depth, *zones, counts);
        taken.map_err(|reason| counts.add(reason)).ok()?
    }
}
