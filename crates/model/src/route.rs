//! The tunnels in which a packet came. Anybody can send one, with any addresses inside.

use crate::Addr;

/// The outermost three, since the first two may be mirrors'. The third is unknown if it holds more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Route(pub [Tunnel; 3]);

/// One direction of a tunnel: the [sites](Tunnel::site) of its sender and its receiver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Tunnel(pub u64, pub u64);

/// In the receiver's place, where both ends are at one site: how its address compares with the sender's.
const HIGHER: u64 = 1;
const LOWER: u64 = 2;
const EQUAL: u64 = 3;
/// The site of all IPv6 addresses whose first bits would pass for something else here. None is routed.
const RESERVED: u64 = 4;

impl Route {
    pub const DIRECT: Self = Self([Tunnel::NONE; 3]);
    pub const UNKNOWN: Self = Self([Tunnel::UNKNOWN; 3]);

    /// That of a packet inside one that came this way.
    #[inline(always)]
    pub fn through(self, sender: Addr, receiver: Addr) -> Self {
        if let [outer, inner, Tunnel(1.., _)] = self.0 {
            return Self([outer, inner, Tunnel::UNKNOWN]);
        }
        self.with_next(|next| match next {
            Tunnel::REDIRECTED => Tunnel(Tunnel::site(sender), EQUAL),
            _ => Tunnel::between(sender, receiver),
        })
    }

    /// That of a packet whose routing header names a receiver at another site than it is bound for.
    /// Its sender chose that name, so if it is a tunnel, it is opposite to none.
    pub fn redirected(self) -> Self {
        self.with_next(|_| Tunnel::REDIRECTED)
    }

    /// That of a packet which has proved to be no tunnel.
    #[inline(always)]
    pub fn ended(self) -> Self {
        self.with_next(|_| Tunnel::NONE)
    }

    #[inline(always)]
    fn with_next(self, next: impl FnOnce(Tunnel) -> Tunnel) -> Self {
        use Tunnel as T;
        match self.0 {
            [free @ (T::NONE | T::REDIRECTED), ..] => Self([next(free), T::NONE, T::NONE]),
            [outer, free @ (T::NONE | T::REDIRECTED), _] => Self([outer, next(free), T::NONE]),
            [outer, inner, free @ (T::NONE | T::REDIRECTED)] => Self([outer, inner, next(free)]),
            _ => self,
        }
    }
}

impl Tunnel {
    pub const NONE: Self = Self(0, 0);
    /// It is opposite to none.
    pub const UNKNOWN: Self = Self(0, EQUAL);
    /// Stands for any whose ends the operator has not named. It is opposite to none either.
    pub const UNNAMED: Self = Self(0, RESERVED);
    /// See [`Route::redirected`].
    const REDIRECTED: Self = Self(0, HIGHER);

    /// An IPv4 address, or an IPv6 address's /64. It is no hash, for which a forger could find a twin.
    pub fn site(addr: Addr) -> u64 {
        match addr.halves() {
            [_, low] if addr.is_v4() => low,
            [high, _] if high >> 48 == 0 => RESERVED,
            [high, _] => high,
        }
    }

    /// Whether it is a tunnel, and has a sender.
    pub fn is_known(self) -> bool {
        self.0 != 0
    }

    /// The site of its receiver.
    pub fn receiver(self) -> u64 {
        if self.1 > EQUAL { self.1 } else { self.0 }
    }

    fn between(sender: Addr, receiver: Addr) -> Self {
        match (Self::site(sender), Self::site(receiver)) {
            (from, to) if from != to => Self(from, to),
            (site, _) if receiver > sender => Self(site, HIGHER),
            (site, _) if receiver < sender => Self(site, LOWER),
            (site, _) => Self(site, EQUAL),
        }
    }

    /// Whether they are the two directions of one tunnel, or both none.
    pub fn is_opposite_to(self, other: Self) -> bool {
        match self {
            Self(site, HIGHER) => other == Self(site, LOWER),
            Self(site, LOWER) => other == Self(site, HIGHER),
            Self(from, to) => other == Self(to, from),
        }
    }
}
