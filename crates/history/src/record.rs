use std::net::IpAddr;

use seine_model::{Endpoints, SECOND, Time, proto};

/// A record is due at most this long after its first packet.
pub const LONGEST_WAIT: Time = 300 * SECOND;

/// Some packets of one flow. A long flow has several records, whose counts add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record<'a> {
    pub ends: Endpoints,
    /// The type of the first message of an ICMP flow's client, and otherwise 0.
    pub icmp_type: u8,
    /// The times of its first packet and its last.
    pub start: Time,
    pub end: Time,
    /// The packet time at which it was written. Spans of records go by this.
    pub due: Time,
    /// That of the whole flow so far.
    pub outcome: Outcome,
    pub ending: Ending,
    /// Whether the flow has had a record before.
    pub is_continued: bool,
    pub to_server: Count,
    pub to_client: Count,
    /// The source that showed its first packet.
    pub tap: &'a str,
    /// The one that the flow showed, in lower case, or `""`. Bytes other than printable ASCII are `\xNN`.
    pub name: &'a str,
    pub name_kind: NameKind,
    /// The addresses that DNS gave in it, parted by spaces.
    pub answers: &'a str,
}

impl Record<'_> {
    /// Those in a record's [`answers`](Self::answers).
    pub fn addresses(answers: &[u8]) -> impl Iterator<Item = IpAddr> {
        str::from_utf8(answers).unwrap_or_default().split(' ').filter_map(|it| it.parse().ok())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Count {
    pub packets: u64,
    /// The sum of their IP lengths.
    pub bytes: u64,
}

macro_rules! named {
    ($(#[$doc:meta])* $name:ident { $($(#[$each:meta])* $variant:ident $text:literal,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
        #[repr(u8)]
        pub enum $name { $($(#[$each])* $variant,)* }

        impl $name {
            /// In the order of their numbers, which are stored.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $text,)* }
            }

            pub fn named(text: &str) -> Option<Self> {
                Self::ALL.iter().copied().find(|it| it.name() == text)
            }
        }
    };
}

named! {
    /// What came of a flow.
    Outcome {
        /// Only one side was seen, and nothing shows that the other heard it.
        #[default]
        Unanswered "unanswered",
        /// Both sides spoke.
        Answered "answered",
        /// One side's only answer was a RST.
        Refused "refused",
        /// Only one side of a TCP connection was seen, but it acknowledges the other's bytes.
        OneWay "one_way",
    }
}

named! {
    /// Why a record was written.
    Ending {
        /// The flow has fallen silent.
        #[default]
        Idle "timeout",
        /// By a RST or both FINs, or by a new connection on its ports.
        Closed "closed",
        /// The flow goes on.
        Lasting "active",
        /// Its tap has stopped, or its files have ended.
        InputEnded "shutdown",
    }
}

named! {
    /// Where a name was read.
    NameKind {
        #[default]
        None "",
        Dns "dns",
        Tls "tls",
        Http "http",
        Quic "quic",
    }
}

impl NameKind {
    /// Two bits. QUIC has those of TLS, since a flow's protocol tells the two apart.
    pub fn bits(self) -> u8 {
        (if self == Self::Quic { Self::Tls } else { self }) as u8
    }

    pub fn of_bits(bits: u8, proto: u8) -> Self {
        match Self::ALL[usize::from(bits & 3)] {
            Self::Tls if proto == proto::UDP => Self::Quic,
            other => other,
        }
    }
}
