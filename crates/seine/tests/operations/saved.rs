//! A keeper's folder as format 1 wrote it: journal, checkpoints, store, alert log and control.
//! It has taken the first 45 probes of a scan, and is opened at another address.

use std::ops::RangeInclusive;
use std::process::Command;

use seine_drill::Process;
use seine_local::free_address;

use crate::fixture::{Lab, until};
use crate::offline::{Capture, Dir, SECOND_US};

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/keeper-v1.tar.gz");
const STORED_RULES: &str = include_str!("../../../rules/tests/samples/rules-v1/scans.seine");
const IF_IT_FAILS: &str = "a keeper's folder of format 1 no longer opens";

/// Unanswered probes, ten a second.
fn probes(hosts: RangeInclusive<u8>) -> Vec<u8> {
    hosts.fold(Capture::new(), |all, host| all.syn(u64::from(host) * SECOND_US / 10, host)).0
}

fn found(address: &str) -> Lab {
    let dir = Dir::new().with("third", probes(46..=210)).with("all", probes(1..=210));
    let lab = Lab::new(dir.with("rules", STORED_RULES));
    let tuning = "--tune checkpoint_after_ms=100 --tune snapshot_after_bytes=2000";
    lab.seine(&format!("init --keeper k={address} --shards 4 {tuning}")).exits(0);
    lab
}

fn start(lab: &Lab, address: &str) -> [Process; 2] {
    let node = |flags: &str| {
        let mut node = lab.command(&format!("node --http 127.0.0.1:0 {flags}"));
        Process::start(node.env(seine_node::switch::NO_DRAIN, "1")).unwrap()
    };
    let keeper = node(&format!("--dir cluster/access/k --data data --address {address}"));
    [keeper, node("--dir cluster/access/worker --workers 1")]
}

#[test]
fn a_saved_keeper_goes_on_with_its_alerts_flows_and_counts() {
    let address = free_address();
    let lab = found(&address);
    Process::run(Command::new("tar").args(["-xzf", SAMPLE]).current_dir(lab.dir.path())).unwrap();
    let mut nodes = start(&lab, &address);
    let mut ingest = lab.spawn("ingest -r tap=third --wait");
    until("the rest of the scan", || {
        for node in &mut nodes {
            let log = node.stderr();
            assert!(
                node.is_running() && !log.contains("ERROR") && !log.contains("panicked"),
                "{IF_IT_FAILS}\n{log}"
            );
        }
        !ingest.is_running()
    });
    // The first alert was saved before, and the second needs the probes from before.
    assert_eq!(lab.equals_reference("-r tap=all --rules rules"), 2, "{IF_IT_FAILS}");
}
