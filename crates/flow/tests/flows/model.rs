//! The rules for flows and streams in the plainest code: every timer is real, and every byte is
//! kept apart.

use std::collections::{BTreeMap, HashMap};

use seine_model::EventKind::{self, *};
use seine_model::{
    Addr, Digest, Endpoints, EventData, Limits, Moment, Packet, SECOND, Stamp, Time, proto,
};
use seine_protocols::{Conversation, Readers};

use crate::harness::{ACK, FIN, MS, RST, SYN, Seen};

#[derive(Default)]
struct Stream {
    syn: Option<u32>,
    had_syn: bool,
    next: Option<u32>,
    /// Its data began before its SYN.
    doubted: bool,
    /// By distance from `next`: each waiting byte, unless it was cut off.
    waiting: BTreeMap<u32, Option<u8>>,
    /// When the holes before a waiting byte are given up, by its sequence number.
    deadlines: BTreeMap<u32, Moment>,
}

#[derive(Default)]
struct Flow {
    number: u64,
    ends: Endpoints,
    first_flags: Option<u8>,
    /// When its attempt or probe is decided, and whether the client began it.
    pending: Option<(Moment, bool)>,
    acked: bool,
    heard_client: bool,
    heard_server: bool,
    latest: Time,
    finished: [bool; 2],
    closed: bool,
    end: Moment,
    streams: [Stream; 2],
    conversation: Option<Conversation>,
}

/// A client, a server, a zone, a user and a password.
type Login = (Addr, Addr, u32, Vec<u8>, Digest);

pub struct Model<'a> {
    pub readers: &'a Readers,
    pub limits: Limits,
    flows: Vec<Flow>,
    started: u64,
    /// When each client last gave each server a user and password.
    credentials: HashMap<Login, Time>,
    /// The ends of each key's last flow, its millisecond, which is later than the one before's, and its number.
    starts: Vec<(Endpoints, i64, u64)>,
    pub events: Vec<Seen>,
}

/// In the order in which one packet sets them.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Decide,
    Hole(bool),
    Forget,
}

fn reversed(ends: Endpoints) -> Endpoints {
    let Endpoints { client, server, client_port, server_port, .. } = ends;
    Endpoints {
        client: server,
        server: client,
        client_port: server_port,
        server_port: client_port,
        ..ends
    }
}

fn after(cause: Stamp, delay: Time) -> Moment {
    Moment { time: cause.time + delay, cause }
}

impl<'a> Model<'a> {
    pub fn new(readers: &'a Readers, limits: Limits) -> Self {
        Self {
            readers,
            limits,
            flows: Vec::new(),
            started: 0,
            credentials: HashMap::new(),
            starts: Vec::new(),
            events: Vec::new(),
        }
    }

    fn emit(&mut self, index: usize, kind: EventKind, moment: Moment, forward: bool, number: u8) {
        let Flow { number: flow, ends, .. } = self.flows[index];
        let ends = if forward { ends } else { reversed(ends) };
        self.events.push(Seen {
            is_spoofable: false,
            reply_mark: 0,
            kind,
            moment,
            ends,
            flow,
            text: vec![],
            number: number.into(),
            marks: vec![],
        });
    }

    fn next_timer(&self) -> Option<(Moment, Timer, usize)> {
        let mut timers = Vec::new();
        for (index, flow) in self.flows.iter().enumerate() {
            let cause = Stamp { time: Time::MAX, ..flow.end.cause };
            timers.push((Moment { cause, ..flow.end }, Timer::Forget, index));
            timers.extend(flow.pending.map(|(moment, _)| (moment, Timer::Decide, index)));
            for (up, stream) in [false, true].into_iter().zip(&flow.streams) {
                timers.extend(stream.deadlines.values().map(|&at| (at, Timer::Hole(up), index)));
            }
        }
        timers.into_iter().min()
    }

    pub fn advance(&mut self, until: Time) {
        while let Some((moment, timer, index)) = self.next_timer().filter(|t| t.0.time < until) {
            let flow = &mut self.flows[index];
            match (timer, flow.pending) {
                (Timer::Hole(up), _) => self.read(index, up, moment),
                (Timer::Decide, Some((_, forward))) => {
                    flow.pending = None;
                    let kind = match flow.ends.proto {
                        proto::TCP if flow.acked => AttemptUnconfirmed,
                        proto::TCP => AttemptFailed,
                        _ => ProbeUnanswered,
                    };
                    self.emit(index, kind, moment, forward, 0);
                    if kind == AttemptFailed {
                        self.flows.remove(index);
                    }
                }
                _ => drop(self.flows.remove(index)),
            }
        }
    }

    pub fn packet(&mut self, packet: &Packet) {
        self.advance(packet.stamp.time + 1);
        let &Packet { src: client, dst: server, proto, zone, stamp, flags, .. } = packet;
        let (client_port, server_port) = (packet.src_port, packet.dst_port);
        let sent = Endpoints { client, server, client_port, server_port, proto, zone };
        let control = (proto == proto::TCP).then_some(flags & (SYN | ACK | RST));
        let (syn, syn_ack) = (control == Some(SYN), control == Some(SYN | ACK));
        let reset = control.is_some() && flags & RST != 0;
        let now = Moment::of_packet(stamp);

        let has_key = |ends: &Endpoints| [sent, reversed(sent)].contains(ends);
        let (ms, opened) = ((stamp.time / MS) as i64, if syn { sent } else { reversed(sent) });
        let has_just_closed = |number| {
            let flow =
                self.flows.iter().find(|it| (it.number, it.first_flags) == (number, Some(SYN)));
            flow.is_some_and(|it| stamp.time + self.limits.linger < it.end.time + 250 * MS)
        };
        let is_copied = |it: &&(_, i64, _)| {
            it.0 == opened
                && ((syn || syn_ack) && ms - it.1 < 250 || syn_ack && has_just_closed(it.2))
        };
        let mut is_copy = false;
        if let Some(&(ends, _, number)) = self.starts.iter().find(is_copied) {
            match self.flows.iter_mut().find(|flow| flow.number == number) {
                // Its attempt has failed.
                None if syn => {
                    self.flows.push(Flow { number, ends, ..Flow::default() });
                    self.emit(self.flows.len() - 1, EventKind::Packet, now, true, flags);
                    return drop(self.flows.pop());
                }
                Some(flow)
                    if flow.closed && [Some(SYN), Some(SYN | ACK)].contains(&flow.first_flags) =>
                {
                    (is_copy, flow.end) = (true, after(stamp, self.limits.linger));
                    // The rest of its try is still to come.
                    if syn && flow.first_flags != Some(SYN) {
                        (flow.closed, flow.finished) = Default::default();
                    }
                }
                _ => {}
            }
        }
        self.flows.retain(|flow| {
            let belongs = flow.first_flags == Some(SYN)
                || (flow.first_flags == Some(SYN | ACK) && flow.ends == sent);
            let replaced = if flow.closed { (syn || syn_ack) && !is_copy } else { syn && !belongs };
            !(replaced && [sent, reversed(sent)].contains(&flow.ends))
        });
        let found = self.flows.iter().position(|flow| [sent, reversed(sent)].contains(&flow.ends));
        let index = found.unwrap_or(self.flows.len());
        if found.is_none() {
            if reset && flags & (SYN | FIN) == 0 {
                return;
            }
            let forward = syn || (!syn_ack && server_port <= client_port);
            let probe = proto == proto::UDP || (proto, flags) == (proto::ICMP, 8);
            let ends = if forward { sent } else { reversed(sent) };
            let last = self.starts.extract_if(.., |it| has_key(&it.0)).next().unwrap_or_default();
            self.starts.push((ends, ms.max(last.1 + 1), self.started + 1));
            self.started += 1;
            self.flows.push(Flow {
                number: self.started,
                ends,
                first_flags: control,
                pending: (syn || probe).then_some((after(stamp, self.limits.attempt), forward)),
                ..Flow::default()
            });
            self.emit(index, FlowStarted, now, true, flags);
            if syn_ack {
                self.emit(index, AttemptAnswered, now, true, 0);
            } else if control == Some(0) {
                self.emit(index, StraySegment, now, forward, flags);
            }
        }
        let flow = &mut self.flows[index];
        let up = flow.ends == sent;
        flow.heard_client |= up;
        flow.heard_server |= !up;
        let before = std::mem::replace(&mut flow.latest, stamp.time);
        if proto == proto::UDP && found.is_some() {
            let answered = flow.heard_client && flow.heard_server;
            let start = self.starts.iter().find(|it| it.2 == flow.number).unwrap().1 * MS as i64;
            if (before as i64 - start) >> 32 != (stamp.time as i64 - start) >> 32 {
                self.emit(index, FlowRepeated, now, up, 0);
                self.events.last_mut().unwrap().marks.extend(answered.then_some("answered"));
            }
        }
        self.emit(index, EventKind::Packet, now, true, flags);

        let flow = &mut self.flows[index];
        let idle = if control.is_some() { self.limits.tcp_idle } else { self.limits.other_idle };
        if !flow.closed {
            flow.end = after(stamp, idle);
        }
        match flow.pending {
            Some((_, forward)) if forward == up && reset => return,
            Some((_, forward)) if forward == up => flow.acked |= control == Some(ACK),
            Some(_) if reset => {
                self.emit(index, AttemptFailed, now, true, 0);
                return drop(self.flows.remove(index));
            }
            Some((_, forward)) => {
                flow.pending = None;
                let kind = if control.is_some() { AttemptAnswered } else { ProbeAnswered };
                self.emit(index, kind, now, forward, 0);
            }
            None => {}
        }
        let flow = &mut self.flows[index];
        flow.finished[usize::from(up)] |= control.is_some() && flags & FIN != 0;
        if !flow.closed && (reset || flow.finished == [true; 2]) {
            (flow.closed, flow.end) = (true, after(stamp, self.limits.linger));
        }
        if control.is_some() && !reset && flow.ends.server_port == 21 {
            self.segment(index, up, packet);
        }
    }

    fn segment(&mut self, index: usize, up: bool, packet: &Packet) {
        let flow = &mut self.flows[index];
        let other_had_syn = flow.streams[usize::from(!up)].had_syn;
        let stream = &mut flow.streams[usize::from(up)];
        let seq = packet.seq.wrapping_add((packet.flags & SYN != 0).into());
        if packet.flags & SYN != 0 {
            stream.had_syn = true;
            if stream.next.is_some() || *stream.syn.get_or_insert(seq) != seq {
                return;
            }
        }
        if packet.len == 0 {
            return;
        }
        let now = Moment::of_packet(packet.stamp);
        let flow = &mut self.flows[index];
        let stream = &mut flow.streams[usize::from(up)];
        let conversation = flow.conversation.get_or_insert_with(|| self.readers.open(21));
        let confirmed = stream.had_syn && other_had_syn;
        let distance = |from: u32, to: u32| to.wrapping_sub(from) as i32;
        match (stream.syn, stream.next) {
            (None, None) => stream.next = Some(seq),
            (Some(syn), None) if distance(syn, seq) + packet.len as i32 > 0 => {
                stream.next = Some(syn)
            }
            (Some(syn), None) if confirmed || distance(syn, seq) == -1 => return,
            (Some(_), None) => (stream.next, stream.doubted) = (Some(seq), true),
            (Some(syn), Some(next)) if stream.doubted && confirmed && distance(next, syn) > 0 => {
                conversation.gap(up, 1);
                (stream.next, stream.doubted, stream.waiting) = (Some(syn), false, BTreeMap::new());
                stream.deadlines.clear();
            }
            _ => {}
        }
        let (mut last_run, mut was_new) = (None, false);
        for offset in 0..packet.len {
            if let Ok(at) = (distance(stream.next.unwrap(), seq) + offset as i32).try_into() {
                let byte = packet.payload.get(offset as usize).copied();
                let is_new = !stream.waiting.contains_key(&at);
                if is_new && !was_new {
                    last_run = Some(seq.wrapping_add(offset));
                }
                was_new = is_new;
                stream.waiting.entry(at).or_insert(byte);
            }
        }
        self.read(index, up, now);
        let (stream, limits) = (&mut self.flows[index].streams[usize::from(up)], self.limits);
        if let Some(seq) = last_run.filter(|&seq| distance(stream.next.unwrap(), seq) > 0) {
            stream.deadlines.insert(seq, after(packet.stamp, limits.hole));
        }
    }

    fn read(&mut self, index: usize, up: bool, moment: Moment) {
        let Flow { streams, conversation, ends, number: flow, first_flags, heard_client, .. } =
            &mut self.flows[index];
        let is_one_way = *first_flags == Some(SYN | ACK) && !*heard_client;
        let context = seine_protocols::Context { is_one_way, ..Default::default() };
        let (stream, conversation) =
            (&mut streams[usize::from(up)], conversation.as_mut().unwrap());
        let mut passed = 0;
        let due = stream.deadlines.iter().find(|(_, at)| **at == moment);
        let due_at = due.map(|(seq, _)| seq.wrapping_sub(stream.next.unwrap_or_default()));
        while let Some((&at, &byte)) = stream.waiting.first_key_value() {
            let has_room = stream.waiting.len() < self.limits.hole_bytes as usize;
            if at > passed {
                if Some(at) > due_at && has_room {
                    break;
                }
                conversation.gap(up, at - passed);
            }
            match byte {
                None => conversation.gap(up, 1),
                Some(byte) => {
                    // A pair's history keeps whole milliseconds.
                    let is_within =
                        |last: Time, span: Time| moment.time / MS - last / MS < span / MS;
                    conversation.data(self.readers, up, &[byte], context, &mut |mut found| {
                        if let EventData::LoginFailed { user, password, repeated, .. }
                        | EventData::LoginSucceeded { user, password, repeated, .. } =
                            &mut found.data
                        {
                            let key =
                                (ends.client, ends.server, ends.zone, user.to_vec(), *password);
                            let last = self.credentials.insert(key, moment.time);
                            *repeated = *password != Digest::UNKNOWN
                                && last
                                    .is_some_and(|last| is_within(last, self.limits.credentials));
                        }
                        if let EventData::LoginSucceeded { user, routine, .. } = &mut found.data {
                            let key = (
                                ends.client,
                                ends.server,
                                ends.zone,
                                user.to_vec(),
                                Digest::UNKNOWN,
                            );
                            let last = self.credentials.get(&key);
                            *routine = last.is_some_and(|&last| is_within(last, 300 * SECOND));
                            if !*routine {
                                self.credentials.insert(key, moment.time);
                            }
                        }
                        let event = seine_model::Event {
                            moment,
                            endpoints: *ends,
                            flow_serial: 0,
                            is_unasked: false,
                            data: found.data,
                        };
                        self.events.push(Seen { flow: *flow, ..Seen::of(&event) });
                    })
                }
            }
            stream.waiting.remove(&at);
            passed = at + 1;
        }
        stream.next = stream.next.map(|next| next.wrapping_add(passed));
        stream.waiting = stream.waiting.iter().map(|(at, byte)| (at - passed, *byte)).collect();
        let next = stream.next.unwrap_or_default();
        stream.deadlines.retain(|seq, _| stream.waiting.contains_key(&seq.wrapping_sub(next)));
    }
}
