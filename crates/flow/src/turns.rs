//! Takes the packets and timers that a [`Plan`] has picked, in merge order.

mod firing;
mod reading;

use std::hint::select_unpredictable;

use seine_decode::Datagram;
use seine_model::{
    Arrival, Bodies, Burst, Endpoints, Event, EventData, EventKind, Fingerprint, Moment, Route,
    Stamp, Time, mark, proto, tcp,
};
use seine_protocols::Thinner;

use crate::flow::{Flow, REPEAT_BITS, bit, of, serial};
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
    /// That of a flow which counts as having this state.
    #[inline(always)]
    fn of(config: &Config, flow: &Flow, turn: &Turn, state: u16) -> Self {
        let case = turn.case.with(state);
        let (state, effects) = config.step(case);
        let step = Self { case, state, effects, deadline: flow.deadline };
        let later = turn.arrival.time.saturating_add(step.life(config));
        let moves = step.has(effect::LIFE) & turn.is_stirred;
        Self { deadline: select_unpredictable(moves, later, step.deadline), ..step }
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
        let repeat_bits =
            if config.wants(EventKind::FlowRepeated) { REPEAT_BITS } else { u32::MAX };
        let age_bits = config.renewal_bits.min(repeat_bits);
        for turn @ Turn { arrival, .. } in plan.turns(burst) {
            while next_timer <= arrival.time
                && let [timer, later @ ..] = due
            {
                self.fire((&mut found, burst.series.len() - due.len()), timer);
                (due, next_timer) = (later, time_of(later));
            }
            let flow = found.flow(arrival.series as usize);
            let known =
                select_unpredictable(flow.deadline > arrival.time, u16::MAX, bit::HAS_CONNECTION);
            let step = Step::of(config, flow, &turn, flow.state & known);
            let may_age = flow.ages_by(step.deadline, step.life(config), age_bits);
            let marks = arrival.marks & (mark::BODY | mark::WRAPPED);
            if may_age | (marks | step.effects & (effect::RARE | effect::COUNTS) != 0) {
                self.take_turn(flow, &turn, step);
            } else {
                (flow.state, flow.deadline) = (step.state, step.deadline);
                replies += u64::from(step.has(effect::REPLIES));
            }
        }
        for (timer, series) in due.iter().zip(burst.series.len() - due.len()..) {
            self.fire((&mut found, series), timer);
        }
        let one_way = &mut self.counts.one_way_flows;
        *one_way = one_way.saturating_sub(replies + self.replies);
    }

    /// Takes a packet that may do more than change a state and a deadline.
    #[inline(never)]
    fn take_turn(&mut self, flow: &mut Flow, turn: &Turn, mut step: Step) {
        let (config, arrival, is_udp) = (self.config, turn.arrival, step.case.is_of(proto::UDP));
        let mut has_body = arrival.has(mark::BODY);
        if step.has(effect::COUNTS) | has_body & is_udp
            && self.is_copy(arrival, step.has(effect::COUNTS))
        {
            // It keeps its flow alive, but is not counted. A connection judges its segments itself.
            let count = step.case.state() & bit::UNANSWERED;
            step = Step::of(config, flow, turn, step.case.state() ^ count);
            step.state |= count;
            if is_udp {
                (step.effects, has_body) = (step.effects & !effect::READS, false);
            }
        }
        self.replies += u64::from(step.has(effect::REPLIES));
        let goes_on = !step.has(effect::STARTS) & (step.effects & effect::LIFE >= effect::IDLES);
        if goes_on & flow.ages_by(step.deadline, step.life(config), config.renewal_bits) {
            self.renew_service(flow, arrival);
        }
        if config.wants(EventKind::FlowRepeated)
            && is_udp & goes_on & flow.ages_by(step.deadline, config.limits.other_idle, REPEAT_BITS)
        {
            self.repeat(flow, arrival);
        }
        if arrival.has(mark::WRAPPED) {
            self.take_wrapper(flow, turn.at, step);
        }
        if has_body | step.has(effect::RARE) {
            self.take(flow, arrival, step);
        } else {
            (flow.state, flow.deadline) = (step.state, step.deadline);
        }
    }

    /// Only packets that are read or counted are remembered.
    #[inline(never)]
    fn is_copy(&mut self, arrival: &Arrival, is_counted: bool) -> bool {
        let ends = &Ends(&self.burst.ends(arrival.series)).endpoints(sender(arrival));
        if ends.proto == proto::TCP {
            let said = (arrival.fingerprint, u64::from(arrival.has(mark::DATA)) * HAS_DATA);
            return !arrival.has(u16::from(tcp::SYN | tcp::RST))
                && (self.is_copy)(ends, said, arrival.stamp());
        } else if arrival.fingerprint == Fingerprint::NONE {
            return false;
        }
        let (readers, key) = (self.config.readers(), self.connections.key);
        let digest = if arrival.has(REASSEMBLED) {
            readers.digest_of_datagram(&self.datagram(arrival), key)
        } else if arrival.has(mark::BODY) {
            let mut packet = arrival.sketch(ends, self.bodies);
            self.bodies.complete(arrival, &mut packet, self.scratch);
            readers.digest_of_datagram(&packet, key)
        } else {
            None
        };
        (is_counted || digest.is_some())
            && (self.is_copy)(ends, (arrival.fingerprint, digest.unwrap_or(0)), arrival.stamp())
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
        (self.emit)(&mut Event {
            moment: Moment::of_packet(arrival.stamp()),
            endpoints: Ends(&self.burst.ends(arrival.series)).endpoints(sender(arrival)),
            flow_serial: flow.serial,
            is_unasked: false,
            data: EventData::FlowRepeated { answered: flow.has(of(!sender(arrival), bit::SENT)) },
        });
    }

    /// Takes a try in a tunnel, before its step. A search may wrap one inner flow for all its targets.
    #[inline(never)]
    fn take_wrapper(&mut self, old: &Flow, at: u32, step: Step) {
        let arrival = &self.burst.arrivals[at as usize];
        let (starts, turns_round) = (step.has(effect::STARTS), arrival.has(mark::TURNS_ROUND));
        let is_open = starts || turns_round && !wrapped::has_come_to_something(step.state);
        let Some(wrapper) = is_open.then(|| self.burst.wrapper_of(at)).flatten() else { return };
        let (ends, now) = (&self.burst.ends(arrival.series), arrival.time);
        if turns_round
            && (self.notes)(ends, now, wrapped::name(&wrapper), Some(wrapped::NOTE)).is_some()
            && !starts
        {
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
        let (burst, old, is_tcp) = (self.burst, *flow, step.case.is_of(proto::TCP));
        // Most packets need none.
        let ends = || burst.ends(arrival.series);
        self.connections.unpack(&old);
        let may_be_copy = step.has(effect::STARTS)
            && old.may_be_copied_by(step.state, arrival.time, self.config.limits.linger);
        if may_be_copy {
            step = self.rejoin(&old, step, arrival.time);
        }
        if step.has(effect::STARTS) {
            flow.serial = serial(arrival.time, (old.deadline > arrival.time).then_some(old.serial));
            self.counts.flows_started += 1;
            self.counts.one_way_flows += 1;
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
        let is_read = step.has(effect::READS) & arrival.has(mark::BODY);
        let is_close = step.has(effect::ENDS)
            & (flow.has(bit::HAS_CONNECTION) | arrival.has(mark::BODY) & flow.has_no_handshake());
        if (is_read | is_close) && !self.read_plainly(flow, arrival, step) {
            self.read_and_wait(flow, arrival, step);
        }
        if step.effects & effect::LIFE == effect::LINGERS
            && flow.has(bit::CLOSED)
            && (may_be_copy || self.connections.is_under_way(flow))
        {
            self.set_timer(flow, arrival, Purpose::Linger, self.config.limits.linger);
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

    /// Takes a step again the long way, for its events. `serials` are those before it and after it.
    #[inline(never)]
    fn speak(&mut self, ends: &Endpoints, arrival: &Arrival, case: Case, serials: [u32; 2]) {
        let len = match self.config.lengths {
            false => 0,
            true if arrival.has(REASSEMBLED) => self.datagram(arrival).len,
            true if arrival.has(mark::BODY) => arrival.sketch(ends, self.bodies).len,
            true => arrival.detail,
        };
        let say = |client, mut data: EventData<'static>, is_new| {
            if let EventData::Packet { length, .. } = &mut data {
                if arrival.seen_bytes.is_some() {
                    return;
                }
                *length = len;
            }
            let (moment, endpoints) =
                (Moment::of_packet(arrival.stamp()), Ends(ends).endpoints(client));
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
