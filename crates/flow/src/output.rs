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

/// Where the events of one flow at one moment go.
pub struct Output<'a> {
    pub config: &'a Config,
    pub key: Ends<'a>,
    pub moment: Moment,
    pub emit: &'a mut dyn FnMut(&mut Event),
}

impl Output<'_> {
    /// `client` may differ from the flow's, and an earlier flow may have proven its address.
    #[inline(always)]
    pub fn event(&mut self, (flow, is_proven): (&Flow, bool), client: Side, mut data: EventData) {
        if let Some(spoofable) = data.spoofable() {
            // A verdict needs its request, or a handshake.
            let is_unasked = std::mem::replace(spoofable, !is_proven && !has_shaken_hands(flow));
            if is_unasked && *spoofable && !has_only_replies(flow) {
                return;
            }
        }
        if self.config.wants(data.kind()) {
            let (moment, endpoints) = (self.moment, self.key.endpoints(client));
            (self.emit)(&mut Event { moment, endpoints, flow_serial: flow.serial, data });
        }
    }
}
