//! The keepers' folders are put back from a copy, under readers that keep running.

use std::fs;
use std::process::Command;

use seine_drill::Signal;

use crate::fixture::{Lab, finish, until};
use crate::http::{get, url};
use crate::offline::{Dir, Run};

pub fn shell(lab: &Lab, script: &str) {
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).env("SEINE", &lab.cluster.program).current_dir(lab.dir.path());
    Run::of(&mut shell).exits(0);
}

/// One alert for each of its SYNs.
pub fn flood(lab: &Lab, nth: u64, seconds: u64) {
    lab.seine(&flooding(nth, seconds)).exits(0);
}

pub fn flooding(nth: u64, seconds: u64) -> String {
    let start = 1_800_000_000 + 100 * nth;
    let trace = format!("gen:rate=100,seconds={seconds},flood=100,seed={nth},start={start}");
    format!("ingest -r tap={trace} --wait")
}

#[test]
fn readers_stop_at_a_restored_log_whether_it_is_shorter_or_longer_than_what_they_read() {
    let lab = Lab::up(Dir::new(), "--keepers 1 --workers 1 --set address_scan.threshold=1");
    let api = |query: &str| url(&lab, &lab.nodes("keeper")[0], &format!("/api/alerts?{query}"));
    let restart_after = |script| {
        lab.seine("down").exits(0);
        shell(&lab, script);
        lab.seine("up").exits(0);
    };
    flood(&lab, 1, 1);
    restart_after("cp -a cluster/data copy");
    flood(&lab, 2, 1);
    let lost = lab.seine("alerts").exits(0).stdout;
    let head = get(&api(""), &["-D", "-", "-o", "/dev/null"]).body;
    let mark = head.lines().find_map(|line| line.strip_prefix("seine-log-mark: ")).unwrap();
    let (from, files) = (lost.lines().count(), ["awake.json", "asleep.json"]);
    assert_eq!(get(&api(&format!("from={from}&mark={mark}")), &[]).code, 200);
    let [awake, mut asleep] = files.map(|file| lab.spawn(&format!("forward --to {file}")));
    let hold_the_lost_log =
        || files.iter().all(|file| fs::read_to_string(lab.path(file)).is_ok_and(|it| it == lost));
    until("the forwarders", hold_the_lost_log);
    asleep.signal(Signal::STOP).unwrap();

    restart_after("rm -r cluster/data; mv copy cluster/data");
    finish(awake).exits(1).says("stepped back");
    lab.seine("forward --to awake.json").exits(1).says("restore");
    assert_eq!(get(&api(&format!("from={from}&mark=current")), &[]).code, 409);
    let bare = get(&api(&format!("from={from}")), &[]);
    assert!(bare.code == 400 && bare.body.contains("Seine-Log-Mark"), "{}", bare.body);

    flood(&lab, 3, 4);
    assert!(lab.seine("alerts").exits(0).alerts().len() > from);
    asleep.signal(Signal::CONT).unwrap();
    finish(asleep).exits(1).says("stepped back");
    assert_eq!(get(&api(&format!("from={from}&mark={mark}")), &[]).code, 409);
    assert!(hold_the_lost_log());
}

#[test]
fn an_ingest_that_waits_for_alerts_which_a_restore_has_undone_says_so() {
    let lab = Lab::new(Dir::new());
    lab.seine(&format!("init --keeper a={} --shards 8", seine_local::free_address())).exits(0);
    let keeper = || lab.spawn("node --dir cluster/access/a --data data");
    let first = keeper();
    lab.seine("keepers found").exits(0);
    let ingest = lab.spawn("ingest -r gen:rate=100,seconds=1 --wait");
    lab.status_when("its end", |status| status["sources"][0]["standing"] == "ended");
    until("its wait for a worker node", || ingest.stderr().contains("no worker"));
    drop(first);
    shell(&lab, "rm -r data");
    let _second = keeper();
    lab.seine("keepers found --again").exits(0);
    finish(ingest).exits(1).says("founded anew");
}

#[test]
fn a_copy_that_is_put_over_a_later_folder_is_refused() {
    let lab = Lab::up(Dir::new(), "--keepers 1 --workers 1");
    shell(&lab, "$SEINE down --dir cluster; cp -a cluster/data copy; $SEINE up --dir cluster");
    shell(&lab, "$SEINE down --dir cluster; cp -a copy/. cluster/data");
    lab.seine("up").exits(1).says("empty it");
    shell(&lab, "$SEINE down --dir cluster; rm -r cluster/data; mv copy cluster/data");
    lab.seine("up").exits(0);
}

#[test]
fn a_keeper_that_was_removed_since_is_started_for_a_restore_or_a_fresh_start() {
    for put_back in ["cp -a copy/. cluster/data", "true"] {
        let lab = Lab::up(Dir::new(), "--workers 1 --shards 16");
        shell(&lab, "$SEINE down --dir cluster; cp -a cluster/data copy; $SEINE up --dir cluster");
        for command in ["keepers add", "keepers remove keeper-1", "down"] {
            lab.seine(command).exits(0);
        }
        shell(&lab, &format!("rm -r cluster/data/*/*; {put_back}"));
        lab.seine("up").exits(0);
        assert_eq!(lab.nodes("keeper").len(), 4);
    }
}

#[test]
fn a_founding_waits_for_its_keepers_and_a_rebuilt_founder_for_the_one_with_the_data() {
    let lab = Lab::new(Dir::new());
    let [first, second] = [(); 2].map(|()| seine_local::free_address());
    lab.seine(&format!("init --keeper a={first} --shards 8")).exits(0).says("seine keepers found");
    let build_machine = || {
        shell(&lab, "rm -rf a data-a; cp -a cluster/access/a a");
        lab.spawn("node --dir a --data data-a")
    };
    let found = lab.spawn("keepers found");
    until("its wait", || found.stderr().contains("Waiting"));
    let founder = build_machine();
    finish(found).exits(0).says("is founded");
    lab.seine("keepers found").exits(0).says("Nothing changed");
    lab.seine("keepers found --again").exits(1).says("empty their data folders");
    lab.seine("keepers found --dir cluster/access/reader").exits(1).says("only an operator");

    lab.seine("grant keeper later --out later").exits(0);
    let start_later =
        || lab.spawn(&format!("node --dir later --data data-later --address {second}"));
    let later = start_later();
    let is_up = |it: &serde_json::Value| it["name"] == "later" && it["up"] == true;
    lab.status_when("the later one", |status| {
        status["keepers"].as_array().unwrap().iter().any(is_up)
    });
    lab.seine("expect east").exits(0);
    lab.seine("keepers remove a").exits(0);
    drop((later, founder));
    let _rebuilt = build_machine();
    lab.seine("grant operator other --out other").exits(0);
    for folder in ["cluster", "other"] {
        lab.seine(&format!("keepers found --dir {folder}")).exits(1).says("add --again");
    }
    let wait = lab.spawn("keepers wait");
    until("its wait", || wait.stderr().contains("start the keepers that have its data"));
    let _later = start_later();
    finish(wait).exits(0);
    assert_eq!(lab.status()["sources"][0]["name"], "east");
}

#[test]
fn to_start_over_waits_for_no_keeper_that_was_granted_and_never_started() {
    let lab = Lab::new(Dir::new());
    lab.seine(&format!("init --keeper a={} --shards 8", seine_local::free_address())).exits(0);
    let keeper = || lab.spawn("node --dir cluster/access/a --data data");
    let first = keeper();
    for command in
        ["keepers found", "grant keeper later --out later", "expect east", "keepers wait"]
    {
        lab.seine(command).exits(0);
    }
    drop(first);
    shell(&lab, "rm -r data");
    let _second = keeper();
    lab.seine("keepers found --again").exits(0);
    assert_eq!(lab.status()["sources"], serde_json::json!([]));
}
