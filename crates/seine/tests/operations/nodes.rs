//! Restarts, renewals, and the way out of a lost quorum.

use std::fs;
use std::net::TcpListener;

use crate::fixture::{Lab, finish, until};
use crate::offline::{Capture, Dir};
use seine_drill::Signal;

const TRACE: &str = "-r gen:seed=5,rate=4000,seconds=10,taps=2,attacks=light";

fn pids(lab: &Lab) -> Vec<u32> {
    ["keeper", "worker"].iter().flat_map(|role| lab.nodes(role)).map(|node| node.pid).collect()
}

#[test]
fn a_rolling_restart_refuses_nothing() {
    let lab = Lab::up(Dir::new(), "--shards 64");
    let ingest = lab.spawn(&format!("ingest {TRACE} --pace realtime --shed --wait"));
    lab.status_when("packets", |status| status["packets"]["applied"].as_u64() > Some(0));
    let before = pids(&lab);
    lab.seine("restart").exits(0);
    let after = pids(&lab);
    assert!(after.len() == before.len() && after.iter().all(|pid| !before.contains(pid)));
    finish(ingest).exits(0).says("and 0 refused");
    assert!(lab.equals_reference(TRACE) > 0);
}

#[test]
fn restarts_at_once_all_end() {
    let lab = Lab::up(Dir::new(), "--shards 16");
    for node in ["worker-1", "keeper-1"] {
        for restart in [(); 4].map(|()| lab.spawn(&format!("restart {node}"))) {
            finish(restart).exits(0);
        }
    }
}

#[test]
fn a_log_that_cannot_be_written_stops_nothing() {
    let lab = Lab::up(Dir::new(), "--shards 16");
    let mut command = lab.command("node --dir cluster/access/worker --name logless");
    let mut node = command.stderr(fs::File::create("/dev/full").unwrap()).spawn().unwrap();
    lab.status_when("the node to join", |status| status.to_string().contains("logless"));
    assert!(node.try_wait().unwrap().is_none());
    node.kill().and_then(|()| node.wait()).unwrap();
}

#[test]
fn running_nodes_take_up_renewed_credentials() {
    let lab = Lab::up(Dir::new().with("scan", Capture::scan(30).0), "--shards 16");
    // Only credentials from another authority can show that a node has dropped its old one.
    lab.dir.seine("init --dir new --keeper k=127.0.0.1:1").exits(0);
    fs::copy(lab.path("cluster/credential.pem"), lab.path("old.pem")).unwrap();
    fs::copy(lab.path("new/authority.pem"), lab.path("cluster/authority.pem")).unwrap();
    let before = pids(&lab);
    for keeper in lab.nodes("keeper") {
        lab.seine(&format!("grant keeper {0} --out cluster/access/{0}", keeper.name)).exits(0);
    }
    lab.seine("grant worker worker --out cluster/access/worker").exits(0);
    lab.seine("status").exits(1);
    lab.seine("grant operator operator --out cluster").exits(0);
    assert_eq!(pids(&lab), before);

    // The others have to open new connections to this one.
    lab.seine("restart keeper-1").exits(0);
    lab.seine("ingest -r scan --wait").exits(0);
    assert_eq!(lab.equals_reference("-r scan"), 1);
}

#[test]
fn an_operator_ends_the_wait_for_a_dead_keeper() {
    let lab = Lab::up(Dir::new().with("scan", Capture::scan(30).0), "--shards 16");
    lab.seine("grant reader siem --out reader").exits(0);
    lab.seine("ingest -r scan --wait").exits(0);
    let keepers = lab.nodes("keeper");
    keepers[2].kill().unwrap();
    keepers[1].kill().unwrap();
    keepers[1].lose_power();
    lab.seine("keepers presume-lost keeper-2 keeper-3").exits(1).says("no majority");
    lab.cluster.start(&keepers[1]).unwrap();
    let is_up = format!("keeper-2 ({}) is up", keepers[1].address);
    until("keeper-2 to listen", || lab.seine("status").stdout.contains(&is_up));

    let status = lab.seine("status").exits(1).stdout;
    for words in ["is down", "waits for keeper-3", "seine keepers presume-lost keeper-3"] {
        assert!(status.contains(words), "{status}");
    }
    lab.seine("keepers presume-lost keeper-1 --disks-are-intact").exits(1).says("keeper-1 is up");
    lab.seine("keepers presume-lost keeper-3").exits(2).says("--disks-are-intact");
    let confirmed = "keepers presume-lost keeper-3 --disks-are-intact";
    lab.seine(&format!("{confirmed} --dir reader")).exits(1).says("may not");
    lab.seine(confirmed).exits(0);

    lab.seine("keepers add").exits(0);
    lab.seine("keepers remove keeper-3").exits(0);
    lab.seine("keepers wait").exits(0);
    assert_eq!(lab.equals_reference("-r scan"), 1);
}

#[test]
fn up_says_which_keeper_it_lacks() {
    let lab = Lab::up(Dir::new(), "--shards 16");
    let keepers = lab.nodes("keeper");
    keepers[0].signal(Signal::STOP).unwrap();
    keepers[1..].iter().for_each(|keeper| keeper.kill().unwrap());
    keepers[1..].iter().for_each(|keeper| keeper.lose_power());
    let up = lab.spawn("up");
    until("the reason", || up.stderr().contains("waits for keeper-1"));
    keepers[0].signal(Signal::CONT).unwrap();
    finish(up).exits(0);

    lab.seine("down").exits(0);
    let _taken = TcpListener::bind(&keepers[1].address).unwrap();
    lab.seine("up").exits(1).says("keeper-2 has stopped").says(&keepers[1].address);
}

#[test]
fn a_keeper_that_was_removed_runs_again_once_it_is_restored() {
    let lab = Lab::up(Dir::new(), "--shards 16");
    lab.seine("keepers add").exits(0);
    lab.seine("keepers remove keeper-1").exits(0);
    lab.seine("keepers restore keeper-1").exits(0);
    assert_eq!(lab.nodes("keeper").len(), 4);
    lab.seine("keepers remove keeper-2").exits(0);
}

#[test]
fn commands_that_change_the_keepers_can_run_at_once() {
    let lab = Lab::up(Dir::new(), "--keepers 1 --workers 1 --shards 8");
    let adds = [(); 3].map(|()| lab.spawn("keepers add"));
    let mut names = adds.map(|add| finish(add).exits(0).stdout);
    names.sort();
    assert_eq!(names.concat(), "keeper-2\nkeeper-3\nkeeper-4\n");

    // The restart has read the roster, and waits for the keeper that is paused.
    let paused = lab.nodes("keeper").remove(0);
    paused.signal(Signal::STOP).unwrap();
    let mut restart = lab.spawn("restart keeper-4");
    until("the restart's wait", || !restart.stderr().is_empty());
    restart.signal(Signal::STOP).unwrap();
    paused.signal(Signal::CONT).unwrap();
    lab.seine("keepers remove keeper-4").exits(0);
    restart.signal(Signal::CONT).unwrap();
    finish(restart).exits(0);
    assert_eq!(lab.nodes("keeper").len(), 3);
}
