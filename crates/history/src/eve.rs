//! Records as lines of Suricata's EVE format, and the spellings that alerts share with them.

use std::borrow::Cow;
use std::net::IpAddr;

use jiff::Timestamp;
use seine_model::{SECOND, Time, proto};
use serde::Serialize;

use crate::{Ending, Outcome, Record};

/// IANA's keywords for the IP protocols from number 0 on, spelled as they are in Suricata's logs.
const PROTOCOL_NAMES: &str = "\
    HOPOPT ICMP IGMP GGP IP-in-IP ST TCP CBT EGP IGP BBN-RCC-MON NVP-II PUP ARGUS EMCON XNET \
    CHAOS UDP MUX DCN-MEAS HMP PRM XNS-IDP TRUNK-1 TRUNK-2 LEAF-1 LEAF-2 RDP IRTP ISO-TP4 NETBLT \
    MFE-NSP MERIT-INP DCCP 3PC IDPR XTP DDP IDPR-CMTP TP++ IL IPv6 SDRP IPv6-Route IPv6-Frag \
    IDRP RSVP GRE DSR BNA ESP AH I-NLSP SwIPe NARP MOBILE TLSP SKIP IPv6-ICMP IPv6-NoNxt \
    IPv6-Opts Any CFTP Any SAT-EXPAK KRYPTOLAN RVD IPPC Any SAT-MON VISA IPCU CPNX CPHB WSN PVP \
    BR-SAT-MON SUN-ND WB-MON WB-EXPAK ISO-IP VMTP SECURE-VMTP VINES TTP NSFNET-IGP DGP TCF EIGRP \
    OSPF Sprite-RPC LARP MTP AX.25 OS MICP SCC-SP ETHERIP ENCAP Any GMTP IFMP PNNI PIM ARIS SCPS \
    QNX A/N IPComp SNP Compaq-Peer IPX-in-IP VRRP PGM Any L2TP DDX IATP STP SRP UTI SMP SM PTP \
    IS-IS FIRE CRTP CRUDP SSCOPMCE IPLT SPS PIPE SCTP FC RSVP-E2E-IGNORE Mobility UDPLite \
    MPLS-in-IP manet HIP Shim6 WESP ROHC Ethernet";

#[derive(Serialize)]
struct Line<'a> {
    timestamp: String,
    event_type: &'static str,
    #[serde(skip_serializing_if = "str::is_empty")]
    in_iface: &'a str,
    src_ip: IpAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    src_port: Option<u16>,
    dest_ip: IpAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    dest_port: Option<u16>,
    proto: Cow<'static, str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    icmp_type: Option<u8>,
    #[serde(skip_serializing_if = "str::is_empty")]
    app_proto: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    community_id: Option<String>,
    flow: Flow,
    metadata: Metadata<'a>,
}

#[derive(Serialize)]
struct Flow {
    pkts_toserver: u64,
    pkts_toclient: u64,
    bytes_toserver: u64,
    bytes_toclient: u64,
    start: String,
    end: String,
    age: u64,
    state: &'static str,
    reason: &'static str,
}

/// The schema has no other place for fields of one's own.
#[derive(Serialize)]
struct Metadata<'a> {
    flowvars: Vec<Variable<'a>>,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Variable<'a> {
    Outcome(&'static str),
    Name(&'a str),
    Answers(&'a str),
    Zone(String),
    Continued(&'static str),
}

impl Record<'_> {
    /// One line of JSON, without its end. It does not show when the record was due.
    pub fn eve_json(&self) -> String {
        let ends = &self.ends;
        let has_ports = matches!(ends.proto, proto::TCP | proto::UDP | proto::SCTP);
        let flowvars = [
            Some(Variable::Outcome(self.outcome.name())),
            (!self.name.is_empty()).then_some(Variable::Name(self.name)),
            (!self.answers.is_empty()).then_some(Variable::Answers(self.answers)),
            (ends.zone != 0).then(|| Variable::Zone(ends.zone.to_string())),
            self.is_continued.then_some(Variable::Continued("true")),
        ];
        let line = Line {
            timestamp: eve_timestamp(self.end),
            event_type: "flow",
            in_iface: self.tap,
            src_ip: ends.client.into(),
            src_port: has_ports.then_some(ends.client_port),
            dest_ip: ends.server.into(),
            dest_port: has_ports.then_some(ends.server_port),
            proto: protocol_name(ends.proto),
            icmp_type: matches!(ends.proto, proto::ICMP | proto::ICMPV6).then_some(self.icmp_type),
            app_proto: self.name_kind.name(),
            community_id: self.community_id(),
            flow: Flow {
                pkts_toserver: self.to_server.packets,
                pkts_toclient: self.to_client.packets,
                bytes_toserver: self.to_server.bytes,
                bytes_toclient: self.to_client.bytes,
                start: eve_timestamp(self.start),
                end: eve_timestamp(self.end),
                // From the times as they are printed and stored.
                age: (self.end / 1000).saturating_sub(self.start / 1000) * 1000 / SECOND,
                state: match (self.ending, self.outcome) {
                    (Ending::Closed, _) => "closed",
                    (_, Outcome::Answered | Outcome::OneWay) => "established",
                    (_, Outcome::Unanswered | Outcome::Refused) => "new",
                },
                reason: self.ending.name(),
            },
            metadata: Metadata { flowvars: flowvars.into_iter().flatten().collect() },
        };
        serde_json::to_string(&line).expect("strings and integers always serialise")
    }
}

/// UTC, cut to microseconds.
pub fn eve_timestamp(time: Time) -> String {
    let cut = Timestamp::from_microsecond((time / 1000) as i64).unwrap_or(Timestamp::MAX);
    cut.strftime("%Y-%m-%dT%H:%M:%S%.6f+0000").to_string()
}

pub fn protocol_name(number: u8) -> Cow<'static, str> {
    let name = PROTOCOL_NAMES.split(' ').nth(number.into());
    name.map_or_else(|| format!("{number:03}").into(), Cow::from)
}

#[cfg(test)]
mod tests {
    use seine_model::{Addr, Endpoints};

    use super::*;
    use crate::{Count, NameKind};

    #[test]
    fn protocols_have_names_or_three_digits() {
        let names = [1, 6, 17, 47, 50, 58, 132, 143, 144].map(protocol_name);
        assert_eq!(
            names,
            ["ICMP", "TCP", "UDP", "GRE", "ESP", "IPv6-ICMP", "SCTP", "Ethernet", "144"]
        );
    }

    #[test]
    fn a_record_has_the_documented_shape() {
        let (client, server) = (Addr::v4(0x80e8_6e78), Addr::v4(0x4223_facc));
        let record = Record {
            ends: Endpoints {
                client,
                server,
                client_port: 34855,
                server_port: 80,
                proto: 6,
                zone: 0,
            },
            start: 1_799_064_031_250_114_999,
            end: 1_799_064_033_500_000_000,
            outcome: Outcome::Answered,
            ending: Ending::Closed,
            to_server: Count { packets: 6, bytes: 400 },
            to_client: Count { packets: 5, bytes: 1900 },
            tap: "east",
            name: "example.org",
            name_kind: NameKind::Http,
            ..Record::default()
        };
        let expected = concat!(
            r#"{"timestamp":"2027-01-04T12:00:33.500000+0000","event_type":"flow","in_iface":"east","#,
            r#""src_ip":"128.232.110.120","src_port":34855,"dest_ip":"66.35.250.204","dest_port":80,"#,
            r#""proto":"TCP","app_proto":"http","community_id":"1:LQU9qZlK+B5F3KDmev6m5PMibrg=","#,
            r#""flow":{"pkts_toserver":6,"pkts_toclient":5,"bytes_toserver":400,"bytes_toclient":1900,"#,
            r#""start":"2027-01-04T12:00:31.250114+0000","end":"2027-01-04T12:00:33.500000+0000","#,
            r#""age":2,"state":"closed","reason":"closed"},"#,
            r#""metadata":{"flowvars":[{"outcome":"answered"},{"name":"example.org"}]}}"#,
        );
        assert_eq!(record.eve_json(), expected);
    }
}
