use seine_decode::Defragmenter;
use seine_model::{Event, Moment, Packet, SECOND, Time};

use crate::family::{Common, Family};
use crate::history::History;
use crate::key::{Narrow, Seed, Wide};
use crate::sessions::Sessions;
use crate::{Config, Counts};

/// How often, in packet time, a share of the table is swept.
const SWEEP_INTERVAL: Time = SECOND / 4;

/// A packet's hash, from [`Flows::prefetch`]. It holds for that packet in that table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hint(u64);

impl Hint {
    /// Equal for all packets of one flow, and evenly spread.
    #[inline]
    pub fn byte(self) -> u8 {
        self.0 as u8
    }
}

/// Every open flow of some address pairs. Packets must come in merge order.
///
/// The default has a random secret, and allocates nothing.
#[derive(Default)]
pub struct Flows {
    pub(crate) common: Common,
    pub(crate) narrow: Family<Narrow>,
    pub(crate) wide: Family<Wide>,
    pub(crate) history: History,
    pub(crate) fragments: Defragmenter,
    /// Every timer due before this time has fired.
    pub(crate) now: Time,
    pub(crate) swept_at: Time,
}

impl Flows {
    /// Flows whose memory use and saved bytes repeat from run to run, as their events always do.
    pub fn new(secret: u64) -> Self {
        let seed = Seed::new(secret);
        Self { common: Common::new(seed), history: History::new(seed), ..Self::default() }
    }

    /// Starts loading a packet's flow. It pays most for a few dozen packets in a row, before
    /// any of them goes to [`Self::packet`].
    #[inline(always)]
    pub fn prefetch(&self, packet: &Packet) -> Hint {
        Hint(match Narrow::fits(packet) {
            true => self.narrow.prefetch(&self.common, packet),
            false => self.wide.prefetch(&self.common, packet),
        })
    }

    /// Starts loading the flows of the first timers that are due before `end`. It pays when these
    /// flows have not been used for a while.
    pub fn prefetch_timers(&self, end: Time) {
        self.narrow.prefetch_timers(&self.common, &self.history, end);
        self.wide.prefetch_timers(&self.common, &self.history, end);
    }

    /// Fires the timers due by a packet's time, and then takes the packet.
    #[inline]
    pub fn packet(
        &mut self,
        config: &Config,
        packet: &Packet,
        hint: Hint,
        emit: &mut impl FnMut(&Event),
    ) {
        self.lazy_packet(config, (packet, hint), || packet.payload, emit);
    }

    /// The same for a packet whose payload is a stand-in, no longer than the real one. That is asked
    /// for only if its bytes may matter.
    ///
    /// Gives a time. Until then, a bare ACK or datagram like one that this packet's flow has had
    /// only keeps the flow alive, unless a later packet of the flow gives an earlier time.
    #[inline]
    pub fn lazy_packet<'a>(
        &mut self,
        config: &Config,
        (packet, hint): (&Packet<'a>, Hint),
        payload: impl FnOnce() -> &'a [u8],
        emit: &mut impl FnMut(&Event),
    ) -> Time {
        self.now = packet.stamp.time;
        if self.now >= self.common.next_upkeep {
            self.upkeep(config, self.now, emit);
        }
        match packet.fragment {
            None => self.whole(config, (packet, hint), payload, emit),
            Some(_) => self.fragment(config, &Packet { payload: payload(), ..*packet }, emit),
        }
    }

    /// Takes at once, by the time of the `last`, repeats of a packet that only kept its flow alive.
    /// Later packets may have been taken already.
    #[inline]
    pub fn keep_alive(&mut self, config: &Config, (packet, hint): (&Packet, Hint), last: Time) {
        match Narrow::fits(packet) {
            true => self.narrow.keep_alive(config, (packet, hint.0), last),
            false => self.wide.keep_alive(config, (packet, hint.0), last),
        }
    }

    #[cold]
    fn fragment(
        &mut self,
        config: &Config,
        packet: &Packet,
        emit: &mut impl FnMut(&Event),
    ) -> Time {
        let Some(datagram) = self.fragments.push_keeping(packet, config.limits.fragments) else {
            let expiry = self.now.saturating_add(config.limits.fragments);
            self.common.next_upkeep = self.common.next_upkeep.min(expiry);
            return Time::MAX;
        };
        match datagram.packet() {
            Ok(whole) => {
                self.whole(config, (&whole, self.prefetch(&whole)), || whole.payload, emit)
            }
            Err(_) => {
                self.common.counts.bad_datagrams += 1;
                Time::MAX
            }
        }
    }

    #[inline(always)]
    fn whole<'a>(
        &mut self,
        config: &Config,
        (packet, hint): (&Packet<'a>, Hint),
        payload: impl FnOnce() -> &'a [u8],
        emit: &mut impl FnMut(&Event),
    ) -> Time {
        let emit = &mut |event: &Event| self.history.pass(config, event, emit);
        if Narrow::fits(packet) {
            self.narrow.packet(&mut self.common, config, (packet, hint.0), payload, emit)
        } else {
            self.wide.packet(&mut self.common, config, (packet, hint.0), payload, emit)
        }
    }

    /// Fires the timers due before `until`. No later packet may be older than that.
    #[inline]
    pub fn advance(&mut self, config: &Config, until: Time, emit: &mut impl FnMut(&Event)) {
        self.now = self.now.max(until);
        if until > self.common.next_upkeep {
            self.upkeep(config, until - 1, emit);
        }
    }

    /// Fires the timers due up to and including `last`, and frees memory when that is due.
    #[inline(never)]
    fn upkeep(&mut self, config: &Config, last: Time, emit: &mut impl FnMut(&Event)) {
        let time_of = |moment: Option<Moment>| moment.map_or(Time::MAX, |moment| moment.time);
        let next_timer = loop {
            match (self.narrow.timers.first(), self.wide.timers.first()) {
                (Some(narrow), wide)
                    if narrow.time <= last && wide.is_none_or(|wide| narrow <= wide) =>
                {
                    self.narrow.prefetch_later(&self.common, &self.history);
                    let emit = &mut |event: &Event| self.history.pass(config, event, emit);
                    self.narrow.fire(&mut self.common, config, emit);
                }
                (_, Some(wide)) if wide.time <= last => {
                    self.wide.prefetch_later(&self.common, &self.history);
                    let emit = &mut |event: &Event| self.history.pass(config, event, emit);
                    self.wide.fire(&mut self.common, config, emit)
                }
                (narrow, wide) => break time_of(narrow).min(time_of(wide)),
            }
        };
        self.fragments.expire(last);
        self.common.counts.incomplete_datagrams = self.fragments.expired();
        let next_timer = next_timer.min(self.fragments.next_expiry().unwrap_or(Time::MAX));

        let elapsed = last.saturating_sub(self.swept_at);
        if elapsed >= SWEEP_INTERVAL {
            self.swept_at = last;
            self.sweep(elapsed);
        }
        self.common.next_upkeep = next_timer.min(self.swept_at.saturating_add(SWEEP_INTERVAL));
    }

    fn sweep(&mut self, elapsed: Time) {
        self.narrow.sweep(&mut self.common, self.swept_at, elapsed);
        self.wide.sweep(&mut self.common, self.swept_at, elapsed);
        self.history.sweep(self.swept_at, elapsed);
        if self.common.sessions.is_sparse() {
            let new = Sessions::new(self.common.seed.password_key());
            let mut old = std::mem::replace(&mut self.common.sessions, new);
            if !old.is_empty() {
                for flow in self.narrow.table.flows_mut().chain(self.wide.table.flows_mut()) {
                    self.common.sessions.take_over(&mut old, flow);
                }
            }
        }
    }

    /// The flows held. Those just forgotten count until they are swept: typically one in twenty.
    pub fn open_flows(&self) -> u64 {
        (self.narrow.table.len() + self.wide.table.len()) as u64
    }

    pub fn counts(&self) -> &Counts {
        &self.common.counts
    }

    /// The memory that it holds beyond its own size.
    pub fn memory_bytes(&self) -> usize {
        self.narrow.memory_bytes()
            + self.wide.memory_bytes()
            + self.common.sessions.memory_bytes()
            + self.history.memory_bytes()
            + self.fragments.memory_bytes()
    }
}
