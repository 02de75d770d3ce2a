//! The list of protocols. A new one is a module with a reader, and one line here.

use std::ops::{BitAnd, BitOr, BitOrAssign};

use seine_model::ServiceId;
use serde::{Deserialize, Serialize};

use crate::protocol::{Protocol, Reads, Registration};
use crate::thinning::Scanner;

macro_rules! register {
    ($($number:literal $module:ident::$name:ident),* $(,)?) => {
        /// The protocol that an event was read from.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Service {
            $($name = $number),*
        }

        /// One protocol's state in one flow.
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub(crate) enum Reader {
            $($name(Box<crate::$module::$name>)),*
        }

        impl Service {
            pub const ALL: &[Self] = &[$(Self::$name),*];

            #[inline(always)]
            pub(crate) const fn registration(self) -> &'static Registration {
                match self { $(Self::$name => &crate::$module::$name::REGISTRATION),* }
            }

            /// A loop over [`Self::ALL`] that is unrolled, so that each probe can be inlined.
            #[inline(always)]
            pub(crate) fn for_each(mut visit: impl FnMut(Self)) {
                $(visit(Self::$name);)*
            }
        }

        impl Reader {
            pub fn new(service: Service) -> Self {
                match service { $(Service::$name => Self::$name(Box::default())),* }
            }

            pub fn service(&self) -> Service {
                match self { $(Self::$name(_) => Service::$name),* }
            }

            #[inline]
            pub fn get(&self) -> &dyn Protocol {
                match self { $(Self::$name(reader) => &**reader),* }
            }

            #[inline]
            pub fn get_mut(&mut self) -> &mut dyn Protocol {
                match self { $(Self::$name(reader) => &mut **reader),* }
            }
        }
    };
}

// Stored updates hold the numbers, and saved flows the order, so a new protocol goes last.
register! {
    1 ftp::Ftp,
    2 http::Http,
    3 ssh::Ssh,
    4 telnet::Telnet,
    5 mail::Smtp,
    6 mail::Pop3,
    7 mail::Imap,
    8 dns::Dns,
    9 tls::Tls,
    10 sip::Sip,
    11 smb::Smb,
    12 mysql::Mysql,
    13 postgres::Postgres,
    14 redis::Redis,
    15 wrapped::Rdp,
    16 wrapped::Smtps,
    17 wrapped::Imaps,
    18 wrapped::Pop3s,
    19 wrapped::Ftps,
    20 postgres::DirectTls,
    21 ldap::Ldap,
    22 vnc::Vnc,
    23 snmp::Snmp,
    24 roles::Roles,
    25 quic::Quic,
}

impl Service {
    pub fn name(self) -> &'static str {
        self.registration().name
    }

    /// What it needs of one direction of a TCP flow.
    pub(crate) const fn reads(self, from_client: bool) -> Reads {
        match &self.registration().tcp {
            Some(tcp) if from_client => tcp.from_client,
            Some(tcp) => tcp.from_server,
            None => Reads::Nothing,
        }
    }

    pub(crate) fn serves_files(self) -> bool {
        self.registration().tcp.as_ref().is_some_and(|tcp| tcp.serves_files)
    }

    /// So much filler in a row stands for omitted bytes.
    pub(crate) fn least_omitted_bytes(self) -> usize {
        let sends_filler = self.registration().tcp.as_ref().is_some_and(|tcp| tcp.sends_filler);
        if sends_filler { 32 } else { crate::thinning::MIN_OMITTED_BYTES }
    }

    pub(crate) fn shows_verdict(self, segment: &[u8]) -> bool {
        self.registration()
            .tcp
            .as_ref()
            .is_some_and(|tcp| (tcp.shows_verdict)(&Scanner::default().scan(segment)))
    }

    /// Whether what it finds in one direction depends on what came before in the other.
    pub(crate) fn is_dialogue(self) -> bool {
        !matches!(self, Self::Dns | Self::Tls | Self::Quic)
    }

    /// Whether its servers answer each line.
    pub(crate) fn answers_lines(self) -> bool {
        matches!(self, Self::Ftp | Self::Smtp | Self::Pop3 | Self::Imap | Self::Redis)
    }

    /// Whether its servers read an urgent byte as part of the stream.
    pub(crate) fn has_urgent_bytes_in_line(self) -> bool {
        matches!(self, Self::Ftp | Self::Telnet)
    }

    pub fn of(id: ServiceId) -> Option<Self> {
        Self::ALL.iter().copied().find(|&service| service as u8 == id.0)
    }
}

impl From<Service> for ServiceId {
    fn from(service: Service) -> Self {
        Self(service as u8)
    }
}

/// Some protocols' directions, as one word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sides(pub u64);

const _: () = assert!(2 * Service::ALL.len() <= Sides::BITS as usize);

impl Sides {
    /// The prefilter has other uses for the rest.
    pub const BITS: u32 = 56;
    pub const NONE: Self = Self(0);
    /// Those that are read over TCP.
    pub const ALL: Self = {
        let (mut sides, mut bit) = (0, 0);
        while bit < 2 * Service::ALL.len() {
            let service = Service::ALL[bit / 2];
            assert!(service as usize == bit / 2 + 1, "protocols are numbered in order, from 1");
            if !matches!(service.reads(bit % 2 == 1), Reads::Nothing) {
                sides |= 1 << bit;
            }
            bit += 1;
        }
        Self(sides)
    };

    #[inline(always)]
    pub const fn of(service: Service, from_client: bool) -> Self {
        Self(1 << (2 * (service as u32 - 1) + from_client as u32))
    }

    #[inline(always)]
    pub const fn both(service: Service) -> Self {
        Self(Self::of(service, false).0 | Self::of(service, true).0)
    }

    /// Only the client's directions among them, or only the server's.
    #[inline(always)]
    pub fn sent_by(self, from_client: bool) -> Self {
        Self(self.0 & (u64::MAX / 3) << u32::from(from_client))
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether it holds either direction of a protocol.
    #[inline(always)]
    pub fn has(self, service: Service) -> bool {
        !(self & Self::both(service)).is_empty()
    }

    pub fn services(self) -> impl Iterator<Item = Service> {
        Self((self.0 | self.0 >> 1) & (u64::MAX / 3)).iter().map(|(service, _)| service)
    }

    /// Each with whether it is the client's.
    #[inline]
    pub fn iter(mut self) -> impl Iterator<Item = (Service, bool)> {
        std::iter::from_fn(move || {
            let bit = self.0.trailing_zeros() as usize;
            self.0 &= self.0.checked_sub(1)?;
            Some((Service::ALL[bit / 2], bit % 2 == 1))
        })
    }
}

impl BitAnd for Sides {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Sides {
    type Output = Self;

    #[inline(always)]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Sides {
    #[inline(always)]
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}
