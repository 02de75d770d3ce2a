//! What alerts say, and how they are found, once the operator has named networks.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::fixture::Lab;
use crate::http::{get, url};
use crate::offline::Dir;

#[test]
fn alerts_name_their_direction_and_tap_as_the_reference_does_and_are_found_by_them() {
    const OURS: &str = "--network ours=10.0.0.0/8 --port-block 176.0.0.0/5=16384";
    let lab = Lab::up(Dir::new(), &format!("--workers 2 {OURS}"));
    // The later source is ranked first, so the earlier one's rank changes.
    let traces = [("west", 1_768_464_000), ("east", 1_768_464_010)]
        .map(|(name, start)| format!("-r {name}=gen:rate=2k,seconds=5,start={start},alerts=20"));
    traces.iter().for_each(|trace| drop(lab.seine(&format!("ingest {trace} --wait")).exits(0)));
    lab.equals_reference(&format!("{} {OURS}", traces.join(" ")));

    let all = lab.seine("alerts").exits(0).stdout;
    let record = |line: &str| serde_json::from_str::<Value>(line).unwrap();
    let label = |line: &str, name: &str| record(line)["alert"]["metadata"][name][0].clone();
    let taps = all.lines().map(|line| label(line, "tap").as_str().unwrap().to_owned());
    assert_eq!(BTreeSet::from_iter(taps), ["east", "west"].map(String::from).into());
    let internal =
        Vec::from_iter(all.lines().filter(|line| label(line, "direction") == "internal"));
    assert!(!internal.is_empty() && internal.len() < all.lines().count());
    let found = lab.seine("alerts --dir cluster --direction internal").exits(0).stdout;
    assert_eq!(Vec::from_iter(found.lines()), internal);
    let keeper = &lab.nodes("keeper")[0];
    assert_eq!(get(&url(&lab, keeper, "/api/alerts?direction=internal"), &[]).body, found);
    lab.seine("alerts --dir cluster --direction up").exits(2);

    let changes = lab.seine("rules apply --reset --unset port-block:176.0.0.0/5").exits(0).stdout;
    assert!(changes.contains("port-block:176.0.0.0/5: 16384 -> none"), "{changes}");
    assert!(changes.contains("kept     network:ours"), "{changes}");
}
