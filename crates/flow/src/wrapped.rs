//! The events of a try that came in a tunnel. It is read like any other. If it comes to nothing, it also
//! counts for the tunnel's sender, who may be searching for open ones.

use std::net::IpAddr;

use seine_model::{
    Addr, Endpoints, EventData, GOLDEN_RATIO, SECOND, Time, Wrapper, folded_multiply,
};

use crate::flow::{bit, of};
use crate::key::Side;

pub const PATIENCE: Time = SECOND;
/// Within a flow, a tunnel is reported again only after this pause.
pub const NOTE: (u8, Time) = (1, 10 * SECOND);
/// The name of the note that a pair has gone on trying in some tunnel.
pub const ANY_TUNNEL: u64 = 0;

/// Whether an overlay sends each packet between these ends through all of its tunnels.
pub fn is_flooded(ends: &Endpoints) -> bool {
    [ends.client, ends.server].into_iter().any(|end| match IpAddr::from(end) {
        IpAddr::V4(v4) => v4.is_multicast() || v4.octets()[3] == u8::MAX,
        IpAddr::V6(v6) => v6.is_multicast(),
    })
}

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
