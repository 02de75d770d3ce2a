//! What nodes serve over HTTP, and to whom. The page itself is tested in a browser, from
//! crates/console/web.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::process::Command;

use seine_drill::Node;
use seine_local::{Roster, free_address};
use serde_json::Value;

use crate::fixture::{Lab, until};
use crate::offline::{Dir, Run};

pub struct Answer {
    /// 0 if there was none.
    pub code: u16,
    pub next_offset: Option<u64>,
    pub body: String,
}

pub fn get(url: &str, flags: &[&str]) -> Answer {
    let format = "%{stderr}%{http_code} %header{seine-next-offset}";
    let mut curl = Command::new("curl");
    let run =
        Run::of(curl.args(["-s", "-m", "60", "--noproxy", "*", "-w", format, url]).args(flags));
    let (code, next) = run.stderr.split_once(' ').unwrap();
    Answer { code: code.parse().unwrap(), next_offset: next.parse().ok(), body: run.stdout }
}

pub fn url(lab: &Lab, node: &Node, path: &str) -> String {
    let nodes = Roster::new(&lab.cluster.dir).nodes().unwrap();
    format!("http://{}{path}", nodes.iter().find(|listed| listed.name == node.name).unwrap().http)
}

fn metric(lab: &Lab, node: &Node, series: &str) -> Option<f64> {
    let sheet = get(&url(lab, node, "/metrics"), &[]).body;
    sheet.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

fn check_with_promtool(lab: &Lab, sheet: &str) {
    fs::write(lab.path("sheet"), sheet).unwrap();
    let mut promtool = Command::new("promtool");
    promtool.args(["check", "metrics"]).stdin(fs::File::open(lab.path("sheet")).unwrap());
    let output = promtool.output().expect("promtool is installed");
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn idle_connections_give_way_to_those_that_ask() {
    let lab = Lab::up(Dir::new(), "--workers 2");
    let health = url(&lab, &lab.nodes("keeper")[0], "/healthz");
    let connect = || TcpStream::connect(health.split('/').nth(2).unwrap()).unwrap();
    let is_answered = |stream: &mut TcpStream| {
        let _ = stream.write_all(b"HEAD /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n");
        let mut answer = [0; 4096];
        stream.read(&mut answer).is_ok() && answer.starts_with(b"HTTP/1.1 200")
    };
    let mut regular = connect();
    assert!(is_answered(&mut regular));
    let mut idle = Vec::new();
    for _ in 0..4 {
        idle.extend((0..100).map(|_| connect()));
        assert!(is_answered(&mut connect()) && is_answered(&mut regular));
    }
    assert!(!is_answered(&mut idle[0]) && is_answered(&mut idle[399]));
}

#[test]
fn alerts_are_counted_by_rule_and_severity_from_a_zero() {
    let lab = Lab::new(Dir::new());
    lab.seine("up --workers 2").exits(0);
    let keeper = &lab.nodes("keeper")[0];
    let series = |rule: &str, severity: u64| {
        metric(
            &lab,
            keeper,
            &format!(r#"seine_rule_alerts_total{{rule="{rule}",severity="{severity}"}}"#),
        )
    };
    until("a zero", || series("port_scan", 2) == Some(0.0));
    for start in [1_799_000_000, 1_799_001_000] {
        lab.seine(&format!("ingest -r g{start}=gen:rate=1k,seconds=3,taps=1,start={start} --wait"))
            .exits(0);
        let mut saved = std::collections::BTreeMap::<_, f64>::new();
        for line in lab.seine("alerts").exits(0).stdout.lines() {
            let alert = &serde_json::from_str::<Value>(line).unwrap()["alert"];
            let rule = alert["metadata"]["rule"][0].as_str().unwrap().to_owned();
            *saved.entry((rule, alert["severity"].as_u64().unwrap())).or_default() += 1.0;
        }
        assert!([1, 2].iter().all(|severity| saved.keys().any(|(_, it)| it == severity)));
        for ((rule, severity), alerts) in saved {
            until(&rule, || series(&rule, severity) == Some(alerts));
        }
    }
    assert_eq!(series("scan_outbreak", 2), None);
}

#[test]
#[ignore = "needs promtool"]
fn every_node_reports_its_own_figures_and_its_readiness() {
    let lab = Lab::new(Dir::new());
    lab.seine("up --workers 2").exits(0).says("Console: http://127.0.0.1:");
    lab.seine(r#"ingest -r a"b\=gen:rate=10k,seconds=3 --wait"#).exits(0);
    let (status, keepers, workers) = (lab.status(), lab.nodes("keeper"), lab.nodes("worker"));
    let accepted = status["packets"]["accepted"].as_f64();
    for node in keepers.iter().chain(&workers) {
        until("readiness", || get(&url(&lab, node, "/readyz"), &[]).code == 200);
        assert_eq!(get(&url(&lab, node, "/healthz"), &[]).code, 200);
        check_with_promtool(&lab, &get(&url(&lab, node, "/metrics"), &[]).body);
        assert!(metric(&lab, node, "process_resident_memory_bytes") > Some(0.0));
        let log = fs::read_to_string(lab.cluster.dir.join(format!("logs/{}.log", node.name)));
        let levels = log.as_ref().unwrap().lines().map(serde_json::from_str::<Value>);
        assert!(levels.map(Result::unwrap).all(|line| line["level"].is_string()));
    }
    assert_eq!(
        metric(&lab, &keepers[1], r#"seine_source_accepted_total{source="a\"b\\"}"#),
        accepted
    );
    assert_eq!(metric(&lab, &keepers[2], "seine_cluster_alerts_total"), status["alerts"].as_f64());
    let sum = |series| workers.iter().map(|node| metric(&lab, node, series)).sum::<Option<f64>>();
    until("the workers' own counts", || sum("seine_worker_packets_total") >= accepted);
    assert_eq!(sum("seine_worker_shards"), status["shards"].as_f64());
    assert_eq!(sum("seine_cluster_reachable"), None);
    assert_eq!(get(&format!("http://{}/api/status", workers[0].address), &[]).code, 404);

    let sheets = [&keepers[0], &workers[0]].map(|node| get(&url(&lab, node, "/metrics"), &[]).body);
    let manual = include_str!("../../../../docs/metrics.md");
    for line in sheets.concat().lines().filter_map(|line| line.strip_prefix("# TYPE seine_")) {
        let name = line.split(' ').next().unwrap();
        assert!(manual.contains(&format!("`seine_{name}")), "the manual lacks seine_{name}");
    }

    let before = url(&lab, &keepers[1], "/readyz");
    keepers[1..].iter().for_each(|keeper| keeper.kill().unwrap());
    for node in [&keepers[0], &workers[0]] {
        until("a node without a quorum", || get(&url(&lab, node, "/readyz"), &[]).code == 503);
        assert_eq!(get(&url(&lab, node, "/healthz"), &[]).code, 200);
    }
    assert_eq!(metric(&lab, &keepers[0], "seine_cluster_reachable"), Some(0.0));
    lab.seine("up").exits(0);
    until("a keeper that is back", || get(&url(&lab, &keepers[1], "/readyz"), &[]).code == 200);
    assert_eq!(url(&lab, &keepers[1], "/readyz"), before);
}

#[test]
fn no_keeper_gives_a_status_from_before_the_request() {
    let lab = Lab::up(Dir::new(), "--keepers 1 --workers 1");
    let url = url(&lab, &lab.nodes("keeper")[0], "/api/status");
    for _ in 0..5 {
        let asked_ms = seine_detect::wall_clock() / 1_000_000;
        let status: Value = serde_json::from_str(&get(&url, &[]).body).unwrap();
        assert!(status["sampled_unix_ms"].as_u64().unwrap() >= asked_ms);
    }
}

#[test]
#[ignore = "needs root"]
fn without_tokens_another_user_gets_only_metrics_and_health() {
    let lab = Lab::up(Dir::new(), "--workers 1 --keepers 1");
    let page = url(&lab, &lab.nodes("keeper")[0], "");
    let code_for = |user: u32, url: &str| {
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "-H", "Host: localhost", "-w", "%{stderr}%{http_code}"]);
        Run::of(curl.arg(url).uid(user).current_dir("/")).stderr
    };
    for path in ["/", "/api/status", "/api/alerts", "/api/search", "/api/rules"] {
        assert_eq!([0, 65534].map(|user| code_for(user, &(page.clone() + path))), ["200", "403"]);
    }
    for path in ["/metrics", "/healthz"] {
        assert_eq!(code_for(65534, &(page.clone() + path)), "200");
    }
}

#[test]
fn only_this_machine_or_a_token_gets_in() {
    const TOKENS: [&str; 2] = ["the-first-of-two-tokens", "the-second-of-two-tokens"];
    let lab = Lab::up(Dir::new().with("tokens", TOKENS[0]).with("weak", "secret"), "--workers 1");
    let page = url(&lab, &lab.nodes("keeper")[0], "/");
    assert!(get(&page, &["-i"]).body.contains("content-security-policy: default-src 'none'"));
    assert_eq!(get(&page, &["-H", "Host: rebound.example"]).code, 421);
    assert_eq!(get(&page, &["-X", "POST"]).code, 405);

    let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test \
        -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem";
    Run::of(Command::new("openssl").args(request.split(' ')).current_dir(lab.dir.path())).exits(0);
    let pem = ["certificate.pem", "key.pem"].map(|name| fs::read(lab.path(name)).unwrap());
    fs::write(lab.path("site.pem"), pem.concat()).unwrap();
    for half in ["", " --http-tls site.pem", " --http-tokens tokens"] {
        lab.seine(&format!("console --http 0.0.0.0:0{half}")).exits(2).says("not a loopback");
    }
    lab.seine("console --http-tokens weak").exits(1).says("20 characters");
    lab.seine("console --http-tls certificate.pem").exits(1).says("no private key");

    lab.seine("grant reader viewer --out viewer").exits(0);
    let address = free_address();
    let keys = "--http-tls site.pem --http-tokens tokens";
    let _console = lab.spawn(&format!("console --dir viewer --http {address} {keys}"));
    let trusted = lab.path("certificate.pem").display().to_string();
    let ask = |path: &str, flags: &[&str]| {
        get(&format!("https://{address}{path}"), &[&["--cacert", &trusted], flags].concat()).code
    };
    until("the console", || ask("/readyz", &[]) == 200);
    assert_eq!(get(&format!("http://{address}/healthz"), &[]).code, 0);
    for path in ["/", "/metrics", "/api/status", "/api/alerts", "/api/search", "/api/rules"] {
        assert_eq!(ask(path, &[]), 401, "{path}");
        assert_eq!(ask(path, &["--oauth2-bearer", TOKENS[1]]), 401, "{path}");
        assert_eq!(ask(path, &["--user", &format!("me:{}", TOKENS[0])]), 200, "{path}");
    }
    fs::write(lab.path("tokens"), TOKENS[1]).unwrap();
    until("the new token", || ask("/metrics", &["--oauth2-bearer", TOKENS[1]]) == 200);
    assert_eq!(ask("/metrics", &["--oauth2-bearer", TOKENS[0]]), 401);
}

#[test]
fn a_bad_renewal_leaves_the_expiry_of_the_credential_in_use() {
    let lab = Lab::up(Dir::new(), "--keepers 1 --workers 1");
    let keeper = &lab.nodes("keeper")[0];
    let expiry = || metric(&lab, keeper, "seine_node_credential_expiry_timestamp_seconds");
    let (before, file) = (expiry(), lab.path("cluster/access/keeper-1/credential.pem"));
    let whole = fs::read(&file).unwrap();
    fs::write(&file, &whole[..400]).unwrap();
    assert!(before.is_some() && expiry() == before);
}

#[test]
fn waiting_readers_hold_up_no_block_list_and_no_parameter_is_dropped() {
    let lab = Lab::up(Dir::new(), "--keepers 1 --workers 1");
    let address = url(&lab, &lab.nodes("keeper")[0], "");
    let code = |path: &str| get(&format!("{address}{path}"), &[]).code;
    for query in ["wait=61", "since=1h&since=2h", "until=1h&until=2h", "severity=1&severity=2"] {
        assert_eq!(code(&format!("/api/alerts?{query}")), 400, "{query}");
    }
    let mut waiting = Vec::new();
    until("every place for a read is taken", || {
        let mut reader = TcpStream::connect(address.trim_start_matches("http://")).unwrap();
        reader.write_all(b"GET /api/alerts?wait=60 HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        waiting.push(reader);
        waiting.len() > 16 && code("/api/alerts") == 503
    });
    assert!((0..5).any(|_| code("/api/blocklist") == 200));
}
