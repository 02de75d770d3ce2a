//! Attacks that show in DNS.

use super::Campaign;
use crate::chance::hash;
use crate::talk::dns::{self, Answer};

const NXDOMAIN_DOMAINS: usize = 50;

/// Malware that looks for its controller under made-up domains.
pub fn generated_domains(campaign: &mut Campaign, short: usize) {
    let (pair, count) = ((campaign.attacker(0), campaign.victim()), NXDOMAIN_DOMAINS - short);
    let ask = |nth| {
        let now = campaign.moment(nth, count);
        let mut flow = campaign.flow(now, |scene| scene.udp(pair, 53));
        let name = format!("{:x}.info", hash(campaign.id, nth as u64));
        dns::look_up(&mut flow, campaign.out, &name, Answer::NoSuchName)
    };
    let times: Vec<_> = (0..count).map(ask).collect();
    campaign.expect("nxdomain_burst", pair.0, NXDOMAIN_DOMAINS, &times);
}
