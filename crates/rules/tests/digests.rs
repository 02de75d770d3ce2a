//! Rules can compare passwords, but nothing that depends on the digests' key reaches an alert.

mod common;

use common::*;
use seine_model::{EventKind, Value};
use seine_rules::Program;

fn fail_with(run: &mut Run, password: u64) {
    let failure = event(EventKind::LoginFailed, host(1), host(2), 21);
    run.send(with_fields(failure, &[("password", Value::Number(password))]));
}

#[test]
fn distinct_known_passwords_are_counted() {
    let text = "rule guesses {
        table tried[addr]: set<digest> within 1m
        on login_failed {
            if password.is_known { tried[client].add(password) }
            if tried[client].count >= 3 { alert client }
        }
    }";
    let mut run = Run::new(text, &[]);
    [7, 7, 0, u64::MAX, 0, 7].into_iter().for_each(|password| fail_with(&mut run, password));
    assert_eq!(run.raised(), NOTHING);
    fail_with(&mut run, 1 << 63);
    assert_eq!(run.raised(), ["guesses 10.0.0.1"]);
}

#[test]
fn a_digest_is_neither_printed_nor_ordered_nor_computed_with() {
    let refusals = [
        ("alert password", "a subject cannot hold `digest`"),
        ("alert (client, last)", "a subject cannot hold `digest`"),
        ("alert client with { seen: (user, password) }", "a digest cannot be printed"),
        ("alert client with { seen: all.samples }", "digests cannot be printed"),
        ("if password < last { alert client }", "have no order"),
        ("last = min(password, last)", "have no order"),
        ("if password % 2 == 0 { alert client }", "cannot join"),
        ("if password == 5 { alert client }", "expected `digest`"),
        ("if password in [5] { alert client }", "cannot search"),
    ];
    for (statement, refusal) in refusals {
        let text = format!(
            "rule leak {{
                table last: value<digest> within 1m
                table all: set<(text, digest)> within 1m
                on login_failed {{ {statement} }}
            }}"
        );
        let error = Program::compile(&rule_set(&text, &[])).unwrap_err().to_string();
        assert!(error.contains(refusal), "{statement}: {error}");
    }
}

#[test]
fn an_older_rules_own_names_hide_newer_fields() {
    let text = "rule variable { on login_failed { let password = 3\n alert password } }
        rule counted {
            table password: counter within 1m
            on login_failed { password.add()\n alert password.count }
        }";
    let mut run = Run::new(text, &[]);
    fail_with(&mut run, 9);
    assert_eq!(run.raised(), ["counted 1", "variable 3"]);
}

#[test]
fn so_do_its_definitions_and_constants() {
    let text = "define sent_bytes = 7
        rule defined { on short_session { alert sent_bytes } }
        rule set { param refused_tries = 9\n on short_session { alert refused_tries } }";
    let mut run = Run::new(text, &[]);
    run.send(event(EventKind::ShortSession, host(1), host(2), 993));
    assert_eq!(run.raised(), ["defined 7", "set 9"]);
}
