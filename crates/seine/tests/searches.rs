//! `seine flows` and `seine hunt`, on an archive with no cluster.

mod offline;

use std::fs;
use std::net::IpAddr;

use offline::{Dir, files_under};
use seine_archive::{Archive, Place};
use seine_history::{Cause, Count, Delivery, Gap, NameKind, Origin, Outcome, Packer, Record};
use seine_model::MINUTE;
use seine_model::{Endpoints, SECOND, Time};
use serde_json::{Value, json};

const NOON: Time = 1_799_064_000 * SECOND;

/// Each is in a file of its own, ten minutes after the last. The third's ten minutes have lost frames.
const FLOWS: [(&str, &str, Outcome, &str); 5] = [
    ("10.0.0.1", "192.0.2.7", Outcome::Answered, "www.evil.example"),
    ("10.0.0.1", "192.0.2.7", Outcome::Unanswered, ""),
    ("192.0.2.7", "10.0.0.2", Outcome::Answered, "\x1b[2J"),
    ("10.0.0.3", "192.0.2.8", Outcome::Refused, ""),
    ("2001:db8::1", "2001:db8:bad::1", Outcome::OneWay, "notevil.example"),
];

fn record(nth: usize) -> Record<'static> {
    let ((client, server, outcome, name), start) = (FLOWS[nth], NOON + nth as Time * 10 * MINUTE);
    let [client, server] = [client, server].map(|it| it.parse::<IpAddr>().unwrap().into());
    let client_port = 4000 + nth as u16;
    Record {
        ends: Endpoints { client, server, client_port, server_port: 443, proto: 6, zone: 0 },
        start,
        end: start + MINUTE,
        due: start + MINUTE,
        outcome,
        to_server: Count { packets: 2, bytes: 100 },
        to_client: Count { packets: 1, bytes: 11 },
        tap: "east",
        name,
        name_kind: if name.is_empty() { NameKind::None } else { NameKind::Tls },
        ..Record::default()
    }
}

fn archived() -> Dir {
    let dir = Dir::new();
    let mut archive = Archive::open(&Place::Folder(dir.path().join("old"))).unwrap();
    for nth in 0..FLOWS.len() {
        let (mut packer, span) =
            (Packer::default(), record(nth).start..record(nth).start + 10 * MINUTE);
        packer.push(&record(nth));
        let gaps = Vec::from_iter((nth == 2).then(|| Gap::of(span.clone(), Cause::LostFrames)));
        let delivery =
            Delivery { shard: 0, span, records: packer.finish(), gaps, ..Delivery::default() };
        archive.save(Origin { cluster: 1, shards: 1 }, &[delivery]).unwrap();
    }
    dir
}

#[test]
fn each_flag_finds_its_flows_and_each_answer_states_its_coverage() {
    let (dir, id) = (archived(), record(3).community_id().unwrap());
    for (flags, found, coverage) in [
        (
            "--host 10.0.0.1",
            &[0, 1][..],
            "80.00% of 2027-01-04 12:00:00 to 2027-01-04 12:50:00 UTC",
        ),
        (
            "--host 192.0.2.0/24 --peer 10.0.0.2/31",
            &[2, 3],
            "12:30:00: frames were refused or lost",
        ),
        ("--host 10.0.0.1:4001", &[1], ""),
        ("--peer 2001:db8:bad::/48", &[4], ""),
        ("--name EVIL.example.", &[0], ""),
        (&format!("--community-id {id}"), &[3], ""),
        ("--answered --port 443", &[0, 2, 4], ""),
        ("--since 2027-01-04T12:01:00Z --until 2027-01-04T12:20:00Z", &[0, 1], "100% of"),
        ("--until 2027-01-04T11:00:00Z", &[], "The history begins at 2027-01-04 12:00:00"),
        ("--host 10.9.9.9", &[], "Records: 0. Coverage: 80.00%"),
    ] {
        let run = dir.seine(&format!("flows --archive old --json {flags}")).exits(0);
        let expected = String::from_iter(found.iter().map(|&nth| record(nth).eve_json() + "\n"));
        assert_eq!(run.says("Coverage: ").says(coverage).stdout, expected, "{flags}");
    }
    let table = dir.seine("flows --archive old").exits(0).stdout;
    assert!(table.contains("[2001:db8::1]:4004") && !table.contains('\x1b'), "{table}");
    let evidence = dir.seine("flows --archive old --host 10.0.0.1 --evidence").exits(0).stdout;
    expect_test::expect![[r#"
        # Evidence from flow records. All times are UTC.
        # Host: 10.0.0.1
        # Records: 2, answered: 1, destinations: 1
        # A record proves no address, even if answered: a packet, or all inside a tunnel, may be forged.
        # Coverage: 80.00% of 2027-01-04 12:00:00 to 2027-01-04 12:50:00 UTC.
        #   The history has reached 2027-01-04 12:50:00; flows that were open then may show up to 5 minutes later.
        #   Gap from 2027-01-04 12:20:00 to 2027-01-04 12:30:00: frames were refused or lost.
        start | end | protocol | source | destination | outcome | packets_sent | bytes_sent | packets_back | bytes_back
        2027-01-04T12:00:00.000000+0000 | 2027-01-04T12:01:00.000000+0000 | TCP | 10.0.0.1:4000 | 192.0.2.7:443 | answered | 2 | 100 | 1 | 11
        2027-01-04T12:10:00.000000+0000 | 2027-01-04T12:11:00.000000+0000 | TCP | 10.0.0.1:4001 | 192.0.2.7:443 | unanswered | 2 | 100 | 1 | 11
    "#]].assert_eq(&evidence.replace('\t', " | "));
}

#[test]
fn a_hunt_names_who_reached_an_entry_and_not_who_answered_one() {
    let feed = "seen,indicator\r\nx,192.0.2.7\r\nx,192.0.2.0/24\r\nx,evil[.]example\r\nx,2001:db8:bad::/48\r\n";
    let dir = archived().with("feed.csv", feed);
    let run = dir.seine("hunt --archive old feed.csv --json").exits(0).says("Coverage: 80.00%");
    let found: Vec<Value> = serde_json::from_str(&run.stdout).unwrap();
    let first = json!({
        "host": "10.0.0.1", "entry": "192.0.2.7", "flows": 2, "answered": 1, "bytes": 222,
        "first_seen": "2027-01-04T12:00:00.000000+0000", "last_seen": "2027-01-04T12:11:00.000000+0000",
    });
    assert_eq!(found[0], first);
    let others =
        found[1..].iter().map(|it| ["host", "entry"].map(|name| it[name].as_str().unwrap()));
    let expected = [
        ["10.0.0.1", "evil.example"],
        ["10.0.0.3", "192.0.2.0/24"],
        ["2001:db8::1", "2001:db8:bad::/48"],
    ];
    assert_eq!(Vec::from_iter(others), expected);
    let late =
        dir.seine("hunt --archive old feed.csv --json --since 2027-01-04T12:45:00Z").exits(0);
    assert_eq!(late.says("Contacts: 0, with a feed of 4").stdout, "[]\n");
}

#[test]
fn a_question_that_could_only_find_nothing_is_refused() {
    let dir = archived().with("bad", "192.0.2.1\n192.0.2.300\n").with("none", "# none\n");
    for (line, code, why) in [
        ("flows --archive old --host 10.0.0.0/33", 2, "--host"),
        ("flows --archive old --peer example.org", 2, "give an address, a prefix"),
        ("flows --archive old --since soon", 2, "give a time"),
        ("flows --archive old --since 1h --until 2h", 2, "the time range is empty"),
        ("flows --archive old --community-id 1:abc", 2, "give a Community ID"),
        ("flows --archive old --incident 1", 2, "--incident needs --dir"),
        ("flows --archive new", 1, "new: it holds no archive"),
        ("flows --archive old/flows", 1, "it holds no archive"),
        ("hunt --archive old bad", 2, "bad: line 2"),
        ("hunt --archive old none", 2, "no entries to hunt for"),
        ("hunt --archive old missing", 2, "cannot read"),
    ] {
        assert_eq!(dir.seine(line).exits(code).says(why).stdout, "", "{line}");
    }
    assert!(!dir.path().join("new").exists());
}

#[test]
fn a_damaged_file_is_named_and_costs_only_its_own_records() {
    let dir = archived();
    let path = files_under(&dir.path().join("old/flows")).into_keys().next().unwrap();
    fs::write(dir.path().join("old/flows").join(&path), "PAR1").unwrap();
    let run = dir.seine("flows --archive old --json").exits(3).says(" is damaged: ");
    assert_eq!(run.says(path.file_name().unwrap().to_str().unwrap()).records().len(), 4);
}
