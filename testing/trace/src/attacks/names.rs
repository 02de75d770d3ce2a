//! Attacks that show in DNS.

use fastrand::Rng;

use super::Campaign;
use super::scans::PATIENCE;
use crate::chance::{BASE32, Chance, hash};
use crate::talk::dns::{self, Answer, Lookup};
use crate::talk::domain;

const NXDOMAIN_DOMAINS: usize = 50;
const FLOOD_NAMES: usize = 150;
/// A bot's first nine only make it a suspect.
const UNANSWERED_NAMES: usize = 200 + 9;
const TUNNEL_NAMES: usize = 50;

/// Looks up `count` names, each made from a number of its own.
fn look_up(
    campaign: &mut Campaign,
    count: usize,
    answer: Answer,
    name: impl Fn(u64) -> String,
) -> Vec<Lookup> {
    let pair = (campaign.attacker(0), campaign.victim());
    let ask = |nth| {
        let now = campaign.moment(nth, count);
        let mut flow = campaign.flow(now, |scene| scene.udp(pair, 53));
        dns::look_up(&mut flow, campaign.out, &name(hash(campaign.id, nth as u64)), answer)
    };
    (0..count).map(ask).collect()
}

/// Malware that looks for its controller under made-up domains.
pub fn generated_domains(campaign: &mut Campaign, short: usize) {
    let name = |number| format!("{number:x}.info");
    let lookups = look_up(campaign, NXDOMAIN_DOMAINS - short, Answer::NoSuchName, name);
    let times: Vec<_> = lookups.iter().map(|lookup| lookup.answered).collect();
    campaign.expect("nxdomain_burst", campaign.attacker(0), NXDOMAIN_DOMAINS, &times);
}

/// Made-up names under a victim's domain.
pub fn flood(campaign: &mut Campaign, short: usize) {
    let domain = domain(campaign.id);
    let name = |number| format!("{number:x}.{domain}");
    let lookups = look_up(campaign, FLOOD_NAMES - short, Answer::NoSuchName, name);
    let times: Vec<_> = lookups.iter().map(|lookup| lookup.answered).collect();
    let subject = format!("{} {domain}", campaign.attacker(0));
    campaign.expect("subdomain_flood", subject, FLOOD_NAMES, &times);
}

/// The same, once nothing answers for the victim.
pub fn unanswered_flood(campaign: &mut Campaign, short: usize) {
    let (domain, count) = (domain(campaign.id), UNANSWERED_NAMES - short);
    let pair = (campaign.attacker(0), campaign.victim());
    let ask = |nth| {
        let now = campaign.moment(nth, count);
        let mut flow = campaign.flow(now, |scene| scene.udp(pair, 53));
        dns::ask_in_vain(&mut flow, campaign.out, &format!("xkcdqz{nth}.{domain}")) + PATIENCE
    };
    let times: Vec<_> = (0..count).map(ask).collect();
    campaign.expect("domain_flood", domain, UNANSWERED_NAMES, &times);
}

/// Data packed into long labels under one domain.
pub fn tunnel(campaign: &mut Campaign, short: usize) {
    let domain = domain(campaign.id);
    let name = |data| format!("{data:016x}{:016x}{:016x}.t.{domain}", hash(data, 1), hash(data, 2));
    let lookups = look_up(campaign, TUNNEL_NAMES - short, Answer::Addresses, name);
    let times: Vec<_> = lookups.iter().map(|lookup| lookup.asked).collect();
    campaign.expect(
        "dns_tunnel",
        format!("{} {domain}", campaign.attacker(0)),
        TUNNEL_NAMES,
        &times,
    );
}

/// Data in many short labels, under a suffix of two labels.
pub fn tunnel_with_short_labels(campaign: &mut Campaign, short: usize) {
    let domain = format!("relay{:x}.co.uk", campaign.id);
    let name = |data| format!("{}.{domain}", labels(data, 10, 12));
    let lookups = look_up(campaign, TUNNEL_NAMES - short, Answer::Addresses, name);
    let times: Vec<_> = lookups.iter().map(|lookup| lookup.asked).collect();
    let subject = format!("{} {domain}", campaign.attacker(0));
    campaign.expect("dns_tunnel", subject, TUNNEL_NAMES, &times);
}

/// A tunnel that talks straight to its own server needs no domain.
pub fn tunnel_without_domain(campaign: &mut Campaign, short: usize) {
    let name = |data| format!("dnscat.{}", labels(data, 3, 60));
    let lookups = look_up(campaign, TUNNEL_NAMES - short, Answer::Addresses, name);
    let times: Vec<_> = lookups.iter().map(|lookup| lookup.asked).collect();
    let subject = format!("{} {}", campaign.attacker(0), campaign.victim());
    campaign.expect("dns_tunnel", subject, TUNNEL_NAMES, &times);
}

fn labels(data: u64, count: usize, len: usize) -> String {
    let mut rng = Rng::with_seed(data);
    (0..count).map(|_| rng.text(len..len + 1, BASE32)).collect::<Vec<_>>().join(".")
}
