//! Two builds meet.

use std::fs;
use std::path::Path;
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use seine_drill::{Node, Process};
use seine_encryption::Keyring;
use seine_node::program;
use seine_rules::{Program, RuleSet};
use serde_json::json;

use crate::fixture::{Earlier, Lab, until};
use crate::offline::{Capture, Dir, Run, SECOND_US};

/// One alert in the first file, and one that needs probes from both.
fn scan_in_two_files() -> Dir {
    let probes = |hosts: std::ops::RangeInclusive<u8>| {
        hosts.fold(Capture::new(), |all, host| all.syn(u64::from(host) * SECOND_US / 10, host)).0
    };
    let files = [("first", 1..=100), ("second", 101..=210), ("all", 1..=210)];
    files.into_iter().fold(Dir::new(), |dir, (name, hosts)| dir.with(name, probes(hosts)))
}

fn pids(lab: &Lab) -> Vec<u32> {
    ["keeper", "worker"].iter().flat_map(|role| lab.nodes(role)).map(|node| node.pid).collect()
}

fn files_of_keepers(lab: &Lab) -> String {
    let mut sums = Command::new("sh");
    sums.args(["-c", "find cluster/data -type f -exec cksum {} + | sort"]);
    Run::of(sums.current_dir(lab.dir.path())).exits(0).stdout
}

#[test]
fn another_build_is_refused_and_named() {
    let lab = Lab::up(scan_in_two_files(), "--shards 16");
    let earlier = Earlier::install(&lab);
    let worker = earlier.spawn("node --dir cluster/access/worker --name stray --http 127.0.0.1:0");
    let status = lab.status_when("the refusal", |status| status["keeping_up"] == false);
    let stray =
        json!({"name": "stray", "role": "worker", "host": "127.0.0.1", "build": earlier.build});
    assert_eq!(status["builds"], json!({"cluster": program::build(), "refused": [stray]}));
    assert_eq!(status["named_problems"][0]["kind"], "build_mismatch");
    assert_eq!(status["worker_nodes"].as_array().unwrap().len(), 2);

    let warns = |log: &str, build: &str| {
        log.lines()
            .any(|line| line.contains("WARN") && line.contains(&format!("runs build {build}")))
    };
    let log = |keeper| fs::read_to_string(lab.path(&format!("cluster/logs/keeper-{keeper}.log")));
    assert!((1..=3).any(|keeper| warns(&log(keeper).unwrap(), &earlier.build)));
    until("the worker node's warning", || warns(&worker.stderr(), program::build()));
    drop(worker);
    lab.status_when("the problem to go", |status| status["keeping_up"] == true);

    let said = earlier.seine("status").exits(1).stdout;
    assert!(said.contains(program::build()) && said.contains(&earlier.build), "{said}");
    earlier.seine("up").exits(1).says("seine upgrade");
    earlier.seine("restart keeper-1").exits(2).says("seine upgrade");
}

#[test]
fn an_upgrade_switches_the_nodes_and_the_readers_follow() {
    let lab = Lab::new(scan_in_two_files());
    let earlier = Earlier::install(&lab);
    earlier.seine("up --shards 16").exits(0);
    let follower = earlier.spawn("alerts --follow --from 0");
    let _forwarder = earlier.spawn("forward --to eve.json");
    let _remote =
        earlier.spawn("node --dir cluster/access/worker --name remote --http 127.0.0.1:0");
    earlier.seine("ingest -r tap=first --more --wait").exits(0);
    until("the first alert", || !follower.stdout().is_empty());

    earlier.replace();
    lab.seine("upgrade").exits(0).says("Nodes replaced: 5");
    lab.seine("ingest -r tap=second --wait").exits(0);
    assert!(lab.equals_reference("-r tap=all") >= 2);
    let all = lab.seine("alerts").stdout;
    until("the follower", || follower.stdout().len() >= all.len());
    assert_eq!(follower.stdout(), all);
    until("the forwarder", || fs::read_to_string(lab.path("eve.json")).unwrap() == all);
    lab.status_when("the other worker node", |status| {
        status["keeping_up"] == true && status["worker_nodes"].as_array().unwrap().len() == 3
    });

    let before = pids(&lab);
    lab.seine("upgrade").exits(0).says("Nodes replaced: 0");
    assert_eq!(pids(&lab), before);
}

#[test]
fn a_switch_after_a_drain_replays_nothing_and_one_without_is_refused_unless_told() {
    let ways: [(&[&str], bool); 4] = [
        (&["down"], true),
        (&["drain", "down --no-drain"], true),
        (
            &["drain", "drain --cancel", "ingest -r tap=second --more --wait", "down --no-drain"],
            false,
        ),
        (&["down --no-drain"], false),
    ];
    for (steps, is_drained) in ways {
        let lab = Lab::new(scan_in_two_files());
        let earlier = Earlier::install(&lab);
        earlier.seine("up --shards 16 --tune checkpoint_after_ms=1000000000").exits(0);
        earlier.seine("ingest -r tap=first --more --wait").exits(0);
        steps.iter().for_each(|step| _ = earlier.seine(step).exits(0));
        if !is_drained {
            let before = files_of_keepers(&lab);
            for command in ["up", "upgrade", "restart"] {
                lab.seine(command).exits(1).says("with no drain").says("--no-drain");
            }
            assert!(files_of_keepers(&lab) == before, "{steps:?}");
        }
        let said = lab.seine(if is_drained { "up" } else { "upgrade --no-drain" }).exits(0).stderr;
        let status = lab.status_when("time to go on", |status| status["drain"].is_null());
        assert_eq!(said.contains("without a drain"), !is_drained, "{steps:?}: {said}");
        assert_eq!(status["undrained_ns"].is_null(), is_drained, "{steps:?}");
        assert!(!is_drained || status["trimmed_ns"] == status["horizon_ns"], "{steps:?}");
        lab.seine("ingest -r tap=second --wait").exits(0);
        assert!(lab.equals_reference("-r tap=all") >= 2);
    }
}

/// Of five keepers, two hold no part of control. One of the others misses the drain.
#[test]
fn keepers_wait_untouched_for_a_drain_and_follow_those_that_have_had_one() {
    let lab = Lab::new(scan_in_two_files());
    let earlier = Earlier::install(&lab);
    earlier.seine("up --shards 16 --keepers 5 --tune checkpoint_after_ms=1000000000").exits(0);
    earlier.seine("ingest -r tap=first --more --wait").exits(0);
    let keepers = lab.nodes("keeper");
    earlier.seine("down --no-drain").exits(0);
    let start = |program: &Path, keeper: &Node| {
        Process::start(Command::new(program).args(&keeper.command[1..])).unwrap()
    };

    let before = files_of_keepers(&lab);
    let refusing = Vec::from_iter(keepers.iter().map(|it| start(&lab.cluster.program, it)));
    let saying = |text| refusing.iter().filter(|it| it.stderr().contains(text)).count();
    until("all to wait", || saying("run `seine drain`") + saying("this keeper waits") == 5);
    assert!(saying("SEINE_NO_DRAIN=1") > 0 && saying("keeper started") == 0);
    drop(refusing);
    assert!(files_of_keepers(&lab) == before);

    earlier.seine("up").exits(0);
    earlier.seine("down --no-drain").exits(0);
    let has_control = |it: &&Node| it.data_dir.join("control").exists();
    let late = keepers.iter().find(has_control).unwrap();
    let copy = |from: &Path, to: &Path| Process::run(Command::new("cp").arg("-a").args([from, to]));
    copy(&late.data_dir, &lab.path("undrained")).unwrap();
    earlier.seine("up").exits(0);
    earlier.seine("down").exits(0);
    fs::remove_dir_all(&late.data_dir).unwrap();
    copy(&lab.path("undrained"), &late.data_dir).unwrap();

    lab.seine("up").exits(0);
    lab.seine("keepers wait").exits(0);
    assert!(lab.status()["undrained_ns"].is_null());
    lab.seine("ingest -r tap=second --wait").exits(0);
    assert!(lab.equals_reference("-r tap=all") >= 2);
}

#[test]
fn an_upgrade_stops_nothing_while_the_cluster_cannot_be_drained() {
    let lab = Lab::new(scan_in_two_files());
    let earlier = Earlier::install(&lab);
    earlier.seine("up --shards 16").exits(0);
    earlier.seine("ingest -r tap=first --more --wait").exits(0);
    let before = pids(&lab);
    lab.seine("upgrade --with no-such-program").exits(1).says("nothing was stopped");
    assert_eq!(pids(&lab), before);
    lab.seine("upgrade --no-drain").exits(0).says("Nodes replaced: 5");
}

#[test]
fn an_upgrade_stops_nothing_beside_a_keeper_that_cannot_start() {
    let lab = Lab::new(Dir::new());
    let earlier = Earlier::install(&lab);
    earlier.seine("up --shards 16").exits(0);
    let dead = lab.nodes("keeper").remove(2);
    let before = Vec::from_iter(pids(&lab).into_iter().filter(|pid| *pid != dead.pid));
    assert!(
        Command::new("kill").args(["-KILL", &dead.pid.to_string()]).status().unwrap().success()
    );
    let lock = fs::File::open(dead.data_dir.join("lock")).unwrap();
    until("its end", || lock.try_lock_shared().is_ok());
    let local = seine_local::Local::open(&lab.path("cluster")).unwrap().unwrap();
    until("its leaving", || local.of_other_builds().unwrap().iter().all(|it| it.name != dead.name));
    fs::remove_dir_all(&dead.data_dir).unwrap();
    fs::write(&dead.data_dir, "no folder").unwrap();
    lab.seine("upgrade").exits(1).says("Nothing was stopped");
    assert!(before.iter().all(|pid| pids(&lab).contains(pid)));
}

#[test]
fn an_upgrade_stops_nothing_while_a_keeper_lacks_its_storage_key() {
    let lab = Lab::new(Dir::new());
    let earlier = Earlier::install(&lab);
    earlier.seine("up --shards 16").exits(0);
    let files = fs::read_dir(lab.path("cluster/access/keeper-1")).unwrap();
    let keys = files.map(|file| file.unwrap().path());
    keys.filter(|path| path.extension() == Some("key".as_ref()))
        .try_for_each(fs::remove_file)
        .unwrap();
    let before = pids(&lab);
    lab.seine("upgrade").exits(1).says("cannot be opened");
    assert_eq!(pids(&lab), before);
    earlier.seine("keepers wait").exits(0);
}

#[test]
fn a_build_that_would_misread_the_data_changes_nothing() {
    let lab = Lab::new(scan_in_two_files());
    let earlier = Earlier::install(&lab);
    earlier.seine("up --shards 16").exits(0);
    // As if the earlier build's compiler had had two registers the other way round.
    let record = lab.path("cluster/data/keeper-2/layouts/1.json");
    let text = fs::read_to_string(&record).unwrap();
    let rules = RuleSet::builtin();
    let layout = Program::shared(&rules).unwrap().stored_layout().to_owned();
    let layout = layout.replace("tier: client, server,", "tier: server, client,");
    let swapped = json!({"format": 4, "build": earlier.build, "rules": rules, "layout": layout});
    let keys = Keyring::load(&lab.path("cluster/access/keeper-2")).unwrap().unwrap();
    let sealed = keys.encrypt_file("layouts", swapped.to_string().as_bytes());
    let before = pids(&lab);
    // In clear, as the releases wrote it, and as this build does.
    for stored in [swapped, json!({"format": 5, "sealed": BASE64_STANDARD.encode(sealed)})] {
        fs::write(&record, stored.to_string()).unwrap();
        lab.seine("upgrade").exits(1).says("would misread").says(&earlier.build);
        assert_eq!(pids(&lab), before);
    }

    let keeper = lab.nodes("keeper").remove(1);
    keeper.kill().unwrap();
    let by_hand = Run::of(Command::new(&lab.cluster.program).args(&keeper.command[1..]));
    by_hand.exits(1).says("would misread");

    // The command that upgraded 0.1.0 still does.
    fs::write(&record, text).unwrap();
    lab.seine("restart").exits(0).says("Nodes replaced: 4");
}
