//! Overload, memory limits, and a pool that follows the traffic.

use std::thread::sleep;
use std::time::Duration;

use seine_drill::Signal;
use serde_json::Value;

use crate::fixture::{Lab, finish, until};
use crate::offline::Dir;

fn supervisor_runs(lab: &Lab) -> bool {
    let lock = std::fs::File::open(lab.cluster.dir.join("run/supervisor.pid"));
    lock.is_ok_and(|lock| lock.try_lock_shared().is_err())
}

fn first_source(lab: &Lab) -> Value {
    let receipt = std::fs::read_to_string(lab.path("receipt.json")).unwrap();
    serde_json::from_str::<Value>(&receipt).unwrap()["sources"][0].take()
}

#[test]
fn a_worker_that_cannot_keep_up_costs_long_runs_that_all_agree_on() {
    // The credit makes a machine refuse that is too busy to show a steady trend.
    let lab = Lab::up(Dir::new(), "--workers 1 --shards 16 --tune live_credit_bytes=8000000");
    let source = "-r gen:rate=1M,seconds=4,taps=1,cut=true,attacks=light";
    let flags = "--pace realtime --shed --receipt receipt.json";
    let (mut ingest, worker) =
        (lab.spawn(&format!("ingest {source} {flags}")), lab.nodes("worker").remove(0));
    while ingest.is_running() {
        // It gets 7 ns for each packet, and needs about three times that.
        for (signal, millis) in [(Signal::STOP, 150), (Signal::CONT, 1)] {
            worker.signal(signal).unwrap();
            sleep(Duration::from_millis(millis));
        }
    }
    finish(ingest).exits(3);
    let receipt = first_source(&lab);
    let status = lab.status_when("the end", |status| {
        status["sources"][0]["standing"] == "ended"
            && status["saved_ns"] == status["sources"][0]["end_ns"]
    });
    lab.equals_reference(&format!("{source} --receipt receipt.json"));
    assert_eq!(status["packets"]["accepted"], receipt["accepted"]);
    assert_eq!(status["packets"]["refused_by_reason"]["overload"], receipt["refused"]);
    assert!(receipt["refusals"].as_array().unwrap().len() < 100, "{receipt}");
}

#[test]
fn a_flood_fills_memory_and_is_refused_until_its_state_has_expired() {
    let lab = Lab::up(Dir::new(), "--workers 2 --shards 16 --memory 64MiB");
    let source = "-r gen:rate=100,seconds=200,taps=1,flood=5k,attacks=light";
    lab.seine(&format!("ingest {source} --receipt receipt.json --wait")).exits(3);
    lab.equals_reference(&format!("{source} --receipt receipt.json"));

    let receipt = first_source(&lab);
    let runs = receipt["refusals"].as_array().unwrap();
    assert!(runs.iter().all(|run| run["reason"] == "no_memory"));
    assert!((2..200).contains(&runs.len()), "it resumes by itself, in long runs: {runs:?}");
    assert_eq!(lab.status()["packets"]["refused_by_reason"]["no_memory"], receipt["refused"]);
}

#[test]
fn status_says_that_memory_is_full_and_a_higher_limit_ends_that() {
    // No flood is to blame, so nothing is refused before the limit.
    let rule = "rule hoard {
        table seen[addr]: set<time, addr, addr> within 1d
        on packet { seen[client].add(time, client, server)  if seen[client].count % 1000000 == 0 { alert client } }
    }";
    let options = "--workers 2 --shards 16 --memory 64MiB --rules hoard.seine";
    let lab = Lab::up(Dir::new().with("hoard.seine", rule), options);
    lab.seine("ingest -r gen:rate=20k,seconds=60,taps=1,attacks=none,cut --wait").exits(3);
    lab.status_when("full memory", |status| status["refusing"] == "no_memory");
    assert!(lab.seine("status").stdout.contains("memory for state is full on keeper-"));
    lab.seine("down").exits(0);
    lab.seine("up --memory 1GiB").exits(0);
    lab.status_when("room", |status| status["refusing"].is_null() && status["memory"].is_object());
    lab.seine("up --memory 1MiB").exits(2);
}

#[test]
fn a_pool_with_a_range_grows_with_the_traffic_and_shrinks_after_it() {
    let tune = "--tune worker_packets_per_s=10000 --tune shrink_after_ms=1000";
    let lab = Lab::up(Dir::new(), &format!("--workers 2..8 --worker-nodes 1 --shards 64 {tune}"));
    let source = "-r gen:rate=40k,seconds=5,taps=2,attacks=light";
    let ingest = lab.spawn(&format!("ingest {source} --pace realtime --shed --wait"));
    until("more worker nodes", || lab.cluster.dir.join("logs/worker-3.log").exists());
    finish(ingest).exits(0);
    lab.status_when("the least size", |status| status["workers_wanted"] == 2);
    until("idle nodes to stop", || lab.nodes("worker").len() == 1);
    lab.equals_reference(source);
}

#[test]
fn the_supervisor_replaces_a_dead_node_and_runs_only_while_the_size_is_a_range() {
    let lab = Lab::up(Dir::new(), "--workers 2 --worker-nodes 2 --shards 16");
    assert!(!supervisor_runs(&lab));
    lab.seine("scale 2..3").exits(0);
    lab.seine("down").exits(0);
    assert!(!supervisor_runs(&lab));
    lab.seine("up").exits(0);
    assert!(supervisor_runs(&lab));

    let dead = lab.nodes("worker").remove(0);
    dead.kill().unwrap();
    until("a node under a new name", || lab.nodes("worker").iter().any(|n| n.name == "worker-3"));
    assert!(lab.nodes("worker").iter().all(|node| node.name != dead.name));
    lab.seine("scale 2").exits(0);
    assert!(!supervisor_runs(&lab));
}
