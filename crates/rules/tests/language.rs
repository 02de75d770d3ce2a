//! What each part of the language means, and what the compiler concludes from it.

mod common;

use common::{NOTHING, Run, addr, compile, event, host, with_fields, with_texts};
use seine_model::{Direction, EventKind, SECOND, Value};
use seine_rules::{Program, RuleSet, Whole};

/// The subject that a handler raises for one failed login.
fn subject(body: &str) -> String {
    let tables = "table s[int]: set<int> within 1s table c: counter within 1s table v: value<text, int> within 1s";
    let mut run = Run::new(&format!("rule r {{ {tables} on login_failed {{ {body} }} }}"), &[]);
    run.login(false, host(258), addr("2001:db8::7"), "Www.Example.org");
    run.alerts.into_iter().map(|alert| alert.subject).collect()
}

#[test]
fn an_ignore_list_adds_up_from_changes_to_all_rules_and_to_one() {
    let mut rules = seine_rules::RuleSet::builtin();
    for (key, value) in
        [("all", "10.0.0.1"), ("port_scan", "10.0.0.2"), ("all", ""), ("all", "::1")]
    {
        rules.settings.push((format!("{key}.ignore_clients"), value.into()));
    }
    for rule in seine_rules::Program::compile(&rules).unwrap().rules() {
        let own = if rule.name == "port_scan" { "10.0.0.2/32," } else { "" };
        let list = rule.settings.iter().find(|setting| setting.name == "ignore_clients").unwrap();
        assert_eq!(list.value, format!("10.0.0.1/32,{own}::1/128"));
    }
}

#[test]
fn expressions() {
    for (expression, expected) in [
        ("1 + 2 * 3 - -4, (1 + 2) * 3, 7 / 2, 7 % 4, 0x10 | 3 & 1", "11 9 3 3 17"),
        (
            "server_port / 0, server_port % 0, 9223372036854775807 + server_port",
            "0 0 9223372036854775807",
        ),
        (
            "1 < 2, 2 <= 2, 2 > 2, 1 >= 2, 1 != 1, not 1 == 2 and true or false",
            "true true false false false true",
        ),
        (
            "1m + 500ms, 1h / 1m, time - (time - 2s), time",
            "60.5s 60 2s 2027-01-15T08:00:00.000000+0000",
        ),
        (
            "client.prefix(24, 64), server.prefix(24, 32), client.prefix(0, 0)",
            "10.0.1.0/24 2001:db8::/32 0.0.0.0/0",
        ),
        (
            "client in 10.0.0.0/23, client in [10.0.0.0/24, ::/0], server not in [2001:db8::7]",
            "true false false",
        ),
        ("server_port in [20, 21], service in [\"ssh\"], 1 in []", "true false false"),
        (
            "client.prefix(16, 0) == 10.0.0.0/16, server.is_v6, max(client, server), min(3, 2)",
            "true true 2001:db8::7 2",
        ),
        (
            "user.lower, user.length, user.longest_label, user.last_labels(2)",
            "www.example.org 15 7 Example.org",
        ),
        ("user.starts_with(\"W\"), user.ends_with(\"W\"), user.contains(\"x\")", "true false true"),
        (
            r#"service, "a\x00\\", r"\d", (1, (2, 3)).1.0, (1, "a") == (1, "a")"#,
            r"ftp a\x00\x5c \x5cd 2 true",
        ),
        ("if proto == UDP { 1 } else if proto == TCP { 2 } else { 3 }", "2"),
    ] {
        assert_eq!(subject(&format!("alert {expression}")), expected, "{expression}");
    }
}

#[test]
fn statements() {
    for (body, expected) in [
        ("let x = 1 if server_port == 21 { x = 2 let x = 5 x = 6 } else { x = 3 } alert x", "2"),
        ("let x = 1 if server_port == 22 { x = 2 return } alert x", "1"),
        ("if proto == TCP { if server_port == 21 { return } } alert 1", ""),
        ("if proto == TCP { if server_port == 22 { return } } else { return } alert 1", "1"),
        ("s[1].add(5) s[1].add(5) s[1].add(6) s[2].add(7) alert s[1].count", "2"),
        (
            "let e = s[1] e.add(5) e.add(6) e.remove(5) alert e.count, e.contains(5), e.contains(6)",
            "1 false true",
        ),
        ("c.add() c.add(4) c.add(-9) let before = c.count c.clear() alert before, c.count", "5 0"),
        ("c.add() if server_port == 22 { c.add() } alert c.count", "1"),
        ("let old = v v = (user, old.1 + 1) alert old.1, v, v.exists", "0 Www.Example.org 1 true"),
    ] {
        assert_eq!(subject(body), expected, "{body}");
    }
}

#[test]
fn a_value_lasts_for_its_window_after_the_last_write() {
    let rule = "rule r { param window = 1s table v[addr]: value<int> within 10s
        on login_failed { v[client] = v[client] + 1 } on login_succeeded { alert v[client] } }";
    let mut run = Run::new(rule, &[]);
    for (after_ns, reads) in [(0, false), (9 * SECOND, false), (10 * SECOND - 1, true), (1, true)] {
        run.now += after_ns;
        run.login(reads, host(1), host(2), "");
    }
    assert_eq!(run.raised(), ["r 2", "r 0"]);
}

#[test]
fn scope_and_tier_follow_the_keys() {
    for (key, body, expected) in [
        ("flow", "t[flow].add()", "flow shard"),
        ("addr, addr", "t[client, server].add() t[server, client].add()", "pair shard"),
        ("addr, addr", "t[min(client, server), max(client, server)].add()", "pair shard"),
        (
            "addr, addr",
            "let b = server if user == \"\" { b = client } t[client, b].add()",
            "host keyed",
        ),
        ("prefix, addr", "t[client.prefix(24, 64), server].add()", "host keyed"),
        (
            "prefix, prefix",
            "t[client.prefix(24, 64), server.prefix(24, 64)].add()",
            "cross-flow keyed",
        ),
        ("int", "t[1].add()", "global central"),
        ("addr", "t[client].add() t[server].add()", "host central"),
        ("addr", "t[last[client]].add()", "host central"),
        ("addr, addr", "if last[client] == server { t[server, client].add() }", "pair keyed"),
        (
            "addr, addr",
            "t[client, server].add() if last[client] == server { alert t[client, server].count }",
            "pair shard",
        ),
    ] {
        let tables =
            format!("table t[{key}]: counter within 1s table last[addr]: value<addr> within 1s");
        let program = compile(&format!("rule r {{ {tables} on login_failed {{ {body} }} }}"), &[]);
        let state = &program.explain()[0];
        assert_eq!(format!("{} {}", state.scope, state.tier), expected, "{body}");
    }
}

#[test]
fn a_table_keeps_what_its_comparisons_need() {
    for (condition, keeps) in [
        ("t.count >= 5", Some(5)),
        ("t.count > 5 or t.count < 3", Some(6)),
        ("5 == t.count", Some(6)),
        ("t.count >= server_port", None),
        ("t.count * 2 >= 5", None),
        ("t.count >= 5 and t.contains(1)", None),
    ] {
        let handler =
            format!("t.add(server_port) if {condition} {{ alert 1 with {{ n: t.count }} }}");
        let program = compile(
            &format!("rule r {{ table t: set<int> within 1s on packet {{ {handler} }} }}"),
            &[],
        );
        assert_eq!(program.explain()[0].keeps, keeps, "{condition}");
    }
}

#[test]
fn a_comparison_that_an_alert_only_shows_keeps_more_and_never_less() {
    for (condition, shown, keeps) in [
        ("t.count >= 3", r#"saying if t.count >= 10 { "a" } else { "b" }"#, Some(10)),
        ("t.count >= 3", "with { heavy: t.count > 10 }", Some(11)),
        ("t.count >= 30", "with { heavy: t.count > 10 }", Some(30)),
        ("server_port == 1", "with { n: t.count, heavy: t.count > 10 }", None),
    ] {
        let handler = format!("t.add(server_port) if {condition} {{ alert 1 {shown} }}");
        let program = compile(
            &format!("rule r {{ table t: set<int> within 1s on packet {{ {handler} }} }}"),
            &[],
        );
        assert_eq!(program.explain()[0].keeps, keeps, "{shown}");
    }
}

#[test]
fn only_what_the_store_uses_is_sent() {
    let rule = "rule r { table t[addr]: counter within 1s on login_failed {
        if user != \"root\" { t[client].add(user.length) } } }";
    let mut run = Run::new(rule, &[]);
    run.login(false, host(1), host(2), "root");
    run.login(false, host(1), host(2), "someone with a long name");
    // The handler, the client's family and address, the zone, and the length.
    assert_eq!(run.updates, [1 + 5 + 1 + 1]);
}

#[test]
fn minor_flags_are_needed_unless_every_use_masks_them_out() {
    let needs = |[a, b]: [&str; 2]| {
        compile(&format!("rule a {{ {a} }} rule b {{ {b} }}"), &[]).needs().clone()
    };
    let masked = "on flow_started { if flags & (SYN | ACK) == SYN { alert client } }";
    for (other, reads) in [
        (masked, false),
        ("on packet { alert client }", false),
        ("on stray_segment { if flags == 0 { alert client } }", false),
        ("on packet { if flags == SYN { alert client } }", true),
        ("on flow_started { if flags & (SYN | 8) == SYN { alert client } }", true),
        ("on flow_started { if flags & client_port == 0 { alert client } }", true),
        ("on flow_started { alert flags }", true),
    ] {
        for both in [[masked, other], [other, masked]] {
            assert_eq!(needs(both).reads_minor_flags(), reads, "{both:?}");
        }
        let (narrow, mut both) = (needs([masked; 2]), needs([masked; 2]));
        both.extend(&needs([masked, other]));
        assert!(both.reads_minor_flags() == reads && both.covers(&narrow), "{other}");
        assert!(!reads || !narrow.covers(&both), "{other}");
    }
}

#[test]
fn needs_name_only_what_enabled_rules_read() {
    let rules = r#"
        rule a { on packet { let unused = length if flags == SYN { alert client } } }
        rule b { on packet { if length > 9000 { alert client } } }
        rule c { on stream r"\.\./" from client port [80, 8080] { alert "c" } }
        rule d { on stream "root:" port 80, tls_hello { alert "d" } }"#;
    assert!(compile(rules, &[]).needs().lengths);
    let program = compile(rules, &["b.enabled=false", "flow.attempt=250ms"]);
    let needs = program.needs();
    assert!(needs.events.iter().eq(&[
        EventKind::Packet,
        EventKind::TlsHello,
        EventKind::StreamMatch
    ]));
    assert_eq!((needs.lengths, needs.limits.attempt), (false, SECOND / 4));
    let patterns: Vec<_> =
        needs.patterns.iter().map(|p| (&*p.regex, &*p.server_ports, p.direction)).collect();
    assert_eq!(
        patterns,
        [(r"\.\./", &[80, 8080][..], Direction::FromClient), ("root:", &[80], Direction::Either)]
    );

    let mut run = Run::new(rules, &[]);
    run.send(with_fields(
        event(EventKind::StreamMatch, host(1), host(2), 80),
        &[("pattern", Value::Number(1))],
    ));
    assert_eq!(run.raised(), ["d d"]);

    let mut run =
        Run::new(r#"rule e { on stream "x" port 7, datagram "x" port 7 { alert proto } }"#, &[]);
    let datagram = event(EventKind::DatagramMatch, host(1), host(2), 7);
    run.send(with_fields(datagram, &[("pattern", Value::Number(1))]));
    assert_eq!(run.raised().len(), 1);
}

#[test]
fn a_byte_in_a_patterns_text_stands_for_itself() {
    let rules = r#"rule a { param p = "\xffé[\x80-\xfe]" on stream p port 445 { alert client } }"#;
    assert_eq!(compile(rules, &[]).needs().patterns[0].regex, r"\xffé[\x80-\xfe]");
    assert_eq!(compile(rules, &[r"a.p=\xfeSMB"]).needs().patterns[0].regex, r"\xfeSMB");
    for pattern in [r"\xcc\x90{4}", r"é+\x00\x2a\x28"] {
        let in_quotes = rules.replace(r"\xffé[\x80-\xfe]", pattern);
        assert_eq!(compile(&in_quotes, &[]).needs().patterns[0].regex, pattern);
        assert_eq!(compile(rules, &[&format!("a.p={pattern}")]).needs().patterns[0].regex, pattern);
    }
}

#[test]
fn handlers_for_some_ports_run_beside_those_for_all() {
    let rules = "
        rule a { param ports = [21] on attempt_failed { if server_port in ports { alert server_port } } }
        rule b { on attempt_failed { if server_port != 21 { alert server_port } } }
        rule c { on attempt_failed { if server_port == 21 or 23 == server_port { alert server_port } } }";
    let mut run = Run::new(rules, &["a.ports=22, 23"]);
    (21..25).for_each(|port| run.fail(host(1), host(2), port));
    assert_eq!(run.raised(), ["c 21", "a 22", "b 22", "a 23", "b 23", "c 23", "b 24"]);
}

fn example(name: &str) -> Run {
    let path = format!("{}/../../examples/rules/{name}.seine", env!("CARGO_MANIFEST_DIR"));
    Run::new(&std::fs::read_to_string(path).unwrap(), &[])
}

#[test]
fn the_random_walk_depends_on_order() {
    for (outcomes, raised) in [("FFFFAAAA", 1), ("FAFAFAFA", 0), ("AAAAFFFF", 1), ("AAAFFFFA", 0)] {
        let mut run = example("random_walk");
        for (server, outcome) in (100..).zip(outcomes.chars()) {
            let kind =
                if outcome == 'F' { EventKind::AttemptFailed } else { EventKind::AttemptAnswered };
            (0..3).for_each(|_| run.send(event(kind, host(1), host(server), 22)));
        }
        assert_eq!((run.alerts.len(), run.updates.len()), (raised, 8), "{outcomes}");
    }
}

#[test]
fn the_steps_of_an_intrusion_must_come_in_order() {
    let mut run = example("intrusion_steps");
    let look_up = |run: &mut Run| {
        for text in [b"a.test", b"b.test", b"c.test"] {
            run.send(with_texts(
                event(EventKind::Nxdomain, host(1), host(53), 53),
                &[("domain", text)],
            ));
        }
    };
    run.login(true, host(900), host(1), "early");
    (1..=5).for_each(|port| run.fail(host(700), host(1), port));
    look_up(&mut run);
    assert_eq!(run.raised(), NOTHING);
    run.login(true, host(800), host(1), "admin");
    look_up(&mut run);
    assert_eq!(run.alerts[0].evidence[1], ("user".into(), vec!["admin".into()]));
    assert_eq!(run.raised(), ["intrusion_steps 10.0.0.1"]);
}

#[test]
fn computed_keys_join_both_directions() {
    let (mut run, outside) = (example("computed_keys"), addr("192.0.2.1"));
    for _ in 0..15 {
        run.fail(outside, host(1), 22);
        run.fail(host(1), outside, 22);
        run.fail(host(1), host(2), 22);
    }
    assert_eq!(run.raised(), ["computed_keys 10.0.0.1 192.0.2.1", "computed_keys 192.0.2.1"]);
}

#[test]
fn two_keys_follow_a_chain_of_logins() {
    let mut run = example("two_keys");
    for (from, to) in [(3, 4), (1, 2), (2, 3), (3, 4)] {
        assert_eq!(run.raised(), NOTHING);
        run.login(true, host(from << 8), host(to << 8), "admin");
    }
    assert_eq!(run.raised(), ["login_chain 10.0.4.0"]);
}

#[test]
fn every_key_holds_the_zone() {
    let rules = "rule r {
        table ports[addr]: set<int> within window
        table all: counter within window
        on attempt_failed {
            ports[client].add(server_port)
            all.add()
            if ports[client].count >= 2 { alert client with { all: all.count } }
        }
    }";
    let failure = |zone, port| {
        let mut failure = event(EventKind::AttemptFailed, host(1), host(2), port);
        failure.endpoints.zone = zone;
        failure
    };
    let mut run = Run::new(rules, &[]);
    [(0, 21), (5, 22), (6, 23)].into_iter().for_each(|(zone, port)| run.send(failure(zone, port)));
    assert_eq!(run.raised(), NOTHING);
    [0, 5, 5].into_iter().for_each(|zone| run.send(failure(zone, 80)));
    let seen = run.alerts.iter().map(|alert| (alert.endpoints.zone, &*alert.evidence[0].1[0]));
    assert_eq!(Vec::from_iter(seen), [(0, "2"), (5, "2")]);

    // Rules that 0.1.0 stored add zones up, and their counts outlive the change to zoned keys.
    let stored = RuleSet { zoneless_keys: true, ..common::rule_set(rules, &[]) };
    for (second_zone, replaced) in [(5, false), (0, true)] {
        let (mut whole, mut alerts) =
            (Whole::new(Program::compile(&stored).unwrap().into()), vec![]);
        whole.event(&failure(0, 21), &mut alerts);
        if replaced {
            whole.set_program(common::compile(rules, &[]), 0);
        }
        whole.event(&failure(second_zone, 22), &mut alerts);
        assert_eq!(alerts.len(), 1);
    }
}

#[test]
fn a_table_keeps_what_it_declares_or_what_a_threshold_needs() {
    let rules = "rule r {
        param threshold = 2
        table ports[addr]: set<int> within window keep 4
        on attempt_failed { ports[client].add(server_port) }
        on attempt_answered {
            ports[client].remove(server_port)
            if ports[client].count >= threshold * 2 or server_port == 1 {
                alert server_port, ports[client].count
            }
        }
    }";
    for (sets, expected) in [(&[][..], "r 1 4"), (&["r.threshold@10.9.0.0/16=3"], "r 1 6")] {
        let mut run = Run::new(rules, sets);
        (1..20).for_each(|port| run.fail(host(1), host(2), port));
        run.send(event(EventKind::AttemptAnswered, host(1), host(2), 1));
        assert_eq!(run.raised(), [expected]);
    }
}

#[test]
fn names_can_be_taken_apart() {
    let rules = "rule r { on login_failed {
        alert user.labels, user.first_label, user.without_suffix(\".org\"), user.longest_consonant_run
    } }";
    let mut run = Run::new(rules, &[]);
    for name in ["www.xk99zq-b.org", "a.net.", ""] {
        run.login(false, host(1), host(2), name);
    }
    assert_eq!(run.raised(), ["r 3 www www.xk99zq-b 5", "r 2 a a.net. 1", "r 0   0"]);
}

#[test]
fn a_handler_is_skipped_only_where_it_can_do_nothing() {
    type Holds = fn(u8, bool) -> bool;
    let conditions: [(&str, Holds); 6] = [
        ("proto == TCP", |proto, _| proto == 6),
        ("proto not in [TCP, UDP]", |proto, _| proto != 6 && proto != 17),
        ("proto == 47 or client.is_v6", |proto, v6| proto == 47 || v6),
        ("proto > TCP and not client.is_v6", |proto, v6| proto > 6 && !v6),
        ("proto == UDP or server_port == 21", |_, _| true),
        ("if client.is_v6 { proto == ICMPV6 } else { proto == ICMP }", |proto, v6| {
            proto == if v6 { 58 } else { 1 }
        }),
    ];
    for (condition, holds) in conditions {
        let rule =
            format!("rule r {{ on flow_started {{ if {condition} {{ alert client, proto }} }} }}");
        let mut run = Run::new(&rule, &[]);
        for (client, proto) in
            [host(1), addr("::1")].into_iter().flat_map(|c| [1, 6, 17, 47, 58].map(|p| (c, p)))
        {
            let mut started = event(EventKind::FlowStarted, client, host(2), 21);
            started.endpoints.proto = proto;
            run.send(started);
            assert_eq!(
                !run.raised().is_empty(),
                holds(proto, !client.is_v4()),
                "{condition} {proto}"
            );
        }
    }
}

#[test]
fn an_own_pattern_takes_the_place_of_a_templates_equal_one() {
    let text = r#"template t { on stream r"evil" port 80 { alert server }  on stream r"other" port 80 { alert server } }
        rule r { use t  on stream r"evil" port 80 { alert client } }"#;
    assert_eq!(common::compile(text, &[]).needs().patterns.len(), 2);
}

#[test]
fn a_setting_of_0_4_has_no_escapes() {
    let rules = common::rule_set(
        "rule r { on login_failed { alert user } }",
        &[r"r.ignore_users=a\x41\x42"],
    );
    let ignores_plain_name = |literal_settings| {
        let rules = seine_rules::RuleSet { literal_settings, ..rules.clone() };
        seine_rules::Program::compile(&rules).unwrap().rules()[0]
            .settings
            .iter()
            .any(|it| it.value == "aAB")
    };
    assert_eq!([true, false].map(ignores_plain_name), [false, true]);
}

#[test]
fn a_table_by_subnet_is_reported_to_move_ipv6_hosts() {
    let [old, new] = ["", "nets[client.prefix(24, 64)].add()"].map(|more| {
        let text = format!(
            "rule r {{
                table hosts[addr]: counter within window
                table nets[prefix]: counter within window
                on attempt_failed {{ hosts[client].add()  {more} }}
            }}"
        );
        common::compile(&text, &[])
    });
    assert!(!new.keeps_counts(&old, "r"));
}

#[test]
fn tables_that_trade_places_are_reported_as_emptied() {
    let with = |first: &str, second: &str| {
        let text = format!(
            "rule r {{
                table {first}[addr]: counter within window
                table {second}[addr]: counter within window
                on contact_missed {{ a[client].add()  b[server].add()  if a[client].count + b[server].count > 9 {{ alert client }} }}
            }}"
        );
        common::compile(&text, &[])
    };
    assert!(with("a", "b").keeps_counts(&with("a", "b"), "r"));
    assert!(!with("b", "a").keeps_counts(&with("a", "b"), "r"));
}

#[test]
fn samples_show_the_ten_newest_members_however_few_a_comparison_needs() {
    let rule = "rule r {
        table tried[addr]: set<int> within 1h
        on attempt_failed { tried[client].add(server_port) }
        on login_failed {
            if tried[client].count >= 1 { alert client with { ports: tried[client].samples } }
        }
    }";
    let mut run = Run::new(rule, &[]);
    (1..=12).for_each(|port| run.fail(host(1), host(2), port));
    run.login(false, host(1), host(2), "ann");
    let newest = Vec::from_iter((3..=12).map(|port: u16| port.to_string()));
    assert_eq!(run.alerts[0].evidence[0], ("ports".into(), newest));
}

#[test]
fn a_flow_is_the_same_whichever_end_is_the_client() {
    let rule = "rule r {
        table began[flow]: value<bool> within 1m
        on flow_started { began[flow] = true }
        on flow_joined { if began[flow] { alert client_port, server_port } }
    }";
    for [own, other] in [[40_000, 123], [123, 40_000], [123, 123]] {
        let mut run = Run::new(rule, &[]);
        let mut send = |kind, [from, to]: [u32; 2], [client_port, server_port]: [u16; 2]| {
            let mut event = event(kind, host(from), host(to), server_port);
            event.endpoints.client_port = client_port;
            run.send(event);
            run.raised().len()
        };
        send(seine_model::EventKind::FlowStarted, [1, 2], [own, other]);
        let joined = seine_model::EventKind::FlowJoined;
        assert_eq!(send(joined, [2, 1], [other + 1, own]), 0);
        assert_eq!(send(joined, [2, 1], [other, own]), 1);
    }
}

#[test]
fn once_a_second_has_one_set_of_keys_for_each_use_in_a_handler_of_two_events() {
    let rule = "define is_first = once_a_second(client)
    rule r { on attempt_failed, contact_missed {
        if is_first { alert client, server_port }
        if is_first { alert server_port, client }
    } }";
    let mut run = Run::new(rule, &[]);
    run.fail(host(1), host(2), 1);
    run.miss(host(1), host(3), 2);
    assert_eq!(run.raised(), ["r 10.0.0.1 1", "r 1 10.0.0.1"]);
}

#[test]
fn a_definition_may_have_the_name_of_a_later_field() {
    let mut run =
        Run::new("define target = server  rule r { on dns_referred { alert target } }", &[]);
    run.send(event(seine_model::EventKind::DnsReferred, host(1), host(2), 53));
    assert_eq!(run.raised(), ["r 10.0.0.2"]);
}
