//! `--config`.

use crate::fixture::Lab;
use crate::offline::{Capture, Dir};

const CONFIG: &str = r#"# Réglages de la sonde 東京
dir = "cluster"

[set.address_scan]
threshold = 10
ignore_servers = ["198.51.100.0/30", "2001:db8::/32"]

[up]
workers = 3
shards = 16
tune = { batch_ms = 50 }

[ingest]
read = ["east=scan.pcap"]
wait = true
shed = false

[detect]
read = "east=scan.pcap"
"#;

/// Of the 14 hosts that are scanned, the config ignores 3.
fn site(config: impl AsRef<[u8]>) -> Dir {
    Dir::new().with("etc/seine.toml", config).with("etc/scan.pcap", Capture::scan(14).0)
}

fn alerts(dir: &Dir, flags: &str) -> usize {
    dir.seine(&format!("detect --config etc/seine.toml{flags}")).exits(0).alerts().len()
}

#[test]
fn flags_override_the_file_one_setting_at_a_time() {
    let dir = site(CONFIG).with("other.pcap", Capture::scan(5).0);
    assert_eq!(alerts(&dir, ""), 1);
    assert_eq!(alerts(&dir, " --set address_scan.threshold=11"), 1);
    assert_eq!(alerts(&dir, " --set address_scan.threshold=12"), 0);
    assert_eq!(alerts(&dir, " -r other.pcap"), 0);
    let shown = dir.seine("--config etc/seine.toml rules --set port_scan.threshold=7 show").stdout;
    assert!(shown.contains("address_scan.threshold=10") && shown.contains("port_scan.threshold=7"));
}

#[test]
fn files_from_other_editors_read_the_same() {
    let windows = format!("\u{feff}{}", CONFIG.replace('\n', "\r\n")).into_bytes();
    assert_eq!(alerts(&site(windows), ""), 1);
}

#[test]
fn settings_that_are_not_utf_8_are_refused_with_their_line() {
    let utf_16 = "\u{feff}# x\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (text, line) in [(b"# x\n# m\xfcller\n".to_vec(), 2), (utf_16, 1)] {
        for flag in ["--config", "--rules"] {
            let run = Dir::new().with("file", &text).seine(&format!("rules check {flag} file"));
            run.exits(2).says(&format!("line {line} is not UTF-8"));
        }
    }
}

#[test]
fn a_list_may_have_a_member_on_each_line_and_spell_it_as_alerts_do() {
    let show = |list| Dir::new().seine(&format!("rules show --set all.ignore_users={list}")).stdout;
    assert!(show("bob,müller").contains(r"bob,m\xc3\xbcller"));
    for list in ["bob\nmüller", "\u{feff}bob\r\nmüller\r\n", r"bob,m\xc3\xbcller"] {
        assert_eq!(show(list), show("bob,müller"));
    }
    assert!(show(r"CORP\xfeng").contains(r"CORP\x5cxfeng,CORP\xfeng"));
    assert!(show(r"CORP\x5cxfeng").contains(r"=CORP\x5cxfeng"));
    assert_eq!(show(r"CORP\x5calice"), show(r"CORP\alice"));
}

#[test]
fn a_folders_rule_files_count_in_any_case() {
    let dir = Dir::new().with("r/a.seine", "use builtin");
    let dir = dir.with("r/SITE.SEINE", "set address_scan.threshold = 7");
    assert!(dir.seine("rules show --rules r").stdout.contains("address_scan.threshold=7"));
}

#[test]
fn sorting_and_the_sources_may_come_from_different_places() {
    let falling = Capture::new().syn(5_000_000, 1).syn(5_000_001, 2).syn(0, 3);
    for (setting, flags) in [("sort = true", "-r a.pcap"), ("read = \"a.pcap\"", "--sort")] {
        let dir = Dir::new().with("a.pcap", &falling.0).with("c.toml", setting);
        dir.seine(&format!("detect --config c.toml {flags}")).exits(0);
    }
}

#[test]
fn rule_files_from_other_editors_read_the_same() {
    let rules = "\u{feff}use builtin\n# Réglages\nset address_scan.threshold = 7\n";
    for line_end in ["\r\n", "\r"] {
        let dir = Dir::new().with("mine.seine", rules.replace('\n', line_end));
        let shown = dir.seine("rules show --rules mine.seine").exits(0).stdout;
        assert!(shown.contains("address_scan.threshold=7"));
    }
}

#[test]
fn a_mistake_in_any_section_names_its_line_and_the_fix() {
    for (right, wrong, complaint) in [
        ("workers =", "wrokers =", ":9: unknown key `wrokers` in [up]; did you mean `workers`?"),
        ("[ingest]", "[injest]", ":13: unknown section [injest]; did you mean `ingest`?"),
        ("dir =", "dri =", ":2: unknown key `dri`; did you mean `dir`?"),
        ("threshold", "treshold", "did you mean `threshold`?"),
        ("threshold", "treshold", "etc/seine.toml:5:"),
        ("set.address_scan", "set.adress_scan", "did you mean `address_scan`?"),
        ("shards = 16", "shards = 0", ":10: `0` is no value for `shards`"),
        ("wait = true", "pace = \"real-time\"", "did you mean `realtime`?"),
        ("wait = true", "wait = \"yes\"", ":15: expected true or false"),
        ("workers = 3", "workers = [3]", ":9: expected one value"),
        ("workers = 3", "workers = 3\nworkers = 4", ":10: duplicate key"),
    ] {
        let dir = site(CONFIG.replace(right, wrong));
        dir.seine("detect --config etc/seine.toml").exits(2).says(complaint);
    }
    Dir::new().seine("detect --config none.toml").exits(2).says("cannot read the config none.toml");
    let dir = site(CONFIG.replace("batch_ms", "bach_ms"));
    dir.seine("up --config etc/seine.toml")
        .exits(2)
        .says("did you mean `batch_ms`?")
        .says("seine.toml:11:");
}

#[test]
fn one_file_runs_a_cluster_and_its_reference() {
    let mut lab = Lab::new(site(CONFIG));
    lab.cluster.dir = lab.path("etc/cluster");
    lab.dir.seine("up --config etc/seine.toml --workers 2").exits(0);
    lab.dir.seine("ingest --config etc/seine.toml").exits(0);
    assert_eq!(lab.equals_reference("--config etc/seine.toml"), 1);
    let status = lab.status();
    assert_eq!((&status["workers"], &status["shards"]), (&2.into(), &16.into()));
    assert_eq!(status["sources"][0]["name"], "east");
    lab.dir.seine("rules apply --config etc/seine.toml --reset").exits(0).says("Nothing changed");

    lab.dir.seine("rules apply --config etc/seine.toml --unset address_scan.threshold").exits(0);
    assert!(!lab.seine("rules show").stdout.contains("address_scan.threshold=10"));
    lab.dir.seine("up --config etc/seine.toml --workers 2 --keepers 3").exits(0);
    for flags in ["--shards 64", "--zones vlan", "--keepers 5", "--tune batch_ms=60"] {
        lab.dir.seine(&format!("up --config etc/seine.toml {flags}")).exits(2).says("made with");
    }
}

#[test]
fn the_shipped_file_is_valid_with_every_example_turned_on() {
    let shipped = include_str!("../../../../deploy/seine.toml");
    let is_example = |line: &&str| line.starts_with('[') || line.contains(" = ");
    let lines =
        shipped.lines().map(|line| line.strip_prefix("# ").filter(is_example).unwrap_or(line));
    let dir = site(lines.collect::<Vec<_>>().join("\n")).with("etc/rules.d/a.seine", "use builtin");
    let shown = dir.seine("rules show --config etc/seine.toml").exits(0).stdout;
    assert!(shown.contains("address_scan.threshold@100.64.0.0/10=500"));
}

#[test]
fn unset_takes_out_the_files_networks_and_port_blocks() {
    let text = "port_block = ['192.0.2.0/24=512']\n[network]\nold = ['10.77.0.0/16']";
    let lab =
        Lab::up(Dir::new().with("seine.toml", text), "--keepers 1 --workers 1 --config seine.toml");
    let unset = "--unset network:old --unset port-block:192.0.2.0/24";
    let changes = lab.seine(&format!("rules apply --config seine.toml {unset}")).exits(0).stdout;
    assert_eq!(changes.matches("-> none").count(), 2, "{changes}");
}
