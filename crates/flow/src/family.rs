//! The life of a flow: how it starts, how its attempt is decided, and how it ends.

use seine_model::{Event, EventData, EventKind, Moment, Time, proto, tcp};

use crate::flow::{Flow, Segment, bit, of, serial};
use crate::head::{Head, Rest};
use crate::history::History;
use crate::key::{Key, Seed, Side};
use crate::output::Output;
use crate::session::Wait;
use crate::sessions::{self, Sessions};
use crate::table::{Reaper, Slot, Spot, Table};
use crate::timers::{Purpose, Timer, Timers};
use crate::{Config, Counts, contact};

const ECHO_REQUEST: u8 = 8;
const ECHO_REQUEST_V6: u8 = 128;

/// What the flows of both key sizes share.
pub struct Common {
    pub seed: Seed,
    /// No timer fires and nothing is swept before this time.
    pub next_upkeep: Time,
    /// Nothing is prefetched for timers that are due from this time on.
    pub prefetch_before: Time,
    pub sessions: Sessions,
    pub counts: Counts,
}

impl Default for Common {
    fn default() -> Self {
        Self::new(Seed::default())
    }
}

impl Common {
    pub fn new(seed: Seed) -> Self {
        let sessions = Sessions::new(seed.password_key());
        Self {
            seed,
            next_upkeep: 0,
            prefetch_before: Time::MAX,
            sessions,
            counts: Counts::default(),
        }
    }

    #[inline]
    pub fn reaper(&mut self, now: Time) -> Reaper<'_, impl FnMut(&Flow)> {
        Reaper { seed: &self.seed, now, release: |flow: &Flow| self.sessions.release(flow) }
    }
}

/// The flows with one size of key, and their timers.
#[derive(Default)]
pub struct Family<K> {
    pub table: Table<K>,
    pub timers: Timers<K>,
}

impl<K: Key> Family<K> {
    /// Takes a whole packet. Every timer due by its time has fired. Gives what
    /// [`Flows::lazy_packet`](crate::Flows::lazy_packet) does.
    #[inline(always)]
    pub fn packet<'a>(
        &mut self,
        common: &mut Common,
        config: &Config,
        (key, packet): (&K, &Head),
        rest: impl Rest<'a>,
        emit: &mut impl FnMut(&Event),
    ) -> Time {
        debug_assert_eq!(packet.hash, key.hash(&common.seed), "the head is another table's");
        let (sender, now) = (packet.sender, packet.stamp.time);
        let (spot, flow) = self.table.find_flow(key, packet.hash);

        // Most packets only keep their flow alive.
        let is_steady =
            |flow: &&mut Flow| (flow.deadline > now) & !may_change(flow, packet, sender);
        let Some(flow) = flow.filter(is_steady) else {
            return self.change(common, config, (key, packet), rest, spot, emit);
        };
        flow.deadline = idle_deadline(config, packet, now);
        if config.wants(EventKind::Packet) | !packet.is_header_only {
            let moment = Moment::of_packet(packet.stamp);
            let output = &mut Output { config, key: *key, moment, emit };
            output.packet(flow, sender, packet.flags, packet.len);
            read(flow, &mut self.timers, common, (packet, rest), false, output);
        }
        flow.deadline
    }

    #[inline(always)]
    pub fn keep_alive(&mut self, config: &Config, (key, packet): (&K, &Head), last: Time) {
        if let (_, Some(flow)) = self.table.find_flow(key, packet.hash)
            && !flow.has(bit::CLOSED)
        {
            flow.deadline = idle_deadline(config, packet, last).max(flow.deadline);
        }
    }

    /// Takes a packet that may start, decide or close a flow.
    #[inline(never)]
    fn change<'a>(
        &mut self,
        common: &mut Common,
        config: &Config,
        (&key, packet): (&K, &Head),
        rest: impl Rest<'a>,
        spot: Spot,
        emit: &mut impl FnMut(&Event),
    ) -> Time {
        let (sender, now) = (packet.sender, packet.stamp.time);
        let output = &mut Output { config, key, moment: Moment::of_packet(packet.stamp), emit };
        let segment = (packet.proto == proto::TCP).then(|| Segment::of(packet.flags));
        let mut old_flow_ends = Time::MAX;
        let mut had_timer = false;
        let flow = match self.table.flow(spot) {
            Some(flow) if flow.deadline > now && !restarts(flow, segment, sender) => {
                had_timer = needs_timer(flow);
                if contact::is_awaited(flow) {
                    contact::packet(flow, (packet, segment), sender, output);
                }
                flow
            }
            // No host sends a RST with a SYN or a FIN for a connection that it does not know.
            _ if segment == Some(Segment::Reset) && packet.flags & (tcp::SYN | tcp::FIN) == 0 => {
                return Time::MAX;
            }
            mut old => {
                if let Some(old) = old.as_mut().filter(|old| old.deadline > now) {
                    contact::report_early(old, output);
                }
                let replaced = old.as_deref().filter(|old| old.deadline > now);
                let flow = start(&mut self.timers, common, packet, segment, replaced, output);
                match old {
                    Some(old) => {
                        common.sessions.release(old);
                        (*old, old_flow_ends) = (flow, now);
                        old
                    }
                    None => self.table.insert(Slot { key, flow }, spot, &mut common.reaper(now)),
                }
            }
        };
        let is_first_reply = !flow.has(of(sender, bit::SENT));
        if is_first_reply {
            flow.state |= of(sender, bit::SENT);
            if matches!(segment, Some(Segment::Syn | Segment::SynAck)) {
                sessions::await_start(flow);
            }
            common.counts.one_way_flows = common.counts.one_way_flows.saturating_sub(1);
            // A SYN-ACK that comes first, through a faster tap or by forgery, proves no more.
            if segment == Some(Segment::Syn) && sender == flow.client() && wants_contacts(config) {
                contact::await_it(flow);
                wait_for_answer(&mut self.timers, common, flow, (key, packet), config);
            }
        }
        output.packet(flow, sender, packet.flags, packet.len);
        if is_first_reply && segment.is_none() && flow.has(bit::PENDING) {
            decide(flow, EventData::ProbeAnswered {}, !sender, output);
        }
        let was_closed = flow.has(bit::CLOSED);
        if !was_closed {
            flow.deadline = idle_deadline(config, packet, now);
        }

        if let Some(segment) = segment {
            if flow.has(bit::PENDING) {
                match (sender == flow.client(), segment) {
                    (true, Segment::Reset) => return flow.deadline,
                    (true, Segment::Ack) => flow.state |= bit::CLIENT_ACKED,
                    (true, _) => {}
                    (false, Segment::Reset) => {
                        decide(flow, EventData::AttemptFailed {}, !sender, output);
                        common.sessions.release(flow);
                        let ends = if flow.has(bit::CLIENT_ACKED) { now } else { Time::MAX };
                        flow.fail(now.saturating_add(config.limits.linger));
                        settle(&mut self.timers, flow, true, output);
                        return ends;
                    }
                    (false, _) => {
                        decide(flow, EventData::AttemptAnswered {}, !sender, output);
                    }
                }
            }
            if packet.flags & tcp::FIN != 0 {
                flow.state |= of(sender, bit::FINISHED);
            }
            let finished = [Side::Low, Side::High].map(|side| flow.has(of(side, bit::FINISHED)));
            if !was_closed && (segment == Segment::Reset || finished == [true; 2]) {
                flow.state |= bit::CLOSED;
                flow.deadline = now.saturating_add(config.limits.linger);
            }
        }
        settle(&mut self.timers, flow, had_timer, output);
        // What a RST carries is a diagnostic, and no part of the stream.
        if segment != Some(Segment::Reset) {
            read(flow, &mut self.timers, common, (packet, rest), was_closed, output);
        }
        if packet.flags & (tcp::FIN | tcp::RST) != 0 {
            common.sessions.end(flow, sender, &mut common.counts, output);
        }
        if contact::counts_packets(flow) { now } else { old_flow_ends.min(flow.deadline) }
    }

    /// Starts loading what the next few timers will look up.
    #[inline(never)]
    pub fn prefetch_timers(&mut self, common: &Common, history: &History) {
        self.timers.announce(common.prefetch_before, |Timer { key, sender, .. }| {
            self.table.prefetch(key.hash(&common.seed));
            history.prefetch(&key.endpoints(*sender));
        });
    }

    /// The same, once most of those have fired.
    #[inline]
    pub fn prefetch_later(&mut self, common: &Common, history: &History) {
        if self.timers.should_announce() {
            self.prefetch_timers(common, history);
        }
    }

    /// Fires the first timer.
    pub fn fire(&mut self, common: &mut Common, config: &Config, emit: &mut impl FnMut(&Event)) {
        let Some((moment, timer)) = self.timers.pop() else { return };
        let Timer { key, sender, serial, purpose, .. } = timer;
        let (_, flow) = self.table.find_flow(&key, key.hash(&common.seed));
        // A flow that is forgotten at this very time is so by a timer set no earlier than this.
        let is_meant = |flow: &&mut Flow| flow.serial == serial && flow.deadline >= moment.time;
        let Some(flow) = flow.filter(is_meant) else { return };
        let output = &mut Output { config, key, moment, emit };
        let verdict = match purpose {
            Purpose::Hole(seq) => {
                return common.sessions.give_up(flow, seq, sender, &mut common.counts, output);
            }
            Purpose::Probe => EventData::ProbeUnanswered {},
            Purpose::Attempt if flow.has(bit::CLIENT_ACKED) => EventData::AttemptUnconfirmed {},
            Purpose::Attempt => EventData::AttemptFailed {},
        };
        let was_pending = flow.has(bit::PENDING);
        if was_pending {
            decide(flow, verdict, sender, output);
        }
        contact::report(flow, sender, flow.has(bit::CLOSED), output);
        if was_pending && verdict.kind() == EventKind::AttemptFailed {
            common.sessions.release(flow);
            flow.fail(moment.time.saturating_add(config.limits.linger));
        }
    }

    pub fn sweep(&mut self, common: &mut Common, now: Time, elapsed: Time) {
        self.table.sweep(elapsed, &mut common.reaper(now));
        self.timers.trim();
    }

    pub fn memory_bytes(&self) -> usize {
        self.table.memory_bytes() + self.timers.memory_bytes()
    }
}

/// Whether a packet may do more to a flow than move its deadline.
#[inline(always)]
fn may_change(flow: &Flow, packet: &Head, sender: Side) -> bool {
    let sent = of(sender, bit::SENT);
    let control = if packet.proto == proto::TCP { tcp::SYN | tcp::RST | tcp::FIN } else { 0 };
    let unsettled = bit::PENDING | bit::UNANSWERED | bit::CLOSED;
    (packet.flags & control != 0) | (flow.state & (unsettled | sent) != sent)
}

#[inline]
fn needs_timer(flow: &Flow) -> bool {
    flow.has(bit::PENDING | bit::DUE)
}

/// Does without a flow's timer if that has nothing left to do, or may outlast the flow.
#[inline]
fn settle<K: Key>(
    timers: &mut Timers<K>,
    flow: &mut Flow,
    had_timer: bool,
    output: &mut Output<K, impl FnMut(&Event)>,
) {
    let limits = &output.config.limits;
    if flow.has(bit::CLOSED) && (!output.config.delays_contacts || limits.linger < limits.attempt) {
        contact::report_early(flow, output);
    }
    if had_timer && !needs_timer(flow) {
        timers.cancel_recent(limits.attempt, output.key, flow.serial);
    }
}

#[inline]
fn wants_contacts(config: &Config) -> bool {
    config.wants(EventKind::ContactMade)
}

#[inline]
fn idle_deadline(config: &Config, packet: &Head, now: Time) -> Time {
    let limits = &config.limits;
    let idle = if packet.proto == proto::TCP { limits.tcp_idle } else { limits.other_idle };
    now.saturating_add(idle)
}

/// Whether a segment starts a new flow in the place of this one.
#[inline]
fn restarts(flow: &Flow, segment: Option<Segment>, sender: Side) -> bool {
    match segment {
        _ if flow.has_failed() => true,
        Some(Segment::Syn | Segment::SynAck) if flow.has(bit::CLOSED) => true,
        Some(Segment::Syn) if flow.has(bit::BEGAN_WITH_SYN_ACK) => sender != flow.client(),
        Some(Segment::Syn) => !flow.has(bit::BEGAN_WITH_SYN),
        _ => false,
    }
}

/// Makes the flow that a packet starts.
#[inline]
fn start<K: Key>(
    timers: &mut Timers<K>,
    common: &mut Common,
    packet: &Head,
    segment: Option<Segment>,
    replaced: Option<&Flow>,
    output: &mut Output<K, impl FnMut(&Event)>,
) -> Flow {
    let (config, sender) = (output.config, packet.sender);
    let [low_port, high_port] = output.key.ports();
    let by_port = if low_port == high_port { sender } else { Side::high_if(low_port < high_port) };
    let is_probe = matches!(
        (packet.proto, packet.flags),
        (proto::UDP, _) | (proto::ICMP, ECHO_REQUEST) | (proto::ICMPV6, ECHO_REQUEST_V6)
    );
    let wants_probes =
        config.wants(EventKind::ProbeAnswered) || config.wants(EventKind::ProbeUnanswered);
    let (client, state) = match segment {
        Some(Segment::Syn) => (sender, bit::BEGAN_WITH_SYN | bit::PENDING),
        Some(Segment::SynAck) => (!sender, bit::BEGAN_WITH_SYN_ACK),
        None if is_probe && wants_probes => (by_port, bit::PENDING),
        _ => (by_port, 0),
    };
    let client_bit = if client == Side::High { bit::CLIENT_IS_HIGH } else { 0 };
    let state = state | client_bit | of(sender, bit::SENT);
    let serial = serial(packet.stamp.time, replaced);
    let mut flow = Flow { state, deadline: Time::MAX, serial, reading: 0 };
    common.counts.flows_started += 1;
    common.counts.one_way_flows += 1;

    let flags = packet.flags;
    output.event(&mut flow, client, EventData::FlowStarted { flags });
    match segment {
        Some(Segment::SynAck) => output.event(&mut flow, client, EventData::AttemptAnswered {}),
        Some(Segment::Stray) => output.event(&mut flow, sender, EventData::StraySegment { flags }),
        _ => {}
    }
    // Other ICMP expects no answer.
    let is_try = is_probe || !matches!(packet.proto, proto::TCP | proto::ICMP | proto::ICMPV6);
    if wants_contacts(config) && segment.map_or(is_try, |first| first != Segment::SynAck) {
        contact::await_it(&mut flow);
    }
    if let Some(replaced) = replaced.filter(|_| wants_contacts(config)) {
        contact::inherit(&mut flow, replaced);
    }
    if needs_timer(&flow) {
        wait_for_answer(timers, common, &flow, (output.key, packet), config);
    }
    flow
}

/// Sets the timer that decides what a packet has opened.
#[inline]
fn wait_for_answer<K: Key>(
    timers: &mut Timers<K>,
    common: &mut Common,
    flow: &Flow,
    (key, packet): (K, &Head),
    config: &Config,
) {
    let purpose = if packet.proto == proto::TCP { Purpose::Attempt } else { Purpose::Probe };
    let (sender, serial, cause) = (packet.sender, flow.serial, packet.stamp);
    set(timers, common, config.limits.attempt, Timer { key, sender, serial, purpose, cause });
}

/// Decides an attempt or a probe.
#[inline]
fn decide<K: Key>(
    flow: &mut Flow,
    verdict: EventData,
    client: Side,
    output: &mut Output<K, impl FnMut(&Event)>,
) {
    flow.state &= !bit::PENDING;
    output.event(flow, client, verdict);
}

/// Hands a packet to its readers, if it has any.
#[inline(always)]
fn read<'a, K: Key>(
    flow: &mut Flow,
    timers: &mut Timers<K>,
    common: &mut Common,
    (packet, rest): (&Head, impl Rest<'a>),
    was_closed: bool,
    output: &mut Output<K, impl FnMut(&Event)>,
) {
    let (config, sender) = (output.config, packet.sender);
    if packet.is_header_only {
    } else if packet.proto == proto::UDP {
        common.sessions.datagram(flow, &rest.packet(), sender, output);
    } else if packet.proto != proto::TCP {
        if let Some(notice) = config.readers().notice(&rest.packet()) {
            output.event(flow, !sender, notice);
        }
    } else if config.readers().may_read_segment(packet.flags, packet.len)
        && let Some(Wait { seq, delay }) = common.sessions.segment(flow, (packet, rest), &mut common.counts, output)
        // If the flow ends at the same time, the timer that was set first wins.
        && !(was_closed && flow.deadline <= packet.stamp.time.saturating_add(delay))
    {
        let (key, serial, cause) = (output.key, flow.serial, packet.stamp);
        let timer = Timer { key, sender, serial, purpose: Purpose::Hole(seq), cause };
        set(timers, common, delay, timer);
    }
}

#[inline]
fn set<K: Key>(timers: &mut Timers<K>, common: &mut Common, delay: Time, timer: Timer<K>) {
    common.next_upkeep = common.next_upkeep.min(timer.cause.time.saturating_add(delay));
    timers.set(delay, timer);
}
