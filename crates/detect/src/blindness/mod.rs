//! Keeps verdicts from resting on silence where frames may have been lost.
//!
//! Every event passes here on its way from the flows to the rules. What was seen always counts.

mod groups;

use std::ops::Range;

use seine_model::{Event, EventData, Limits, SECOND, Time, proto};
use serde::{Deserialize, Serialize};

pub use self::groups::{GROUPS, Group, Grouper, Groups};

/// How far an answer on one tap can be stamped before its try on another.
const TAP_SKEW: Time = SECOND / 10;

/// A span of packet time in which frames of these groups may have been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindSpot {
    pub from_ns: Time,
    pub until_ns: Time,
    pub groups: Groups,
}

impl BlindSpot {
    pub fn of_all(span: Range<Time>) -> Self {
        Self { from_ns: span.start, until_ns: span.end, groups: Groups::ALL }
    }

    /// Its part within a span, if it has one.
    pub fn within(self, span: &Range<Time>) -> Option<Self> {
        let (from_ns, until_ns) = (self.from_ns.max(span.start), self.until_ns.min(span.end));
        (from_ns < until_ns).then_some(Self { from_ns, until_ns, ..self })
    }
}

/// The blind spots so far.
pub(crate) struct BlindSpots {
    grouper: Grouper,
    /// Those that no event has reached yet, latest first.
    upcoming: Vec<BlindSpot>,
    /// By group, the end of the others. Empty while there are none.
    blind_until: Vec<Time>,
}

impl BlindSpots {
    pub fn new(grouper: Grouper) -> Self {
        Self { grouper, upcoming: Vec::new(), blind_until: Vec::new() }
    }

    /// Each must be added before any event that is later than its start.
    pub fn add(&mut self, spots: impl Iterator<Item = BlindSpot>) {
        self.upcoming.extend(spots);
        self.upcoming.sort_by_key(|spot| std::cmp::Reverse(spot.from_ns));
    }

    /// Takes in those that begin before `time`. No later event may be older than that.
    pub fn advance(&mut self, time: Time) {
        while let Some(spot) = self.upcoming.pop_if(|spot| spot.from_ns < time) {
            self.blind_until.resize(GROUPS, 0);
            for group in spot.groups.iter() {
                let until = &mut self.blind_until[usize::from(group)];
                *until = spot.until_ns.max(*until);
            }
        }
    }

    #[inline(always)]
    pub fn pass(&mut self, limits: &Limits, event: &Event, emit: impl FnOnce(&Event)) {
        let mut event = event;
        let assumed;
        if !(self.upcoming.is_empty() && self.blind_until.is_empty())
            && self.is_in_doubt(limits, event)
        {
            // A conversation that goes on has most likely been answered.
            let EventData::ContactMade { late, stray, .. } = event.data else { return };
            assumed =
                Event { data: EventData::ContactMade { answered: true, late, stray }, ..*event };
            event = &assumed;
        }
        emit(event);
    }

    #[inline(never)]
    fn is_in_doubt(&mut self, limits: &Limits, event: &Event) -> bool {
        let Some(silence) = silence_before(limits, event) else { return false };
        self.advance(event.moment.time);
        let group = self.grouper.group(Some((event.endpoints.client, event.endpoints.server)));
        let since = event.moment.cause.time.saturating_sub(silence.saturating_add(TAP_SKEW));
        self.blind_until.get(usize::from(group)).is_some_and(|&until| until > since)
    }

    /// Once it has been advanced past all that were added.
    pub fn save(&self, out: &mut Vec<u8>) {
        debug_assert!(self.upcoming.is_empty());
        out.push((!self.blind_until.is_empty()).into());
        out.extend(self.blind_until.iter().flat_map(|until| until.to_le_bytes()));
    }

    pub fn load(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let groups = GROUPS * usize::from(*bytes.split_off_first()? != 0);
        let (words, _) = bytes.split_off(..groups * size_of::<Time>())?.as_chunks();
        self.blind_until = words.iter().copied().map(Time::from_le_bytes).collect();
        Some(())
    }
}

/// For an event that rests on something not having been seen: for how long before the packet that
/// caused it. For a timer, that is the packet that set it.
fn silence_before(limits: &Limits, event: &Event) -> Option<Time> {
    let is_timed_out = event.moment.cause.time < event.moment.time;
    // What looks like a probe may be the reply to a datagram that was lost.
    let as_probe = if event.endpoints.proto == proto::UDP { limits.linger } else { 0 };
    match event.data {
        // With its handshake lost, any connection that is still open looks like this.
        EventData::ContactMissed { stray: true, .. } => Some(limits.tcp_idle),
        EventData::ContactMissed { refused: true, .. } => None,
        EventData::ContactMade { answered: false, .. } => Some(limits.linger),
        EventData::ContactMissed { .. }
        | EventData::AttemptFailed {}
        | EventData::AttemptUnconfirmed {}
        | EventData::ProbeUnanswered {} => is_timed_out.then_some(as_probe),
        _ => None,
    }
}
