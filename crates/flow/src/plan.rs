//! The passes that prepare a burst: they find its flows, load all that its packets and timers will
//! touch, and pick the few packets that must be taken one by one.
//!
//! Most series are *quiet*: their flows are steady, and their packets only move a deadline, in whatever
//! order. Those cost one step for the whole series. Any other series *stirs* its flow.

use std::hint::select_unpredictable;

use seine_model::{Arrival, Burst, EventKind, Narrow, Series, Time, Wide, mark, proto};

use crate::Config;
use crate::family::{FlowReaper, Searches};
use crate::flow::{Flow, REPEAT_BITS, bit, heed, is_within_skew, of};
use crate::flows::Flows;
use crate::key::Ends;
use crate::life::{CONTROL, UNSETTLED};
use crate::merge::Merger;
use crate::steps::Case;
use crate::tcp::PREFETCH_DEPTH;
use crate::timers::{Purpose, Timer};

const _: () = assert!(mark::SENDERS >> 8 == bit::SENT | bit::SENT << 1);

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
    /// Whether it must move its flow on, beside being read.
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

    #[inline(always)]
    pub fn turns<'a>(&'a self, burst: &'a Burst) -> impl Iterator<Item = Turn<'a>> {
        let (arrivals, wanted) = (&burst.arrivals[..], &self.wanted[..]);
        let series = &burst.series[..wanted.len()];
        self.picked.iter().map(move |&picked| {
            let arrival = &arrivals[picked as u32 as usize];
            let own = arrival.series as usize;
            let is_stirred = wanted[own] & mark::SENDERS != 0;
            Turn {
                arrival,
                at: picked as u32,
                case: Case::new(&series[own], arrival.marks),
                is_stirred,
            }
        })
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
        self.apply_quiet(
            burst,
            (idle, config.renewal_bits, config.wants(EventKind::FlowRepeated)),
            (first, if is_plain { None } else { Some(until) }),
        );
        self.list_active(burst);
        let (mut found, connections) = (Found(&self.flows), &all.connections);
        self.read.resize(self.active.len(), 0);
        let mut reads = 0;
        for &series in &self.active {
            let flow = found.flow(series as usize);
            flow.heeded = 0;
            self.read[reads] = flow.reading;
            reads += usize::from(flow.has(bit::HAS_CONNECTION));
        }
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
        self.merger.sort(&mut self.picked);
        prefetch_connections(&self.read[..reads], 2);
        (3..PREFETCH_DEPTH).for_each(|depth| prefetch_connections(&self.read[..reads], depth));
    }

    #[inline(never)]
    fn pick_arrivals(&mut self, burst: &Burst, first: Time) {
        self.picked.resize(burst.arrivals.len(), 0);
        let (picked, wanted, mut count) = (&mut self.picked[..], &self.wanted[..], 0);
        for (index, arrival) in burst.arrivals.iter().enumerate() {
            // Among equal times they are in merge order already.
            picked[count] = arrival.time.wrapping_sub(first) << 32 | index as u64;
            count += usize::from(arrival.has(wanted[arrival.series as usize]));
        }
        self.picked.truncate(count);
    }

    /// A series that looks quiet is applied at once. If another stirs its flow, its packets set the deadline
    /// again. Without the burst's end, none is quiet.
    #[inline(always)]
    fn apply_quiet(
        &mut self,
        burst: &Burst,
        (idle, renewal_bits, wants_repeats): ([Time; 2], u32, bool),
        (first, until): (Time, Option<Time>),
    ) {
        let mut found = Found(&self.flows[..burst.series.len()]);
        let (until, never) = (until.unwrap_or(0), u16::from(until.is_none()));
        for (index, series) in
            burst.series[..burst.series.len() - self.due.len()].iter().enumerate()
        {
            let (flow, senders) = (found.flow(index), (series.marks & mark::SENDERS) >> 8);
            if senders == 0 {
                continue;
            }
            let is_tcp = series.proto == proto::TCP;
            let control = series.marks
                & (mark::TURNS_ROUND | select_unpredictable(is_tcp, CONTROL.into(), 0));
            let flaws = (flow.state & (UNSETTLED | senders) ^ senders) | control | never;
            let idle = idle[usize::from(is_tcp)];
            let deadline = series.last.wrapping_add(idle);
            let repeats = wants_repeats
                && series.proto == proto::UDP
                && flow.ages_by(deadline, idle, REPEAT_BITS);
            let is_quiet = (flaws == 0)
                & !repeats
                & (flow.deadline >= until)
                & !flow.ages_by(deadline, idle, renewal_bits);
            flow.deadline = select_unpredictable(is_quiet, deadline, 0).max(flow.deadline);
            // It may hold any body until its handshake comes.
            let is_young = is_tcp & is_within_skew(flow.serial, first);
            let is_read = flow.is_read() | is_young | (series.marks & mark::TELLING != 0);
            flow.heeded |= (u8::from(!is_quiet) * heed::ALL)
                | (u8::from(is_read & (series.marks & mark::BODY != 0)) * heed::BODIES);
        }
    }

    #[inline(always)]
    fn list_active(&mut self, burst: &Burst) {
        let series = &burst.series[..burst.series.len() - self.due.len()];
        self.wanted.resize(series.len(), 0);
        self.active.resize(series.len(), 0);
        let (mut found, active, mut count) =
            (Found(&self.flows[..series.len()]), &mut self.active[..], 0);
        for (index, (series, wanted)) in series.iter().zip(&mut self.wanted).enumerate() {
            *wanted = u16::from(found.flow(index).heeded) << 8;
            active[count] = index as u32;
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
