//! Attacks on signalling and management.

use super::Campaign;
use super::scans::PATIENCE;
use crate::flow::Side;

const SIP_USERS: usize = 25;
const COMMUNITIES: usize = 20;

/// Registrations without credentials, for extensions that do not exist.
pub fn sip_extensions(campaign: &mut Campaign, short: usize) {
    let (pair, count) = ((campaign.attacker(0), campaign.victim()), SIP_USERS - short);
    let register = |nth| {
        let now = campaign.moment(nth, count);
        let mut flow = campaign.flow(now, |scene| scene.udp(pair, 5060));
        let head =
            format!("To: <sip:{}@pbx>\r\nCall-ID: {nth}\r\nCSeq: 1 REGISTER\r\n\r\n", 100 + nth);
        for (side, line) in
            [(Side::Client, "REGISTER sip:pbx SIP/2.0"), (Side::Server, "SIP/2.0 404 Not Found")]
        {
            flow.datagram(campaign.out, side, format!("{line}\r\n{head}").as_bytes());
        }
        flow.now
    };
    let times: Vec<_> = (0..count).map(register).collect();
    campaign.expect("user_enumeration", format!("{} {}", pair.0, pair.1), SIP_USERS, &times);
}

/// Requests for a system's description, which get no response.
pub fn snmp_communities(campaign: &mut Campaign, short: usize) {
    const GET: &[u8] = b"\xa0\x19\x02\x01\x01\x02\x01\0\x02\x01\0\x30\x0e\x30\x0c\x06\x08\x2b\x06\x01\x02\x01\x01\x01\0\x05\0";
    let (pair, count) = ((campaign.attacker(0), campaign.victim()), COMMUNITIES - short);
    let ask = |nth| {
        let now = campaign.moment(nth, count);
        let mut flow = campaign.flow(now, |scene| scene.udp(pair, 161));
        let community = format!("guess{nth:03}");
        let request = [b"\x30\x28\x02\x01\x01\x04\x08", community.as_bytes(), GET].concat();
        flow.datagram(campaign.out, Side::Client, &request);
        flow.now + PATIENCE
    };
    let times: Vec<_> = (0..count).map(ask).collect();
    campaign.expect("snmp_guessing", format!("{} {}", pair.0, pair.1), COMMUNITIES, &times);
}
