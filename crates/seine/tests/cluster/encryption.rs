//! A keeper's data reveals nothing without the key in its access folder.

use std::fs;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use seine_local::free_address;

use crate::fixture::Lab;
use crate::offline::traffic::{ACK, Traffic, pcap};
use crate::offline::{Capture, Dir, files_under, files_with};

const PASSWORD: &str = "Tr0ub4dor-horse";
const RULES: &str = r#"
use builtin
rule login_line {
    on stream r"(?i)authorization|password" from client port [21, 23, 25, 80, 110, 143] {
        alert client
    }
}
rule any_login {
    on login_failed { alert client }
}"#;

/// Each way in which a client sends the password.
fn spellings() -> [String; 4] {
    let encoded = |before: &str| BASE64_STANDARD.encode(format!("{before}{PASSWORD}"));
    [PASSWORD.into(), encoded(""), encoded("\0root\0"), encoded("root:")]
}

/// Some of the logins stop in the middle of the password's line, so that checkpoints hold it too.
fn logins() -> Vec<u8> {
    let [plain, alone, sasl, basic] = spellings();
    let mut all = Traffic::every(20);
    for round in 0..12 {
        let client = &format!("203.0.113.{round}");
        let server = "198.51.100.1";
        all.between(client, server, 21).connect().reply("220 ready");
        all.ask("USER root", "331 more").ask(&format!("PASS {plain}"), "530 no");
        all.ask("USER root", "331 more").segment(true, ACK, 0, &format!("PASS {plain}"));
        all.between(client, server, 23).connect().reply("login: ");
        all.ask("root", "Password: ").ask(&plain, "Login incorrect");
        all.between(client, server, 25).connect().reply("220 ready").ask("EHLO a", "250 hello");
        all.ask(&format!("AUTH PLAIN {sasl}"), "535 no").ask("AUTH LOGIN", "334 VXNlcm5hbWU6");
        all.ask("cm9vdA==", "334 UGFzc3dvcmQ6").ask(&alone, "535 no");
        all.between(client, server, 110).connect().reply("+OK ready");
        all.ask("USER root", "+OK").ask(&format!("PASS {plain}"), "-ERR no");
        all.between(client, server, 143).connect().reply("* OK ready");
        all.ask(&format!("a LOGIN root {plain}"), "a NO no");
        let request = format!("GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic {basic}\r\n");
        all.between(client, server, 80).connect();
        all.ask(&request, "HTTP/1.1 401 No\r\nContent-Length: 0\r\n");
    }
    pcap(all.packets)
}

#[test]
fn no_file_of_a_cluster_shows_a_password_and_no_data_folder_the_secret() {
    let dir = Dir::new().with("logins", logins()).with("rules.seine", RULES);
    let tuning = "--tune checkpoint_after_ms=100 --tune snapshot_after_bytes=2000";
    let lab = Lab::up(dir, &format!("--shards 4 --rules rules.seine {tuning}"));
    let assert_hidden = || {
        for spelling in spellings() {
            assert_eq!(files_with(lab.dir.path(), spelling.as_bytes()), [lab.path("logins")]);
        }
    };
    lab.seine("ingest -r logins --more --wait").exits(0);
    assert_hidden();
    lab.status_when("checkpoints", |status| status["trimmed_ns"].as_u64() > Some(0));
    assert!(lab.seine("alerts").exits(0).stdout.contains("login_line"));
    assert_hidden();

    let secret = lab.dir.json("cluster/charter.json")["shape"]["secret"].as_u64().unwrap();
    let packed = postcard::to_stdvec(&secret).unwrap();
    for spelling in [&packed[..], secret.to_string().as_bytes(), b"seine storage key"] {
        assert_eq!(files_with(&lab.path("cluster/data"), spelling), [] as [PathBuf; 0]);
    }
}

fn keys(folder: &Path) -> Vec<PathBuf> {
    files_with(folder, b"seine storage key")
}

#[test]
fn a_keeper_without_its_key_changes_nothing_and_a_new_grant_gives_it_back() {
    let (lab, address) = (Lab::new(Dir::new().with("scan", Capture::scan(30).0)), free_address());
    lab.seine(&format!("init --keeper k={address} --shards 4")).exits(0);
    let keeper = |dir: &str| format!("node --http 127.0.0.1:0 --dir {dir} --data data");
    let _worker = lab.spawn("node --http 127.0.0.1:0 --dir cluster/access/worker --workers 1");
    let first_run = lab.spawn(&keeper("cluster/access/k"));
    lab.seine("keepers found").exits(0);
    lab.seine("ingest -r scan --wait").exits(0);
    drop(first_run);
    // As a kill in the middle of a write leaves it.
    let unfinished = lab.path("data/.tmpAb12Cd");
    fs::write(&unfinished, "half of a map").unwrap();

    let before = files_under(&lab.path("data"));
    let [key] = &keys(&lab.path("cluster/access/k"))[..] else { panic!("not one key") };
    let name = key.file_name().unwrap().to_str().unwrap();
    let [wrong] = &keys(&lab.path("cluster/access/ingress"))[..] else { panic!("not one key") };
    fs::copy(wrong, key).unwrap();
    lab.seine(&keeper("cluster/access/k")).exits(1).says(name).says("is damaged");
    fs::rename(key, key.with_file_name(wrong.file_name().unwrap())).unwrap();
    lab.seine(&keeper("cluster/access/k")).exits(1).says(name).says("seine grant");
    assert!(files_under(&lab.path("data")) == before);

    lab.seine("grant keeper k --out renewed").exits(0);
    let _second_run = lab.spawn(&keeper("renewed"));
    lab.status_when("the replay", |status| status["packets"]["applied"] == 30);
    assert_eq!(lab.equals_reference("-r scan"), 1);
    assert!(!unfinished.exists());
    for role in ["worker", "reader"] {
        assert!(keys(&lab.path("cluster/access").join(role)).is_empty());
    }
}
