//! Whole clusters as each release left them in the middle of an attack. The README.md of each folder
//! says what they hold.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use seine_drill::Process;
use seine_net::Credential;
use serde_json::Value;

use crate::fixture::network::in_own_network;
use crate::fixture::{Lab, finish};
use crate::offline::{Dir, files_with, metadata};

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/releases");

struct Release {
    format: u64,
    /// The files that its clusters have yet to get, as flags.
    rest: &'static str,
    /// The frames that are accepted and refused in the end.
    frames: (u64, u64),
}

const V1: Release = Release {
    format: 1,
    rest: "-r east=captures/east-3.pcap -r west=captures/west-2.pcap",
    frames: (9_702, 1),
};
const V2: Release = Release {
    format: 2,
    rest: "-r east=captures/east-3.pcap -r west=captures/west-2.pcap -r north=captures/north-2.pcap",
    frames: (12_802, 1),
};
const V3: Release = Release {
    format: 3,
    rest: "-r east=captures/east-3.pcap -r west=captures/west-2.pcap -r north=captures/north-2.pcap \
           -r south=captures/south-2.pcap",
    frames: (37_323, 1),
};
const V4: Release = Release {
    format: 4,
    rest: "-r east=captures/east-3.pcap -r west=captures/west-2.pcap -r north=captures/north-2.pcap \
           -r centre=captures/centre-2.pcap",
    frames: (29_938, 1),
};
const V5: Release = Release { format: 5, ..V2 };
const V6: Release = Release { format: 6, ..V2 };
const V7: Release = Release { format: 7, ..V2 };
const V8: Release = Release { format: 8, ..V2 };

struct Sample {
    release: &'static Release,
    lab: Lab,
    /// The keepers' addresses are part of the sample, so two runs of one test take turns.
    _addresses: UnixListener,
}

impl Sample {
    fn unpack(release: &'static Release, name: &str) -> Self {
        let archive = format!("v{}/{name}", release.format);
        let turn = SocketAddr::from_abstract_name(format!("seine sample {archive}")).unwrap();
        let addresses = loop {
            match UnixListener::bind_addr(&turn) {
                Ok(held) => break held,
                Err(_) => std::thread::sleep(Duration::from_millis(100)),
            }
        };
        let lab = Lab::new(Dir::new());
        (1..=release.format.min(V4.format))
            .for_each(|format| extract(&format!("v{format}/captures"), lab.dir.path()));
        extract(&archive, lab.dir.path());
        renew_credentials_that_expire(&lab);
        Self { release, lab, _addresses: addresses }
    }

    /// No release has drained its sample.
    fn up(&self, flags: &str) {
        let mut up = self.lab.command(format!("up {flags}").trim());
        finish(Process::start(up.env(seine_node::switch::NO_DRAIN, "1")).unwrap()).exits(0);
    }

    fn records(&self, name: &str) -> Vec<Value> {
        let text = fs::read_to_string(self.lab.path(name)).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    fn finish_the_attack(&self) {
        self.lab.seine(&format!("ingest {} --wait", self.release.rest)).exits(0);
        self.assert_outcome(self.release.frames, 0);
    }

    /// Expects all that the release finds in the whole of the traffic, and so many alerts for
    /// logins of which the taps carried only the replies. No release up to 0.3.0 counts those.
    fn assert_outcome(&self, frames: (u64, u64), from_replies: usize) {
        let lab = &self.lab;
        let alerts = lab.seine("alerts").exits(0).records();
        for (now, then) in alerts.iter().zip(self.records("saved.jsonl")) {
            assert!(holds(now, &then), "a saved alert has changed:\n{then}\n{now}");
        }
        let key =
            |alert: &Value| ["rule", "subject", "window"].map(|at| metadata(alert, at).into());
        let mut found: BTreeMap<[String; 3], _> = alerts.iter().map(|a| (key(a), a)).collect();
        assert_eq!(found.len(), alerts.len(), "an alert is repeated");
        let mut wrong = Vec::new();
        for expected in self.records("expected.jsonl") {
            match found.remove(&key(&expected)) {
                Some(alert) if holds(alert, &expected) => {}
                Some(alert) => wrong.push(format!("expected {expected}\n but got {alert}")),
                None => wrong.push(format!("missing {:?}", key(&expected))),
            }
        }
        let has_no_request = |alert: &Value| {
            let is = |field: &str, text| alert["alert"]["metadata"][field][0] == text;
            is("spoofable", "true") && (is("user", "") || is("last_user", ""))
        };
        assert_eq!(found.extract_if(.., |_, alert| has_no_request(alert)).count(), from_replies);
        wrong.extend(found.keys().map(|key| format!("extra {key:?}")));
        assert!(wrong.is_empty(), "{} wrong alerts:\n{}", wrong.len(), wrong.join("\n"));

        let status = lab.status();
        let packets = &status["packets"];
        assert_eq!(packets["applied"], packets["accepted"]);
        assert_eq!(packets["applied_checksum"], packets["accepted_checksum"]);
        let total = |field: &str| -> u64 {
            let sources = status["sources"].as_array().unwrap().iter();
            let taps = sources.filter(|source| source["name"] != "wire");
            taps.map(|source| source[field].as_u64().unwrap()).sum()
        };
        assert_eq!((total("accepted"), total("refused")), frames);
        let is_outdated = status["named_problems"].to_string().contains("rules_outdated");
        assert!(is_outdated || self.release.format >= 3, "{status}");
    }

    fn assert_no_node_logged_an_error(&self) {
        for log in fs::read_dir(self.lab.path("cluster/logs")).unwrap() {
            let log = fs::read_to_string(log.unwrap().path()).unwrap();
            assert!(!log.contains("ERROR") && !log.contains("panicked"), "{log}");
        }
    }
}

fn extract(name: &str, into: &Path) {
    let archive = File::open(format!("{SAMPLES}/{name}.tar.zst")).unwrap();
    let mut tar = Command::new("tar");
    let mut tar = tar.arg("-xC").arg(into).stdin(Stdio::piped()).spawn().unwrap();
    tar.stdin.take().unwrap().write_all(&zstd::decode_all(archive).unwrap()).unwrap();
    assert!(tar.wait().unwrap().success());
}

/// The saved credentials are used for as long as they last. Their authority outlives them.
fn renew_credentials_that_expire(lab: &Lab) {
    let soon = SystemTime::now() + Duration::from_secs(366 * 86_400);
    let nodes = fs::read_dir(lab.path("cluster/access")).unwrap();
    for folder in nodes.map(|node| node.unwrap().path()).chain([lab.path("cluster")]) {
        let held = Credential::load(&folder.join("credential.pem")).unwrap();
        if held.expires() < soon {
            let (role, name, folder) = (held.role().as_str(), held.name(), folder.display());
            lab.seine(&format!("grant {role} {name} --out {folder}")).exits(0);
        }
    }
}

/// Whether `now` has every field of `then`. Later versions may add others.
fn holds(now: &Value, then: &Value) -> bool {
    match then {
        Value::Object(fields) => fields.iter().all(|(name, then)| holds(&now[name], then)),
        then => now == then,
    }
}

fn finish_the_attack_after_a_kill(release: &'static Release, flags: &str, rules_version: u32) {
    let sample = Sample::unpack(release, "killed");
    let with_passwords = || files_with(&sample.lab.path("cluster"), b"wrong-one").len();
    assert_eq!(with_passwords() > 0, release.format == 1, "only 0.1.0 did not encrypt");
    // As a script would that starts the cluster with the same flags each time.
    fs::copy(sample.lab.path("captures/later.seine"), sample.lab.path("later.seine")).unwrap();
    sample.lab.seine("up").exits(1).says("with no drain");
    sample.up(&format!("{flags} --set password_guessing.threshold=2"));
    sample.lab.seine("keepers wait").exits(0);
    assert_eq!(with_passwords(), 0);
    sample.finish_the_attack();
    assert_eq!(sample.lab.status()["rules"]["version"], rules_version);
    // The release refuses the keepers' data, and starts again once a copy of that is back.
    let is_refused = |file: &str| {
        sample.lab.dir.json(&format!("cluster/{file}"))["format"].as_u64() > Some(release.format)
    };
    let is_earlier = release.format < seine_node::files::FORMAT.into();
    assert_eq!(is_refused("data/keeper-1/identity.json"), is_earlier);
    assert_eq!(is_refused(&format!("data/keeper-1/layouts/{rules_version}.json")), is_earlier);
    assert!(!is_refused("local.json") && !is_refused("cluster.json"));
    sample.assert_no_node_logged_an_error();
}

/// The second start finds both formats on the disks.
fn finish_the_attack_after_a_stop_and_keep_the_rules(release: &'static Release) {
    let sample = Sample::unpack(release, "stopped");
    let lab = &sample.lab;
    sample.up("");
    lab.status_when("the replay", |status| status["saved_ns"] == status["horizon_ns"]);
    lab.seine("down").exits(0);
    lab.seine("up").exits(0);
    sample.finish_the_attack();
    sample.assert_no_node_logged_an_error();

    let in_force = || lab.seine("rules show address_scan").exits(0).stdout;
    let rules_then = lab.dir.json("cluster/charter.json")["rules"]["files"][0][1].clone();
    let then = rules_then.as_str().unwrap();
    let then = &then[then.find("rule address_scan").unwrap()..];
    let then = &then[..then.find("\n}").unwrap()];
    assert!(in_force().contains(then));
    lab.seine("rules apply --set port_scan.threshold=30").exits(0);
    assert!(in_force().contains(then));
    lab.seine("rules apply").exits(0);
    let sets = "--set password_guessing.threshold=2 --set guess_succeeded.threshold=2";
    let sets = format!("{sets} --set port_scan.threshold=30");
    for shown in ["rules show", "rules show address_scan"] {
        let present = lab.dir.seine(&format!("{shown} {sets}")).exits(0).stdout;
        assert_eq!(lab.seine(shown).exits(0).stdout, present);
    }
}

#[test]
fn a_killed_cluster_of_0_1_0_finishes_the_attack() {
    finish_the_attack_after_a_kill(&V1, "--rules later.seine", 3);
}

#[test]
fn a_killed_cluster_of_0_2_0_finishes_the_attack() {
    finish_the_attack_after_a_kill(&V2, "--set guess_succeeded.threshold=2", 1);
}

#[test]
fn a_killed_cluster_of_0_3_0_finishes_the_attack() {
    finish_the_attack_after_a_kill(&V3, "--set guess_succeeded.threshold=2", 1);
}

#[test]
fn a_killed_cluster_of_0_4_0_finishes_the_attack() {
    finish_the_attack_after_a_kill(&V4, "--set guess_succeeded.threshold=2", 1);
}

#[test]
fn a_killed_cluster_of_0_5_0_finishes_the_attack() {
    finish_the_attack_after_a_kill(&V5, "--set guess_succeeded.threshold=2", 1);
}

#[test]
fn a_killed_cluster_of_format_6_finishes_the_attack() {
    finish_the_attack_after_a_kill(&V6, "--set guess_succeeded.threshold=2", 1);
}

#[test]
fn a_killed_cluster_of_0_6_0_finishes_the_attack() {
    finish_the_attack_after_a_kill(&V7, "--set guess_succeeded.threshold=2", 1);
}

#[test]
fn a_killed_cluster_of_0_7_0_finishes_the_attack() {
    finish_the_attack_after_a_kill(&V8, "--set guess_succeeded.threshold=2", 1);
}

#[test]
fn a_stopped_cluster_of_0_1_0_finishes_the_attack_and_keeps_its_rules() {
    finish_the_attack_after_a_stop_and_keep_the_rules(&V1);
}

#[test]
fn a_stopped_cluster_of_0_2_0_finishes_the_attack_and_keeps_its_rules() {
    finish_the_attack_after_a_stop_and_keep_the_rules(&V2);
}

#[test]
fn a_grown_cluster_of_0_4_0_finishes_the_attack_and_keeps_its_rules() {
    finish_the_attack_after_a_stop_and_keep_the_rules(&V4);
}

#[test]
fn a_grown_cluster_of_0_5_0_finishes_the_attack_and_keeps_its_rules() {
    finish_the_attack_after_a_stop_and_keep_the_rules(&V5);
}

#[test]
fn a_reshaped_cluster_of_format_6_finishes_the_attack_and_keeps_its_rules() {
    finish_the_attack_after_a_stop_and_keep_the_rules(&V6);
}

#[test]
fn a_reshaped_cluster_of_0_6_0_finishes_the_attack_and_keeps_its_rules() {
    finish_the_attack_after_a_stop_and_keep_the_rules(&V7);
}

#[test]
fn a_reshaped_cluster_of_0_7_0_finishes_the_attack_and_keeps_its_rules() {
    finish_the_attack_after_a_stop_and_keep_the_rules(&V8);
}

#[test]
fn the_backup_of_format_6_is_restored_whole() {
    restore_the_backup(&V6);
}

#[test]
fn the_backup_of_0_6_0_is_restored_whole() {
    restore_the_backup(&V7);
}

#[test]
fn the_backup_of_0_7_0_is_restored_whole() {
    restore_the_backup(&V8);
}

fn restore_the_backup(release: &Release) {
    let lab = Lab::new(Dir::new());
    extract(&format!("v{}/backup", release.format), lab.dir.path());
    lab.seine("restore --from backup").exits(0);
    let alerts = lab.seine("alerts").exits(0).records();
    let saved = fs::read_to_string(lab.path("saved.jsonl")).unwrap();
    let saved = saved.lines().map(|line| serde_json::from_str(line).unwrap());
    assert_all_held(&alerts, &Vec::from_iter(saved));
    for command in ["incidents", "silence list", "lists show"] {
        let now = lab.seine(&format!("{command} --json")).exits(0).stdout;
        let then = lab.dir.json(&format!("{}.json", command.replace(' ', "-")));
        assert_all_held(&serde_json::from_str::<Vec<_>>(&now).unwrap(), then.as_array().unwrap());
    }
}

fn assert_all_held(now: &[Value], then: &[Value]) {
    assert!(!then.is_empty() && now.len() == then.len(), "{} of {}", now.len(), then.len());
    now.iter().zip(then).for_each(|(now, then)| assert!(holds(now, then), "{then}\n{now}"));
}

#[test]
fn a_cluster_of_each_release_finishes_the_attack_in_another_shape() {
    for release in [&V1, &V2, &V3, &V4, &V5, &V6, &V7, &V8] {
        let sample = Sample::unpack(release, "killed");
        sample.up("");
        sample.lab.seine("reshape --journals 4 --partitions 5").exits(0);
        sample.finish_the_attack();
        sample.assert_no_node_logged_an_error();
    }
}

fn send_the_spool(release: &'static Release, frames: u64, from_replies: usize) {
    let sample = Sample::unpack(release, "spooled");
    let lab = &sample.lab;
    let _ingress = lab.spawn("ingest -i idle --ring 16MiB");
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    sample.up("");
    lab.status_when("the present", |status| status["saved_ns"].as_u64() > Some(now));
    sample.assert_outcome((frames, 0), from_replies);
    sample.assert_no_node_logged_an_error();
}

#[test]
#[ignore = "needs root"]
fn the_spool_of_0_2_0_is_sent_whole() {
    in_own_network(|| send_the_spool(&V2, 2_515, 0));
}

#[test]
#[ignore = "needs root"]
fn the_spool_of_0_3_0_is_sent_whole() {
    in_own_network(|| send_the_spool(&V3, 6_739, 65));
}

#[test]
#[ignore = "needs root"]
fn the_spool_of_0_4_0_is_sent_whole() {
    in_own_network(|| send_the_spool(&V4, 22_133, 0));
}

#[test]
#[ignore = "needs root"]
fn the_spool_of_0_5_0_is_sent_whole() {
    in_own_network(|| send_the_spool(&V5, 9_565, 0));
}

#[test]
#[ignore = "needs root"]
fn the_spool_of_format_6_is_sent_whole() {
    in_own_network(|| send_the_spool(&V6, 12_773, 0));
}

#[test]
#[ignore = "needs root"]
fn the_spool_of_0_6_0_is_sent_whole() {
    in_own_network(|| send_the_spool(&V7, 12_773, 0));
}

#[test]
#[ignore = "needs root"]
fn the_spool_of_0_7_0_is_sent_whole() {
    in_own_network(|| send_the_spool(&V8, 12_773, 0));
}
