//! A cluster keeps its rules' text through an upgrade, with tables and updates that the earlier
//! compiler laid out. So every later compiler must lay those rules out in the same way.

use std::fs;
use std::path::Path;

use seine_rules::{Program, RuleSet};
use serde_json::json;

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples");

struct Release {
    folder: &'static str,
    files: &'static str,
    /// As it was stored, if it was.
    zoneless_keys: Option<bool>,
}

const RELEASES: [Release; 2] = [
    // The built-in and example rules of 0.1.0, and one that uses all that its language had.
    Release {
        folder: "rules-v1",
        files: "scans probes logins dns computed_keys intrusion_steps random_walk two_keys \
            every_field",
        zoneless_keys: None,
    },
    // The built-in rules of 0.2.0.
    Release {
        folder: "rules-v2",
        files: "scans probes rotation logins dns",
        zoneless_keys: Some(false),
    },
];

impl Release {
    fn read(&self, name: &str) -> String {
        fs::read_to_string(Path::new(SAMPLES).join(self.folder).join(name)).unwrap()
    }

    fn stored_rules(&self, settings: &[(&str, &str)]) -> RuleSet {
        let file = |name| (name, self.read(&format!("{name}.seine")));
        let files = Vec::from_iter(self.files.split(' ').map(file));
        let mut stored = json!({"files": files, "settings": settings});
        if let Some(zoneless_keys) = self.zoneless_keys {
            stored["zoneless_keys"] = zoneless_keys.into();
        }
        serde_json::from_value(stored).unwrap()
    }

    #[track_caller]
    fn assert_layout(&self, settings: &[(&str, &str)], name: &str) {
        let program = Program::compile(&self.stored_rules(settings)).unwrap();
        let (layout, saved) = (program.stored_layout(), self.read(name));
        for (number, (now, then)) in (1..).zip(layout.lines().zip(saved.lines())) {
            assert_eq!(now, then, "line {number} of {}/{name}: data would be misread", self.folder);
        }
        assert_eq!(layout.lines().count(), saved.lines().count());
    }
}

#[test]
fn released_rules_keep_their_layout() {
    RELEASES.iter().for_each(|release| release.assert_layout(&[], "layout.txt"));
}

#[test]
fn they_keep_it_under_settings() {
    let settings = [
        ("all.ignore_clients", "192.0.2.0/24"),
        ("account_guessing.ignore_users", "anonymous"),
        ("nxdomain_burst.ignore_domains", "example.org"),
        ("address_scan.threshold@198.51.100.0/26", "500"),
        ("distributed_guessing.threshold@198.51.100.1/32", "5"),
        ("port_scan.window", "5m"),
        ("slow_scan.enabled", "false"),
    ];
    RELEASES
        .iter()
        .for_each(|release| release.assert_layout(&settings, "layout-with-settings.txt"));
}
