//! A resolver follows aliases and referrals for its clients.

use crate::scene::{NOBODY, Scene, addr, dns, labels, udp};

const A: u16 = 1;
const NS: u16 = 2;
const CNAME: u16 = 5;
const ASKED: &str = "stats.shop.example";
const LISTED: &str = "t1.tracker.example";
const ADDRESS: (u16, &[u8]) = (A, &[192, 0, 2, 80]);

/// The resolver is asked, may get this first answer, looks up the listed name, and gives the last.
fn named(first: Option<Vec<u8>>, last: Vec<u8>) -> Vec<String> {
    let (host, resolver) = ((addr("10.1.0.1"), 40_000), addr("10.0.0.53"));
    let (mut scene, server) = (Scene::listing("tracker.example"), (addr("192.0.2.1"), 53));
    scene.at(0, udp(host, (resolver, 53), &dns(0x100, ASKED, [0, 0], &[])));
    if let Some(first) = first {
        scene.at(1, udp((resolver, 50_000), server, &dns(0, ASKED, [0, 0], &[])));
        scene.at(20, udp(server, (resolver, 50_000), &first));
    }
    scene.at(21, udp((resolver, 50_001), server, &dns(0, LISTED, [0, 0], &[])));
    scene.at(40, udp(server, (resolver, 50_001), &dns(0x8400, LISTED, [1, 0], &[ADDRESS])));
    scene.at(41, udp((resolver, 53), host, &last)).named()
}

#[test]
fn the_client_is_named_for_an_alias_of_a_listed_name() {
    // The second points to the question's last label.
    for target in [&labels(LISTED)[..], b"\x02t1\x07tracker\xc0\x17"] {
        let alias = Some(dns(0x8400, ASKED, [1, 0], &[(CNAME, target)]));
        let chain = dns(0x8180, ASKED, [2, 0], &[(CNAME, target), ADDRESS]);
        let dead_end = dns(0x8183, ASKED, [1, 0], &[(CNAME, target)]);
        for (first, last) in [(alias, chain.clone()), (None, chain), (None, dead_end)] {
            assert_eq!(named(first, last), ["listed_contact 10.1.0.1"]);
        }
    }
}

#[test]
fn the_resolver_is_named_only_for_what_nothing_has_led_it_to() {
    let plain = dns(0x8180, ASKED, [1, 0], &[ADDRESS]);
    let referral = dns(0x8000, ASKED, [0, 1], &[(NS, &labels(LISTED))]);
    assert_eq!(named(Some(referral), plain.clone()), NOBODY);
    assert_eq!(named(None, plain), ["listed_contact 10.0.0.53"]);
}
