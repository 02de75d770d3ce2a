//! The passes that prepare a burst: they find its flows, load all that its packets and timers will
//! touch, and pick the few packets that must be taken one by one.
//!
//! Most series are *quiet*: their flows are steady, and their packets only move a deadline, in whatever
//! order. Those cost one step for the whole series. Any other series *stirs* its flow.

use std::hint::select_unpredictable;

use seine_model::{
    Arrival, Burst, EventKind, Limits, Merger, Narrow, Series, Time, Wide, mark, proto, tcp,
};

use crate::Config;
use crate::family::{FlowReaper, Searches};
use crate::flow::{Flow, bit, heed, is_within_skew, of};
use crate::flows::Flows;
use crate::key::Ends;
use crate::life::{CONTROL, PINGS, UNSETTLED};
use crate::steps::Case;
use crate::tcp::PREFETCH_DEPTH;
use crate::timers::{Purpose, Timer};

const _: () = assert!(mark::SENDERS >> 8 == bit::SENT | bit::SENT << 1);
const _: () =
    assert!(mark::TELLING >> 1 == mark::BODY && mark::TELLING >> 9 == heed::BODIES as u16);

const SYN_ACK: u8 = tcp::SYN | tcp::ACK;

/// What keeps a series of some protocol quiet.
struct Lull {
    idle: Time,
    /// The bits of its flow's age that must not change.
    ages: Time,
    /// The marks that it must lack.
    stirring: u16,
    /// The same, while only one side has sent.
    stirring_one_way: u16,
}

/// It holds nothing between bursts, so all flows of a thread share one, which stays in the cache.
#[derive(Default)]
pub struct Plan {
    /// The timers that fire, with their times. Their series follow those of the packets.
    pub due: Vec<(Time, Timer)>,
    /// The arrivals that are taken one by one, in merge order. Each is how far into the burst it came, above its index.
    picked: Vec<u64>,
    merger: Merger,
    /// By series.
    flows: Vec<*mut Flow>,
    /// By series: the marks that make one of its arrivals a turn.
    wanted: Vec<u16>,
    /// By series, for those that have turns.
    cases: Vec<Case>,
    /// The series that have turns.
    active: Vec<u32>,
    narrow: Searches<Narrow>,
    wide: Searches<Wide>,
    /// The contacts that timers will report: their hashes in the history, and whether each is answered.
    contacts: Vec<([u64; 2], bool)>,
    /// The connections that will be read.
    read: Vec<u32>,
}

/// An arrival that is taken by itself.
pub struct Turn<'a> {
    pub arrival: &'a Arrival,
    /// That arrival's index.
    pub at: u32,
    /// With no state.
    pub case: Case,
    /// Whether it must move its flow on, beside being read. One without a body always does.
    pub is_stirred: bool,
}

/// The flows of a burst's series, between [`Plan::find`] and [`Plan::end`].
pub struct Found<'a>(&'a [*mut Flow]);

impl Found<'_> {
    #[inline(always)]
    pub fn flow(&mut self, series: usize) -> &mut Flow {
        debug_assert!(!self.0[series].is_null(), "its timer needs no flow");
        // SAFETY: the pointer is to a record of a table that nothing else touches until the plan
        // ends. Series may share a flow, but this lends only one at a time.
        unsafe { &mut *self.0[series] }
    }
}

impl Plan {
    pub fn found(&self) -> Found<'_> {
        Found(&self.flows)
    }

    /// The indexes of the arrivals that are turns, in merge order.
    #[inline(always)]
    pub fn picked(&self) -> impl Iterator<Item = u32> {
        self.picked.iter().map(|&picked| picked as u32)
    }

    /// Takes one of those.
    #[inline(always)]
    pub fn turn<'a>(&self, burst: &'a Burst, at: u32) -> Turn<'a> {
        let arrival = &burst.arrivals[at as usize];
        let own = arrival.series as usize;
        let is_stirred = self.wanted[own] & mark::SENDERS != 0;
        Turn { arrival, at, case: self.cases[own].of_packet(arrival.marks), is_stirred }
    }

    /// The arrival, the case and the flow of a turn, with no check.
    ///
    /// # Safety
    /// It must be one of those that were picked, of this burst.
    #[inline(always)]
    pub unsafe fn parts_of<'a>(&self, burst: &'a Burst, at: u32) -> (&'a Arrival, Case, *mut Flow) {
        // SAFETY: picking has found the arrival, and its series among `wanted`, which is no longer than the others.
        unsafe {
            let arrival = burst.arrivals.get_unchecked(at as usize);
            let own = arrival.series as usize;
            let case = self.cases.get_unchecked(own).of_packet(arrival.marks);
            (arrival, case, *self.flows.get_unchecked(own))
        }
    }

    /// Finds or makes a flow for each series, and each due timer that needs one.
    #[inline(never)]
    pub fn find(&mut self, all: &mut Flows, burst: &mut Burst) {
        let Flows { seed, narrow, wide, history, connections, now, .. } = all;
        for (_, timer) in &self.due {
            let series = match timer.purpose.needs_flow() {
                true => burst.series_for(burst.series.len(), &timer.ends),
                false => Series::default(),
            };
            burst.series.push(series);
        }
        let reaper = &mut FlowReaper { seed, now: *now, connections };
        self.flows.resize(burst.series.len(), std::ptr::null_mut());
        self.narrow.begin(narrow, reaper, &burst.narrow);
        self.wide.begin(wide, reaper, &burst.wide);
        self.narrow.guess(&burst.narrow, &mut self.flows);
        self.wide.guess(&burst.wide, &mut self.flows);
        self.narrow.finish(narrow, reaper, &burst.narrow, &mut self.flows);
        self.wide.finish(wide, reaper, &burst.wide, &mut self.flows);
        self.contacts.clear();
        let mut found = Found(&self.flows[burst.series.len() - self.due.len()..]);
        for (at, (_, Timer { ends, sender, purpose, .. })) in self.due.iter().enumerate() {
            if matches!(purpose, Purpose::Attempt | Purpose::Probe) && found.flow(at).has(bit::DUE)
            {
                let hashes = history.prefetch_groups(&Ends(ends).endpoints(*sender));
                self.contacts.push((hashes, found.flow(at).has(of(!*sender, bit::SENT))));
            }
        }
    }

    /// Applies the quiet series of a burst, picks its turns, and starts loading their connections.
    #[inline(never)]
    pub fn pick(
        &mut self,
        all: &mut Flows,
        config: &Config,
        burst: &Burst,
        (first, until): (Time, Time),
    ) {
        // A quiet series only ever raises a deadline, but new rules may need it lowered.
        let idle = [config.limits.other_idle, config.limits.tcp_idle];
        let has_long_deadlines =
            (0..2).any(|at| all.latest_deadlines[at] > first.saturating_add(idle[at]));
        all.latest_deadlines = [0, 1].map(|at| {
            until.saturating_sub(1).saturating_add(idle[at]).max(all.latest_deadlines[at])
        });
        let is_plain =
            has_long_deadlines || config.wants(EventKind::Packet) || until >= Time::MAX / 2;
        let series = &burst.series[..burst.series.len() - self.due.len()];
        let size = (burst.arrivals.len(), until.saturating_sub(first));
        all.sightings.prefetch(size, false);
        self.apply_quiet(series, config, (first, if is_plain { None } else { Some(until) }));
        self.list_active(series);
        let (mut found, connections) = (Found(&self.flows), &all.connections);
        self.read.resize(self.active.len(), 0);
        let (mut reads, mut answers) = (0, 0);
        for &index in &self.active {
            let flow = found.flow(index as usize);
            (flow.heeded, self.cases[index as usize]) =
                (0, Case::of_series(&series[index as usize]));
            self.read[reads] = flow.reading;
            reads += usize::from(flow.has(bit::HAS_CONNECTION));
            answers += usize::from(series[index as usize].marks as u8 & SYN_ACK == SYN_ACK);
        }
        connections.prefetch_vacancies(answers);
        let prefetch_connections =
            |read: &[u32], depth| read.iter().for_each(|&index| connections.prefetch(index, depth));
        prefetch_connections(&self.read[..reads], 0);

        self.pick_arrivals(burst, first);
        let mut wholes = 0;
        for at in 0..reads {
            self.read[wholes] = self.read[at];
            wholes += usize::from(connections.is_whole(self.read[at]));
        }
        let reads = wholes;
        prefetch_connections(&self.read[..reads], 1);
        self.contacts.iter().for_each(|it| all.history.prefetch_entries(it.0, it.1));
        all.sightings.prefetch(size, true);
        self.merger.sort(&mut self.picked);
        prefetch_connections(&self.read[..reads], 2);
        (3..PREFETCH_DEPTH).for_each(|depth| prefetch_connections(&self.read[..reads], depth));
    }

    #[inline(never)]
    fn pick_arrivals(&mut self, burst: &Burst, first: Time) {
        self.picked.clear();
        self.picked.reserve(burst.arrivals.len());
        let (picked, wanted, mut count) = (self.picked.spare_capacity_mut(), &self.wanted[..], 0);
        // Among equal times they are in merge order already.
        let mut place = (first << 32).wrapping_neg();
        for arrival in &burst.arrivals {
            // SAFETY: there is room for all.
            unsafe { picked.get_unchecked_mut(count) }
                .write((arrival.time << 32).wrapping_add(place));
            count += usize::from(arrival.has(wanted[arrival.series as usize]));
            place = place.wrapping_add(1);
        }
        // SAFETY: so many have been written.
        unsafe { self.picked.set_len(count) };
    }

    /// A series that looks quiet is applied at once. If another stirs its flow, its packets set the deadline
    /// again. Without the burst's end, none is quiet.
    #[inline(never)]
    fn apply_quiet(
        &mut self,
        series: &[Series],
        config: &Config,
        (first, until): (Time, Option<Time>),
    ) {
        let (flows, mut dull) = (&self.flows[..series.len()], 0);
        let (until, never) = (until.unwrap_or(0), until.map_or(mark::SENDERS, |_| 0));
        let (Limits { other_idle, tcp_idle, .. }, renewals) =
            (config.limits, !0 << config.renewal_bits);
        let (pings, tries) =
            match config.wants(EventKind::TryRepeated) | config.wants(EventKind::StrayAnswer) {
                true => (PINGS.into(), mark::SENDERS),
                false => (0, 0),
            };
        let lull = |idle, ages, stirring: u16, one_way: u16| {
            let stirring = stirring | mark::TURNS_ROUND | never;
            // An unanswered flow may be tried through ever new tunnels.
            Lull { idle, ages, stirring, stirring_one_way: stirring | mark::WRAPPED | one_way }
        };
        // For any other protocol, TCP and UDP.
        let lulls = [
            lull(other_idle, renewals, pings, tries),
            lull(tcp_idle, renewals, CONTROL.into(), 0),
            lull(other_idle, config.ages, 0, tries),
        ];
        for (series, &flow) in series.iter().zip(flows) {
            let senders = (series.marks & mark::SENDERS) >> 8;
            if senders == 0 {
                continue;
            }
            // SAFETY: as for `Found::flow`.
            let flow = unsafe { &mut *flow };
            let lull = &lulls[usize::from(series.proto == proto::TCP)
                + 2 * usize::from(series.proto == proto::UDP)];
            let deadline = series.last.wrapping_add(lull.idle);
            let is_one_way = !flow.state & mark::SENDERS >> 8 != 0;
            let stirring = select_unpredictable(is_one_way, lull.stirring_one_way, lull.stirring);
            let flaws = (flow.state & (UNSETTLED | senders) ^ senders) | series.marks & stirring;
            let flaws = u64::from(flaws) | flow.ageing(deadline, lull.idle) & lull.ages;
            let is_quiet = (flaws == 0) & (flow.deadline >= until);
            flow.deadline = select_unpredictable(is_quiet, deadline, 0).max(flow.deadline);
            let telling = ((series.marks & mark::TELLING) >> 9) as u8;
            flow.heeded |= select_unpredictable(is_quiet, 0, heed::ALL) | telling;
            dull |= series.marks & !(series.marks >> 1);
        }
        // Ingress ships no body that is not telling.
        if dull & mark::BODY != 0 {
            for (series, &flow) in
                series.iter().zip(flows).filter(|(it, _)| it.marks & mark::SENDERS != 0)
            {
                // SAFETY: as above.
                let flow = unsafe { &mut *flow };
                // It may hold any body until its handshake comes.
                let is_young = (series.proto == proto::TCP) & is_within_skew(flow.serial, first);
                let is_read = (flow.is_read() | is_young) & (series.marks & mark::BODY != 0);
                flow.heeded |= u8::from(is_read) * heed::BODIES;
            }
        }
    }

    #[inline(never)]
    fn list_active(&mut self, series: &[Series]) {
        if self.cases.len() < series.len() {
            self.cases.resize(2 * series.len(), Case::default());
        }
        self.wanted.resize(series.len(), 0);
        self.active.resize(series.len(), 0);
        let (active, mut count) = (&mut self.active[..], 0);
        let each = series.iter().zip(&self.flows).zip(&mut self.wanted);
        for (index, ((series, &flow), wanted)) in each.enumerate() {
            // SAFETY: as for `Found::flow`, and no more are active than have been listed.
            unsafe {
                *wanted = u16::from((*flow).heeded) << 8;
                *active.get_unchecked_mut(count) = index as u32;
            }
            count += usize::from(series.marks & *wanted != 0);
        }
        self.active.truncate(count);
    }

    /// Gives the tables back.
    pub fn end(&mut self, all: &mut Flows) {
        self.flows.clear();
        self.narrow.end(&mut all.narrow);
        self.wide.end(&mut all.wide);
    }
}
