//! Every event that rules can handle, with its fields. The rule checker, the evaluator's registers
//! and the table in `docs/rules.md` all follow from this list.
//!
//! Stored updates carry an event's fields in the order given here, so a new field goes last.

use std::net::Ipv4Addr;

use crate::field::{Digest, Field, FieldValue, PatternIndex, ServiceId, Value, declare_events};
use crate::{Addr, SECOND, Time};

declare_events! {
    Packet "packet" "every packet" {
        from_client: bool,
        flags: u8,
        length: u32 = "of the payload",
    }
    FlowStarted "flow_started" "a flow's first packet" { flags: u8 }
    AttemptAnswered "attempt_answered" "a TCP connection attempt is answered" {}
    AttemptFailed "attempt_failed" "a TCP connection attempt is refused, or has no answer after 1 s" {}
    AttemptUnconfirmed "attempt_unconfirmed" "the client went on, though no answer was seen" {}
    ProbeAnswered "probe_answered" "a UDP flow or a ping gets an answer within 1 s" {}
    ProbeUnanswered "probe_unanswered" "a UDP flow or a ping has no answer after 1 s" {}
    StraySegment "stray_segment" "a TCP flow starts without SYN, ACK or RST" { flags: u8 }
    ContactMade "contact_made" "a client gets to talk with a service, at most once a minute for each" {
        answered: bool = "unless the tap saw only the client go on",
        late: bool = "if it takes back a miss",
        stray: bool = "if that miss was stray",
        bare: bool = "if no data has followed its handshake yet",
        closed: bool = "if an end has sent a FIN or a RST by then",
    }
    ContactMissed "contact_missed" "a try comes to nothing, at a service that the client has not just reached" {
        stray: bool = "if it was a TCP segment with no handshake",
        refused: bool = "if a RST ended it, or the server said that the port is closed",
        followed_up: bool = "if the client sent an ACK, though no answer was seen",
        repeated: bool = "if the client has just missed this service",
        explained: bool = "if the two hosts have just talked, or the try was a `group_answered`",
    }

    LoginFailed "login_failed" "the server refuses credentials" {
        service: ServiceId,
        user: &'a [u8] = "or `\"\"`",
        password: Digest,
        repeated: bool = "if the client lately sent this server the same user and password",
        spoofable: bool = "unless a whole handshake has proved the client's address",
        reply_seq: u32 = "a number of the verdict's packet that a NAT keeps, or 0",
        reply_mark: u32 = "another, from the server's IPv4 IDs and TCP timestamps, or 0",
    }
    LoginSucceeded "login_succeeded" "the server accepts credentials" {
        service: ServiceId,
        user: &'a [u8] = "or `\"\"`",
        password: Digest,
        repeated: bool,
        spoofable: bool,
        routine: bool = "for all but one in 5 minutes of this client's logins to this account",
        reply_seq: u32,
        reply_mark: u32,
    }
    KeyRefused "key_refused" "an SSH connection in which keys were refused closes with no login" {
        service: ServiceId,
        spoofable: bool,
    }
    ShortSession "short_session" "an encrypted session closes as a refused login does" {
        service: ServiceId,
        spoofable: bool,
        refused_tries: u16,
        sent_bytes: u32 = "by the client, after the handshake",
        alike_tries: u16 = "those that took the same steps as the one before",
    }
    LongSession "long_session" "an encrypted session goes further than a refused login does" {
        service: ServiceId,
    }
    Nxdomain "nxdomain" "a DNS response says that a name does not exist" {
        domain: &'a [u8] = "the last two labels, or `\"\"`",
        name: &'a [u8],
        registered_domain: &'a [u8] = "the public suffix and one label more, or `\"\"`",
    }
    DnsQuery "dns_query" "a DNS query" {
        query_type: u16,
        domain: &'a [u8],
        name: &'a [u8],
        registered_domain: &'a [u8],
        cut_bytes: u16 = "those that a snap length has taken, if it cut the name",
        recursive: bool = "if it asks for recursion",
    }
    DnsAnswered "dns_answered" "a DNS response reports no error" {
        name: &'a [u8] = "or `\"\"`",
        empty: bool = "if it has no record to give, and is no referral",
        registered_domain: &'a [u8] = "of an empty one, or `\"\"`",
    }
    TlsHello "tls_hello" "a ClientHello" { name: &'a [u8] = "of the server, or `\"\"`" }

    StreamMatch "stream" "a pattern's first match in one direction of a TCP flow" {
        from_client: bool,
        pattern: PatternIndex,
    }
    DatagramMatch "datagram" "a pattern matches in a UDP datagram" {
        from_client: bool,
        pattern: PatternIndex,
    }

    ContactLost "contact_lost" "a service that the client has just reached stops answering it" {}
    OverlapConflict "overlap_conflict" "a client sends two copies of some TCP bytes that disagree" {
        spoofable: bool = "if one host may have sent both sides, in a tunnel",
    }
    PortAnnounced "port_announced" "one end of an FTP session names the TCP port on which it awaits the other" {
        from_client: bool,
        port: u16,
    }
    PortClosed "port_closed" "a server says by ICMP that a UDP port is closed, unless to a traceroute" { port: u16 }
    LoginRedirected "login_redirected" "an HTTP server answers credentials with a redirect" {
        service: ServiceId,
        user: &'a [u8] = "or `\"\"`",
        password: Digest,
        spoofable: bool,
        reply_seq: u32,
        reply_mark: u32,
    }
    ContactDiscounted "contact_discounted" "a `contact_missed` that is no repeat is withheld only because other address pairs were shed" {
        stray: bool,
        refused: bool,
    }
    UserRefused "user_refused" "a server turns away a name or a number, whatever the password" {
        service: ServiceId,
        user: &'a [u8],
        doubtful: bool = "if it may say the same of one that exists",
    }
    UserAccepted "user_accepted" "such a server goes on with a name or a number" {
        service: ServiceId,
        user: &'a [u8],
        doubtful: bool = "if it only takes the credentials that it asked for",
    }
    CommunitySent "community_sent" "a request of SNMP 1 or 2" { password: Digest }
    CommunityAccepted "community_accepted" "a response of SNMP 1 or 2" { password: Digest }
    SnmpRefused "snmp_refused" "an agent of SNMP 3 reports an unknown user or a wrong key" { user: &'a [u8] }
    LoginPutOff "login_put_off" "a server sends a client back, and may have judged no password" {
        service: ServiceId,
        user: &'a [u8] = "or `\"\"`",
    }
    ChallengeMet "challenge_met" "a SIP client goes on to answer a challenge, whatever comes of it" {
        service: ServiceId,
        user: &'a [u8] = "or `\"\"`",
        withdrawn: bool = "if it comes again, since the server could not judge that request",
    }
    AnswerDue "answer_due" "1 s after each `dns_query` or `community_sent`, and 2 s after each `login_put_off`, whatever has come since" {
        after_loss: bool = "if any tap may have lost frames, of any hosts, in the last 30 s",
    }
    LoginUnpaired "login_unpaired" "after a gap, a reply accepts credentials unless it is another command's. `login_succeeded` follows once that is ruled out." {
        service: ServiceId,
        user: &'a [u8] = "or `\"\"`",
        password: Digest,
        repeated: bool,
        spoofable: bool,
        routine: bool,
        reply_seq: u32,
        reply_mark: u32,
    }
    StreamAnomaly "stream_anomaly" "an end of a TCP connection makes it uncertain which bytes the other took" {
        kind: &'a [u8] = "`\"conflict\"`, `\"late_login\"`, `\"ignored_reset\"` or `\"omitted\"`",
        from_client: bool,
        spoofable: bool,
    }
    FlowJoined "flow_joined" "the first packet of a flow's second side, except in TCP. Its sender is the client." { flags: u8 }
    ContactWithheld "contact_withheld" "a `contact_missed` that is no repeat is withheld because frames of its pair may be lost" {}
    FlowRepeated "flow_repeated" "a UDP flow goes on, at most once in each 4.3 s of its age. The packet's sender is the client." { answered: bool = "if both sides have sent" }
    TunnelProbed "tunnel_probed" "a `try_wrapped` has had no answer for 1 s. The client is the tunnel's sender, and the server its receiver." {
        turns_round: bool,
        destination: u32 = "a number for the inner packet's",
    }
    GroupAsked "group_asked" "a request of DHCP, or one of NetBIOS, mDNS or SSDP to a whole link" {
        ticket: u32 = "a number that its answers have too",
    }
    GroupAnswered "group_answered" "an answer in those protocols goes to their own port. Its sender is the client." {
        ticket: u32,
        offered: Ipv4Addr = "by DHCP, or 0.0.0.0",
    }
    NoticeSent "notice_sent" "a message goes to the port of GTP or PFCP that they never answer" {}
    UdpMessage "udp_message" "a datagram's first bytes say that it is a request or an answer. The asker is the client." { is_answer: bool }
    TryWrapped "try_wrapped" "a SYN, a ping or a UDP request comes in a tunnel, and starts a flow or takes it into another tunnel. Its sender is the client." {
        turns_round: bool = "if the tunnel's receiver would send it back, or as its own",
        tunnel_sender: u32 = "a number for that address",
        tunnel_receiver: u32,
    }
    FlowEnded "flow_ended" "a flow's [record](history.md#records) is written: at its end, and every 5 minutes of a long one" {
        client_packets: u32 = "those that it has sent since the flow's last record",
        server_packets: u32,
        client_bytes: u64 = "their IP lengths",
        server_bytes: u64,
        duration_ms: u32,
        answered: bool,
        goes_on: bool = "if it is written only since 5 minutes have passed, or another name has come",
        name: &'a [u8] = "that DNS, TLS, QUIC or HTTP showed, or `\"\"`",
    }
    QuicHello "quic_hello" "a client's Initial packet of QUIC holds or completes its server's name" { name: &'a [u8] }
    HttpRequest "http_request" "a request of HTTP/1 names its host" { name: &'a [u8] = "without the port" }
    DnsResolved "dns_resolved" "each address in a DNS response's answers" {
        name: &'a [u8] = "that was asked for",
        address: &'a Addr,
        recursive: bool = "if the client asked for recursion, as no resolver does that asks a name's own servers",
    }
    SynMarked "syn_marked" "a SYN starts a flow, and its sequence number is the last 32 bits of its server's address" {}
    TryRepeated "try_repeated" "a flow's later packet is a SYN or a ping, follows the close of a TCP flow with no handshake, or is of neither TCP nor ICMP and has had no answer. So is a first one in fragments. Its sender is the client." {
        explained: bool = "if the two hosts have just talked",
        packets: u16 = "that it came in, but for a flow's first",
    }
    ServiceDatagram "service_datagram" "a UDP datagram passes to or from the port of a [service that can amplify](protocols.md#requests-and-answers-over-udp), or is its answer from another port. That end is the client." {
        from_client: bool,
        length: u32 = "of the payload",
        answered: bool = "if both sides have sent",
        service_port: u16,
        sealed: bool = "if it looks like ciphertext, and is no message of DNS",
        ending: u32 = "a number for the last bytes of a request to port 161, or 0",
    }
    AnswerWithheld "answer_withheld" "an `answer_due` is withheld because the answer may be lost" {}
    DnsReferred "dns_referred" "each name that a DNS response leads on to: an alias's target, or a referral's server" {
        name: &'a [u8] = "that was asked for",
        target: &'a [u8],
        recursive: bool,
    }
    StrayAnswer "stray_answer" "a RST, a SYN-ACK or ICMP other than a ping goes to a side that has sent nothing in that flow. Its sender is the client." {
        explained: bool = "if the two hosts have just talked",
        packets: u16 = "that it came in",
    }
    MailBegun "mail_begun" "a client of SMTP sends STARTTLS, or begins a mail in the clear" { starttls: bool }
}

impl EventKind {
    /// Whether it happens on the shard of its own two addresses.
    pub fn stays_with_its_pair(self) -> bool {
        self != Self::TunnelProbed
    }

    /// How long after such an event [`Self::AnswerDue`] follows.
    #[inline(always)]
    pub fn patience(self) -> Option<Time> {
        match self {
            Self::DnsQuery | Self::CommunitySent => Some(SECOND),
            Self::LoginPutOff => Some(2 * SECOND),
            _ => None,
        }
    }
}

impl EventData<'_> {
    /// A verdict's `reply_seq` and `reply_mark`. Flows fill them in, since readers see no numbers.
    #[inline(always)]
    pub fn reply_numbers(&mut self) -> Option<(&mut u32, &mut u32)> {
        match self {
            Self::LoginFailed { reply_seq, reply_mark, .. }
            | Self::LoginSucceeded { reply_seq, reply_mark, .. }
            | Self::LoginUnpaired { reply_seq, reply_mark, .. }
            | Self::LoginRedirected { reply_seq, reply_mark, .. } => Some((reply_seq, reply_mark)),
            _ => None,
        }
    }

    /// That field of a verdict on a login.
    #[inline(always)]
    pub fn spoofable(&mut self) -> Option<&mut bool> {
        match self {
            Self::LoginFailed { spoofable, .. }
            | Self::LoginSucceeded { spoofable, .. }
            | Self::LoginUnpaired { spoofable, .. }
            | Self::LoginRedirected { spoofable, .. }
            | Self::KeyRefused { spoofable, .. }
            | Self::ShortSession { spoofable, .. } => Some(spoofable),
            _ => None,
        }
    }
}
