//! Questions to a running cluster's flow history: who may ask, and what faults do to an answer.

use std::io::Read;
use std::process::Stdio;

use seine_drill::Signal;
use seine_local::free_address;
use serde_json::Value;

use crate::fixture::{Lab, until};
use crate::http::{get, url};
use crate::offline::traffic::{Traffic, pcap};
use crate::offline::{Dir, Run};

const SMALL: &str = "--workers 2 --shards 16 --tune archive_after_ms=400 --history 7d";
const SCANNER: &str = "203.0.113.7";
const TOKENS: [&str; 2] = ["0123456789abcdef0123", "abcdef0123456789abcd"];

fn archived(dir: Dir, source: &str) -> Lab {
    let lab = Lab::up(dir, SMALL);
    lab.seine(&format!("ingest {source} --wait")).exits(0);
    lab.status_when("all records", |it| {
        it["history"]["stored_ns"].as_u64() >= it["horizon_ns"].as_u64()
    });
    lab
}

/// A scan of 200 hosts, of which one answers and then calls home.
fn break_in() -> Lab {
    let mut traffic = Traffic::every(20);
    (1..200).for_each(|host| _ = traffic.between(SCANNER, &format!("10.0.0.{host}"), 22).syn());
    traffic.between(SCANNER, "10.0.0.200", 22).connect();
    let query = b"\0\x01\x01\0\0\x01\0\0\0\0\0\0\x03WWW\x04evil\x07example\0\0\x01\0\x01";
    traffic.between("10.0.0.200", "10.0.1.53", 53).datagram(true, query);
    traffic.between("10.0.0.200", "192.0.2.7", 443).connect();
    let dir = Dir::new().with("day.pcap", pcap(traffic.packets));
    let tokens = format!("{}\nhistory {}\n", TOKENS[0], TOKENS[1]);
    archived(dir.with("feed", "192.0.2.7\nevil.example\n").with("tokens", tokens), "-r day.pcap")
}

fn servers(records: &[Value]) -> Vec<&str> {
    records.iter().map(|record| record["dest_ip"].as_str().unwrap()).collect()
}

#[test]
fn a_historian_follows_a_break_in_and_other_readers_may_not() {
    let lab = break_in();
    lab.seine("grant historian ada --out ada").exits(0);
    let ask =
        |line: &str| lab.seine(&format!("{line} --json --dir ada")).exits(0).says("Coverage: ");
    let incidents: Value =
        serde_json::from_str(&lab.seine("incidents --json --dir ada").stdout).unwrap();
    let incident = format!("flows --incident {}", incidents[0]["id"].as_str().unwrap());
    assert_eq!(ask(&incident).records().len(), 200);
    assert_eq!(servers(&ask(&format!("{incident} --answered")).records()), ["10.0.0.200"]);
    let victims = ask("flows --host 10.0.0.200 --since 2h").records();
    assert_eq!(servers(&victims), ["10.0.0.200", "10.0.1.53", "192.0.2.7"]);
    let contacts: Vec<Value> = serde_json::from_str(&ask("hunt feed").stdout).unwrap();
    let contacts =
        contacts.iter().map(|it| ["host", "entry"].map(|name| it[name].as_str().unwrap()));
    assert_eq!(
        Vec::from_iter(contacts),
        [["10.0.0.200", "192.0.2.7"], ["10.0.0.200", "evil.example"]]
    );
    let id = lab.seine("alerts").records()[0]["community_id"].as_str().unwrap().to_owned();
    assert_eq!(ask(&format!("flows --community-id {id}")).records()[0]["src_ip"], SCANNER);
    lab.seine("flows --incident 1").exits(2).says("there is no incident");

    for role in ["reader", "analyst", "worker"] {
        lab.seine(&format!("grant {role} {role} --out {role}")).exits(0);
        lab.seine(&format!("flows --dir {role}")).exits(1).says("personal data");
    }
    lab.seine("up --history off").exits(0);
    lab.status_when("its end", |status| status["history"].is_null());
    lab.seine("hunt feed").exits(1).says("the flow history is off");
    assert_eq!(get(&url(&lab, &lab.nodes("keeper")[0], "/api/history/flows"), &[]).code, 404);
}

#[test]
fn the_api_gives_the_same_to_those_with_that_right() {
    let lab = break_in();
    let keeper = &lab.nodes("keeper")[0];
    let ask = |query: &str| get(&url(&lab, keeper, &format!("/api/history/{query}")), &[]);
    let json = |query| serde_json::from_str::<Value>(&ask(query).body).unwrap();
    let mut printed = lab.seine("flows --json --host 10.0.0.200").records();
    printed.reverse();
    let (all, some) = (json("flows?host=10.0.0.200"), json("flows?host=10.0.0.200&limit=2"));
    assert_eq!((all["flows"].as_array().unwrap(), &all["whole"]), (&printed, &true.into()));
    assert_eq!((some["flows"].as_array().unwrap().len(), &some["whole"]), (2, &false.into()));
    assert_eq!(all["coverage"]["share"], 1.0);
    let page = json("host?host=203.0.113.7");
    assert_eq!(page["answered_by"]["top"][0]["key"], "10.0.0.200:22 TCP");
    assert_eq!([&page["began"], &page["answered"], &page["peers"]["total"]], [200, 1, 200]);
    for wrong in
        ["flows?hots=10.0.0.1", "flows?host=x", "flows?port=1&port=2", "flows?limit=0", "host"]
    {
        assert_eq!(ask(wrong).code, 400, "{wrong}");
    }

    for (role, codes) in [("historian", [403, 200]), ("reader", [403, 403])] {
        lab.seine(&format!("grant {role} {role} --out {role}")).exits(0);
        let address = free_address();
        let _console =
            lab.spawn(&format!("console --dir {role} --http {address} --http-tokens tokens"));
        until("the console", || get(&format!("http://{address}/healthz"), &[]).code != 0);
        let ask = |token| {
            get(&format!("http://{address}/api/history/flows"), &["--oauth2-bearer", token])
        };
        assert_eq!(TOKENS.map(|token| ask(token).code), codes, "{role}");
    }
}

#[test]
fn a_dead_archiver_is_passed_over_and_an_answer_that_it_cut_short_is_no_success() {
    // More records than the command holds back, so that it writes while it still asks.
    let lab = archived(Dir::new(), "-r gen:seed=3,rate=1k,seconds=6,scan=100k");
    let all = lab.seine("flows --json").exits(0).stdout.lines().count();
    assert!(all > 400_000, "{all}");
    let mut command = lab.command("flows --json");
    let mut slow = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    slow.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();

    let _other = lab.spawn("archive --to cluster/history --keep 7d");
    lab.status_when("both archivers", |status| status["history"]["archivers"][1].is_object());
    lab.nodes("archiver")[0].signal(Signal::KILL).unwrap();
    for _ in 0..4 {
        Run::of(&mut lab.command("flows --host 192.0.2.255 --json"))
            .exits(0)
            .says("Coverage: 100%");
    }
    let cut = slow.wait_with_output().unwrap();
    let said = String::from_utf8(cut.stderr).unwrap();
    assert!(cut.status.code() == Some(1) && said.contains("the answer is incomplete"), "{said}");
}

#[test]
fn a_history_that_is_far_behind_the_detector_does_not_pass_for_whole() {
    let trace = |start: u64| format!("-r at{start}=gen:rate=1k,seconds=2,start={start}");
    let lab = archived(Dir::new(), &trace(1_768_464_000));
    lab.seine("flows --json").exits(0).says("Coverage: 100%");
    // It still answers, and can store nothing.
    until("a file in its folder's place", || {
        _ = std::fs::remove_dir(lab.path("cluster/history/pending"));
        std::fs::write(lab.path("cluster/history/pending"), "").is_ok()
    });
    lab.seine(&format!("ingest {} --wait", trace(1_768_467_600))).exits(0);
    let said = lab.seine("flows --json").exits(0).says(" to 2026-01-15 09:00:0").stderr;
    assert!(said.contains("Coverage: 0."), "{said}");
}
