//! A command acts only on the folder that it was given, and destroys nothing there.

use std::fs;
use std::process::Command;

use crate::fixture::Lab;
use crate::offline::{Capture, Dir};

fn stopped_cluster_and_its_copy() -> (Lab, Lab) {
    let original = Lab::up(Dir::new(), "--shards 16");
    original.seine("down").exits(0);
    let copy = Lab::new(Dir::new().with("scan", Capture::scan(30).0));
    let copied =
        Command::new("cp").arg("-a").args([&original.cluster.dir, &copy.cluster.dir]).status();
    assert!(copied.unwrap().success());
    (original, copy)
}

#[test]
fn a_copy_runs_on_its_own_data() {
    let (original, copy) = stopped_cluster_and_its_copy();
    copy.seine("up").exits(0);
    copy.seine("ingest -r scan --wait").exits(0);
    assert_eq!(copy.equals_reference("-r scan"), 1);
    copy.seine("down").exits(0);
    original.seine("up").exits(0);
    assert_eq!(original.seine("alerts").exits(0).stdout, "");
}

#[test]
fn no_command_reaches_a_running_cluster_through_its_copy() {
    let (original, copy) = stopped_cluster_and_its_copy();
    original.seine("up").exits(0);
    for line in ["up --set address_scan.threshold=99", "upgrade", "ingest -r scan", "scale 1"] {
        copy.seine(line).exits(1).says("is a copy");
    }
    let status = original.status();
    assert_eq!(status["rules"]["version"], 1);
    assert_eq!(status["packets"]["accepted"], 0);
    assert_eq!(status["workers"], 4);
}

#[test]
fn an_authority_is_never_replaced() {
    let lab = Lab::new(Dir::new());
    lab.seine("init --keeper k=127.0.0.1:1").exits(0);
    let authority = || fs::read(lab.path("cluster/authority.pem")).unwrap();
    let before = authority();
    fs::remove_file(lab.path("cluster/cluster.json")).unwrap();
    for line in ["init --keeper k=127.0.0.1:1", "up", "grant reader r --out r"] {
        lab.seine(line).exits(1).says("has lost its cluster.json");
    }
    assert_eq!(authority(), before);
}

#[test]
fn no_outgoing_connection_can_take_the_port_of_a_stopped_node() {
    let lab = Lab::up(Dir::new(), "--shards 16");
    lab.seine("keepers add").exits(0);
    let outgoing = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap();
    let first: u16 = outgoing.split_whitespace().next().unwrap().parse().unwrap();
    for node in seine_local::Roster::new(&lab.cluster.dir).nodes().unwrap() {
        let port = node.http.parse::<std::net::SocketAddr>().unwrap().port();
        assert!(port < first || first < 11_000, "{} serves HTTP on port {port}", node.name);
    }
}
