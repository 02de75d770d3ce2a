//! The addresses that are safe to block.

use std::net::IpAddr;
use std::ops::Bound;

use seine_model::{Addr, Hosts, SECOND, Time, Way};
use serde::{Deserialize, Serialize};

use crate::decision::Silences;
use crate::record::Record;
use crate::{Actor, Clocks, Id, Incidents};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocked {
    pub incident: Id,
    pub address: Addr,
    /// At least 1.
    pub seconds_left: u64,
}

impl Incidents {
    /// Strangers whose address a saved alert has proved within `lasts`, by both clocks, so that an
    /// entry expires also while packet time stands still. They come in the order of their ids.
    pub fn block_list(
        &self,
        lasts: Time,
        now: Clocks,
        after: Option<Id>,
    ) -> impl Iterator<Item = Blocked> {
        let (silences, mut parts) = (Silences::new(self.silences(now.wall)), Vec::new());
        let rest = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.records.range(rest).filter_map(move |(&incident, record)| {
            let address = stranger(record)?;
            silences.sift(record, &mut parts);
            let (time, saved_at) = parts.iter().filter_map(|part| part.proof).max()?;
            let age = now.packet.saturating_sub(time).max(now.wall.saturating_sub(saved_at));
            let seconds_left = lasts.saturating_sub(age).div_ceil(SECOND);
            (seconds_left > 0).then_some(Blocked { incident, address, seconds_left })
        })
    }
}

/// Its address, if it is one host that no alert has called ours, and that a router could forward for.
fn stranger(record: &Record) -> Option<Addr> {
    let Actor::Hosts(Hosts { first, last, ports: None }) = record.actor else { return None };
    let was_ours = |way: Way| record.parts.iter().any(|part| part.ways[way as usize] > 0);
    let is_local = match IpAddr::from(first) {
        ip if ip.is_unspecified() || ip.is_loopback() || ip.is_multicast() => true,
        IpAddr::V4(ip) => ip.is_link_local() || ip.is_broadcast(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    (first == last && !is_local && !was_ours(Way::Outbound) && !was_ours(Way::Internal))
        .then_some(first)
}
