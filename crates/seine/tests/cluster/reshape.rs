//! Settings that change while the cluster runs.

use serde_json::Value;

use crate::fixture::{Lab, finish};
use crate::offline::Dir;

#[test]
fn tuning_changes_under_traffic_and_outlasts_a_restart() {
    let lab = Lab::up(Dir::new(), "--workers 2");
    lab.seine("reshape").exits(2);
    lab.seine("reshape --tune batch=5").exits(2).says("has no setting");
    lab.seine("reshape --tune batch_ms=off").exits(2).says("give from 1 to 1000");
    let trace = "-r gen:rate=2k,seconds=6,alerts=10";
    let ingest = lab.spawn(&format!("ingest {trace} --pace realtime --wait"));
    lab.status_when("traffic", |status| status["packets"]["applied"].as_u64() > Some(0));
    lab.seine("reshape --tune batch_ms=70 --tune leave_source_after_ms=600000")
        .exits(0)
        .says("leave_source_after_ms is now 600000, and was off");
    lab.seine("reshape --tune transfer_piece_bytes=65536").exits(0);
    finish(ingest).exits(0);
    assert!(lab.equals_reference(trace) > 0);
    lab.seine("down").exits(0);
    lab.seine("up").exits(0);
    assert_eq!(lab.status()["tuning"]["batch_ms"], 70);
    lab.seine("reshape --tune leave_source_after_ms=off").exits(0);
    assert_eq!(lab.status()["tuning"]["leave_source_after_ms"], Value::Null);
}

#[test]
fn up_takes_the_first_settings_and_the_present_ones_and_changes_none() {
    let lab = Lab::up(Dir::new(), "--workers 1 --keepers 1 --tune batch_ms=50");
    lab.seine("reshape --tune batch_ms=70 --tune pull_bytes=9999 --retain-alerts 9 --journals 2")
        .exits(0);
    lab.seine("up --tune batch_ms=50 --tune pull_bytes=9999").exits(0);
    lab.seine("up --tune batch_ms=60").exits(2).says("--tune batch_ms");
    assert_eq!(lab.status()["tuning"]["batch_ms"], 70);
    lab.seine("down").exits(0);
    lab.seine("up --retain-alerts 8").exits(2);
    assert!(lab.nodes("keeper").is_empty());
    lab.seine("up --tune batch_ms=70 --retain-alerts 9 --journals 2").exits(0);
}

#[test]
fn retention_can_be_set_and_lifted() {
    let lab = Lab::up(Dir::new(), "--workers 1 --keepers 1");
    let ingest = |hour: u64| {
        let start = 1_768_464_000 + 3_600 * hour;
        lab.seine(&format!("ingest -r gen:rate=2k,seconds=3,alerts=10,start={start} --wait"))
            .exits(0);
        lab.status()["alerts"].as_u64().unwrap() as usize
    };
    let kept = || lab.seine("alerts").stdout.lines().count();
    let all = ingest(0).max(ingest(1));
    lab.seine("reshape --retain-alerts 1").exits(0);
    crate::fixture::until("the oldest to go", || kept() < all);
    let dropped = all - kept();
    lab.seine("reshape --retain-alerts all").exits(0);
    assert_eq!(ingest(2) - kept(), dropped);
}

#[test]
fn another_change_does_not_bring_back_the_configs_lower_retention() {
    let dir = Dir::new().with("top.toml", "retain_alerts = 900");
    let dir = dir.with("own.toml", "[reshape]\nretain_alerts = 1");
    let lab = Lab::up(dir, "--workers 1 --keepers 1 --retain-alerts 1000");
    lab.seine("ingest -r gen:rate=2k,seconds=3,alerts=10 --wait").exits(0);
    lab.status_when("alerts", |status| status["alerts"].as_u64() > Some(1));
    for words in ["top.toml --tune batch_ms=70", "own.toml --journals 2"] {
        lab.seine(&format!("reshape --config {words}")).exits(0).says("The retention stays");
        assert_eq!(lab.status()["retain_alerts"], 1_000);
    }
    lab.seine("reshape --config top.toml").exits(0).says("retain_alerts is now 900");
}

fn groups(status: &Value, prefix: &str) -> usize {
    let names = status["groups"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap());
    names.filter(|name| name.starts_with(prefix)).count()
}

#[test]
fn journals_and_partitions_grow_and_shrink_under_traffic_and_outlast_a_restart() {
    let lab = Lab::up(Dir::new(), "--workers 2");
    lab.seine("reshape --partitions 0").exits(2);
    lab.seine("reshape --partitions 33").exits(1).says("1 to 32 partitions");
    let trace = "-r a=gen:rate=2k,seconds=8,alerts=10 -r b=gen:rate=2k,seconds=8,alerts=10,seed=2";
    let ingest = lab.spawn(&format!("ingest {trace} --pace realtime --wait"));
    lab.status_when("traffic", |status| status["packets"]["applied"].as_u64() > Some(0));
    for (journals, partitions) in [(3, 4), (1, 1), (2, 3)] {
        lab.seine(&format!("reshape --journals {journals} --partitions {partitions}"))
            .exits(0)
            .says(&format!("partitions is now {partitions}"));
        let status = lab.status();
        assert_eq!(
            ["journal-", "partition-"].map(|it| groups(&status, it)),
            [journals, partitions]
        );
    }
    finish(ingest).exits(0);
    assert!(lab.equals_reference(trace) > 0);
    lab.seine("down").exits(0);
    lab.seine("up").exits(0);
    lab.seine("reshape --journals 2 --partitions 3").exits(0).says("already");
    // The ledgers have moved too, so the files are known.
    lab.seine(&format!("ingest {trace} --wait")).exits(0);
    assert!(lab.equals_reference(trace) > 0);
    lab.seine("reshape --journals auto").exits(0).says("journals is now auto");
}
