use std::collections::BTreeMap;

use seine_model::{Addr, Packet, Stamp, Time};

use crate::clock::Clock;
use crate::decode::{ip, link, tunnel};
use crate::{Counts, Frame, Refusal, ResumeError, Zones};

/// The per-source stage that the reference and ingress share.
#[derive(Debug, Default)]
pub struct Source {
    zones: Zones,
    clock: Clock,
    counts: Counts,
}

impl Source {
    pub fn new(zones: Zones) -> Self {
        Self { zones, ..Self::default() }
    }

    pub fn latest(&self) -> Option<Time> {
        self.clock.latest()
    }

    #[inline]
    pub fn admit(&self, frame: &Frame, promised: Time) -> Result<Time, Refusal> {
        let time = self.clock.admit(frame.time, frame.next_time)?;
        if time < promised { Err(Refusal::Late) } else { Ok(time) }
    }

    pub fn accept<'a>(&'a mut self, frame: &Frame<'a>, time: Time) -> (Stamp, Option<Packet<'a>>) {
        let stamp = self.clock.stamp(time);
        let packet = link::find_ip(frame, self.zones).and_then(|rest| {
            self.counts.ip_frames += 1;
            tunnel::innermost(ip::parse(rest)?, self.zones, &mut 0)
        });
        let packet = packet.map_err(|reason| self.counts.add(reason)).ok();
        (stamp, packet.map(|packet| Packet { stamp, ..packet }))
    }

    pub fn peek_pair(&self, frame: &Frame) -> Option<(Addr, Addr)> {
        let outer = link::find_ip(frame, self.zones).and_then(ip::parse).ok()?;
        let packet = tunnel::innermost(outer, self.zones, &mut 0).ok()?;
        Some((packet.src, packet.dst))
    }

    pub fn counts(&self) -> &Counts {
        &self.counts
    }

    pub fn take_changes(&mut self) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        vec![(vec![0], postcard::to_stdvec(&self.clock).ok())]
    }

    pub fn resume(zones: Zones, entries: &BTreeMap<Vec<u8>, Vec<u8>>) -> Result<Self, ResumeError> {
        let clock = entries.get(&[0][..]).map(|bytes| postcard::from_bytes(bytes)).transpose()?;
        Ok(Self { clock: clock.unwrap_or_default(), ..Self::new(zones) })
    }
}
