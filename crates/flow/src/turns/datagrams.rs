//! Takes a UDP datagram that has a body. It is put together once, for its digest and for its readers.

use seine_model::{Arrival, Event, EventData, Fingerprint, Moment, Packet};
use seine_protocols::{Claims, Finding, amplifiers};

use super::{Step, Turns, awaiting_answers, sender};
use crate::contact;
use crate::flow::{Flow, bit, of};
use crate::fragments::REASSEMBLED;
use crate::key::{Ends, Side};
use crate::life::effect;
use crate::output::{Output, Proof};
use crate::plan::Turn;

impl Turns<'_> {
    #[inline(never)]
    pub(super) fn take_datagram(&mut self, flow: &mut Flow, turn: &Turn, mut step: Step) {
        let (arrival, bodies, readers) = (turn.arrival, self.bodies, self.config.readers());
        let (ends, mut room) = (self.burst.ends(arrival.series), std::mem::take(self.scratch));
        let mut packet;
        if arrival.has(REASSEMBLED) {
            packet = self.datagram(arrival);
        } else {
            packet = arrival.sketch(&Ends(&ends).endpoints(sender(arrival)), bodies);
            bodies.complete(arrival, &mut packet, &mut room);
        }
        let datagram = (&packet, readers.claims_to(&packet));
        let digest = (arrival.fingerprint != Fingerprint::NONE)
            .then(|| self.thinner.digest(readers, datagram, self.connections.key))
            .flatten();
        let is_copy =
            (step.has(effect::COUNTS) || digest.is_some()) && self.is_copy(arrival, digest);
        if is_copy {
            step = step.uncounted(self.config, flow, turn);
        }
        self.age(flow, turn, step);
        self.step_on(flow, arrival, step);
        // A flood repeats one datagram, so this cannot leave out what passes for a copy.
        if readers.measures(&packet) && arrival.seen_bytes.is_none() {
            self.measure(flow, arrival, &packet);
        }
        if !is_copy & step.has(effect::READS) {
            self.read_datagram(flow, (Ends(&ends), arrival), datagram);
        }
        *self.scratch = room;
    }

    #[inline(never)]
    fn measure(&mut self, flow: &Flow, arrival: &Arrival, packet: &Packet) {
        let (sender, length) = (sender(arrival), packet.len);
        let (answered, sealed) =
            (flow.has(of(!sender, bit::SENT)), amplifiers::is_sealed(packet.payload));
        let ending = amplifiers::ending(packet);
        let ends = Ends(&self.burst.ends(arrival.series)).endpoints(sender);
        let counts = (self.is_of_first_source)(&ends, arrival);
        // A request speaks for its service, so it is left out only where its ID proves it a copy.
        let may_be_new = counts || !arrival.fingerprint.is_numbered();
        let services = self.config.readers().amplifiers(packet);
        for (service_port, from_client) in
            services.filter(|it| if it.1 { counts } else { may_be_new })
        {
            let data = EventData::ServiceDatagram {
                from_client,
                length,
                answered,
                service_port,
                sealed,
                ending,
            };
            self.tell(flow, arrival, if from_client { sender } else { !sender }, data);
        }
    }

    /// A protocol that relates a datagram to others keeps its state in a connection, whose streams stay unused.
    #[inline(always)]
    fn read_datagram(
        &mut self,
        flow: &mut Flow,
        (key, arrival): (Ends, &Arrival),
        datagram @ (packet, _): (&Packet, Claims),
    ) {
        let Self { config, connections, timers, emit, notes, .. } = self;
        let (readers, sender, fingerprint) =
            (config.readers(), sender(arrival), arrival.fingerprint);
        let seq = if fingerprint.is_numbered() { fingerprint.content().into() } else { packet.seq };
        let mut emit = awaiting_answers(config, key.0, timers, *emit);
        let emit = &mut |event: &mut Event| {
            if let Some((reply_seq @ 0, _)) = event.data.reply_numbers() {
                *reply_seq = seq;
            }
            emit(event);
        };
        let output = &mut Output { config, key, moment: Moment::of_packet(arrival.stamp()), emit };
        if arrival.has(REASSEMBLED)
            && let Some(splice) = self.datagrams[arrival.detail as usize].0.first_splice()
            && readers.may_lack_bytes(packet, splice)
        {
            output.event((flow, Proof::Void), sender, Finding::hidden_login().data);
        }
        let context = connections.context(flow, output);
        let mut found = |flow: &Flow, Finding { data, from_client }: Finding| {
            let client = Side::high_if((sender == Side::High) == from_client);
            output.event((flow, Proof::OfFlow), client, data);
        };
        readers.search_datagram(packet, sender == flow.client(), &mut |it| found(flow, it));
        if readers.claimed_datagram(datagram, connections.key, &mut |it| found(flow, it)) {
            let notes = &mut |name, new| notes(key.0, arrival.time, name, new);
            connections.get_or_attach(flow);
            connections.change(
                flow,
                |_| false,
                |flow, connection| {
                    connection.is_open = true;
                    let (conversation, datagram) =
                        (&mut connection.audience.conversation, (packet, sender == Side::Low));
                    let emit = &mut |finding: Finding| found(flow, finding);
                    if readers.related_datagram(conversation, datagram, context, notes, emit) {
                        contact::take_for_answer(flow, sender);
                    }
                },
            );
        }
    }
}
