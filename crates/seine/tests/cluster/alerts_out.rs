//! Every way of reading alerts gives what `seine alerts` prints.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use seine_drill::Signal;
use seine_local::free_address;
use serde_json::Value;

use crate::fixture::{Lab, finish, until};
use crate::http::{get, url};
use crate::offline::{Dir, metadata};

/// One alert for each of its SYNs, so several pages of the log.
const RULES: &str = "--workers 2 --set address_scan.threshold=1";
const FLOOD: &str = "-r gen:rate=100,seconds=5,start=1800000000,flood=2k,attacks=light";

#[test]
fn the_command_the_api_and_the_search_filter_alike() {
    let lab = Lab::up(Dir::new(), RULES);
    lab.seine(&format!("ingest {FLOOD} --wait")).exits(0);
    let (all, keeper) = (lab.seine("alerts").exits(0), &lab.nodes("keeper")[0]);
    let records = all.records();
    assert!(records.len() > 9_000, "{}", records.len());
    let client = records[5_000]["src_ip"].as_str().unwrap();
    let other = records.iter().map(|r| metadata(r, "rule")).find(|rule| *rule != "address_scan");
    let other = other.unwrap();

    let check = |filter: &str, wanted: &dyn Fn(&Value) -> bool| {
        let lines = all.stdout.split_inclusive('\n').zip(&records);
        let expected: Vec<_> = lines.filter(|(_, record)| wanted(record)).map(|(l, _)| l).collect();
        assert!(!expected.is_empty(), "{filter}");
        let flags = filter.replace('&', " --");
        assert_eq!(lab.seine(&format!("alerts --{flags}")).exits(0).stdout, expected.concat());

        let (mut from, mut read) = (0, String::new());
        while from < records.len() as u64 {
            let path = format!("/api/alerts?from={from}&mark=current&limit=3000&{filter}");
            let answer = get(&url(&lab, keeper, &path), &[]);
            assert!(answer.body.lines().count() <= 3_000);
            (from, read) = (answer.next_offset.unwrap(), read + &answer.body);
        }
        assert_eq!(read, expected.concat(), "{filter}");

        let answer = get(&url(&lab, keeper, &format!("/api/search?limit=9&{filter}")), &[]);
        let found: Value = serde_json::from_str(&answer.body).unwrap();
        let newest: Vec<_> = expected.iter().copied().rev().take(9).collect();
        assert_eq!(found["alerts"], Value::from(newest), "{filter}");
        let counts = found["by_rule"].as_object().unwrap().iter();
        let chosen = counts.filter(|(rule, _)| !filter.contains("rule=") || filter.contains(*rule));
        let counted: u64 = chosen.map(|(_, count)| count.as_u64().unwrap()).sum();
        let expected = expected.len() as u64;
        assert!(counted == expected || found["counted_all"] == false && counted < expected);
    };
    check("since=0", &|_| true);
    check(&format!("rule={other}"), &|record| metadata(record, "rule") == other);
    let server = records[5_000]["dest_ip"].as_str().unwrap();
    let network = &server[..=server.rfind('.').unwrap()];
    let names = |record: &Value, is_it: &dyn Fn(&str) -> bool| {
        let mut record = record.clone();
        record["alert"]["metadata"]["summary"].take();
        record.to_string().split(['"', ' ']).any(is_it)
    };
    for address in [client, server] {
        check(&format!("subject={address}"), &|record| names(record, &|word| word == address));
    }
    check(&format!("subject={network}0/24"), &|it| names(it, &|word| word.starts_with(network)));
    check("since=1800000002&until=2027-01-15T08:00:03Z", &|record| {
        record["timestamp"].as_str().unwrap().starts_with("2027-01-15T08:00:02.")
    });

    // The trace lies years ahead of the wall clock, and a span counts back from its end.
    check("since=1h", &|_| true);
    assert_eq!(lab.seine("alerts --until 1h").exits(0).stdout, "");

    let flow = &records[5_000]["community_id"];
    let of_flow = lab.seine(&format!("alerts --subject community_id:{flow}")).exits(0).records();
    assert!(
        of_flow.contains(&records[5_000]) && of_flow.iter().all(|it| it["community_id"] == *flow)
    );
    let incident = lab.seine(&format!("incidents --json --client {client}")).exits(0).stdout;
    let incident = &serde_json::from_str::<Value>(&incident).unwrap()[0];
    let of_incident = lab.seine(&format!("alerts --subject {}", incident["id"])).exits(0).records();
    assert_eq!(incident["alerts"], of_incident.len());
    let technique = metadata(&records[5_000], "mitre_technique_id");
    check(&format!("subject={technique}"), &|it| it.to_string().contains(technique));

    let table = lab.seine(&format!("alerts --table --subject {client}")).exits(0).stdout;
    assert!(table.lines().any(|row| row.trim().starts_with("5000  2027-01-15 08:00:0")), "{table}");
    lab.seine("alerts --since soon").exits(2).says("give a time");
    lab.seine("alerts --rule port_scan,prot_scan").exits(2).says("no rule \"prot_scan\"");
    lab.seine("alerts --rule prot_scan --follow --from 99999").exits(2).says("port_scan");
    lab.seine("alerts --subject 10.0.0").exits(2).says("not an address");
    lab.seine("alerts --since 2027-01-02 --until 2027-01-01").exits(2).says("range is empty");
    for wrong in ["rul=port_scan", "rule=prot_scan", "subject=10.0.0", "subject=a&subject=b"] {
        for path in ["alerts", "search"] {
            assert_eq!(get(&url(&lab, keeper, &format!("/api/{path}?{wrong}")), &[]).code, 400);
        }
    }
    let end = lab.seine("alerts").exits(0).alerts().len() as u64;
    let from =
        |offset| get(&url(&lab, keeper, &format!("/api/alerts?from={offset}&mark=current")), &[]);
    let at_the_end = from(end);
    assert_eq!((at_the_end.next_offset, &*at_the_end.body), (Some(end), ""));
    assert_eq!(from(end + 1).code, 409);
}

#[test]
fn a_rule_is_known_before_its_first_alert_and_after_it_is_removed() {
    let rule = |name| format!("rule {name} {{ id 7 on attempt_failed {{ alert client }} }}");
    let dir = Dir::new().with("old.seine", rule("old")).with("new.seine", rule("new"));
    let lab = Lab::up(dir, "--workers 1 --rules old.seine");
    assert_eq!(lab.seine("alerts --rule old").exits(0).stdout, "");
    lab.seine("ingest -r gen:rate=100,seconds=2,flood=100 --wait").exits(0);
    lab.seine("rules apply --rules new.seine").exits(0);
    assert!(!lab.seine("alerts --rule old").exits(0).records().is_empty());
    assert_eq!(lab.seine("alerts --rule new").exits(0).stdout, "");
}

#[test]
fn the_forwarded_files_hold_each_alert_once_through_kills_and_rotations() {
    const FORWARD: &str = "forward --dir siem --to eve.json";
    let lab = Lab::up(Dir::new().with("eve.json", ""), RULES);
    lab.seine("grant reader siem --out siem").exits(0);
    let mut ingest = lab.spawn(&format!("ingest {FLOOD} --pace realtime --wait"));
    let (file, rotated) = (lab.path("eve.json"), |nth| lab.path(&format!("eve.json.{nth}")));
    let (mut forwarder, mut rotations) = (lab.spawn(FORWARD), 0);
    for round in 0.. {
        let pause = || sleep(Duration::from_millis(20 + round * 37 % 150));
        pause();
        if round % 3 != 0 {
            forwarder.signal(Signal::KILL).unwrap();
            forwarder.finish().unwrap();
        }
        if round % 2 == 0 {
            fs::copy(&file, rotated(rotations)).unwrap();
            pause();
            fs::File::options().write(true).open(&file).unwrap().set_len(0).unwrap();
        } else {
            fs::rename(&file, rotated(rotations)).unwrap();
            fs::File::options().create(true).append(true).open(&file).unwrap();
        }
        rotations += 1;
        if round % 3 != 0 {
            forwarder = lab.spawn(FORWARD);
        }
        if !ingest.is_running() {
            break;
        }
    }
    finish(ingest).exits(0);
    drop(forwarder);
    lab.seine(&format!("{FORWARD} --once")).exits(0);
    let files = (0..rotations).map(rotated).chain([file]);
    let kept: String = files.map(|path| fs::read_to_string(path).unwrap()).collect();
    let saved = lab.seine("alerts").exits(0).stdout;
    assert!(kept == saved, "{} lines of {}", kept.lines().count(), saved.lines().count());

    let (first, _) = saved.split_once(r#""saved_at":["2"#).unwrap();
    fs::write(lab.path("other.json"), format!("{first}\"saved_at\":[\"1\"]}}}}}}\n")).unwrap();
    lab.seine("forward --to other.json --once").exits(1).says("another cluster");
}

#[test]
fn readers_outlive_the_keepers_that_they_were_first_told_of() {
    let lab = Lab::up(Dir::new(), RULES);
    lab.seine("grant reader never-told --out never-told").exits(0);
    lab.seine("grant reader told --out told").exits(0);
    lab.seine("ingest -r gen:rate=100,seconds=2,flood=100 --wait").exits(0);
    let holds_the_log = |files: &[&str]| {
        let read = |name: &&str| fs::read_to_string(lab.path(name)).unwrap_or_default();
        files.iter().map(read).collect::<String>() == lab.seine("alerts").exits(0).stdout
    };
    let address = free_address();
    let api = || get(&format!("http://{address}/api/alerts"), &[]).code;
    let _console = lab.spawn(&format!("console --dir told --http {address}"));
    let _learning = lab.spawn("forward --dir never-told --to eve.json");
    let mut asleep = lab.spawn("forward --dir told --to asleep.json");
    until("the readers", || {
        api() == 200 && holds_the_log(&["eve.json"]) && holds_the_log(&["asleep.json"])
    });

    asleep.signal(Signal::STOP).unwrap();
    for old in lab.nodes("keeper") {
        lab.seine("keepers add").exits(0);
        lab.seine(&format!("keepers remove {}", old.name)).exits(0);
    }
    asleep.signal(Signal::CONT).unwrap();
    fs::rename(lab.path("eve.json"), lab.path("eve.json.1")).unwrap();
    until("the rotation", || lab.path("eve.json").exists());
    lab.seine("grant reader told --out told").exits(0);
    lab.seine(&format!("ingest {FLOOD} --wait")).exits(0);

    until("the forwarder that learnt them", || holds_the_log(&["eve.json.1", "eve.json"]));
    until("the forwarder that was told", || holds_the_log(&["asleep.json"]));
    until("the console", || api() == 200);
    assert!(asleep.is_running() && fs::metadata(lab.path("eve.json")).unwrap().len() > 0);
}
