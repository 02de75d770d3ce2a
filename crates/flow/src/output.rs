//! Builds the readers' events, and passes on those that some rule wants.

use seine_model::{Event, EventData, Moment};

use crate::flow::{Flow, bit, of};
use crate::key::{Ends, Side};
use crate::{Config, contact};

fn has_shaken_hands(flow: &Flow) -> bool {
    flow.has(bit::BEGAN_WITH_SYN | bit::BEGAN_WITH_SYN_ACK)
        && [Side::Low, Side::High].into_iter().all(|side| flow.has(of(side, bit::SENT)))
        && !contact::is_awaited(flow)
}

/// Whether taps see only the server. It sends no data before the client has acknowledged its SYN-ACK.
pub fn has_only_replies(flow: &Flow) -> bool {
    flow.has(bit::BEGAN_WITH_SYN_ACK) && !flow.has(of(flow.client(), bit::SENT))
}

/// What a connection adds to its flow's evidence that the client is at its address.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Proof {
    OfFlow,
    /// An earlier flow has proved it.
    Inherited,
    /// One host may have sent both sides, in a tunnel.
    Void,
}

/// Where the events of one flow at one moment go.
pub struct Output<'a> {
    pub config: &'a Config,
    pub key: Ends<'a>,
    pub moment: Moment,
    pub emit: &'a mut dyn FnMut(&mut Event),
}

impl Output<'_> {
    /// `client` may differ from the flow's. Says whether the event counts.
    #[inline(always)]
    pub fn event(
        &mut self,
        (flow, proof): (&Flow, Proof),
        client: Side,
        mut data: EventData,
    ) -> bool {
        let mut is_unasked = false;
        if let Some(spoofable) = data.spoofable() {
            // A verdict needs its request, or a handshake.
            let has_handshake = proof == Proof::Inherited || has_shaken_hands(flow);
            // Without its request it is the server's word, which proves nothing against a client.
            is_unasked = *spoofable;
            *spoofable |= !has_handshake || proof == Proof::Void;
            if is_unasked && !has_handshake && !has_only_replies(flow) {
                return false;
            }
            is_unasked |= !flow.has(of(client, bit::SENT));
        } else if let EventData::OverlapConflict { spoofable }
        | EventData::StreamAnomaly { spoofable, .. } = &mut data
        {
            *spoofable |= proof == Proof::Void;
        }
        if self.config.wants(data.kind()) {
            let (moment, endpoints) = (self.moment, self.key.endpoints(client));
            (self.emit)(&mut Event {
                moment,
                endpoints,
                flow_serial: flow.serial,
                is_unasked,
                data,
            });
        }
        true
    }
}
