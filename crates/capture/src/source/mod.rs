//! The per-source stage that the reference and ingress share.

mod crowd;
mod leftovers;
mod saved;
mod siege;
mod tunnel_fragments;
mod unopened;

use std::collections::VecDeque;

use seine_decode::{self as decode, Headers};
use seine_model::{Addr, Packet, Stamp, Time};

use crate::clock::Clock;
use crate::{Counts, Frame, Refusal, Undecoded, Zones};
pub use saved::DOUBTED_FRAME_KEY;
use tunnel_fragments::TunnelFragments;
use unopened::Unopened;

/// Turns one tap's frames into stamped packets: it keeps time from going back, and opens
/// tunnels, also where they are fragmented.
///
/// All of it is a function of the accepted frames, and of the fragments that were [sifted](Self::sift).
#[derive(Debug, Default)]
pub struct Source {
    zones: Zones,
    clock: Clock,
    counts: Counts,
    fragments: TunnelFragments,
    /// What the fragments gave that were sifted and kept, until they are decoded.
    sifted: VecDeque<Result<Option<Sifted>, Undecoded>>,
    /// What the last of those to be decoded borrows.
    payload: Vec<u8>,
    unopened: Unopened,
    /// The clock as of the last [`Self::take_changes`]. `None` unless resumed.
    saved_clock: Option<Clock>,
    /// Saved entries that only an earlier version had a use for.
    obsolete_keys: Vec<Vec<u8>>,
}

/// A packet, and its payload.
type Sifted = (Packet<'static>, Vec<u8>);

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

    pub fn zones(&self) -> Zones {
        self.zones
    }

    pub fn counts(&self) -> &Counts {
        &self.counts
    }

    /// Searches some of these frames for tunnels that are not opened.
    #[inline]
    pub fn sample(&mut self, frames: &[Frame]) {
        self.unopened.sample(frames, self.zones);
    }

    /// About how many of the frames that [`Self::sample`] got were such tunnels.
    pub fn unopened_frames(&self) -> u64 {
        self.unopened.frames
    }

    /// See [`Clock::admit_from`].
    #[inline]
    pub fn admit(&self, frame: &Frame, promised: Time) -> Result<Time, Refusal> {
        self.clock.admit_from(promised, frame)
    }

    /// Takes a frame at the time that [`Self::admit`] gave. The stamp's `source` is 0.
    #[inline(always)]
    pub fn accept<'a>(&'a mut self, frame: &Frame<'a>, time: Time) -> (Stamp, Option<Packet<'a>>) {
        let stamp = self.clock.stamp(time);
        (stamp, self.decode(frame, stamp))
    }

    /// Takes at most a burst of frames, whose times are those that [`Self::admit`] would give. The
    /// frames that are not plain must then go to [`Self::decode`], in order.
    pub fn accept_burst(&mut self, frames: &[Frame], headers: &mut Headers) {
        let mut clock = self.clock;
        for ((frame, time), tie) in frames.iter().zip(&mut headers.time).zip(&mut headers.tie) {
            (*time, *tie) = (frame.time, clock.stamp(frame.time).tie.into());
        }
        self.clock = clock;
        headers.decode(frames, self.zones);
        self.counts.ip_frames += headers.plain.len() as u64;
    }

    /// The addresses of the packet that a frame holds. For a tunnel's fragment, the outer ones.
    #[inline]
    pub fn peek_pair(&self, frame: &Frame) -> Option<(Addr, Addr)> {
        Self::peek(frame, self.zones).map(|packet| (packet.src, packet.dst))
    }

    /// What [`Self::decode`] would find in a frame, unless that is a fragment.
    #[inline]
    pub fn peek<'a>(frame: &Frame<'a>, zones: Zones) -> Option<Packet<'a>> {
        decode::any(frame, zones, &mut 0, &mut 0).ok()
    }

    /// Lets `keeps` judge a frame by the packet that it gives, since a tunnel's fragments do not show
    /// that. A fragment is held for its datagram even if it is not kept. One that is kept must be
    /// accepted next, and no accepted fragment may be waiting that was not sifted.
    pub fn sift(&mut self, frame: &Frame, keeps: impl FnOnce(Option<&Packet>) -> bool) -> bool {
        let mut depth = 0;
        let fragment = match decode::any(frame, self.zones, &mut 0, &mut depth) {
            Ok(fragment @ Packet { fragment: Some(_), .. }) => fragment,
            other => return keeps(other.ok().as_ref()),
        };
        let fragment = Packet { stamp: Stamp { time: frame.time, ..fragment.stamp }, ..fragment };
        let taken = self.fragments.take(fragment, depth, self.zones, &mut self.counts);
        let is_kept = keeps(taken.ok().flatten().as_ref());
        if is_kept {
            let own = |it: Packet| {
                let (tcp_header, payload) = (it.decoded_tcp_header(), it.payload.to_vec());
                (Packet { payload: &[], tcp_header, ..it }, payload)
            };
            self.sifted.push_back(taken.map(|packet| packet.map(own)));
        }
        is_kept
    }

    /// A source for another thread, which takes the frames after the `earlier` ones, but for their fragments.
    pub fn fork(&self, earlier: &[Frame]) -> Self {
        Self { clock: self.clock.after(earlier), ..Self::new(self.zones) }
    }

    /// Takes its forks back, in order. Their fragments must then go to [`Self::decode`].
    pub fn join(&mut self, fork: Self) {
        self.clock = fork.clock;
        self.counts.join(&fork.counts);
    }

    /// As [`Self::decode`]. It gives `None` for a fragment, and does not count that.
    #[inline(never)]
    pub fn decode_unless_fragment<'a>(
        &mut self,
        frame: &Frame<'a>,
        stamp: Stamp,
    ) -> Option<Option<Packet<'a>>> {
        let mut ip_frames = self.counts.ip_frames;
        let packet = match decode::any(frame, self.zones, &mut ip_frames, &mut 0) {
            Ok(Packet { fragment: Some(_), .. }) => return None,
            decoded => decoded.map_err(|reason| self.counts.add(reason)).ok(),
        };
        self.counts.ip_frames = ip_frames;
        Some(packet.map(|packet| Packet { stamp, ..packet }))
    }

    /// The packet of any frame that has its stamp.
    #[inline(never)]
    pub fn decode<'a>(&'a mut self, frame: &Frame<'a>, stamp: Stamp) -> Option<Packet<'a>> {
        let mut depth = 0;
        match decode::any(frame, self.zones, &mut self.counts.ip_frames, &mut depth) {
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
        let Self { zones, counts, fragments, sifted, payload, .. } = self;
        let taken = match sifted.pop_front() {
            None => fragments.take(fragment, depth, *zones, counts),
            Some(Ok(Some((packet, bytes)))) => {
                *payload = bytes;
                Ok(Some(Packet { stamp: fragment.stamp, payload, ..packet }))
            }
            Some(nothing) => nothing.map(|_| None),
        };
        taken.map_err(|reason| counts.add(reason)).ok()?
    }
}
