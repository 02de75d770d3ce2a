//! What rules share and say: definitions, templates, sentences and retired settings.

mod common;

use common::{NOTHING, Run, compile, host, rule_set};
use seine_model::SECOND;
use seine_rules::{Program, Scope};

#[track_caller]
fn assert_refused(text: &str, sets: &[&str], message: &str) {
    let report = Program::compile(&rule_set(text, sets)).unwrap_err().to_string();
    assert!(report.contains(message), "{report}");
}

const SCORED: &str = r#"
define is_service = server_port < 1024
define own = misses[client, server_port]
define miss(score, points) {
    if not is_service { return }
    score.raise(points)
}
template sweep {
    param threshold = 3
    table misses[addr, int]: score within window
    on attempt_answered { own.lower() }
    on attempt_failed {
        miss(own, 1)
        if own.level >= threshold {
            alert client saying if own.level == threshold {
                "tried {own.level} servers on port {server_port} within {window} \x7b\"é\"}"
            } else { "went on" }
        }
    }
}
# Three misses
# are a scan.
#
# Or so.
rule quick { use sweep }
rule slow {
    param threshold = 5
    use sweep
    retired factor, ratio "set `threshold` instead"
    on attempt_answered { }
}
"#;

#[test]
fn rules_share_a_template_and_replace_its_parts() {
    let mut run = Run::new(SCORED, &[]);
    for server in 0..4 {
        run.fail(host(1), host(100 + server), 22);
        run.fail(host(1), host(100 + server), 2222);
        run.send(common::event(seine_model::EventKind::AttemptAnswered, host(1), host(9), 22));
    }
    assert_eq!(run.raised(), NOTHING);
    run.fail(host(1), host(200), 22);
    assert_eq!(run.raised(), ["slow 10.0.0.1"]);
    assert!(compile(SCORED, &[]).explain().iter().all(|state| state.scope == Scope::Host));
}

#[test]
fn an_alert_says_its_sentence_and_a_score_fades() {
    let mut run = Run::new(SCORED, &[]);
    for (server, pause) in [(1, 61), (2, 30), (3, 29), (4, 0)] {
        assert_eq!(run.alerts, []);
        run.fail(host(1), host(100 + server), 23);
        run.now += pause * SECOND;
    }
    let said = r#"tried 3 servers on port 23 within 60 s {"é"}"#;
    assert_eq!(run.alerts[0].evidence, [("summary".into(), vec![said.into()])]);
}

#[test]
fn the_comment_above_a_rule_describes_it() {
    let rules = compile(SCORED, &[]).rules();
    assert_eq!(rules[0].description, "Three misses are a scan.\n\nOr so.");
    assert_eq!(rules[1].description, "");
}

#[test]
fn a_retired_setting_names_its_successor() {
    for set in ["slow.ratio=2", "all.factor=2"] {
        assert_refused(SCORED, &[set], "set `threshold` instead");
    }
}

#[test]
fn misuse_is_refused() {
    let handler = |body: &str| format!("rule r {{ on packet {{ {body} }} }}");
    let doubling = (1..8).map(|n| format!("define d{n} = d{0} + d{0} + d{0} + d{0}\n", n - 1));
    let doubling = "define d0 = length\n".to_owned() + &String::from_iter(doubling);
    for (top, body, message) in [
        ("define a = a", "alert a", "unknown name `a`"),
        ("define a = x", "let x = 1 alert a", "unknown name `x`"),
        ("define a() { x = 2 }", "let x = 1 a()", "unknown name `x`"),
        ("define a(x) = x", "alert a", "`a` takes (x)"),
        ("define a() { }", "alert a()", "gives no value"),
        ("define a = 1", "a()", "this value is not used"),
        ("define a = 1 define a = 2", "", "declared twice"),
        ("define client = 1", "", "is a field"),
        (&doubling, "alert d7", "too many definitions"),
        ("template t { use t }", "", "unknown template `t`"),
        ("template t { } template u { use t use t }", "", "used twice"),
        ("", r#"alert 1 saying "é {clint}""#, "did you mean `client`"),
        ("", r#"alert 1 saying "{client""#, "not closed"),
        ("", r#"alert 1 saying "{}""#, "expected a value"),
        ("", r#"alert 1 saying "{flow}""#, "cannot be printed"),
        ("", r#"alert 1 saying "a" with { summary: 1 }"#, "already gives"),
    ] {
        assert_refused(&format!("{top}\n{}", handler(body)), &[], message);
    }
}
