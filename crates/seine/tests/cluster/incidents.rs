//! An analyst's shift: incidents, marks, silences and the block list.

use std::process::Command;

use serde_json::{Value, json};

use crate::fixture::{Lab, until};
use crate::http::{get, url};
use crate::offline::traffic::{Traffic, pcap};
use crate::offline::{Dir, Run};

const OURS: &str = "--network homes=100.64.0.0/10 --port-block 192.0.2.0/24=256@40001";

/// Two subscribers of one NAT address and a stranger scan. Two strangers and a subscriber guess.
pub fn shift() -> Lab {
    let mut traffic = Traffic::every(5);
    for nth in 0..400 {
        traffic.between("192.0.2.50", &format!("198.18.{}.{}", nth % 200, nth / 200), 23).syn();
    }
    for nth in 0..15_000 {
        traffic.between("203.0.113.99", &format!("100.64.{}.{}", nth % 200, nth / 200), 22).syn();
    }
    for (client, server, guesses) in [
        ("203.0.113.7", "100.64.0.1", 60),
        ("2001:db8::7", "2001:db8:1::1", 50),
        ("100.64.9.9", "198.18.0.1", 40),
    ] {
        for nth in 0..guesses {
            let session = traffic.between(client, server, 21).connect().reply("220 ready");
            session.ask("USER root", "331 go on").ask(&format!("PASS {nth}"), "530 no");
        }
    }
    let lab = Lab::up(
        Dir::new().with("shift.pcap", pcap(traffic.packets)),
        &format!("--workers 2 {OURS}"),
    );
    lab.seine("ingest -r shift.pcap --wait").exits(0);
    lab
}

pub fn list(lab: &Lab, command: &str) -> Vec<Value> {
    serde_json::from_str(&lab.seine(&format!("{command} --json --dir cluster")).exits(0).stdout)
        .unwrap()
}

fn blocked(lab: &Lab) -> String {
    lab.seine("blocklist").exits(0).stdout
}

#[test]
fn incidents_are_the_references_and_decisions_outlive_a_restart() {
    let lab = shift();
    let all = list(&lab, "incidents");
    let reference = lab.dir.seine(&format!("detect -r shift.pcap --incidents {OURS}")).exits(0);
    assert_eq!(all, serde_json::from_str::<Vec<Value>>(&reference.stdout).unwrap());
    let gist =
        |it: &Value| json!([it["source"], it["client_ports"], it["direction"], it["attempts"]]);
    let expected = json!([
        ["203.0.113.99", null, "inbound", 15_000],
        ["192.0.2.50", "40001-40256", "outbound", 256],
        ["192.0.2.50", "40257-40512", "outbound", 144],
        ["203.0.113.7", null, "inbound", 60],
        ["2001:db8::7", null, "transit", 50],
        ["100.64.9.9", null, "outbound", 40],
    ]);
    assert_eq!(Value::from_iter(all.iter().map(gist)), expected);
    assert_eq!(list(&lab, "incidents --direction outbound --top 2"), all[1..3]);
    assert_eq!(blocked(&lab), "203.0.113.7\n2001:db8::7\n");

    let handle = format!("incidents handle {}", all[0]["id"].as_str().unwrap());
    for (role, code) in [("reader", 1), ("analyst", 0)] {
        lab.seine(&format!("grant {role} ann --out {role}")).exits(0);
        lab.seine(&format!("{handle} --dir {role}")).exits(code);
        lab.seine(&format!("scale 3 --dir {role}")).exits(1);
    }
    lab.seine("incidents handle 12").exits(2).says("no incident");
    lab.seine("silence add --rule scna --for 1h --why typo").exits(2).says("no rule");
    let silence =
        lab.seine("silence add --client 203.0.113.7 --for 1h --why audit").exits(0).stdout;
    lab.seine("silence add --client 203.0.113.99 --for 1s --why brief").exits(0);
    lab.seine("down").exits(0);
    lab.seine("up").exits(0);
    until("one silence has expired", || list(&lab, "silence list").len() == 1);
    let after = list(&lab, "incidents");
    assert_eq!(
        (after.len(), &after[0]["handled"], gist(&after[0])),
        (5, &json!(true), gist(&all[0]))
    );
    assert_eq!(blocked(&lab), "2001:db8::7\n");
    lab.equals_reference(&format!("-r shift.pcap {OURS}"));
    lab.seine(&format!("silence remove {}", silence.trim())).exits(0);
    assert_eq!(list(&lab, "incidents --unhandled"), all[1..]);
}

#[test]
fn the_api_gives_the_same_and_takes_no_change_that_another_site_could_send() {
    let lab = shift();
    let keeper = &lab.nodes("keeper")[1];
    let ask = |path: &str, flags: &[&str]| get(&url(&lab, keeper, path), flags);
    let listing: Value = serde_json::from_str(&ask("/api/incidents", &[]).body).unwrap();
    assert_eq!(listing["incidents"], json!(list(&lab, "incidents")));
    assert_eq!(ask("/api/blocklist", &[]).body, blocked(&lab));

    let (add, write) =
        ("/api/silences/add?for=1h&why=%1B%5B2J&client=", ["-XPOST", "-HSeine-Write: 1"]);
    let path = format!("{add}203.0.113.7");
    assert_eq!([ask(&path, &[]).code, ask(&path, &write[..1]).code], [404, 403]);
    assert_eq!([ask(add, &write).code, ask(&format!("{path}&rules=a"), &write).code], [400; 2]);
    assert_eq!(ask("/api/silences/add?for=1h&why=a", &["-dclient=192.0.2.1", write[1]]).code, 400);
    assert_eq!(list(&lab, "silence list").len(), 0);
    assert_eq!(ask(&path, &write).code, 200);
    assert!(lab.seine("silence list").exits(0).stdout.ends_with("\\u{1b}[2J\n"));
}

#[test]
#[ignore = "needs root and nft"]
fn nftables_takes_the_block_list_and_a_later_one_replaces_it() {
    let lab = shift();
    let save = |name| {
        std::fs::write(lab.path(name), lab.seine("blocklist --format nft --for 2d").exits(0).stdout)
    };
    save("both").unwrap();
    lab.seine("silence add --client 2001:db8::/32 --for 1h --why audit").exits(0);
    save("one").unwrap();
    let script = "nft -f both && nft list ruleset && nft -f one && nft list ruleset >&2";
    let mut nft = Command::new("unshare");
    let nft = Run::of(nft.args(["--net", "sh", "-c", script]).current_dir(lab.dir.path())).exits(0);
    let has = |listed: &str| {
        ["203.0.113.7", "2001:db8::7"].map(|it| listed.contains(&format!("{it} timeout")))
    };
    assert_eq!([has(&nft.stdout), has(&nft.stderr)], [[true, true], [true, false]]);
}

/// Two strangers each break into a host of ours, one of which then scans. A third host only scans.
fn break_ins() -> Lab {
    let mut traffic = Traffic::every(5);
    for (client, server) in [("203.0.113.7", "100.64.0.1"), ("203.0.113.8", "100.64.0.2")] {
        for nth in 0..=20 {
            let session = traffic.between(client, server, 21).connect().reply("220 ready");
            let verdict = if nth < 20 { "530 no" } else { "230 welcome" };
            session.ask("USER root", "331 go on").ask(&format!("PASS {nth}"), verdict);
        }
    }
    for (client, targets) in [("100.64.0.1", 100), ("100.64.0.3", 200)] {
        (0..targets)
            .for_each(|nth| _ = traffic.between(client, &format!("198.18.{nth}.1"), 23).syn());
    }
    let dir = Dir::new().with("day.pcap", pcap(traffic.packets));
    let lab = Lab::up(dir, &format!("--workers 2 {OURS}"));
    lab.seine("ingest -r day.pcap --wait").exits(0);
    lab
}

#[test]
fn a_victim_stays_listed_until_it_is_handled_and_its_note_outlives_a_restore() {
    let lab = break_ins();
    let (all, ours) = (list(&lab, "incidents"), list(&lab, "incidents --ours"));
    let reference = lab.dir.seine(&format!("detect -r day.pcap --incidents {OURS}")).exits(0);
    assert_eq!(all, serde_json::from_str::<Vec<Value>>(&reference.stdout).unwrap());
    let gist =
        |it: &Value| json!([it["source"], it["severity"], it["broken_into"], it["attempts"]]);
    let expected = json!([
        ["100.64.0.3", 2, false, 200],
        ["100.64.0.1", 1, true, 101],
        ["100.64.0.2", 1, true, 1]
    ]);
    assert_eq!(Value::from_iter(ours.iter().map(gist)), expected);
    assert_eq!(blocked(&lab), "203.0.113.7\n203.0.113.8\n");
    let id = |it: &Value| it["id"].as_str().unwrap().to_owned();
    let own_alerts = lab.seine(&format!("alerts --subject {}", id(&ours[1]))).exits(0).stdout;
    assert!(own_alerts.contains("guess_succeeded") && !own_alerts.contains("victim"));
    assert_eq!(ours[1]["alerts"], own_alerts.lines().count());

    let attacker = all.iter().find(|it| it["source"] == "203.0.113.7").unwrap();
    lab.seine(&format!("incidents handle {}", id(attacker))).exits(0);
    lab.seine("silence add --client 203.0.113.0/24 --for 1h --why known").exits(0);
    assert_eq!(list(&lab, "incidents --ours --unhandled"), ours);

    lab.seine("grant analyst ann --out ann").exits(0);
    let handle = format!("incidents handle {} --dir ann --why", id(&ours[1]));
    lab.seine(&format!("{handle} {}", "x".repeat(501))).exits(2).says("at most 500 bytes");
    let before = jiff::Timestamp::now() - jiff::SignedDuration::from_secs(60);
    lab.seine(&format!("{handle} T-4411")).exits(0);
    let ask = |path: &str, flags: &[&str]| get(&url(&lab, &lab.nodes("keeper")[0], path), flags);
    let path = format!("/api/incidents/handle?id={}&why=%1B%5B2J", id(&ours[2]));
    assert_eq!(ask(&path, &["-XPOST", "-HSeine-Write: 1", "-ubob:"]).code, 200);
    let marked = list(&lab, "incidents --ours");
    let text = |nth: usize, name| marked[nth][name].as_str().unwrap();
    assert!(text(1, "handled_by").starts_with("ann") && text(2, "handled_by").ends_with("(bob)"));
    assert!(text(1, "handled_at").parse::<jiff::Timestamp>().unwrap() > before);
    assert_eq!([text(1, "handled_why"), text(2, "handled_why")], ["T-4411", "\x1b[2J"]);
    let table = lab.seine("incidents --ours").exits(0).stdout;
    assert!(table.contains("broken-into") && table.ends_with("\\u{1b}[2J]\n"), "{table}");
    let first = ask("/api/incidents?ours=true&victims_first=true&top=2", &[]).body;
    assert_eq!(serde_json::from_str::<Value>(&first).unwrap()["incidents"], json!(marked[1..]));

    lab.seine("backup --to backup").exits(0);
    let new = Lab::new(Dir::new());
    new.seine(&format!("restore --workers 1 --from {}", lab.path("backup").display())).exits(0);
    for lab in [&lab, &new] {
        ["down", "up"].into_iter().for_each(|command| _ = lab.seine(command).exits(0));
        assert_eq!(list(lab, "incidents --ours"), marked);
        assert_eq!(lab.seine(&format!("alerts --subject {}", id(&ours[1]))).stdout, own_alerts);
    }
}

#[test]
fn a_rule_that_watches_victims_from_the_central_partition_is_applied_with_a_warning() {
    let watch = "use builtin
        rule watch {
            table owned[addr]: value<addr> within 1h
            on alert suspect_login { owned[server] = client }
            on flow_started { if owned[client].exists { alert client } }
        }";
    let lab = Lab::up(Dir::new().with("watch.seine", watch), "--workers 1 --keepers 1");
    let warning = "watch sends every flow to the central partition";
    let plain = lab.seine(&format!("rules apply {OURS}")).exits(0);
    assert!(!plain.stderr.contains("central"), "{}", plain.stderr);
    for flag in [" --dry-run", ""] {
        let applied = lab.seine(&format!("rules apply --rules watch.seine{flag}")).exits(0);
        assert!(applied.says(warning).says("on login_succeeded").stdout.contains("added    watch"));
    }
    assert!(lab.seine("rules explain watch --dir cluster").exits(0).stdout.contains(warning));
}
