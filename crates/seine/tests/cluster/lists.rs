//! Lists, from a feed's file to the alerts of a cluster and of the reference.

use std::fs;

use crate::fixture::{Lab, finish};
use crate::offline::traffic::{Traffic, pcap};
use crate::offline::{Dir, metadata};

fn trace(nth: u64) -> String {
    format!("-r part{nth}=gen:rate=1k,seconds=3,start={},alerts=20", 1_768_464_000 + 10 * nth)
}

#[test]
fn a_host_is_named_with_the_entry_that_it_reaches_and_not_for_answering_one() {
    let mut traffic = Traffic::every(20);
    let query = b"\0\x01\x01\0\0\x01\0\0\0\0\0\0\x03WWW\x04evil\x07example\0\0\x01\0\x01";
    traffic.between("10.0.0.1", "192.0.2.7", 443).connect();
    traffic.between("10.0.0.2", "192.0.2.8", 443).syn();
    traffic.between("10.0.0.3", "10.0.0.53", 53).datagram(true, query);
    traffic.between("10.0.0.4", "192.0.2.7", 60_000).datagram(true, b"beacon");
    traffic.between("192.0.2.7", "10.0.0.5", 22).connect();
    traffic.between("192.0.2.7", "10.0.0.6", 60_000).datagram(true, b"?").datagram(false, b"!");
    traffic.between("10.0.0.9", "192.0.2.7", 443).connect();
    let dir = Dir::new()
        .with("day.pcap", pcap(traffic.packets))
        .with("feed", "192.0.2.7\n192.0.2.0/24\nevil.example\n")
        .with("staff.csv", "desk,laptop\n10.0.0.1,10.0.0.9\n");
    assert!(dir.seine("detect -r day.pcap").exits(0).alerts().is_empty());
    let line = "detect -r day.pcap --list threats=feed --list staff:laptop=staff.csv";
    let run = dir.seine(&format!("{line} --set all.ignore_clients=@staff")).exits(0);
    let expected = [
        "listed_contact 10.0.0.1 192.0.2.7",
        "listed_contact 10.0.0.2 192.0.2.0/24",
        "listed_contact 10.0.0.3 evil.example",
        "listed_contact 10.0.0.4 192.0.2.7",
    ];
    assert_eq!(run.alerts(), expected);
    assert_eq!(metadata(&run.records()[1], "entry"), "192.0.2.0/24");
    let ignoring =
        "--set all.ignore_domains=@threats --set all.ignore_servers=10.9.0.0/16,@threats";
    assert!(dir.seine(&format!("{line} {ignoring}")).exits(0).alerts().is_empty());

    let dir = dir.with(
        "late.seine",
        "use builtin\nrule r { on alert port_scan { if subject in @a { alert 1 } } }",
    );
    dir.seine("rules check --rules late.seine").exits(2).says("only the store knows");
}

#[test]
fn lists_are_replaced_at_the_receipts_times_and_outlive_a_restart() {
    let filler: String =
        (0..250_000_u32).map(|it| format!("{}\n", std::net::Ipv4Addr::from(it))).collect();
    let dir = Dir::new()
        .with("low", filler + "0.0.0.0/1")
        .with("high", "128.0.0.0/1\n.com\n.example")
        .with("friends", "10.0.0.0/9\n128.0.0.0/2")
        .with("bad", "192.0.2.1\n192.0.2.300");
    let lab = Lab::up(dir, "--workers 2 --set all.ignore_clients=@friends");
    let new_contacts = |nth| {
        let count = || lab.seine("alerts --rule listed_contact").exits(0).records().len();
        let before = count();
        lab.seine(&format!("ingest {} --wait --receipt receipt", trace(nth))).exits(0);
        count() > before
    };
    assert!(!new_contacts(0));
    lab.seine("lists load threats low").exits(0).says("250,001");
    lab.seine("lists load threats bad").exits(2).says("line 2");
    assert!(new_contacts(1));
    for load in ["threats high", "friends friends"].map(|it| lab.spawn(&format!("lists load {it}")))
    {
        finish(load).exits(0);
    }
    lab.seine("rules apply --set scan_outbreak.threshold=2").exits(0);
    lab.seine("rules apply --reset").exits(0);
    lab.seine("down").exits(0);
    lab.seine("up").exits(0);
    assert!(new_contacts(2));
    lab.seine("lists remove threats").exits(0);
    assert!(lab.seine("lists show").exits(0).stdout.contains("not loaded"));
    assert!(!new_contacts(3));

    let inputs =
        Vec::from_iter((0..4).map(trace)).join(" ") + " --receipt receipt --list threats=low";
    lab.equals_reference(&format!("{inputs} --list threats=high --list friends=friends"));
    lab.dir.seine(&format!("detect {inputs}")).exits(1).says("add --list threats=FILE");
}

#[test]
fn a_long_list_in_the_rules_travels_as_data_and_raises_the_same_alerts() {
    let list = |member: fn(u32) -> String| Vec::from_iter((0..30_000).map(member)).join(",\n");
    let prefixes = list(|it| format!("{}.{}.0.0/16", it >> 7, it << 1 & 255));
    let users = list(|it| format!("\"user{it}\""));
    let kept = Vec::from_iter((0..1_000).map(|it| format!("\"{it}\""))).join(",");
    let rules = format!(
        "use builtin
         const bad = [{prefixes}]
         set scan_outbreak.ignore_clients = bad
         rule known_bad {{
             on flow_started {{ if server in [bad, 10.1.0.0/16] {{ alert client, server }} }}
             on dns_query {{ if name in [{users}, \"com\", \"example\"] {{ alert name }} }}
             on alert address_scan {{ alert client, client in bad, subject in [{kept}] }}
         }}"
    );
    let lab = Lab::up(Dir::new().with("site.seine", &rules), "--workers 2 --rules site.seine");
    lab.seine("rules apply --set scan_outbreak.threshold=2").exits(0);
    assert_eq!(lab.seine("lists show").exits(0).stdout.matches("known_bad").count(), 2);
    lab.seine(&format!("ingest {} --wait --receipt receipt", trace(0))).exits(0);
    assert!(!lab.seine("alerts --rule known_bad").exits(0).records().is_empty());
    lab.equals_reference(&format!(
        "{} --rules site.seine --set scan_outbreak.threshold=2",
        trace(0)
    ));
    fs::remove_file(lab.path("site.seine")).unwrap();
    lab.equals_reference(&format!("{} --receipt receipt", trace(0)));
}

#[test]
fn the_benchmark_loads_a_list_into_its_cluster_and_its_reference() {
    let mut traffic = Traffic::every(20);
    traffic.between("10.0.0.1", "192.0.2.7", 443).connect();
    let dir = Dir::new().with("day.pcap", pcap(traffic.packets)).with("feed", "192.0.2.7\n");
    let run = dir.seine("bench -r day.pcap --pace max --workers 2 --list threats=feed").exits(0);
    assert!(run.stdout.contains(" 1, equal to the reference's"), "{}", run.stdout);
}
