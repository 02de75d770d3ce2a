//! By which pair a tunnel's fragments are shed. Its small packets go by the pair inside, so the
//! fragments must too, or no pair would be seen whole. Only the first fragment shows that pair.

use std::collections::{BTreeMap, VecDeque};

use seine_capture::Frame;
use seine_model::{Addr, Packet};

use super::intake::Intake;
use super::lanes::Route;

const REMEMBERED_DATAGRAMS: usize = 4_096;
/// A fragment that overtakes its first may be of a pair that is kept. Only accepted first fragments
/// earn such strays a place, so that no traffic is beyond shedding.
const STRAYS_PER_ACCEPTED: u32 = 4;
const MOST_STRAYS: u32 = 256;

/// The outer addresses, and the ID.
type Datagram = (Addr, Addr, u32);

#[derive(Default)]
pub(super) struct TunnelRoutes {
    routes: BTreeMap<Datagram, Route>,
    oldest_first: VecDeque<Datagram>,
    strays_left: u32,
}

/// A fragment of a tunnel.
#[derive(Clone, Copy)]
pub(super) enum Piece {
    First(Route),
    Later(Route),
    Stray,
}

impl Piece {
    /// With none it is not shed.
    pub fn route(self) -> Option<Route> {
        match self {
            Self::First(route) | Self::Later(route) => Some(route),
            Self::Stray => None,
        }
    }
}

impl TunnelRoutes {
    pub fn piece(&mut self, intake: &Intake, frame: &Frame) -> Option<Piece> {
        let Packet { src, dst, fragment, .. } = intake.peek(frame)?;
        let datagram = (src, dst, fragment?.id);
        if fragment?.offset_bytes == 0 {
            let route = intake.lanes.inner_route(frame)?;
            self.remember(datagram, route);
            return Some(Piece::First(route));
        }
        if let Some(&route) = self.routes.get(&datagram) {
            return Some(Piece::Later(route));
        }
        self.routes.range((src, dst, 0)..=(src, dst, u32::MAX)).next()?;
        self.strays_left = self.strays_left.checked_sub(1)?;
        Some(Piece::Stray)
    }

    pub fn note_accepted(&mut self, piece: Piece) {
        if let Piece::First(_) = piece {
            self.strays_left = (self.strays_left + STRAYS_PER_ACCEPTED).min(MOST_STRAYS);
        }
    }

    fn remember(&mut self, datagram: Datagram, route: Route) {
        if self.routes.insert(datagram, route).is_none() {
            self.oldest_first.push_back(datagram);
        }
        if self.routes.len() > REMEMBERED_DATAGRAMS
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.routes.remove(&oldest);
        }
    }
}
