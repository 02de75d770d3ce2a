//! The cluster's records equal the reference's, however many workers share the work.

use std::fs;
use std::ops::RangeInclusive;
use std::os::unix::fs::symlink;
use std::path::Path;

use seine_cluster::Tuning;

use crate::fixture::Lab;
use crate::offline::{Dir, metadata, shared_captures};

const POOLS: [&str; 4] = [
    "--workers 1",
    "--workers 7 --worker-nodes 3",
    "--workers 20 --worker-nodes 4",
    "--workers 200 --worker-nodes 8",
];

#[test]
fn on_generated_traces() {
    let mixes = ["taps=1,encap=gtpu", "scan=2k,hammer=200", "taps=7,pair=25%", "flood=5k,read=15%"];
    for (seed, (pool, mix)) in POOLS.iter().zip(mixes).enumerate() {
        let source = format!("-r gen:seed={seed},rate=40k,seconds=8,{mix}");
        let lab = Lab::up(Dir::new(), pool);
        lab.seine(&format!("ingest {source} --wait")).exits(0);
        assert!(lab.equals_reference(&source) > 100);
    }
}

#[test]
fn on_paced_sources_that_share_their_connections() {
    let (lab, source) = (Lab::up(Dir::new(), "--workers 2"), "-r gen:rate=10k,seconds=3,taps=13");
    lab.seine(&format!("ingest {source} --pace realtime --wait")).exits(0);
    assert!(lab.equals_reference(source) > 50);
}

#[test]
fn a_cluster_works_at_both_ends_of_every_tuning_range() {
    let settings = serde_json::to_value(Tuning::default()).unwrap();
    for end in [RangeInclusive::start, RangeInclusive::end] {
        let tune = |name: &String| format!(" --tune {name}={}", end(&Tuning::allowed(name)));
        let tuning = String::from_iter(settings.as_object().unwrap().keys().map(tune));
        let lab = Lab::up(Dir::new(), &format!("--workers 2 --shards 8{tuning}"));
        let source = "-r gen:rate=5k,seconds=3";
        lab.seine(&format!("ingest {source} --wait")).exits(0);
        assert!(lab.equals_reference(source) > 0);
    }
}

#[test]
fn on_generated_files() {
    for (mix, pace) in [("read=15%", "max"), ("encap=vxlan", "max"), ("ipv6=60%", "realtime")] {
        let lab = Lab::up(Dir::new(), "--workers 4 --tune batch_bytes=100000");
        lab.dir.seine(&format!("gen rate=40k,seconds=3,{mix} --merged all.pcap")).exits(0);
        lab.seine(&format!("ingest -r all.pcap --pace {pace} --wait")).exits(0);
        // A second run must know it for the same file.
        lab.seine("ingest -r all.pcap --wait").exits(0);
        assert!(lab.equals_reference("-r all.pcap") > 50);
    }
}

/// Each capture is a source. Their times are years apart, and low thresholds make many alert.
#[test]
#[ignore = "needs the public captures"]
fn on_public_captures() {
    let folder = shared_captures();
    let names = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().file_name());
    let names = names.filter_map(|name| name.into_string().ok().filter(|n| n.contains(".pcap")));
    let sources = names.map(|name| format!("-r captures/{name}")).collect::<Vec<_>>().join(" ");
    let low = ["address_scan", "port_scan", "password_guessing", "flow_guessing"]
        .map(|rule| format!("--set {rule}.threshold=2"))
        .join(" ");
    for (pool, rules) in POOLS.iter().zip(["--set port_scan.window=60", &low].iter().cycle()) {
        let lab = Lab::up(Dir::new(), &format!("{pool} {rules}"));
        symlink(&folder, lab.path("captures")).unwrap();
        let ingest = lab.seine(&format!("ingest {sources} --wait"));
        assert_eq!(ingest.code, lab.dir.seine(&format!("detect {sources}")).code);
        assert!(lab.equals_reference(&format!("{sources} {rules}")) >= 8);
    }
}

#[test]
fn with_the_example_rules() {
    let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/rules");
    let (rules, source) =
        ("--rules rules --set login_chain.threshold=1", "-r gen:rate=40k,seconds=8,read=30%");
    for pool in POOLS {
        let dir = Dir::new();
        symlink(&examples, dir.path().join("rules")).unwrap();
        let lab = Lab::up(dir, &format!("{pool} {rules}"));
        lab.seine(&format!("ingest {source} --wait")).exits(0);
        lab.equals_reference(&format!("{source} {rules}"));
        let records = lab.seine("alerts").records();
        for rule in ["random_walk", "login_chain"] {
            assert!(records.iter().any(|record| metadata(record, "rule") == rule), "no {rule}");
        }
    }
}
