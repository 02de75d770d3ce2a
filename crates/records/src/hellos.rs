//! The hellos of QUIC whose name may be in parts, which several datagrams bring.

use std::collections::BTreeMap;

use seine_model::{SECOND, Time, Wide};
use seine_protocols::{Excerpt, HelloParts};

/// From a hello's first part. A lost one is sent again after a second.
const KEPT_FOR: Time = 2 * SECOND;

/// A flow's addresses, its ports and its zone, and a connection's number.
pub type Key = ([u128; 2], [u32; 2], u16);

#[derive(Default)]
pub struct Hellos(pub BTreeMap<Key, (Time, HelloParts)>);

impl Hellos {
    /// Gives the name that an excerpt completes.
    #[inline(never)]
    pub fn take(&mut self, (flow, now): (&Wide, Time), excerpt: &[u8]) -> Option<Vec<u8>> {
        let excerpt = Excerpt::read(excerpt)?;
        let key = ([flow.low, flow.high], [flow.ports, flow.zone], excerpt.id);
        let known = self.0.remove(&key).filter(|(since, _)| now - since < KEPT_FOR);
        let (since, mut parts) = known.unwrap_or_else(|| (now, HelloParts::new(excerpt.id)));
        let name = parts.take(excerpt).map(Vec::from);
        if name.is_none() {
            self.0.insert(key, (since, parts));
        }
        name
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, (since, _)| (now - 1).saturating_sub(*since) < KEPT_FOR);
    }

    /// At most.
    pub fn memory_bytes(&self) -> usize {
        self.0.len() * (2 * size_of::<(Key, (Time, HelloParts))>() + HelloParts::MAX_RUNS_BYTES)
    }
}
