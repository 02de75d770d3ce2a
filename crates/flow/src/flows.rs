use std::cell::RefCell;

use seine_decode::Defragmenter;
use seine_model::{Bodies, Body, Burst, Event, Narrow, Packet, SECOND, Stamp, Time, Wide};
use seine_protocols::{PasswordKey, Thinned, Thinner};

use crate::family::{Family, FlowReaper, Record};
use crate::history::History;
use crate::key::{Ends, Key, Seed};
use crate::plan::Plan;
use crate::sightings::Sightings;
use crate::tcp::Connections;
use crate::timers::Timers;
use crate::turns::Turns;
use crate::{Config, Counts, Handshakes, Ranking, fragments};

/// How often, in packet time, a share of each table is swept. Each visit to a small table waits for
/// memory as long as it sweeps, and a large one must not pause for long.
const SWEEP_INTERVAL: Time = SECOND;
const LARGE_SWEEP_INTERVAL: Time = SECOND / 8;
const LARGE_FLOWS: u64 = 1 << 16;

/// Timers that are due before any packet fire so many at a time.
const TIMERS_AT_ONCE: usize = 512;
/// A thread gives up its buffers after a burst with more packets and timers than this.
const KEPT_SCRATCH: usize = 1 << 16;

#[derive(Default)]
struct Scratch {
    plan: Plan,
    payload: Vec<u8>,
    thinner: Thinner,
    room: RefCell<(Thinner, Vec<u8>)>,
    /// For callers that have none.
    burst: Burst,
}

thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());

/// Every open flow of some address pairs.
///
/// The default has a random secret. A new one allocates nothing.
pub struct Flows {
    pub(crate) seed: Seed,
    pub(crate) narrow: Family<Narrow>,
    pub(crate) wide: Family<Wide>,
    pub(crate) timers: Timers,
    pub(crate) history: History,
    pub(crate) sightings: Sightings,
    pub(crate) connections: Connections,
    pub(crate) fragments: Defragmenter,
    pub(crate) counts: Counts,
    pub(crate) handshakes: Handshakes,
    pub(crate) ranking: Ranking,
    /// Every timer due before this time has fired.
    pub(crate) now: Time,
    pub(crate) swept_at: Time,
    /// No open flow has a later deadline: of other protocols, and of TCP.
    pub(crate) latest_deadlines: [Time; 2],
}

impl Default for Flows {
    fn default() -> Self {
        Self::with_seed(Seed::default())
    }
}

impl Flows {
    /// Flows whose memory use and saved bytes repeat from run to run, as their events always do.
    pub fn new(secret: u64) -> Self {
        Self::with_seed(Seed::new(secret))
    }

    pub(crate) fn with_seed(seed: Seed) -> Self {
        let (history, connections) = (History::new(seed), Connections::new(seed.password_key()));
        let (narrow, wide, timers, fragments, counts, now, swept_at, latest_deadlines) =
            Default::default();
        Self {
            seed,
            narrow,
            wide,
            timers,
            history,
            sightings: Sightings::new(seed),
            connections,
            fragments,
            counts,
            handshakes: Handshakes::default(),
            ranking: Ranking::default(),
            now,
            swept_at,
            latest_deadlines,
        }
    }

    /// Replaces the key of passwords' digests, which otherwise comes from the secret. It is not saved.
    pub fn set_password_key(&mut self, key: [u64; 2]) {
        self.connections.key = PasswordKey(key);
    }

    /// Needed where sources come and go, so that their ranks change. It is not saved.
    pub fn set_ranking(&mut self, ranking: &Ranking) {
        self.ranking = ranking.clone();
    }

    /// Call it when another config takes over. Readers that this has no use for go at once, or they would
    /// miss bytes unawares until rules came to need them again.
    pub fn change_config(&mut self, config: &Config) {
        fn change<K: Key>(family: &mut Family<K>, connections: &mut Connections, config: &Config) {
            family.change_each(|Record { flow, key }| {
                connections.change_readers(flow, Ends(&key.ends()), config.readers());
            });
        }
        if !self.connections.is_empty() {
            change(&mut self.narrow, &mut self.connections, config);
            change(&mut self.wide, &mut self.connections, config);
        }
    }

    /// Starts loading what leads to the tables and the timers.
    pub fn prefetch_roots(&self) {
        self.timers.prefetch_root();
        self.narrow.prefetch_root();
        self.wide.prefetch_root();
        self.history.memories.table.prefetch_root();
        self.sightings.prefetch_roots();
    }

    /// Starts loading the first timers.
    pub fn prefetch_timers(&self) {
        self.timers.prefetch_first();
    }

    /// Takes a burst, which it leaves empty, and the timers that are due before `until`.
    ///
    /// The burst follows all earlier packets in merge order. Its packets are no older than `first`, and
    /// older than `until`, which is at most [`Config::longest_burst`] later.
    pub fn burst(
        &mut self,
        config: &Config,
        (burst, bodies): (&mut Burst, &dyn Bodies),
        std::ops::Range { start: first, end: until }: std::ops::Range<Time>,
        emit: &mut dyn FnMut(&Event),
    ) {
        debug_assert!(burst.arrivals.is_empty() || until - first <= config.longest_burst());
        SCRATCH.with_borrow_mut(|scratch| {
            loop {
                let due = &mut scratch.plan.due;
                due.clear();
                // These may set timers, which fall due no sooner than this.
                let safe = self.timers.next_time().saturating_add(config.longest_burst());
                self.timers.take_due(first.min(safe), TIMERS_AT_ONCE, due);
                if due.is_empty() || due.len() < TIMERS_AT_ONCE && until <= safe {
                    break self.timers.take_due(until, usize::MAX, due);
                }
                let (mut none, no_bodies) = (Burst::default(), &Body::default());
                self.take(config, scratch, (&mut none, no_bodies), (first, first), emit);
            }
            if !(burst.arrivals.is_empty() && scratch.plan.due.is_empty()) {
                self.take(config, scratch, (burst, bodies), (first, until), emit);
            }
        });
        self.now = self.now.max(until);
        self.upkeep();
    }

    /// A burst of one packet.
    pub fn packet(&mut self, config: &Config, packet: &Packet, emit: &mut dyn FnMut(&Event)) {
        let mut burst = SCRATCH.with_borrow_mut(|scratch| std::mem::take(&mut scratch.burst));
        burst.push(packet, (!packet.is_header_only || packet.fragment.is_some()).then_some(0), 0);
        let span = packet.stamp.time..packet.stamp.time.saturating_add(1);
        self.burst(config, (&mut burst, &Body::of(packet)), span, emit);
        SCRATCH.with_borrow_mut(|scratch| scratch.burst = burst);
    }

    /// Fires the timers due before `until`. No later packet may be older than that.
    pub fn advance(&mut self, config: &Config, until: Time, emit: &mut dyn FnMut(&Event)) {
        if self.timers.next_time() < until {
            return self.burst(
                config,
                (&mut Burst::default(), &Body::default()),
                until..until,
                emit,
            );
        }
        self.now = self.now.max(until);
        self.upkeep();
    }

    /// Reads at `now` the bytes that still wait, of the packets whose source has ended. Call it after
    /// all earlier packets, and before any of that time.
    pub fn end_sources(
        &mut self,
        config: &Config,
        now: Time,
        has_ended: impl Fn(Stamp) -> bool,
        emit: &mut dyn FnMut(&Event),
    ) {
        self.advance(config, now, emit);
        SCRATCH.with_borrow_mut(|scratch| {
            // The end of one wait can start another.
            loop {
                scratch.plan.due.clear();
                self.timers.take_early(now, &has_ended, &mut scratch.plan.due);
                if scratch.plan.due.is_empty() {
                    break;
                }
                let (mut none, no_bodies) = (Burst::default(), &Body::default());
                self.take(config, scratch, (&mut none, no_bodies), (now, now), emit);
            }
        });
    }

    fn take(
        &mut self,
        config: &Config,
        Scratch { plan, payload, thinner, room, .. }: &mut Scratch,
        (burst, bodies): (&mut Burst, &dyn Bodies),
        span: (Time, Time),
        emit: &mut dyn FnMut(&Event),
    ) {
        let bodies = &Thinned { bodies, readers: config.readers(), room };
        let mut datagrams = Vec::new();
        if !burst.fragments.is_empty() {
            let (fragments, counts) = ((&mut self.fragments, config), &mut self.counts);
            datagrams = fragments::reassemble(fragments, (burst, bodies), counts, payload);
        }
        plan.find(self, burst);
        plan.pick(self, config, burst, span);
        let Self { timers, history, sightings, connections, counts, handshakes, ranking, .. } =
            self;
        let (history, sightings) = (RefCell::new(history), RefCell::new(sightings));
        let notes = &mut |ends: &_, now, name, new| history.borrow_mut().note(ends, now, name, new);
        let emit = &mut |event: &mut Event| history.borrow_mut().pass(config, event, emit);
        let keep_in_use = &mut |ends: &_, now, is_answered| {
            history.borrow_mut().keep_in_use(
                &config.remembered(ends),
                now,
                is_answered,
                &config.limits,
            );
        };
        let is_copy = &mut |ends: &_, packet, stamp: Stamp| {
            let source = || ranking.source_of(stamp).unwrap_or(stamp.source.into());
            crate::seen_twice::is_copy(
                (&mut sightings.borrow_mut(), &history.borrow().memories),
                ends,
                packet,
                (stamp.time, source),
            )
        };
        let is_of_first_source = &mut |ends: &_, arrival: &seine_model::Arrival| {
            let stamp = arrival.stamp();
            let source = ranking.source_of(stamp).unwrap_or(stamp.source.into());
            let memory = (&mut **sightings.borrow_mut(), &history.borrow().memories);
            crate::seen_twice::is_of_first_source(
                memory,
                (ends, arrival.fingerprint),
                (stamp.time, source),
            )
        };
        let datagrams = &datagrams;
        Turns {
            config,
            ranking,
            burst,
            bodies,
            datagrams,
            connections,
            timers,
            counts,
            handshakes,
            notes,
            scratch: payload,
            thinner,
            emit,
            keep_in_use,
            is_copy,
            is_of_first_source,
            replies: 0,
        }
        .take_all(plan);
        plan.end(self);
        if burst.arrivals.len() + plan.due.len() > KEPT_SCRATCH {
            (*plan, *burst) = Default::default();
        }
        burst.clear();
    }

    /// Frees memory when that is due.
    #[inline]
    fn upkeep(&mut self) {
        self.fragments.expire(self.now.saturating_sub(1));
        self.counts.incomplete_datagrams = self.fragments.expired();
        let elapsed = self.now - self.swept_at;
        if elapsed >= SWEEP_INTERVAL
            || elapsed >= LARGE_SWEEP_INTERVAL && self.open_flows() >= LARGE_FLOWS
        {
            self.sweep(elapsed);
        }
    }

    #[inline(never)]
    fn sweep(&mut self, elapsed: Time) {
        self.swept_at = self.now;
        let reaper =
            &mut FlowReaper { seed: &self.seed, now: self.now, connections: &mut self.connections };
        self.narrow.sweep(elapsed, reaper);
        self.wide.sweep(elapsed, reaper);
        self.timers.trim();
        // A packet may yet come with the time of the last one.
        self.history.memories.sweep(self.now - 1, elapsed);
        self.sightings.advance(self.now - 1);
        self.connections.recount();
        if self.connections.is_sparse() {
            let mut new = Connections::new(self.connections.key);
            new.omissions = self.connections.omissions;
            let mut old = std::mem::replace(&mut self.connections, new);
            if !old.is_empty() {
                self.narrow
                    .change_each(|held| self.connections.take_over(&mut old, &mut held.flow));
                self.wide.change_each(|held| self.connections.take_over(&mut old, &mut held.flow));
            }
        }
    }

    /// The flows held. Those just forgotten count until they are swept: at most about one in twelve.
    pub fn open_flows(&self) -> u64 {
        (self.narrow.len() + self.wide.len()) as u64
    }

    pub fn counts(&self) -> &Counts {
        &self.counts
    }

    /// Those since the last call.
    pub fn take_handshakes(&mut self) -> Handshakes {
        std::mem::take(&mut self.handshakes)
    }

    /// How often since the last call a reader has needed bytes that thinning omits.
    pub fn take_omissions(&mut self) -> u64 {
        std::mem::take(&mut self.connections.omissions)
    }

    /// The memory that it holds beyond its own size.
    pub fn memory_bytes(&self) -> usize {
        self.narrow.memory_bytes()
            + self.wide.memory_bytes()
            + self.timers.memory_bytes()
            + self.connections.memory_bytes()
            + self.history.memories.memory_bytes()
            + self.sightings.memory_bytes()
            + self.fragments.memory_bytes()
    }
}
