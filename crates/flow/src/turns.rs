//! Takes the packets and timers that a [`Plan`] has picked, in merge order.

mod datagrams;
mod firing;
mod reading;

use std::hint::select_unpredictable;

use seine_decode::Datagram;
use seine_model::{
    Arrival, Bodies, Burst, Endpoints, Event, EventData, EventKind, Fingerprint, Moment, Route,
    Stamp, Time, mark, proto, tcp,
};
use seine_protocols::Thinner;

use crate::flow::{Flow, REPEAT_BITS, Segment, bit, of, serial};
use crate::fragments::REASSEMBLED;
use crate::key::{Ends, Side};
use crate::life::{Life, UNSETTLED, effect, take_back_close};
use crate::plan::{Plan, Turn};
use crate::seen_twice::HAS_DATA;
use crate::steps::Case;
use crate::tcp::{Connections, Wait};
use crate::timers::{Purpose, Timer, Timers};
use crate::{Config, Counts, Handshakes, Ranking, contact, wrapped};

/// As [`History::note`](crate::history::History::note).
type Notes<'a> = dyn FnMut(&Endpoints, Time, u64, Option<(u8, Time)>) -> Option<u8> + 'a;

pub struct Turns<'a> {
    pub config: &'a Config,
    pub ranking: &'a Ranking,
    pub burst: &'a Burst,
    pub bodies: &'a dyn Bodies,
    pub datagrams: &'a [(Datagram, Route)],
    pub connections: &'a mut Connections,
    pub timers: &'a mut Timers,
    pub counts: &'a mut Counts,
    pub handshakes: &'a mut Handshakes,
    pub notes: &'a mut Notes<'a>,
    pub scratch: &'a mut Vec<u8>,
    pub thinner: &'a mut Thinner,
    pub emit: &'a mut dyn FnMut(&mut Event),
    /// As [`History::keep_in_use`](crate::history::History::keep_in_use).
    pub keep_in_use: &'a mut dyn FnMut(&Endpoints, Time, bool),
    pub is_copy: &'a mut IsCopy<'a>,
    /// As [`seen_twice::is_of_first_source`](crate::seen_twice::is_of_first_source).
    pub is_of_first_source: &'a mut dyn FnMut(&Endpoints, &Arrival) -> bool,
    /// The flows that have had their first reply so far.
    pub replies: u64,
}

/// As [`seen_twice::is_copy`](crate::seen_twice::is_copy).
type IsCopy<'a> = dyn FnMut(&Endpoints, (Fingerprint, u64), Stamp) -> bool + 'a;

/// What a packet does to its flow.
#[derive(Clone, Copy)]
struct Step {
    case: Case,
    state: u16,
    effects: u16,
    deadline: Time,
}

impl Step {
    /// `case` has the state that its flow counts as having.
    #[inline(always)]
    fn of(config: &Config, flow: &Flow, (now, is_stirred): (Time, bool), case: Case) -> Self {
        let (state, effects) = config.step(case);
        let step = Self { case, state, effects, deadline: flow.deadline };
        let later = now.saturating_add(step.life(config));
        let moves = step.has(effect::LIFE) & is_stirred;
        Self { deadline: select_unpredictable(moves, later, step.deadline), ..step }
    }

    /// That of a copy, which keeps its flow alive, but is not counted.
    #[inline(always)]
    fn uncounted(self, config: &Config, flow: &Flow, turn: &Turn) -> Self {
        let count = self.case.state() & bit::UNANSWERED;
        let case = self.case.with_other(self.case.state() ^ count);
        let step = Self::of(config, flow, (turn.arrival.time, turn.is_stirred), case);
        Self { state: step.state | count, ..step }
    }

    #[inline(always)]
    fn life(self, config: &Config) -> Time {
        config.lives[usize::from(self.effects & effect::LIFE)]
    }

    #[inline(always)]
    fn has(self, effects: u16) -> bool {
        self.effects & effects != 0
    }

    fn take_back_close(self, flow: &mut Flow, arrival: &Arrival, config: &Config) {
        take_back_close(
            flow,
            self.case.state(),
            arrival.time.saturating_add(config.limits.tcp_idle),
        );
    }
}

#[inline(always)]
fn sender(arrival: &Arrival) -> Side {
    Side::high_if(arrival.has(mark::FROM_HIGH))
}

/// Passes on the events of one flow's readers, and sets the timer of each that awaits an answer.
#[inline(always)]
fn awaiting_answers(
    config: &Config,
    ends: &Endpoints,
    timers: &mut Timers,
    emit: &mut dyn FnMut(&mut Event),
) -> impl FnMut(&mut Event) {
    move |event| {
        if let Some(delay) = event.kind().patience()
            && config.wants(EventKind::AnswerDue)
        {
            let (sender, serial) = (Side::high_if(event.endpoints != *ends), event.flow_serial);
            debug_assert!(delay >= config.longest_burst());
            // Another timer may have released the event, long after its packet.
            let cause = Stamp { time: event.moment.time, ..event.moment.cause };
            timers
                .set(delay, Timer { ends: *ends, sender, serial, purpose: Purpose::Answer, cause });
        }
        emit(event);
    }
}

impl Turns<'_> {
    #[inline(never)]
    pub fn take_all(&mut self, plan: &Plan) {
        let (burst, config, mut found) = (self.burst, self.config, plan.found());
        let (mut due, mut replies) = (&plan.due[..], 0);
        let time_of = |due: &[(Time, Timer)]| due.first().map_or(Time::MAX, |due| due.0);
        let mut next_timer = time_of(due);
        for at in plan.picked() {
            while next_timer <= burst.arrivals[at as usize].time
                && let [timer, later @ ..] = due
            {
                self.fire((&mut found, burst.series.len() - due.len()), timer);
                (due, next_timer) = (later, time_of(later));
            }
            // SAFETY: it was picked, and the flow is lent only until the next.
            let (arrival, case, flow) = unsafe {
                let (arrival, case, flow) = plan.parts_of(burst, at);
                (arrival, case, &mut *flow)
            };
            if !arrival.has(mark::BODY | mark::WRAPPED) {
                let step = Step::of(
                    config,
                    flow,
                    (arrival.time, true),
                    case.with(flow.state_at(arrival.time)),
                );
                let ageing = flow.ageing(step.deadline, step.life(config)) & config.ages;
                if ageing | u64::from(step.effects & (effect::RARE | effect::COUNTS)) == 0 {
                    (flow.state, flow.deadline) = (step.state, step.deadline);
                    replies += u64::from(step.has(effect::REPLIES));
                    continue;
                }
            }
            self.take_turn(flow, plan, at);
        }
        for (timer, series) in due.iter().zip(burst.series.len() - due.len()..) {
            self.fire((&mut found, series), timer);
        }
        let one_way = &mut self.counts.one_way_flows;
        *one_way = one_way.saturating_sub(replies + self.replies);
    }

    /// Takes a packet that may do more than change a state and a deadline.
    #[inline(never)]
    fn take_turn(&mut self, flow: &mut Flow, plan: &Plan, at: u32) {
        let turn @ Turn { arrival, .. } = &plan.turn(self.burst, at);
        let case = turn.case.with(flow.state_at(arrival.time));
        let mut step = Step::of(self.config, flow, (arrival.time, turn.is_stirred), case);
        if arrival.has(mark::BODY) & case.is_of(proto::UDP) {
            return self.take_datagram(flow, turn, step);
        }
        // A connection judges its segments itself.
        if step.has(effect::COUNTS) && self.is_copy(arrival, None) {
            step = step.uncounted(self.config, flow, turn);
        }
        self.age(flow, turn, step);
        if arrival.has(mark::BODY) | step.has(effect::RARE) {
            self.take(flow, arrival, step);
        } else {
            (flow.state, flow.deadline) = (step.state, step.deadline);
        }
    }

    /// Does what comes before any step.
    #[inline(always)]
    fn age(&mut self, flow: &Flow, turn: &Turn, step: Step) {
        let (config, arrival) = (self.config, turn.arrival);
        self.replies += u64::from(step.has(effect::REPLIES));
        let goes_on = !step.has(effect::STARTS) & (step.effects & effect::LIFE >= effect::IDLES);
        let ageing =
            select_unpredictable(goes_on, flow.ageing(step.deadline, step.life(config)), 0);
        if ageing & config.ages != 0 {
            if ageing >> config.renewal_bits != 0 {
                self.renew_service(flow, arrival);
            }
            if config.wants(EventKind::FlowRepeated)
                && step.case.is_of(proto::UDP)
                && ageing >> REPEAT_BITS != 0
            {
                self.repeat(flow, arrival);
            }
        }
        if arrival.has(mark::WRAPPED) {
            self.take_wrapper(flow, turn.at, step);
        }
    }

    /// Only packets that are read or counted are remembered. `digest` stands for what is read of a datagram.
    #[inline(never)]
    fn is_copy(&mut self, arrival: &Arrival, digest: Option<u64>) -> bool {
        let ends = &Ends(&self.burst.ends(arrival.series)).endpoints(sender(arrival));
        let (may_be, digest) = match ends.proto {
            proto::TCP => (
                !arrival.has(u16::from(tcp::SYN | tcp::RST)),
                u64::from(arrival.has(mark::DATA)) * HAS_DATA,
            ),
            _ => (arrival.fingerprint != Fingerprint::NONE, digest.unwrap_or(0)),
        };
        may_be && (self.is_copy)(ends, (arrival.fingerprint, digest), arrival.stamp())
    }

    /// A lasting flow makes no new contact, though its service is in use.
    #[cold]
    fn renew_service(&mut self, flow: &Flow, arrival: &Arrival) {
        if self.config.wants_contacts() && !flow.has(UNSETTLED) {
            let ends = Ends(&self.burst.ends(arrival.series)).endpoints(flow.client());
            let is_answered = [Side::Low, Side::High].map(|side| flow.has(of(side, bit::SENT)));
            (self.keep_in_use)(&ends, arrival.time, is_answered == [true; 2]);
        }
    }

    #[cold]
    fn repeat(&mut self, flow: &Flow, arrival: &Arrival) {
        let answered = flow.has(of(!sender(arrival), bit::SENT));
        self.tell(flow, arrival, sender(arrival), EventData::FlowRepeated { answered });
    }

    /// Takes a try in a tunnel, before its step. A search may wrap one inner flow for all its targets.
    #[inline(never)]
    fn take_wrapper(&mut self, old: &Flow, at: u32, step: Step) {
        let arrival = &self.burst.arrivals[at as usize];
        let (starts, turns_round) = (step.has(effect::STARTS), arrival.has(mark::TURNS_ROUND));
        let is_open = starts || !wrapped::has_come_to_something(step.state);
        let Some(wrapper) = is_open.then(|| self.burst.wrapper_of(at)).flatten() else { return };
        let (ends, now) = (&self.burst.ends(arrival.series), arrival.time);
        let mut is_new = |name| (self.notes)(ends, now, name, Some(wrapped::NOTE)).is_none();
        let is_news = match (starts, turns_round) {
            (true, false) => true,
            (_, true) => is_new(wrapped::name(&wrapper)) || starts,
            // Most such flows keep to the tunnel that they started in, which has no note.
            (false, false) => {
                !wrapped::is_flooded(ends)
                    && is_new(wrapped::name(&wrapper))
                    && !is_new(wrapped::ANY_TUNNEL)
            }
        };
        if !is_news {
            return;
        }
        let replaced = (old.deadline > now).then_some(old.serial);
        let flow = Flow { serial: if starts { serial(now, replaced) } else { old.serial }, ..*old };
        (self.emit)(&mut Event {
            moment: Moment::of_packet(arrival.stamp()),
            endpoints: Ends(ends).endpoints(sender(arrival)),
            flow_serial: flow.serial,
            is_unasked: false,
            data: wrapped::tried(&wrapper, turns_round),
        });
        if self.config.wants(EventKind::TunnelProbed) {
            self.timers.wrappers.push_back(wrapper);
            self.set_timer(&flow, arrival, Purpose::Wrapper, wrapped::PATIENCE);
        }
    }

    /// Takes a packet that does more than change a state and a deadline.
    #[inline(always)]
    fn take(&mut self, flow: &mut Flow, arrival: &Arrival, mut step: Step) {
        let old = *flow;
        self.connections.unpack(&old);
        let may_be_copy = step.has(effect::STARTS)
            && old.may_be_copied_by(step.state, arrival.time, self.config.limits.linger);
        if may_be_copy {
            step = self.rejoin(&old, step, arrival.time);
        }
        self.step_on(flow, arrival, step);
        if self.config.wants(EventKind::SynMarked) && step.has(effect::STARTS) {
            self.seek_mark(flow, arrival, step);
        }
        let is_read = step.has(effect::READS) & arrival.has(mark::BODY);
        let is_close = step.has(effect::ENDS)
            & (flow.has(bit::HAS_CONNECTION) | arrival.has(mark::BODY) & flow.has_no_handshake());
        if (is_read | is_close)
            && !self.read_plainly(flow, arrival, step)
            && !self.is_of_no_use(flow, arrival, step)
        {
            self.read_and_wait(flow, arrival, step);
        }
        if step.effects & effect::LIFE == effect::LINGERS
            && flow.has(bit::CLOSED)
            && (may_be_copy || self.connections.is_under_way(flow))
        {
            self.set_timer(flow, arrival, Purpose::Linger, self.config.limits.linger);
        }
    }

    /// Takes a flow's first packet. A scanner that keeps no state knows its answers by such a number.
    #[inline(never)]
    fn seek_mark(&mut self, flow: &Flow, arrival: &Arrival, step: Step) {
        let is_syn =
            step.case.is_of(proto::TCP) && Segment::of(arrival.marks as u8) == Segment::Syn;
        if !is_syn || !arrival.has(mark::BODY) {
            return;
        }
        let endpoints = Ends(&self.burst.ends(arrival.series)).endpoints(sender(arrival));
        let seq = match arrival.has(REASSEMBLED) {
            true => self.datagram(arrival).seq,
            false => arrival.sketch(&endpoints, self.bodies).seq,
        };
        if seq == endpoints.server.0 as u32 {
            self.tell(flow, arrival, sender(arrival), EventData::SynMarked {});
        }
    }

    /// Passes on an event of a packet.
    fn tell(&mut self, flow: &Flow, arrival: &Arrival, client: Side, data: EventData) {
        (self.emit)(&mut Event {
            moment: Moment::of_packet(arrival.stamp()),
            endpoints: Ends(&self.burst.ends(arrival.series)).endpoints(client),
            flow_serial: flow.serial,
            is_unasked: false,
            data,
        });
    }

    /// Takes a step, all but its reading.
    #[inline(always)]
    fn step_on(&mut self, flow: &mut Flow, arrival: &Arrival, step: Step) {
        let (burst, old, is_tcp) = (self.burst, *flow, step.case.is_of(proto::TCP));
        // Most packets need none.
        let ends = || burst.ends(arrival.series);
        if step.has(effect::STARTS) {
            flow.serial = serial(arrival.time, (old.deadline > arrival.time).then_some(old.serial));
            self.counts.flows_started += 1;
            self.counts.one_way_flows += 1;
            // Or another tap's copy of this packet would be its first repeat.
            if self.config.wants(EventKind::TryRepeated) {
                let ends = Ends(&ends()).endpoints(sender(arrival));
                (self.is_of_first_source)(&ends, arrival);
            }
        }
        (flow.state, flow.deadline) = (step.state, step.deadline);
        if step.has(effect::SKIPS_HALF) {
            self.handshakes
                .count_halved(Ends(&ends()).endpoints(flow.client()).client, arrival.source);
        }
        self.handshakes.at(arrival.source).whole += u64::from(step.has(effect::COMPLETES));
        if step.has(effect::SPEAKS) {
            self.speak(&ends(), arrival, step.case, [old.serial, flow.serial]);
        }
        if arrival.has(REASSEMBLED) && step.has(effect::STARTS) && !is_tcp {
            let data =
                EventData::TryRepeated { explained: false, packets: self.packets(arrival) - 1 };
            self.tell(flow, arrival, sender(arrival), data);
        }
        if step.has(effect::RELEASES) {
            match old.deadline > arrival.time {
                true => self.connections.bequeath(&old, flow, arrival.time),
                false => self.connections.release(&old),
            }
        }
        if step.has(effect::WAITS) {
            let purpose = select_unpredictable(is_tcp, Purpose::Attempt, Purpose::Probe);
            self.set_timer(flow, arrival, purpose, self.config.limits.attempt);
        }
    }

    /// The step by which half a handshake joins the flow that it would replace. That flow's try stands
    /// as it is. It stays closed, since no copy of its close need follow. If this is the next connection, that outlasts it.
    #[cold]
    fn rejoin(&mut self, old: &Flow, start: Step, now: Time) -> Step {
        let both = |bit| of(Side::Low, bit) | of(Side::High, bit);
        let read_out = if old.has(bit::READ_OUT) { bit::READ_OUT | bit::HAS_SEQ } else { 0 };
        let closing = old.state & (bit::CLOSED | both(bit::FINISHED));
        let open = old.state & !(closing | read_out);
        if old.has_failed() {
            let case = start.case.with_other(open | bit::BEGAN_WITH_SYN | both(bit::SENT));
            let effects = self.config.step(case).1 & effect::SPEAKS;
            return Step { case, state: old.state, effects, deadline: old.deadline };
        }
        // Only what follows a SYN shows whether its client has come to talk.
        let is_try = contact::lacks_its_syn(old) && start.state & bit::BEGAN_WITH_SYN != 0;
        let case = start.case.with_other(open & !(u16::from(is_try) * of(old.client(), bit::SENT)));
        let (state, effects) = self.config.step(case);
        self.connections.hand_on(old, now);
        if is_try {
            return Step { case, state, effects, ..start };
        }
        let effects = effects & !effect::LIFE | effect::LINGERS;
        let deadline = now.saturating_add(self.config.limits.linger);
        Step { case, state: state | closing, effects, deadline }
    }

    #[inline(never)]
    fn set_timer(&mut self, flow: &Flow, arrival: &Arrival, purpose: Purpose, delay: Time) {
        let ends = self.burst.ends(arrival.series);
        debug_assert!(delay >= self.config.longest_burst());
        let (sender, serial, cause) = (sender(arrival), flow.serial, arrival.stamp());
        self.timers.set(delay, Timer { ends, sender, serial, purpose, cause });
    }

    /// For segments that were put off. The time that they have `waited` counts against their holes.
    #[cold]
    fn set_later_timers(&mut self, flow: &Flow, &ends: &Endpoints, (cause, waited): (Stamp, Time)) {
        for (sender, Wait { purpose, mut delay }) in
            std::mem::take(&mut self.connections.later_waits)
        {
            if let Purpose::Hole(_) = purpose {
                delay = delay.saturating_sub(waited).max(self.config.longest_burst());
            }
            self.timers.set(delay, Timer { ends, sender, serial: flow.serial, purpose, cause });
        }
    }

    /// How many it was on the wire.
    fn packets(&self, arrival: &Arrival) -> u16 {
        match arrival.has(REASSEMBLED) {
            true => self.datagrams[arrival.detail as usize].0.fragments().max(1),
            false => 1,
        }
    }

    /// Takes a step again the long way, for its events. `serials` are those before it and after it.
    #[inline(never)]
    fn speak(&mut self, ends: &Endpoints, arrival: &Arrival, case: Case, serials: [u32; 2]) {
        let len = match self.config.lengths {
            false => 0,
            true if arrival.has(REASSEMBLED) => self.datagram(arrival).len,
            true if arrival.has(mark::BODY) => arrival.sketch(ends, self.bodies).len,
            true => arrival.detail,
        };
        let on_wire = self.packets(arrival);
        let say = |client, mut data: EventData<'static>, is_new| {
            if let EventData::Packet { length, .. } = &mut data {
                if arrival.seen_bytes.is_some() {
                    return;
                }
                *length = len;
            }
            let (moment, endpoints) =
                (Moment::of_packet(arrival.stamp()), Ends(ends).endpoints(client));
            if let EventData::TryRepeated { packets, .. } | EventData::StrayAnswer { packets, .. } =
                &mut data
            {
                if !(self.is_of_first_source)(&endpoints, arrival) {
                    return;
                }
                *packets = on_wire;
            }
            (self.emit)(&mut Event {
                moment,
                endpoints,
                flow_serial: serials[usize::from(is_new)],
                is_unasked: false,
                data,
            });
        };
        Life::new(self.config, case.state(), ends.proto, say).packet(case.input());
    }
}
