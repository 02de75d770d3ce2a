//! What each kind of reader gets while the log waits for a tap.

use std::fs;
use std::net::TcpStream;

use seine_drill::Signal;
use serde_json::{Value, json};

use crate::fixture::network::in_own_network;
use crate::fixture::{Lab, until};
use crate::http::{get, url};
use crate::offline::Dir;

/// Each line's subject, and what marks it as provisional, withdrawn or saved.
fn marks(lines: &str) -> Vec<Value> {
    let whole = lines.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    Vec::from_iter(whole.map(|line| {
        let it = &serde_json::from_str::<Value>(line).unwrap()["alert"]["metadata"];
        json!([
            it["subject"][0],
            it["provisional"],
            it["withdrawn"].is_array(),
            it["log_offset"][0]
        ])
    }))
}

/// The second subject holds the number of packets so far, so the missing tap's frame changes it.
const RULES: &str = "rule knock {
    on flow_started {
        if server_port == 7 { alert server_port }
    }
}
rule nth {
    table seen[int]: set<flow> within 1h
    on flow_started {
        if server_port == 9 {
            seen[server_port].add(flow)
            if server == 127.0.0.1 { alert seen[server_port].count }
        }
    }
}";

#[test]
#[ignore = "needs root"]
fn every_reader_gets_provisional_alerts_and_their_withdrawals() {
    in_own_network(|| {
        let dir = Dir::new();
        fs::write(dir.path().join("knock.seine"), RULES).unwrap();
        let lab = Lab::up(dir, "--workers 2 --rules knock.seine");
        assert!(crate::live::ip("address add 192.0.2.1/24 broadcast + dev dead"));
        let (_live, mut paused) = (lab.spawn("ingest -i lo"), lab.spawn("ingest -i idle"));
        lab.status_when("two taps", |status| {
            let sources = status["sources"].as_array().unwrap();
            let has_begun =
                |it: &&Value| it["promised_ns"].as_u64() > status["trimmed_ns"].as_u64();
            sources.iter().filter(has_begun).count() == 2 && status["saved_ns"].as_u64() > Some(0)
        });
        let plain = lab.spawn("alerts --follow");
        let early = lab.spawn("alerts --follow --provisional");
        paused.signal(Signal::STOP).unwrap();
        let status = lab.status_when("the wait", |it| it["waiting"]["provisional_ns"].is_u64());
        assert_eq!(status["waiting"]["taps"][0]["name"], "idle");
        assert!(lab.seine("status").stdout.contains("\"idle\" is missing since"));
        until("the note", || {
            plain.stderr().contains("waits for the tap \"idle\". Add --provisional")
        });

        let socket = std::net::UdpSocket::bind("192.0.2.1:0").unwrap();
        socket.set_broadcast(true).unwrap();
        socket.send_to(b"x", "192.0.2.255:9").unwrap();
        [7, 9].into_iter().for_each(|port| drop(TcpStream::connect(("127.0.0.1", port))));
        let raised = ["7", "1"].map(|subject| json!([subject, ["idle"], false, null]));
        until("two provisional alerts", || marks(&early.stdout()) == raised);
        let api = |query| {
            get(&url(&lab, &lab.nodes("keeper")[0], &format!("/api/provisional?{query}")), &[])
        };
        let forwarded = || {
            lab.seine("forward --to eve.json --provisional --once").exits(0);
            let read = |name| marks(&fs::read_to_string(lab.path(name)).unwrap());
            (read("eve.json").len(), read("provisional-eve.json"))
        };
        let relayed = || marks(&lab.seine("forward --to - --provisional --once").exits(0).stdout);
        assert_eq!(marks(&lab.seine("alerts --provisional").stdout), raised);
        assert_eq!(marks(&api("").body), raised);
        assert_eq!(marks(&api("newest=1").body), raised[1..]);
        assert_eq!(marks(&api("newest=1&rule=knock").body), raised[..1]);
        assert_eq!(["cursor=x", "rule=no", "cursor=9-9"].map(|it| api(it).code), [400, 400, 409]);
        assert_eq!((forwarded(), relayed()), ((0, raised.to_vec()), raised.to_vec()));
        assert_eq!(plain.stdout(), "");
        let incidents = || {
            let all: Vec<Value> =
                serde_json::from_str(&lab.seine("incidents --json").stdout).unwrap();
            let gist =
                |it: &Value| format!("{} {} {}", it["target"], it["provisional"], it["alerts"]);
            Vec::from_iter(std::collections::BTreeSet::from_iter(all.iter().map(gist)))
        };
        assert_eq!(incidents(), [r#""1" true 0"#, r#""7" true 0"#]);

        paused.signal(Signal::CONT).unwrap();
        let withdrawn = json!(["1", ["idle"], true, null]);
        until("the outcome", || marks(&early.stdout()).len() == 5);
        let saved = [json!(["7", null, false, "0"]), json!(["2", null, false, "1"])];
        assert_eq!(marks(&lab.seine("alerts --provisional").stdout), saved);
        assert!(marks(&early.stdout()).contains(&withdrawn) && relayed().contains(&withdrawn));
        assert_eq!(marks(&api("cursor=2-2").body), std::slice::from_ref(&withdrawn));
        assert_eq!(forwarded(), (2, [&raised[..], &[withdrawn]].concat()));
        until("the second note", || plain.stderr().contains("has caught up"));
        assert_eq!(incidents(), [r#""2" false 1"#, r#""7" false 1"#]);
    });
}
