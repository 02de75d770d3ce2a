//! The events of a try that came in a tunnel. It is read like any other. If it comes to nothing, it also
//! counts for the tunnel's sender, who may be searching for open ones.

use seine_model::{
    Addr, Endpoints, EventData, GOLDEN_RATIO, SECOND, Time, Wrapper, folded_multiply,
};

use crate::flow::{bit, of};
use crate::key::Side;

pub const PATIENCE: Time = SECOND;
/// Within a flow, a tunnel is reported again only after this pause.
pub const NOTE: (u8, Time) = (1, 10 * SECOND);

/// Whether a flow has had an answer, or its client has gone on as if it had.
pub fn has_come_to_something(state: u16) -> bool {
    let both = of(Side::Low, bit::SENT) | of(Side::High, bit::SENT);
    state & both == both || state & bit::CLIENT_ACKED != 0
}

pub fn name(wrapper: &Wrapper) -> u64 {
    u64::from(number(wrapper.sender)) << 32 | u64::from(number(wrapper.receiver))
}

pub fn tried(wrapper: &Wrapper, turns_round: bool) -> EventData<'static> {
    let [tunnel_sender, tunnel_receiver] = [wrapper.sender, wrapper.receiver].map(number);
    EventData::TryWrapped { turns_round, tunnel_sender, tunnel_receiver }
}

/// The client of `inner` has sent the try.
pub fn probed(wrapper: &Wrapper, inner: &Endpoints) -> EventData<'static> {
    let turns_round = wrapper.turns_round(inner.client, inner.server);
    EventData::TunnelProbed { turns_round, destination: number(inner.server) }
}

/// An IPv4 address is its own. Whoever finds an IPv6 address's twin could as well have forged it.
fn number(addr: Addr) -> u32 {
    let [high, low] = addr.halves();
    let hash = folded_multiply(folded_multiply(high, GOLDEN_RATIO) ^ low, GOLDEN_RATIO);
    (if addr.is_v4() { low } else { hash }) as u32
}
