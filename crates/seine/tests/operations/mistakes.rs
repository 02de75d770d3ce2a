//! Errors say what to do next, and a closed pipe is no error.

use std::fs;

use crate::fixture::{Lab, until};
use crate::offline::{Capture, Dir};

#[test]
fn errors_say_what_to_do_next() {
    let lab = Lab::new(Dir::new().with("file", ""));
    lab.seine("status").exits(1).says("start one with `seine up");
    lab.seine("up --dir file/cluster").exits(1).says("choose a place where you may write");
    lab.seine("up --shards 16").exits(0);
    lab.seine("node --dir cluster/access/keeper-1 --data other").exits(1).says("that is free");
    lab.seine("seal nobody").exits(1).says("`seine status` lists them");

    lab.seine("grant reader siem --out reader").exits(0);
    lab.seine("grant reader more --out more --dir reader").exits(1).says("`seine init`");
    lab.seine("grant reader siem --out cluster/access/keeper-1").exits(1).says("another folder");
    lab.seine("scale 3 --dir reader").exits(1).says("`seine grant`");

    lab.seine("up --dir other-cluster --workers 0").exits(2).says("from 1 up");
    for tune in ["batch_bytes=104857600", "transfer_piece_bytes=1", "suspect_worker_after_ms=9"] {
        lab.seine(&format!("up --dir other-cluster --tune {tune}")).exits(2).says("give from");
    }
    lab.seine("init --dir stranger --keeper k=127.0.0.1:1").exits(0);
    fs::copy(lab.path("cluster/cluster.json"), lab.path("stranger/access/worker/cluster.json"))
        .unwrap();
    let stranger = lab.spawn("node --dir stranger/access/worker --http 127.0.0.1:0");
    until("the reason", || stranger.stderr().contains("the credential is another cluster's"));
}

#[test]
fn a_closed_pipe_cuts_no_command_short() {
    let lab = Lab::up(Dir::new().with("scan", Capture::scan(30).0), "--shards 16");
    let changes = ["ingest -r scan --wait", "rules apply --set port_scan.threshold=9", "scale 3"];
    for line in changes.into_iter().chain(["keepers add", "alerts --follow", "status", "down"]) {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let status = lab.command(line).stdout(writer.try_clone().unwrap()).stderr(writer).status();
        assert_eq!(status.unwrap().code(), Some(0), "{line}");
        if line == "status" {
            let status = lab.status();
            assert_eq!((&status["rules"]["version"], &status["workers"]), (&2.into(), &3.into()));
        }
    }
}

#[test]
fn every_command_has_examples_and_a_place_in_the_docs() {
    let (dir, docs) = (Dir::new(), include_str!("../../../../docs/commands.md"));
    let help = dir.seine("--help").stdout;
    let listed = help.split("\n\n").find_map(|part| part.strip_prefix("Commands:\n")).unwrap();
    let names = listed.lines().filter_map(|line| line[2..].split(' ').next());
    for name in names.filter(|name| !["", "help"].contains(name)) {
        assert!(dir.seine(&format!("{name} --help")).stdout.contains("\nExample"), "{name}");
        assert!(docs.contains(&format!("`seine {name}")), "docs/commands.md lacks {name}");
    }
}

#[test]
fn every_tuning_setting_is_in_the_docs() {
    let docs = include_str!("../../../../docs/operations.md");
    let tuning = serde_json::to_value(seine_cluster::Tuning::default()).unwrap();
    for name in tuning.as_object().unwrap().keys() {
        assert!(docs.contains(&format!("| `{name}` |")), "docs/operations.md lacks {name}");
    }
}
