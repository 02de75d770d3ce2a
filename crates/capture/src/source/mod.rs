//! The per-source stage that the reference and ingress share.

mod saved;
mod tunnel_fragments;

use seine_decode as decode;
use seine_model::{Addr, Packet, Stamp, Time};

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

impl Source {
    pub fn new(zones: Zones) -> Self {
        Self { zones, ..Self::default() }
    }

    /// The time of the last accepted frame.
    pub fn latest(&self) -> Option<Time> {
        self.clock.latest()
    }

    pub fn counts(&self) -> &Counts {
        &self.counts
    }

    /// The time that a frame would take, or why it is refused. Below `promised`, it is late.
    #[inline]
    pub fn admit(&self, frame: &Frame, promised: Time) -> Result<Time, Refusal> {
        let time = self.clock.admit(frame.time, frame.next_time)?;
        if time < promised { Err(Refusal::Late) } else { Ok(time) }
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
            // Passing the parts lets the caller keep a frame in registers.
            None => then(
                stamp,
                self.accept_any(frame.link, frame.data, frame.wire_len, time, stamp.tie),
            ),
        }
    }

    /// The addresses of the packet that a frame holds. For a tunnel's fragment, the outer ones.
    #[inline]
    pub fn peek_pair(&self, frame: &Frame) -> Option<(Addr, Addr)> {
        let pair = |packet: Packet| (packet.src, packet.dst);
        decode::plain(frame, self.zones, |plain| pair(plain.packet()))
            .or_else(|| decode::any(frame, self.zones, &mut 0, &mut 0).ok().map(pair))
    }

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
