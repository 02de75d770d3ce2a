//! What alerts say, and how they are found, once the operator has named networks.

use std::collections::BTreeSet;

use seine_trace::{OUR_NETWORK, OUR_PORT_BLOCKS, Planted, Spec};
use serde_json::Value;

use crate::fixture::Lab;
use crate::http::{get, url};
use crate::offline::Dir;
use crate::offline::traffic::{ICMP, Traffic, pcap};

#[test]
fn alerts_name_their_direction_and_tap_as_the_reference_does_and_are_found_by_them() {
    const OURS: &str = "--network ours=10.0.0.0/8 --port-block 176.0.0.0/5=16384";
    let lab = Lab::up(Dir::new(), &format!("--workers 2 {OURS}"));
    // The later source is ranked first, so the earlier one's rank changes.
    let traces = [("west", 1_768_464_000), ("east", 1_768_464_010)]
        .map(|(name, start)| format!("-r {name}=gen:rate=2k,seconds=5,start={start},alerts=20"));
    traces.iter().for_each(|trace| drop(lab.seine(&format!("ingest {trace} --wait")).exits(0)));
    lab.equals_reference(&format!("{} {OURS}", traces.join(" ")));

    let all = lab.seine("alerts").exits(0).stdout;
    let record = |line: &str| serde_json::from_str::<Value>(line).unwrap();
    let label = |line: &str, name: &str| record(line)["alert"]["metadata"][name][0].clone();
    let taps = all.lines().map(|line| label(line, "tap").as_str().unwrap().to_owned());
    assert_eq!(BTreeSet::from_iter(taps), ["east", "west"].map(String::from).into());
    let internal =
        Vec::from_iter(all.lines().filter(|line| label(line, "direction") == "internal"));
    assert!(!internal.is_empty() && internal.len() < all.lines().count());
    let found = lab.seine("alerts --dir cluster --direction internal").exits(0).stdout;
    assert_eq!(Vec::from_iter(found.lines()), internal);
    let keeper = &lab.nodes("keeper")[0];
    assert_eq!(get(&url(&lab, keeper, "/api/alerts?direction=internal"), &[]).body, found);
    lab.seine("alerts --dir cluster --direction up").exits(2);

    let changes = lab.seine("rules apply --reset --unset port-block:176.0.0.0/5").exits(0).stdout;
    assert!(changes.contains("port-block:176.0.0.0/5: 16384 -> none"), "{changes}");
    assert!(changes.contains("kept     network:ours"), "{changes}");
}

#[test]
fn a_subscribers_misses_are_its_own_whatever_its_neighbours_have_tried() {
    let (mut traffic, nat) = (Traffic::every(20), "192.0.2.50");
    let servers = || (1..=60).map(|host| (host, format!("198.18.0.{host}")));
    // Each subscriber has 60 ports. The first reaches the servers, and the next two scan them.
    servers().for_each(|(_, server)| _ = traffic.between(nat, &server, 23).connect());
    servers().chain(servers()).for_each(|(_, server)| _ = traffic.between(nat, &server, 23).syn());
    // Only a refusal counts on this port.
    for (host, server) in servers() {
        let probe = traffic.between(nat, &server, 443).datagram(true, b"").packets.last().unwrap();
        let header = [0x45, 0, 0, 28, 0, 0, 0, 0, 64, 17, 0, 0, 192, 0, 2, 50, 198, 18, 0, host];
        let closed = [&[3, 3, 0, 0, 0, 0, 0, 0][..], &header, &probe.body].concat();
        traffic.send(false, ICMP, closed);
    }
    let dir = Dir::new().with("nat.pcap", pcap(traffic.packets));
    let named = dir
        .seine("detect -r nat.pcap --port-block 192.0.2.50=60@40001 --set udp_sweep.threshold=15")
        .exits(0)
        .alerts();
    let expected = [
        "address_scan 192.0.2.50:40061-40120 23",
        "address_scan 192.0.2.50:40121-40180 23",
        "udp_sweep 192.0.2.50:40181-40240 443",
    ];
    assert_eq!(named, expected);
}

#[test]
fn a_cluster_names_each_kind_of_infected_host_and_no_lookalike() {
    const TRACE: &str = "seed=7,rate=500,seconds=72,taps=4,attacks=none,infected,cut";
    let ours = format!("--network {OUR_NETWORK} --port-block {OUR_PORT_BLOCKS}");
    let lab = Lab::up(Dir::new(), &format!("--workers 7 --worker-nodes 3 {ours}"));
    lab.seine(&format!("ingest -r gen:{TRACE} --wait")).exits(0);
    lab.equals_reference(&format!("-r gen:{TRACE} {ours}"));

    let (attacks, spared): (Vec<_>, Vec<_>) =
        TRACE.parse::<Spec>().unwrap().planted().into_iter().partition(Planted::must_fire);
    let alerts = lab.seine("alerts").exits(0);
    let planned = attacks.iter().map(|it| format!("{} {}", it.rule, it.subject));
    assert_eq!(BTreeSet::from_iter(alerts.alerts()), BTreeSet::from_iter(planned));
    let kinds = BTreeSet::from_iter(attacks.iter().map(|it| it.rule.as_str()));
    assert_eq!(kinds, ["amplifier", "beacon", "flood_source", "mirai_scan", "spam_bot"].into());
    assert!(spared.len() > 2 * attacks.len());

    let incidents = crate::incidents::list(&lab, "incidents");
    let reference = lab.dir.seine(&format!("detect -r gen:{TRACE} --incidents {ours}")).exits(0);
    assert_eq!(incidents, serde_json::from_str::<Vec<Value>>(&reference.stdout).unwrap());
    assert_eq!(incidents.len(), attacks.len());
    assert!(incidents.iter().all(|it| it["direction"] == "outbound" && it["source"] != "many"));
    assert_eq!(lab.seine("blocklist").exits(0).stdout, "");
}
