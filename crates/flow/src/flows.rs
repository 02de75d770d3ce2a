use seine_decode::Defragmenter;
use seine_model::{Event, Moment, Packet, SECOND, Time};
use seine_protocols::PasswordKey;

use crate::family::{Common, Family};
use crate::head::{AnyKey, Head, Rest};
use crate::history::History;
use crate::key::{Narrow, Seed, Wide};
use crate::sessions::Sessions;
use crate::table::Table;
use crate::{Config, Counts};

/// How often, in packet time, a share of the table is swept. Each visit to a small table waits for
/// memory as long as it sweeps, and a large one must not pause for long.
const SWEEP_INTERVAL: Time = SECOND;
const LARGE_SWEEP_INTERVAL: Time = SECOND / 4;
const LARGE_FLOWS: u64 = 1 << 16;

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
    pub(crate) next_sweep: Time,
}

impl Flows {
    /// Flows whose memory use and saved bytes repeat from run to run, as their events always do.
    pub fn new(secret: u64) -> Self {
        let seed = Seed::new(secret);
        Self { common: Common::new(seed), history: History::new(seed), ..Self::default() }
    }

    /// Replaces the key of passwords' digests, which otherwise comes from the secret. It is not saved.
    pub fn set_password_key(&mut self, key: [u64; 2]) {
        self.common.sessions.key = PasswordKey(key);
    }

    #[inline(always)]
    pub fn head(&self, packet: &Packet) -> Head {
        Head::of(packet, &self.common.seed)
    }

    /// Starts loading a packet's flow. Each of these waits for its page to be found, so they cost
    /// least with little work between them.
    #[inline(always)]
    pub fn prefetch_head(&self, head: &Head) {
        match head.key {
            AnyKey::Narrow(_) => self.narrow.table.prefetch(head.hash),
            AnyKey::Wide(_) => self.wide.table.prefetch(head.hash),
        }
    }

    /// Both of those.
    #[inline(always)]
    pub fn prefetch(&self, packet: &Packet) -> Head {
        let head = self.head(packet);
        self.prefetch_head(&head);
        head
    }

    /// Starts loading what leads to the tables and the timers.
    pub fn prefetch_roots(&self) {
        self.narrow.timers.prefetch_root();
        self.wide.timers.prefetch_root();
        [&self.narrow.table, &self.history.narrow].into_iter().for_each(Table::prefetch_root);
        [&self.wide.table, &self.history.wide].into_iter().for_each(Table::prefetch_root);
    }

    /// Starts loading the flows of the first timers. From now on, it does so only for timers that
    /// are due before `end`, since it will then be left alone for a while.
    pub fn prefetch_timers(&mut self, end: Time) {
        self.common.prefetch_before = end;
        self.narrow.timers.prefetch_first(end);
        self.wide.timers.prefetch_first(end);
        self.narrow.prefetch_timers(&self.common, &self.history);
        self.wide.prefetch_timers(&self.common, &self.history);
    }

    /// Fires the timers due by a packet's time, and then takes the packet.
    #[inline]
    pub fn packet(
        &mut self,
        config: &Config,
        packet: &Packet,
        head: Head,
        emit: &mut impl FnMut(&Event),
    ) {
        self.lazy_packet(config, &head, (|| *packet, || packet.payload), emit);
    }

    /// The same, for a packet of which most often only the head matters.
    ///
    /// Gives a time. Until then, a bare ACK or datagram like one that this packet's flow has had
    /// only keeps the flow alive, unless a later packet of the flow gives an earlier time.
    #[inline(always)]
    pub fn lazy_packet<'a>(
        &mut self,
        config: &Config,
        head: &Head,
        rest: impl Rest<'a>,
        emit: &mut impl FnMut(&Event),
    ) -> Time {
        self.now = head.stamp.time;
        if self.now >= self.common.next_upkeep {
            self.upkeep(config, self.now, emit);
        }
        match head.is_fragment {
            false => self.whole(config, head, rest, emit),
            true => self.fragment(config, &rest.packet(), emit),
        }
    }

    /// Takes at once, by the time of the `last`, repeats of a packet that only kept its flow alive.
    /// Later packets may have been taken already.
    #[inline]
    pub fn keep_alive(&mut self, config: &Config, head: &Head, last: Time) {
        match &head.key {
            AnyKey::Narrow(key) => self.narrow.keep_alive(config, (key, head), last),
            AnyKey::Wide(key) => self.wide.keep_alive(config, (key, head), last),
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
            Ok(whole) => self.whole(config, &self.head(&whole), (|| whole, || whole.payload), emit),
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
        head: &Head,
        rest: impl Rest<'a>,
        emit: &mut impl FnMut(&Event),
    ) -> Time {
        let emit = &mut |event: &Event| self.history.pass(config, event, emit);
        match &head.key {
            AnyKey::Narrow(key) => {
                self.narrow.packet(&mut self.common, config, (key, head), rest, emit)
            }
            AnyKey::Wide(key) => {
                self.wide.packet(&mut self.common, config, (key, head), rest, emit)
            }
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
        if last >= self.next_sweep {
            self.swept_at = last;
            self.sweep(elapsed);
            let is_large = self.open_flows() >= LARGE_FLOWS;
            self.next_sweep =
                last.saturating_add(if is_large { LARGE_SWEEP_INTERVAL } else { SWEEP_INTERVAL });
        }
        self.common.next_upkeep = next_timer.min(self.next_sweep);
    }

    fn sweep(&mut self, elapsed: Time) {
        self.narrow.sweep(&mut self.common, self.swept_at, elapsed);
        self.wide.sweep(&mut self.common, self.swept_at, elapsed);
        self.history.sweep(self.swept_at, elapsed);
        self.common.sessions.recount();
        if self.common.sessions.is_sparse() {
            let new = Sessions::new(self.common.sessions.key);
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
