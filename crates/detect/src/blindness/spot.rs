//! The record of a loss: when, in which pairs, how large, and whose tries it can have spoilt.

use std::ops::Range;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use super::{Flood, Groups};

/// How many misses a drop may fake, on average and at worst: a third of what names a host.
const FAKED_MISSES: u64 = 8;
/// It may fake one more for this many frames that arrived, or a fast tap would show no scan.
const ARRIVALS_PER_FAKED_MISS: u64 = 256;
const ARRIVALS_PER_HEAVY_DROP: u64 = 8;

/// A span of packet time in which a source may have lost frames of these groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindSpot {
    pub from_ns: Time,
    pub until_ns: Time,
    pub groups: Groups,
    /// Of 255 misses in it, how many still count.
    #[serde(default)]
    pub trust: u8,
    #[serde(default)]
    pub reach: Reach,
    /// With one, only the flows that it touches have lost frames.
    #[serde(default)]
    pub flood: Option<Flood>,
}

/// The tries whose silence a source's loss can explain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    /// Those that it carried, and any other source's that wait for an answer.
    #[default]
    Everyone,
    /// Those that it carried.
    Own,
    /// Other sources' SYNs that the client has followed up.
    Handshakes,
    /// Any source's that wait for an answer. A SYN with no follow-up still counts.
    Answers,
    /// The same, of those that it carried.
    OwnAnswers,
    /// No loss. Its tries may be answered on any tap, so the others' `Own` losses reach those that wait.
    Exposed,
}

impl BlindSpot {
    /// Everything may have been lost.
    pub fn of_all(span: Range<Time>) -> Self {
        let (from_ns, until_ns) = (span.start, span.end);
        Self {
            from_ns,
            until_ns,
            groups: Groups::ALL,
            trust: 0,
            reach: Reach::Everyone,
            flood: None,
        }
    }

    /// Each dropped frame fakes at most one miss, but they come in bursts and may all be one
    /// host's. So the more were dropped, the fewer misses count. Heavy drops also cost other
    /// taps' clients so many answers that all who go on are taken to have had one.
    pub fn of_drops(span: Range<Time>, dropped: u64, arrived: u64) -> impl Iterator<Item = Self> {
        let allowed = FAKED_MISSES + arrived / ARRIVALS_PER_FAKED_MISS;
        let trust = u64::from(u8::MAX) * allowed / allowed.saturating_add(dropped);
        let (all, is_heavy) = (Self::of_all(span), dropped > arrived / ARRIVALS_PER_HEAVY_DROP);
        let weighed = Self { trust: trust as u8, ..all };
        std::iter::once(weighed).chain(is_heavy.then(|| all.reaching(Reach::Handshakes)))
    }

    pub fn reaching(self, reach: Reach) -> Self {
        Self { reach, ..self }
    }

    /// Its part within a span, if it has one.
    pub fn within(self, span: &Range<Time>) -> Option<Self> {
        let (from_ns, until_ns) = (self.from_ns.max(span.start), self.until_ns.min(span.end));
        (from_ns < until_ns).then_some(Self { from_ns, until_ns, ..self })
    }

    /// Takes in one that differs only in time and goes on from it. Says whether it did.
    pub fn absorb(&mut self, next: &Self) -> bool {
        let goes_on = (self.groups, self.trust, self.reach, self.flood)
            == (next.groups, next.trust, next.reach, next.flood)
            && (self.from_ns..=self.until_ns).contains(&next.from_ns);
        if goes_on {
            self.until_ns = self.until_ns.max(next.until_ns);
        }
        goes_on
    }
}
