//! The addresses that are safe to block.

use std::net::IpAddr;

use seine_model::{Addr, Hosts, SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::decision::Silences;
use crate::record::{Proof, Record, is_victim};
use crate::{Actor, Clocks, Id, Incidents};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocked {
    pub incident: Id,
    pub address: Addr,
    /// At least 1.
    pub seconds_left: u64,
}

/// Finds, a step at a time, the strangers whose address a saved alert has proved within `lasts`. That
/// goes by both clocks, so that an entry expires also while packet time stands still.
pub struct BlockListing {
    lasts: Time,
    /// A handshake proves an address only within its zone.
    zone: u32,
    now: Clocks,
    silences: Silences,
    passed: Option<Id>,
    /// In the order of their ids.
    pub found: Vec<Blocked>,
}

impl BlockListing {
    pub fn new(
        view: &Incidents,
        (lasts, zone): (Time, u32),
        now: Clocks,
        after: Option<Id>,
    ) -> Self {
        let silences = Silences::new(view.silences(now.wall));
        Self { lasts, zone, now, silences, passed: after, found: Vec::new() }
    }

    /// Returns whether there is more to do.
    pub fn step(&mut self, view: &Incidents) -> bool {
        let Clocks { packet, wall } = self.now;
        let age = |proof: &Proof| {
            let by_packets = packet.max(proof.restored_at).saturating_sub(proof.time);
            by_packets.max(wall.saturating_sub(proof.saved_at))
        };
        let mut rest = view.records.after(self.passed);
        for (incident, record) in rest.by_ref().take(self.silences.records_per_step()) {
            self.passed = Some(incident);
            let parts = self.silences.sift(&record);
            if let Some(age) = parts.iter().filter_map(|part| part.proof.as_ref()).map(age).min()
                && age < self.lasts
                && record.zone == self.zone
                && !is_victim(&record.parts)
                && let Some(address) = routed_host(&record).filter(|it| !view.ours.has(*it))
            {
                let seconds_left = (self.lasts - age).div_ceil(SECOND);
                self.found.push(Blocked { incident, address, seconds_left });
            }
        }
        rest.next().is_some()
    }
}

/// Its address, if it is one host that a router could forward for.
fn routed_host(record: &Record) -> Option<Addr> {
    let Actor::Hosts(Hosts { first, last, ports: None }) = record.actor else { return None };
    let is_local = match IpAddr::from(first) {
        ip if ip.is_unspecified() || ip.is_loopback() || ip.is_multicast() => true,
        IpAddr::V4(ip) => ip.is_link_local() || ip.is_broadcast(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    (first == last && !is_local).then_some(first)
}
