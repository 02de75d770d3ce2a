//! Community ID, version 1 with seed 0: the flow hash by which Zeek's, Suricata's and other
//! tools' logs are joined.

use std::net::IpAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use seine_model::{Endpoints, proto};

use crate::Record;

/// ICMP's requests, each with its answer.
const ICMP_PAIRS: [[u8; 2]; 5] = [[8, 0], [13, 14], [15, 16], [10, 9], [17, 18]];
const ICMPV6_PAIRS: [[u8; 2]; 6] =
    [[128, 129], [130, 131], [133, 134], [135, 136], [139, 140], [144, 145]];

/// `None` where the hash covers what flows are not keyed by: ICMP's type.
pub fn community_id(flow: &Endpoints) -> Option<String> {
    (!matches!(flow.proto, proto::ICMP | proto::ICMPV6)).then(|| hash(flow))
}

impl Record<'_> {
    /// `None` for an ICMP message that is neither request nor answer, whose code is not kept.
    pub fn community_id(&self) -> Option<String> {
        let pairs = match self.ends.proto {
            proto::ICMP => &ICMP_PAIRS[..],
            proto::ICMPV6 => &ICMPV6_PAIRS[..],
            _ => return community_id(&self.ends),
        };
        let pair = pairs.iter().find(|pair| pair.contains(&self.icmp_type))?;
        let (client_port, server_port) = (self.icmp_type, pair[0] ^ pair[1] ^ self.icmp_type);
        let (client_port, server_port) = (client_port.into(), server_port.into());
        Some(hash(&Endpoints { client_port, server_port, ..self.ends }))
    }
}

fn hash(flow: &Endpoints) -> String {
    let mut ends = [(flow.client, flow.client_port), (flow.server, flow.server_port)];
    ends.sort();
    let mut hash = sha1_smol::Sha1::from(0u16.to_be_bytes());
    for (addr, _) in ends {
        match addr.into() {
            IpAddr::V4(ip) => hash.update(&ip.octets()),
            IpAddr::V6(ip) => hash.update(&ip.octets()),
        }
    }
    hash.update(&[flow.proto, 0]);
    if matches!(flow.proto, proto::TCP | proto::UDP | proto::SCTP | proto::ICMP | proto::ICMPV6) {
        ends.iter().for_each(|end| hash.update(&end.1.to_be_bytes()));
    }
    format!("1:{}", BASE64_STANDARD.encode(hash.digest().bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_the_specifications_example_in_both_directions() {
        let addr = |text: &str| text.parse::<IpAddr>().unwrap().into();
        let (a, b) = ((addr("128.232.110.120"), 34855), (addr("66.35.250.204"), 80));
        for ((client, client_port), (server, server_port)) in [(a, b), (b, a)] {
            let flow =
                Endpoints { client, server, client_port, server_port, proto: proto::TCP, zone: 0 };
            assert_eq!(community_id(&flow).unwrap(), "1:LQU9qZlK+B5F3KDmev6m5PMibrg=");
        }
    }
}
