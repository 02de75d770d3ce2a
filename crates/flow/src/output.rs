//! Builds events, and passes on those that some rule wants.

use seine_model::{Endpoints, Event, EventKind, Moment, Service};
use seine_protocols::Finding;

use crate::Config;
use crate::flow::{Flow, bit};
use crate::key::{Key, Side};

/// Where the events of one flow at one moment go.
pub struct Output<'a, K, E> {
    pub config: &'a Config,
    pub key: K,
    pub moment: Moment,
    pub emit: &'a mut E,
}

impl<K: Key, E: FnMut(&Event)> Output<'_, K, E> {
    /// Emits an event that needs no payload. `client` may differ from the flow's.
    #[inline]
    pub fn plain(&mut self, flow: &mut Flow, kind: EventKind, client: Side, number: u32) {
        if self.config.wants(kind) {
            let event = self.event(flow, kind, self.key.endpoints(client));
            (self.emit)(&Event { number, ..event });
        }
    }

    #[inline]
    pub fn packet(&mut self, flow: &mut Flow, sender: Side, flags: u8, len: u32) {
        if self.config.wants(EventKind::Packet) {
            let event = self.event(flow, EventKind::Packet, self.key.endpoints(flow.client()));
            (self.emit)(&Event {
                from_client: sender == flow.client(),
                number: flags.into(),
                length: if self.config.lengths { len } else { 0 },
                ..event
            });
        }
    }

    /// Emits what a reader found, which took `client` for the client.
    pub fn finding(&mut self, flow: &mut Flow, client: Side, finding: Finding) {
        let Finding { kind, service, from_client, text, name, number } = finding;
        if !self.config.wants(kind) {
            return;
        }
        let from_client = from_client && kind == EventKind::StreamMatch;
        let event = self.event(flow, kind, self.key.endpoints(client));
        (self.emit)(&Event { service, from_client, text, name, number, ..event });
    }

    #[inline]
    fn event(&self, flow: &mut Flow, kind: EventKind, endpoints: Endpoints) -> Event<'static> {
        flow.state |= bit::NAMED;
        Event {
            kind,
            moment: self.moment,
            endpoints,
            flow_serial: flow.serial,
            service: Service::None,
            from_client: false,
            text: &[],
            name: &[],
            number: 0,
            length: 0,
        }
    }
}
