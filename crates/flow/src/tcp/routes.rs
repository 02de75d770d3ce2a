//! Whether a connection's two sides have travelled in opposite directions. If not, one host may have
//! written both into a tunnel, and the handshake proves no address. Nor does one in a tunnel of strangers.

use seine_model::{Packet, Tunnel};
use serde::{Deserialize, Serialize};

use super::connection::Connection;
use super::half::Start;
use super::segment::{NEAR_BYTES, first_seq};
use crate::Config;

/// Each tap may show the client in another tunnel.
const MAX_TUNNELS: usize = 4;

/// Only a connection that has shown in a tunnel has them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Routes {
    /// Those of the client's data.
    of_client: Vec<Tunnel>,
    /// That of the server's latest data, or else of its SYN-ACK.
    of_server: Tunnel,
    /// Whether that data only went on with a stream that was two-way. No stranger knows its numbers,
    /// and a client cannot shed its proof by forging some.
    is_anchored: bool,
}

impl Routes {
    /// For the next connection on the same ports.
    pub fn unanchored(self) -> Self {
        Self { is_anchored: false, ..self }
    }

    fn are_two_way(&self) -> bool {
        self.is_anchored || self.of_client.iter().any(|it| it.is_opposite_to(self.of_server))
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.of_client[..])
    }
}

impl Connection {
    #[inline]
    pub(super) fn routes(&self) -> Option<&Routes> {
        self.oddities.as_ref()?.routes.as_ref()
    }

    pub(super) fn set_routes(&mut self, routes: Option<Routes>) {
        if routes.is_some() {
            self.oddities().routes = routes;
        }
    }

    /// Only its data shows which way a client has come. Its first may let go a reply that was held for it.
    #[inline]
    pub(super) fn is_two_way(&self, takes_clients_data: bool) -> bool {
        self.routes().map_or(takes_clients_data || self.has_had_data(true), Routes::are_two_way)
    }

    fn has_had_data(&self, from_client: bool) -> bool {
        !matches!(self.half(from_client).start, Start::Unknown | Start::Announced)
    }

    /// `None` while all has come directly.
    #[inline]
    fn routes_with(&mut self, tunnel: Tunnel) -> Option<&mut Routes> {
        if self.routes().is_none() && tunnel != Tunnel::NONE {
            let of_client = Vec::from_iter(self.has_had_data(true).then_some(Tunnel::NONE));
            self.set_routes(Some(Routes { of_client, ..Routes::default() }));
        }
        self.oddities.as_mut()?.routes.as_mut()
    }

    /// Takes a SYN-ACK, before the handshake does. Of two that disagree, only data shows which counts.
    #[inline]
    pub(super) fn note_route_of_answer(&mut self, config: &Config, packet: &Packet) {
        let (tunnel, origin) = (config.tunnel_of(packet), self.half(false).origin());
        if !self.has_had_data(false)
            && let Some(routes) = self.routes_with(tunnel).filter(|it| it.of_server != tunnel)
        {
            let is_agreed = origin
                .is_none_or(|it| it == first_seq(packet) && routes.of_server != Tunnel::UNKNOWN);
            routes.of_server = if is_agreed { tunnel } else { Tunnel::UNKNOWN };
        }
    }

    /// Takes a segment with data, before its stream does.
    #[inline]
    pub(super) fn note_route(&mut self, config: &Config, from_client: bool, packet: &Packet) {
        let tunnel = config.tunnel_of(packet);
        if self.routes().is_none() && tunnel == Tunnel::NONE {
            return;
        }
        let goes_on = match self.has_had_data(false) {
            true => (-NEAR_BYTES..=0).contains(&self.stream(false).ahead(first_seq(packet))),
            false => self.half(false).origin() == Some(first_seq(packet)),
        };
        let Some(routes) = self.routes_with(tunnel) else { return };
        if !from_client {
            (routes.is_anchored, routes.of_server) = (goes_on && routes.are_two_way(), tunnel);
        } else if !routes.of_client.contains(&tunnel) {
            if routes.of_client.len() >= MAX_TUNNELS {
                routes.of_client.retain(|it| it.is_opposite_to(routes.of_server));
            }
            routes.of_client.push(tunnel);
        }
    }
}
