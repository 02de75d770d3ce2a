//! Hands UDP datagrams to their readers.

use seine_model::Packet;
use seine_protocols::{Finding, Notes};

use crate::contact;
use crate::flow::Flow;
use crate::key::Side;
use crate::output::{Output, Proof};
use crate::tcp::Connections;

/// A protocol that relates a datagram to others keeps its state in a connection, whose streams stay unused.
#[inline(never)]
pub fn read(
    connections: &mut Connections,
    flow: &mut Flow,
    packet: &Packet,
    sender: Side,
    notes: Notes,
    output: &mut Output,
) {
    let (readers, context) = (output.config.readers(), connections.context(flow, output));
    let mut found = |flow: &Flow, Finding { data, from_client }: Finding| {
        _ = output.event((flow, Proof::OfFlow), if from_client { sender } else { !sender }, data);
    };
    readers.search_datagram(packet, sender == flow.client(), &mut |finding| found(flow, finding));
    if readers.datagram(packet, connections.key, &mut |finding| found(flow, finding)) {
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
