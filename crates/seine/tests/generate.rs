//! `seine gen`, as a user runs it.

mod offline;

use std::collections::BTreeSet;
use std::fs;

use offline::Dir;
use serde_json::Value;

const SPEC: &str = "seed=3,rate=2k,seconds=3,taps=2,attacks=light";

#[test]
fn files_and_the_generator_raise_what_planted_json_lists() {
    let folder = Dir::new();
    let run = |arguments: &[&str]| {
        let output = folder.command(&arguments.join(" ")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    };
    let read = |name: &str| fs::read(folder.path().join(name)).unwrap();
    run(&["gen", SPEC, "--out", "taps"]);
    run(&["gen", SPEC, "--merged", "all.pcap"]);
    assert!(run(&["gen", SPEC, "--merged", "-"]) == read("all.pcap"));
    assert_eq!(read("planted.json"), read("taps/planted.json"));

    let alerts = run(&["detect", "-r", "all.pcap"]);
    assert_eq!(alerts, run(&["detect", "-r", "taps/tap0.pcap", "-r", "taps/tap1.pcap"]));
    assert_eq!(alerts, run(&["detect", "-r", &format!("gen:{SPEC}")]));

    let key = |rule: &Value, subject: &Value| format!("{rule} {subject}");
    let raised: BTreeSet<_> = serde_json::Deserializer::from_slice(&alerts)
        .into_iter::<Value>()
        .map(|alert| alert.unwrap()["alert"]["metadata"].take())
        .map(|metadata| key(&metadata["rule"][0], &metadata["subject"][0]))
        .collect();
    let list: Value = serde_json::from_slice(&read("planted.json")).unwrap();
    let attacks =
        list["planted"].as_array().unwrap().iter().filter(|plant| plant["expect"] != "never");
    assert_eq!(raised, attacks.map(|plant| key(&plant["rule"], &plant["subject"])).collect());
    assert!(!raised.is_empty());
    assert_eq!((&list["version"], &list["spec"]), (&1.into(), &SPEC.into()));
}

#[test]
fn wrong_usage_exits_with_2_and_an_unwritable_file_with_1() {
    let folder = Dir::new();
    folder.seine(&format!("gen {SPEC}")).exits(2);
    folder.seine("gen rat=1 --out taps").exits(2);
    folder.seine(&format!("gen {SPEC} --merged no/such/folder.pcap")).exits(1);
}
