//! Windows, counts and settings mean what the rule's text says, also through a change of rules.

mod common;

use common::{NOTHING, Run, event, host, rule_set, with_texts};
use seine_model::{EventKind, SECOND};
use seine_rules::{Program, RuleSet};

const DAY: u64 = 86_400 * SECOND;

/// Each kind of table, with what adds one to it and what reads it.
const KINDS: [(&str, &str, &str); 3] = [
    ("counter", "add()", "count"),
    ("score", "raise(1)", "level"),
    ("set<addr>", "add(server)", "count"),
];

fn counting((kind, add, count): (&str, &str, &str), threshold: u32) -> String {
    format!(
        "rule r {{
            param threshold = {threshold}
            param limit = threshold
            table seen[addr]: {kind} within window
            on attempt_failed {{ seen[client].{add}  if seen[client].{count} >= limit {{ alert client }} }}
        }}"
    )
}

fn fail(run: &mut Run, servers: std::ops::Range<u32>) {
    servers.for_each(|server| run.fail(host(1), host(server), 22));
}

#[test]
fn a_new_window_starts_with_just_what_the_old_one_held() {
    for (kind, each) in KINDS.into_iter().flat_map(|kind| [(kind, 1), (kind, 50)]) {
        for window in ["r.window=30s", "r.window=1h"] {
            let rules = counting(kind, 3 * each);
            let mut run = Run::new(&rules, &[]);
            fail(&mut run, 0..each);
            run.now += 50 * SECOND;
            fail(&mut run, each..2 * each);
            // The first have expired, but are still in memory.
            run.now += 10 * SECOND;
            run.set_program(&rules, &[window]);
            fail(&mut run, 2 * each..4 * each - 1);
            assert_eq!(run.raised(), NOTHING);
            fail(&mut run, 999..1000);
            assert_eq!(run.raised(), ["r 10.0.0.1"], "{kind:?} {each} {window}");
        }
    }
}

#[test]
fn a_wider_window_with_the_same_start_raises_no_key_again() {
    let rules = counting(KINDS[0], 1);
    for (window, days) in [("r.window=1d", 1), ("r.window=7d", 7), ("r.window=30d", 30)] {
        let mut run = Run::new(&rules, &[]);
        run.now = run.now.next_multiple_of(days * DAY);
        fail(&mut run, 0..1);
        assert_eq!(run.raised(), ["r 10.0.0.1"]);
        run.now += days * DAY - 1;
        run.set_program(&rules, &[window]);
        fail(&mut run, 0..1);
        assert_eq!(run.raised(), NOTHING);
        run.now += 1;
        fail(&mut run, 0..1);
        assert_eq!(run.raised(), ["r 10.0.0.1"]);
    }
}

#[test]
fn a_threshold_is_reached_just_when_the_window_holds_that_many() {
    for (kind, threshold) in [(KINDS[0], 6001), (KINDS[0], 30_001), (KINDS[1], 601)] {
        let mut run = Run::new(&counting(kind, threshold), &[]);
        for _ in 0..2 * threshold {
            run.now += 60 * SECOND / u64::from(threshold - 1);
            fail(&mut run, 0..1);
        }
        assert_eq!(run.raised(), NOTHING);
        fail(&mut run, 0..1);
        assert_eq!(run.raised(), ["r 10.0.0.1"], "{kind:?} {threshold}");
    }
}

#[test]
fn huge_amounts_keep_their_times() {
    for seconds in [9, 50] {
        let rules = format!(
            "rule r {{
                table seen[addr]: counter within window
                on attempt_failed {{
                    seen[client].add(9223372036854775807)
                    if time - seen[client].first_seen >= {seconds}s {{ alert client }}
                }}
            }}"
        );
        let mut run = Run::new(&rules, &[]);
        for _ in 0..=seconds {
            run.now += SECOND;
            fail(&mut run, 0..1);
        }
        assert_eq!(run.raised(), ["r 10.0.0.1"]);
    }
}

#[test]
fn a_param_follows_the_one_that_it_names_unless_it_is_set() {
    for sets in [
        &["r.threshold=3"][..],
        &["r.threshold@10.0.0.0/24=3"],
        &["r.limit=3", "r.threshold=9"],
        &["r.limit@10.0.0.1=3", "r.threshold@10.0.0.1=9"],
    ] {
        let mut run = Run::new(&counting(KINDS[0], 50), sets);
        fail(&mut run, 0..2);
        assert_eq!(run.raised(), NOTHING);
        fail(&mut run, 0..1);
        assert_eq!(run.raised(), ["r 10.0.0.1"], "{sets:?}");
    }
}

#[test]
fn stored_rules_keep_the_layout_in_which_no_param_followed() {
    let rules = "rule r {
        param window = 60s
        param span = window
        table seen[addr]: counter within span
        on attempt_failed { seen[client].add()  if seen[client].count > 1 { alert client } }
    }";
    let first_table = |rules: &RuleSet| {
        Program::compile(rules).unwrap().stored_layout().lines().next().unwrap().to_owned()
    };
    let rule_set = |rules, sets| RuleSet { routes_by_network: true, ..rule_set(rules, sets) };
    let new = rule_set(rules, &["r.window=5m"][..]);
    let stored =
        serde_json::json!({"files": new.files, "settings": new.settings, "zoneless_keys": false});
    let stored = first_table(&serde_json::from_value(stored).unwrap());
    assert_eq!(stored, first_table(&rule_set(rules, &[])));
    assert_ne!(stored, first_table(&new));
}

#[test]
fn a_wildcard_in_an_ignored_domain_works_or_is_refused() {
    let rules = "rule r { on nxdomain { alert domain } }";
    let mut run = Run::new(rules, &["r.ignore_domains=*.example.org"]);
    for domain in ["a.example.org", "a.example.com"] {
        let miss = event(EventKind::Nxdomain, host(1), host(2), 53);
        run.send(with_texts(miss, &[("domain", domain.as_bytes())]));
    }
    assert_eq!(run.raised(), ["r a.example.com"]);
    for domain in [
        "cdn*.example.org",
        "https://example.org",
        "a.org b.org",
        "a.org;b.org",
        "a.org/",
        "bücher.example",
    ] {
        let set = format!("r.ignore_domains={domain}");
        let error = Program::compile(&rule_set(rules, &[&set])).unwrap_err().to_string();
        assert!(error.contains("is not a domain"), "{error}");
    }
}

#[test]
fn an_ignored_domain_may_be_pasted_with_quotes_or_disarmed_dots() {
    let rules = "rule r { on nxdomain { alert domain } }";
    for pasted in [
        "example[.]org",
        "example(dot)org",
        "'*.example.org'",
        "“example.org”",
        r#"["a.net", "example.org"]"#,
    ] {
        let mut run = Run::new(rules, &[&format!("r.ignore_domains={pasted}")]);
        for domain in ["a.example.org", "a.example.com"] {
            let miss = event(EventKind::Nxdomain, host(1), host(2), 53);
            run.send(with_texts(miss, &[("domain", domain.as_bytes())]));
        }
        assert_eq!(run.raised(), ["r a.example.com"], "{pasted}");
    }
}

#[test]
fn a_key_with_very_many_amounts_is_exact() {
    let threshold = 100_001;
    let mut run = Run::new(&counting(KINDS[0], threshold), &[]);
    for _ in 0..2 * threshold {
        run.now += 60 * SECOND / u64::from(threshold - 1);
        fail(&mut run, 0..1);
    }
    fail(&mut run, 0..1);
    assert!(run.raised() == ["r 10.0.0.1"], "amounts have faded early");
}
