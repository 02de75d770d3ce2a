//! Hands the body of any packet but a UDP datagram to its readers.

use seine_model::{
    Arrival, Body, Endpoints, Event, Moment, Numbers, Packet, Tunnel, mark, proto, tcp,
};
use seine_protocols::{Finding, Readers};

use super::{Step, Turns, awaiting_answers, sender};
use crate::flow::{Flow, bit, is_within_skew};
use crate::fragments::REASSEMBLED;
use crate::key::Ends;
use crate::life::effect;
use crate::output::{Output, Proof};
use crate::tcp::{Wait, is_telling};

impl<'a> Turns<'a> {
    /// The short path of a connection's first and last segments. Says whether it could take it.
    #[inline(always)]
    pub(super) fn read_plainly(&mut self, flow: &mut Flow, arrival: &Arrival, step: Step) -> bool {
        let (config, bodies, flags) = (self.config, self.bodies, arrival.marks as u8);
        // A client's RST before the decision is neither read nor a close.
        let effects = if flags & tcp::SYN != 0 { effect::READS } else { effect::ENDS };
        let is_plain = (arrival.marks & (mark::BODY | mark::DATA | REASSEMBLED) == mark::BODY)
            & step.case.is_of(proto::TCP)
            & step.has(effects)
            & config.takes_short_paths;
        let numbers = || {
            let tunnel = || config.tunnel_of(&arrival.sketch(&Endpoints::default(), bodies));
            let numbers = bodies.numbers(arrival)?;
            Some(Numbers { is_direct: numbers.is_direct || tunnel() == Tunnel::NONE, ..numbers })
        };
        let segment = (flags, sender(arrival) == flow.client());
        let stands =
            is_plain.then(|| self.connections.take_plainly(flow, segment, numbers)).flatten();
        if stands == Some(false) {
            step.take_back_close(flow, arrival, config);
        }
        stands.is_some()
    }

    /// Whether it is plain data of a transfer that nothing reads, and shows nothing that would change that.
    /// Most of such a segment has been omitted, and is then never filled in.
    #[inline(always)]
    pub(super) fn is_of_no_use(&mut self, flow: &Flow, arrival: &Arrival, step: Step) -> bool {
        let is_plain = (arrival.marks & (u16::from(tcp::CONTROL) | mark::DATA | REASSEMBLED)
            == mark::DATA)
            & step.case.is_of(proto::TCP)
            & !flow.is_read()
            & (flow.has(bit::READ_OUT) | !is_within_skew(flow.serial, arrival.time))
            & self.config.takes_short_paths;
        is_plain && !self.may_tell(arrival)
    }

    #[inline(never)]
    fn may_tell(&mut self, arrival: &Arrival) -> bool {
        let ports = Ends(&self.burst.ends(arrival.series)).ports();
        let payload = self.bodies.abridged(arrival, Readers::HEEDED_FILLER_BYTES, self.scratch);
        payload.is_none_or(|payload| is_telling(self.config.readers(), ports, false, payload))
    }

    #[inline(never)]
    pub(super) fn read_and_wait(&mut self, flow: &mut Flow, arrival: &Arrival, step: Step) {
        let ends = &self.burst.ends(arrival.series);
        for Wait { purpose, delay } in self.read(flow, (ends, arrival), step).into_iter().flatten()
        {
            self.set_timer(flow, arrival, purpose, delay);
        }
        if !self.connections.later_waits.is_empty() {
            self.set_later_timers(flow, ends, (arrival.stamp(), 0));
        }
        if step.has(effect::STARTS) & flow.has(bit::HAS_CONNECTION) & (ends.proto == proto::TCP) {
            self.connections.pack_if_lone(flow);
        }
    }

    /// Hands a packet to its readers, if it has any. Gives the timers that they need.
    #[inline(always)]
    fn read(
        &mut self,
        flow: &mut Flow,
        (ends, arrival): (&Endpoints, &Arrival),
        step: Step,
    ) -> [Option<Wait>; 2] {
        let (config, key, sender, bodies) = (self.config, Ends(ends), sender(arrival), self.bodies);
        let is_whole = arrival.has(REASSEMBLED);
        let mut packet = match is_whole {
            true => self.datagram(arrival),
            false if arrival.has(mark::BODY) => arrival.sketch(&key.endpoints(sender), bodies),
            false => arrival.packet(&key.endpoints(sender), &Body::default()),
        };
        let (readers, thinner) = (config.readers(), &mut *self.thinner);
        let mut scratch = Some(&mut *self.scratch).filter(|_| !is_whole && arrival.has(mark::BODY));
        // Most segments of a flow that is read are passed over by their numbers, and never filled in.
        let mut complete = |packet: &mut _| {
            scratch.take().into_iter().for_each(|it| bodies.complete(arrival, packet, it));
        };
        if ends.proto != proto::TCP || step.has(effect::ENDS) || readers.omits_segments(key.ports())
        {
            complete(&mut packet);
        }
        let connections = &mut *self.connections;
        let (cause, fingerprint) = (arrival.stamp(), arrival.fingerprint);
        let seq = if fingerprint.is_numbered() { fingerprint.content().into() } else { packet.seq };
        let mut emit = awaiting_answers(config, ends, self.timers, self.emit);
        let emit = &mut |event: &mut Event| {
            if let Some((reply_seq @ 0, _)) = event.data.reply_numbers() {
                *reply_seq = seq;
            }
            emit(event);
        };
        let output = &mut Output { config, key, moment: Moment::of_packet(cause), emit };
        let (mut wait, mut wait_of_close) = (None, None);
        if is_whole
            && let Some(splice) = self.datagrams[arrival.detail as usize].0.first_splice()
            && readers.may_lack_bytes(&packet, splice)
        {
            output.event((flow, Proof::Void), sender, Finding::hidden_login().data);
        }
        match ends.proto {
            proto::TCP => {
                packet.is_header_only |= !thinner.has_body(readers, &packet)
                    || readers.is_mere_record(&packet) && !connections.has_dialogue(flow);
                if !packet.is_header_only || step.has(effect::ENDS) {
                    connections.make_whole(flow);
                }
                if step.has(effect::READS) && !packet.is_header_only {
                    wait = connections.segment(
                        flow,
                        (&mut packet, complete),
                        sender,
                        self.counts,
                        output,
                    );
                    if std::mem::take(&mut connections.has_both_starts) {
                        self.handshakes.at(arrival.source).unbroken += 1;
                    }
                }
                if step.has(effect::ENDS)
                    && (flow.has(bit::HAS_CONNECTION) || flow.has_no_handshake())
                {
                    let is_taken;
                    (is_taken, wait_of_close) =
                        connections.close(flow, &packet, sender, self.counts, output);
                    if !is_taken {
                        step.take_back_close(flow, arrival, config);
                    }
                }
            }
            _ => {
                let notice = config.readers().notice(&packet);
                notice
                    .into_iter()
                    .for_each(|data| _ = output.event((flow, Proof::OfFlow), !sender, data));
            }
        }
        [wait, wait_of_close]
    }

    #[cold]
    pub(super) fn datagram(&self, arrival: &Arrival) -> Packet<'a> {
        let (datagram, route) = &self.datagrams[arrival.detail as usize];
        let whole =
            Packet { route: *route, is_thinned: true, ..datagram.packet().unwrap_or_default() };
        self.config.readers().part_of_reassembled(whole)
    }
}
