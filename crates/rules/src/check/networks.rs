//! What a handler knows of the operator's networks.

use super::statements::Body;
use super::values::scalar;
use crate::graph::{FALSE, Node, Typed, Value, field};
use crate::networks::NAT64;
use crate::operators::{Binary, Unary};
use crate::types::Type;
use crate::wire::Repr;

impl Body<'_> {
    /// Behind a port block, it is the subscriber.
    pub fn client(&mut self) -> Value {
        self.subscriber(field::CLIENT, field::CLIENT_PORT)
    }

    /// Whoever has a port of an address.
    pub fn subscriber(&mut self, addr: Value, port: Value) -> Value {
        if self.networks.allotments.is_none() {
            return addr;
        }
        let (host, block) = (self.host(addr), self.port_block(addr, port));
        self.graph.add(Node::Binary(Binary::Subscriber, host, block), Repr::Addr)
    }

    /// A number for the block that has a port of an address, or 0.
    pub fn port_block(&mut self, addr: Value, port: Value) -> Value {
        let host = self.host(addr);
        let Some(allotments) = &self.networks.allotments else { return self.int(0) };
        let allotment = self.graph.look_up(allotments, host);
        self.graph.binary(Binary::PortBlock, allotment, port)
    }

    /// Takes the ports off what may be a subscriber.
    pub fn host(&mut self, value: Value) -> Value {
        match *self.graph.node(value) {
            _ if self.networks.allotments.is_none() || self.graph.repr(value) != Repr::Addr => {
                value
            }
            Node::Field | Node::Constant(_) | Node::Unary(..) => value,
            Node::Binary(Binary::Subscriber, addr, _) => addr,
            _ => self.graph.add(Node::Unary(Unary::Host, value), Repr::Addr),
        }
    }

    /// The name of an address's network, or `""`.
    pub fn network_of(&mut self, addr: Value) -> Value {
        let host = self.host(addr);
        match &self.networks.names {
            Some(names) => self.graph.look_up(names, host),
            None => self.text(""),
        }
    }

    /// With no network it is laid out as with one, so that naming the first moves no table.
    pub fn is_ours(&mut self, addr: Value) -> Value {
        let host = self.host(addr);
        self.list_use.has_idle_search |= self.networks.hosts.is_none();
        match self.networks.hosts.clone().or_else(|| self.lists.stand_in()) {
            Some(hosts) => self.graph.look_up(&hosts, host),
            None => FALSE,
        }
    }

    /// `direction` and `network`, which any name of a rule's own hides.
    pub fn network_field(&mut self, name: &str) -> Option<Typed> {
        if !["direction", "network"].contains(&name) {
            return None;
        }
        let [client, server] = [field::CLIENT, field::SERVER].map(|end| self.network_of(end));
        let outside = [self.text(""), self.text(if name == "network" { "" } else { NAT64 })];
        let [client_is_foreign, server_is_foreign] = [client, server].map(|network| {
            let [is_unnamed, is_translated] =
                outside.map(|it| self.graph.binary(Binary::TextEqual, network, it));
            self.graph.select(is_unnamed, is_unnamed, is_translated)
        });
        let [foreign, own] = match name {
            "network" => [server, client],
            _ => [false, true].map(|client_is_ours| {
                let [foreign, own] = [false, true]
                    .map(|it| self.text(seine_model::Way::between(client_is_ours, it).name()));
                self.graph.select(server_is_foreign, foreign, own)
            }),
        };
        Some(scalar(Type::Text, self.graph.select(client_is_foreign, foreign, own)))
    }

    fn text(&mut self, text: &str) -> Value {
        self.graph.add(Node::Text(text.as_bytes().into()), Repr::Text)
    }
}
