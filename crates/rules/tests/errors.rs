//! Bad rules and settings give errors that say what to do, and never a panic.

mod common;

use common::{Run, compile, host, rule_set};
use fastrand::Rng;
use seine_rules::{LoadError, Program, RuleSet};

fn report(text: &str, sets: &[&str]) -> String {
    Program::compile(&rule_set(text, sets)).unwrap_err().to_string()
}

#[test]
fn a_report_shows_the_line_whatever_the_encoding() {
    let text = "\u{feff}# prüfen 検査\r\nrule r {\r\n  on packet { alert clinet }\r\n}\r\n";
    let expected = "\
error: unknown name `clinet`
 --> test.seine:3:21
  |
3 |   on packet { alert clinet }
  |                     ^^^^^^
  |
  = help: did you mean `client`?";
    assert_eq!(report(text, &[]), expected);
    compile(&text.replace("clinet", "client"), &[]);
}

#[test]
fn mistakes_in_handlers() {
    for (body, expected) in [
        ("alert domain", "it is a field of `nxdomain`, `dns_query`"),
        ("seen[client].ad(server)", "did you mean `add`?"),
        ("sen[client].add(server)", "did you mean `seen`?"),
        ("seen[client, 1].add(server)", "`seen` takes the key [addr]"),
        ("seen[user].add(server)", "expected `addr`, found `text`"),
        ("seen[client] = server", "cannot be assigned"),
        ("if seen[client] > 3 { }", "read it with `.count`"),
        ("seen[client].count", "this value is not used"),
        ("if server_port = 22 { }", "compare with `==`"),
        ("if true && true { }", "write `and`"),
        ("if time - time > 5 { }", "give it a unit"),
        ("client = server", "only a variable"),
        ("let client = 1", "is a field of the event"),
        ("alert flow", "a subject cannot hold `flow`"),
        ("alert 1 with { flow }", "a flow cannot be printed"),
        ("alert client.prefix(33, 64)", "from 0 to 32"),
        ("alert 10.0.0.256", "no number, duration, address or prefix"),
        ("alert \"\\q\"", "unknown escape"),
        ("alrt client", "did you mean `alert`?"),
        ("if true {", "this rule is not closed"),
    ] {
        let rule = format!(
            "rule r {{ table seen[addr]: set<addr> within 1s on login_failed {{ {body} }} }}"
        );
        let report = report(&rule, &[]);
        assert!(report.contains(expected), "{report}");
    }
}

#[test]
fn mistakes_in_declarations() {
    for (text, expected) in [
        ("rule r { on atempt_failed { } }", "did you mean `attempt_failed`?"),
        ("rule r { on alert s { } }", "unknown rule `s`"),
        ("rule r { on packet { } on packet { } }", "already handles"),
        ("rule r { table t[adr]: counter within 1s }", "did you mean `addr`?"),
        ("rule r { table t: counter }", "every table forgets"),
        ("rule r { titel \"x\" }", "did you mean `title`?"),
        ("rule r { param window = 1500ms }", "whole number of seconds"),
        ("rule r { on stream \"(\" port 80 { } }", "unclosed group"),
        ("rule r { on stream \"a*\" port 80 { } }", "matches the empty text"),
        ("rule flow { }", "kept for settings"),
        ("use builtin rule port_scan { }", "declared twice"),
        ("use builtin rule r { id 1000001 }", "the id `1000001` is declared twice"),
        ("rule r { table t: set<int> within 9s forget 1 after 2s }", "only a counter or a score"),
        ("use builtin disable slow_scna", "did you mean `slow_scan`?"),
        ("const A = [1, \"a\"]", "expected int"),
    ] {
        let report = report(text, &[]);
        assert!(report.contains(expected), "{report}");
    }
}

#[test]
fn mistakes_in_settings() {
    for (set, expected) in [
        ("adress_scan.threshold=5", "did you mean `address_scan`?"),
        ("address_scan.treshold=5", "did you mean `threshold`?"),
        ("all.ignore_client=10.0.0.1", "did you mean `ignore_clients`?"),
        ("flow.tcp_idel=5s", "did you mean `tcp_idle`?"),
        ("flow.attempt=soon", "expected a time"),
        ("threshold=5", "expected RULE.NAME"),
        ("address_scan.threshold=many", "expected a whole number, found `many`"),
        ("address_scan.threshold=0", "from 1 to"),
        ("address_scan.window=0", "above zero"),
        ("address_scan.window@10.0.0.0/8=5", "only a number"),
        ("address_scan.ignore_clients=10.0.0.0/33", "expected an address or a prefix"),
    ] {
        let report = report("", &[set]);
        assert!(report.contains(expected) && report.contains(set), "{report}");
    }
    assert!(matches!(RuleSet::load(None, &["oops".into()]), Err(LoadError::Setting(_))));
}

#[test]
fn a_cycle_of_alerts_points_at_both_lines() {
    let rules = "rule c { on alert b { alert 0 } }\nrule a { on alert b { alert 1 } }\nrule b { on alert a { alert 2 } }";
    let report = report(rules, &[]);
    assert!(report.contains("2 | rule a") && report.contains("3 | rule b"), "{report}");
    assert!(!report.contains("`c`") && report.contains("help: move one"), "{report}");
    compile(
        "rule a { table t: counter within 1s on packet { alert t.count } on alert a { t.add() } }",
        &[],
    );
}

#[test]
fn size_and_nesting_are_limited() {
    let doubling = "let x = (1, 1) ".to_owned() + &"let x = (x, x) ".repeat(100);
    let long = "let x = flags ".to_owned() + &"x = x + length ".repeat(5000) + "alert x";
    let deep = ["(", "not ", "-", "[", "1 + ", "if true { 1 } else ", "t["]
        .map(|part| "alert ".to_owned() + &part.repeat(50_000));
    for body in deep.into_iter().chain(["if true { ".repeat(50_000), doubling, long]) {
        let report = report(&format!("rule r {{ on packet {{ {body} }} }}"), &[]);
        assert!(
            ["levels deep", "too many parts", "steps"].iter().any(|limit| report.contains(limit))
        );
    }
}

#[test]
fn a_directory_is_its_rule_files_in_order() {
    let directory = tempfile::tempdir().unwrap();
    let load = || RuleSet::load(Some(directory.path()), &[]);
    assert!(matches!(load(), Err(LoadError::NoFiles(_))));
    let files: [(&str, &[u8]); 4] = [
        ("b.seine", b"rule b { } # caf\xc3\xa9"),
        ("a.seine", b"rule a { }"),
        ("notes.txt", b"?"),
        ("._a.seine", b"\xb0"),
    ];
    files
        .iter()
        .for_each(|(name, text)| std::fs::write(directory.path().join(name), text).unwrap());
    let rules = Program::compile(&load().unwrap()).unwrap().rules();
    assert!(rules.iter().map(|rule| &rule.name).eq(["a", "b"]));
}

#[test]
fn mangled_rules_compile_and_run_or_give_a_report() {
    let files = RuleSet::builtin().files;
    let extra = "é \u{feff} \r \" \\ ( ] . , - :: 0 -1 9223372036854775807 0.0.0.0/0 [] r\" @ = flow not return";
    let (mut compiled, mut refused) = (0, 0);
    for seed in 0..3000 {
        let rng = &mut Rng::with_seed(seed);
        let text = &files[rng.usize(..files.len())].1;
        let mut pieces: Vec<&str> =
            text.split_inclusive(|c: char| !c.is_alphanumeric() && c != '_').collect();
        pieces.retain(|piece| *piece != " ");
        for _ in 0..rng.u8(1..3) {
            let [at, other] = [(); 2].map(|()| rng.usize(..pieces.len()));
            match rng.u8(..8) {
                0 => pieces.truncate(at + 1),
                1 | 2 => pieces[at] = "",
                3 | 4 => pieces[at] = rng.choice(extra.split(' ').collect::<Vec<_>>()).unwrap(),
                _ => pieces[at] = pieces[other],
            }
        }
        let set = format!("all.{}=", pieces[rng.usize(..pieces.len())]) + pieces[0];
        let (text, sets) = (pieces.concat() + "\n", [set.as_str()]);
        let sets = if seed % 10 == 0 { &sets[..] } else { &[] };
        if let Err(report) = Program::compile(&rule_set(&text, sets)) {
            assert!(report.to_string().starts_with("error"));
            refused += 1;
        } else {
            let mut run = Run::new(&text, sets);
            for n in 0..30 {
                run.fail(host(1), host(n), n as u16 % 2);
                run.login(n % 9 == 0, host(1), host(n % 2), "root");
            }
            compiled += 1;
        }
    }
    assert!(compiled > 200 && refused > 200, "{compiled} compiled and {refused} were refused");
}

#[test]
fn a_bound_that_could_decide_is_refused_in_new_rules_alone() {
    for (body, is_refused) in [
        ("if seen.count >= 500 { alert client with { n: seen.count, seen: seen.samples } }", false),
        ("if seen.count >= server_port { alert client }", true),
        ("if seen.count * 2 > 500 { alert client }", true),
        ("if seen.contains(client) { alert client }", true),
        ("if time - seen.first_seen > 1s { alert client }", true),
        ("seen.remove(client) if seen.count > 5 { alert client }", true),
    ] {
        let table = "table seen: set<addr> within window keep 100";
        let text = format!("rule r {{ {table} on packet {{ seen.add(server) {body} }} }}");
        compile(&text, &[]);
        let refusal = Program::check_new(&rule_set(&text, &[])).err().map(|e| e.to_string());
        assert_eq!(refusal.is_some_and(|text| text.contains("could decide")), is_refused, "{body}");
    }
}
