//! Every keeper stops, and one of them does not return.

use std::fs;

use seine_drill::Node;

use crate::fixture::{Lab, until};
use crate::http::{get, url};
use crate::offline::{Capture, Dir, SECOND_US};

/// A cluster that has saved the first half of a scan, and whose keepers have all lost power.
fn after_a_blackout(keepers: u8) -> (Lab, Vec<Node>) {
    let probe = |all: Capture, host: u8| all.syn(u64::from(host) * SECOND_US / 10, host);
    let files = [("first", 1..=15), ("second", 16..=30), ("all", 1..=30)];
    let add =
        |dir: Dir, (name, hosts)| dir.with(name, Iterator::fold(hosts, Capture::new(), probe).0);
    let lab = Lab::up(
        files.into_iter().fold(Dir::new(), add),
        &format!("--keepers {keepers} --shards 16"),
    );
    lab.seine("ingest -r tap=first --more").exits(0);
    lab.seine("keepers wait").exits(0);
    let keepers = lab.nodes("keeper");
    keepers.iter().for_each(|keeper| keeper.kill().unwrap());
    keepers.iter().for_each(|keeper| keeper.lose_power());
    (lab, keepers)
}

#[test]
fn four_of_five_keepers_resume_once_the_fifth_is_presumed_lost_though_one_has_lost_its_disk() {
    let (lab, keepers) = after_a_blackout(5);
    fs::remove_dir_all(&keepers[1].data_dir).unwrap();
    keepers[1..].iter().for_each(|keeper| _ = lab.cluster.start(keeper).unwrap());
    let advice = "seine keepers presume-lost keeper-1";
    until("the advice", || lab.seine("status").stdout.contains(advice));
    lab.seine("keepers presume-lost keeper-1 --disks-are-intact").exits(0);
    lab.seine("ingest -r tap=second --wait").exits(0);
    assert_eq!(lab.equals_reference("-r tap=all"), 1);
}

#[test]
fn two_of_three_keepers_wait_and_their_own_metrics_say_so() {
    let (lab, keepers) = after_a_blackout(3);
    keepers[1..].iter().for_each(|keeper| _ = lab.cluster.start(keeper).unwrap());
    let shows = |line: &str| get(&url(&lab, &keepers[1], "/metrics"), &[]).body.contains(line);
    until("the wait", || shows("seine_replica_awaited_keepers{group=\"control\"} 1"));
    let status = lab.seine("status").exits(1).stdout;
    assert!(status.contains("seine keepers presume-lost keeper-1"), "{status}");

    lab.seine("keepers presume-lost keeper-1 --disks-are-intact").exits(0);
    until("its end", || shows("seine_replica_awaited_keepers{group=\"control\"} 0"));
    lab.seine("ingest -r tap=second --wait").exits(0);
    assert_eq!(lab.equals_reference("-r tap=all"), 1);
}
