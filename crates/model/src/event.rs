use serde::{Deserialize, Serialize};

use crate::{Addr, Moment};

/// The two ends of a flow, client first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Endpoints {
    pub client: Addr,
    pub server: Addr,
    pub client_port: u16,
    pub server_port: u16,
    pub proto: u8,
    pub zone: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EventKind {
    /// Any packet of a flow. `number` is its flags, `length` its payload's length.
    Packet,
    /// The first packet of a flow. `number` is its flags.
    FlowStarted,
    AttemptAnswered,
    AttemptFailed,
    AttemptUnconfirmed,
    /// A flow that began with a UDP datagram or an ICMP echo request, whose other side sent
    /// nothing within a second. The client is the sender.
    ProbeUnanswered,
    /// A flow that began with a TCP segment without SYN, ACK or RST. The client is the sender,
    /// and `number` is the flags.
    StraySegment,
    /// `text` is the user, or empty.
    LoginFailed,
    /// `text` is the user, or empty.
    LoginSucceeded,
    /// `text` is the domain, or empty, and `name` the whole first question.
    Nxdomain,
    /// `text` is the domain, or empty, `name` the whole first question and `number` its type.
    DnsQuery,
    /// `name` is the server name of a ClientHello.
    TlsHello,
    /// `number` is the pattern's index in [`Needs::patterns`](crate::Needs::patterns).
    StreamMatch,
    /// A flow that began as for `ProbeUnanswered`, but whose other side answered in time.
    ProbeAnswered,
}

/// The protocol that an event was read from.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Service {
    #[default]
    None,
    Ftp,
    Http,
    Ssh,
    Telnet,
    Smtp,
    Pop3,
    Imap,
    Dns,
    Tls,
}

/// Something that happened in a flow, for rules to handle. Fields that its kind does not name
/// are empty or 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event<'a> {
    pub kind: EventKind,
    pub moment: Moment,
    pub endpoints: Endpoints,
    /// Tells apart successive flows with equal endpoints. It differs between the reference and
    /// a shard, so it may be compared for equality but must never reach an output.
    pub flow_serial: u32,
    pub service: Service,
    /// For `Packet` and `StreamMatch`: whether the client sent it.
    pub from_client: bool,
    pub text: &'a [u8],
    pub name: &'a [u8],
    pub number: u32,
    pub length: u32,
}
