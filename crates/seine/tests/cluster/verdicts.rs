//! The captures in `shared/verdicts` and `shared/cases` beside the checkout have the right answers, in
//! `detect` and on a cluster. Their READMEs say when a row holds.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use ipnet::IpNet;
use serde_json::Value;

use crate::fixture::Lab;
use crate::offline::{Dir, Run, metadata, shared_captures};

type Row = BTreeMap<String, String>;

fn shared() -> PathBuf {
    shared_captures().parent().unwrap().into()
}

/// Each row of both tables, with the flags that choose its rules and zones.
fn rows(folder: &str) -> Vec<(Row, String)> {
    let mut rows = Vec::new();
    for (table, rules) in
        [("alerts.tsv", ""), ("events.tsv", "--rules shared/verdicts/events.seine")]
    {
        let text = std::fs::read_to_string(shared().join(folder).join(table)).unwrap();
        let mut lines = text.lines().map(|line| line.split('\t').map(str::to_owned));
        let columns = lines.next().unwrap();
        rows.extend(lines.map(|cells| {
            let row: Row = columns.clone().zip(cells).collect();
            let flags = words(&row["flags"]).chain(words(rules)).collect::<Vec<_>>().join(" ");
            (row, flags.replace("threats=", &format!("threats=shared/{folder}/")))
        }));
    }
    rows
}

fn words(cell: &str) -> impl Iterator<Item = &str> {
    cell.split_whitespace().filter(|&word| word != "-")
}

fn dir() -> Dir {
    let dir = Dir::new();
    symlink(shared(), dir.path().join("shared")).unwrap();
    dir
}

fn holds(row: &Row, alerts: &[Value]) -> bool {
    if let Some(event) = row.get("event") {
        let part = words(&row["subject_holds"]).collect::<Vec<_>>().join(" ");
        let of_event = alerts.iter().filter(|alert| metadata(alert, "rule") == event);
        let count = of_event.filter(|alert| metadata(alert, "subject").contains(&part)).count();
        return count.to_string() == row["count"];
    }
    let severity = row.get("severity").and_then(|cell| cell.parse::<u64>().ok());
    let is_judged = |alert: &&Value| severity.is_none_or(|it| alert["alert"]["severity"] == it);
    let is_named = |who: &str| {
        let prefix = who.parse::<IpNet>().or(who.parse::<IpAddr>().map(IpNet::from));
        alerts.iter().filter(is_judged).any(|alert| {
            let client: IpAddr = alert["src_ip"].as_str().unwrap().parse().unwrap();
            who == "*" || prefix.as_ref().unwrap().contains(&client)
        })
    };
    words(&row["must_name"]).all(is_named) && !words(&row["must_spare"]).any(is_named)
}

fn assert_all_hold(folder: &str, alerts: impl Fn(&str, &str) -> Vec<Value>) {
    let is_wrong = |(row, flags): &(Row, String)| {
        !holds(row, &alerts(&format!("-r shared/{folder}/{}", row["file"]), flags))
    };
    let rows = rows(folder).into_iter();
    assert_eq!(Vec::from_iter(rows.filter(is_wrong).map(|(row, _)| row["file"].clone())), [""; 0]);
}

fn in_detect(source: &str, flags: &str) -> Vec<Value> {
    dir().seine(format!("detect {source} {flags}").trim_end()).exits(0).records()
}

/// The captures share addresses and times, so each has a cluster of its own.
fn on_a_cluster(source: &str, flags: &str) -> Vec<Value> {
    let (settings, feed) = flags.split_once("--list threats=").unwrap_or((flags, ""));
    let lab = Lab::up(dir(), format!("--keepers 1 --workers 2 --shards 16 {settings}").trim_end());
    if !feed.is_empty() {
        lab.seine(&format!("lists load threats {feed}")).exits(0);
    }
    lab.seine(&format!("ingest {source} --wait")).exits(0);
    lab.equals_reference(format!("{source} {flags}").trim_end());
    lab.seine("alerts").records()
}

macro_rules! folders {
    ($($name:ident: $folder:literal has at least $rows:literal;)*) => {$(
        mod $name {
            use super::*;

            #[test]
            #[ignore = "needs the public captures"]
            fn every_row_holds_in_detect() {
                assert!(rows($folder).len() >= $rows);
                assert_all_hold($folder, in_detect);
            }

            #[test]
            #[ignore = "needs the public captures"]
            fn every_row_holds_on_a_cluster() {
                assert_all_hold($folder, on_a_cluster);
            }
        }
    )*};
}

folders! {
    first: "verdicts" has at least 100;
    wrong: "cases/wrong" has at least 22;
    regressed: "cases/regressed" has at least 16;
    wider: "cases/wider" has at least 19;
    seen_twice: "cases/seen-twice" has at least 22;
    rings: "cases/seen-twice/rings" has at least 2;
    everyday: "cases/everyday" has at least 18;
    with_a_feed: "cases/everyday/with-a-feed" has at least 6;
}

#[test]
#[ignore = "needs the public captures"]
fn most_rows_fail_without_their_alerts_and_the_rest_with_any() {
    let any = dir().seine("detect -r shared/verdicts/scan-plain.pcap").records();
    for (row, _) in
        rows("verdicts").iter().filter(|(row, _)| row.get("count").is_none_or(|n| n != "0"))
    {
        assert!(!holds(row, &[]) || !holds(row, &any), "{row:?}");
    }
}

/// This table is a script, which writes each scene and runs `$SEINE detect` on it.
#[test]
#[ignore = "needs the public captures, and Python"]
fn every_scene_of_streams_holds_in_detect_and_on_a_cluster() {
    let keeping = r#"cp "$2" "$4" "$(mktemp -d scene-XXXXXX)" && exec "$PROGRAM" detect "$@""#;
    let dir = dir().with("detect", keeping);
    let mut check = std::process::Command::new("python3");
    check.arg("shared/cases/streams/check").current_dir(dir.path());
    let run = Run::of(check.env("SEINE", "sh").env("PROGRAM", env!("CARGO_BIN_EXE_seine")));
    assert!(run.code == 0, "{}{}", run.stdout, run.stderr);

    let entries = std::fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
    let scenes = Vec::from_iter(entries.filter(|path| path.join("tap.pcap").exists()));
    assert!(scenes.len() >= 14);
    for scene in scenes.iter().map(|path| path.display()) {
        on_a_cluster(&format!("-r {scene}/tap.pcap"), &format!("--rules {scene}/rules.seine"));
    }
}
