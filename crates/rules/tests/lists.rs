//! What a list holds decides neither whether a rule compiles, nor where its state lives.

mod common;

use common::rule_set;
use seine_lists::ListVersion;
use seine_rules::{Program, RuleSet};

/// With no list, and with each kind of entry.
fn variants(text: &str) -> [RuleSet; 3] {
    [None, Some((1, 0)), Some((0, 1))].map(|sizes| {
        let list =
            sizes.map(|(prefixes, domains)| ListVersion { prefixes, domains, ..<_>::default() });
        RuleSet {
            lists: list.map(|it| ("feed".into(), it)).into_iter().collect(),
            ..rule_set(text, &[])
        }
    })
}

#[test]
fn a_load_keeps_all_counts() {
    let text = "rule r {
        table listed[addr]: counter within window
        table tries[addr]: counter within window
        on contact_missed {
            if client in @feed { listed[server].add()  if listed[server].count >= 5 { alert server } }
            tries[client].add()
            if tries[client].count >= 100 { alert client }
        }
    }";
    let keeps_counts = |layout_follows_data| {
        let compile = |rules| Program::compile(&RuleSet { layout_follows_data, ..rules }).unwrap();
        let all = variants(text).map(compile);
        all.iter().all(|old| all.iter().all(|new| new.keeps_counts(old, "r")))
    };
    assert!(keeps_counts(false));
    assert!(!keeps_counts(true), "stored rules must keep their layout");
}

#[test]
fn a_fault_behind_an_empty_list_is_refused_at_once() {
    let in_store = "rule r {
        table last[addr]: value<text> within 1h
        on tls_hello { if last[client] in @feed { alert client }  last[client] = name }
    }";
    let capped = "rule r {
        table missed[addr]: counter within 1h keep 3
        on contact_missed {
            if client in @feed { missed[client].add()  if missed[client].count > server_port { alert client } }
        }
    }";
    assert!(
        variants(in_store)
            .iter()
            .all(|it| Program::compile(it)
                .is_err_and(|it| it.to_string().contains("only the store")))
    );
    assert!(
        variants(capped)
            .iter()
            .all(|it| Program::check_new(it)
                .is_err_and(|it| it.to_string().contains("could decide")))
    );
}

#[test]
fn a_long_list_of_texts_can_be_replaced_by_numbers() {
    let users = Vec::from_iter((0..1000).map(|nth| format!("\"u{nth}\""))).join(",");
    let text = format!(
        "rule r {{ param users = [{users}]\n on login_failed {{ if user in users {{ alert user }} }} }}"
    );
    for value in ["root,1234", "1234"] {
        let mut rules = rule_set(&text, &[]).with_long_lists_apart();
        assert_eq!(rules.lists.len(), 1);
        rules.settings.push(("r.users".into(), value.into()));
        Program::compile(&rules).unwrap();
    }
}

#[test]
fn a_disabled_rule_keeps_a_long_list_that_it_needs_in_the_store() {
    let users = Vec::from_iter((0..1000).map(|nth| format!("\"u{nth}\""))).join(",");
    let text = format!(
        "rule r {{
            table last[addr]: value<text> within 1h
            on login_failed {{ if last[client] in [{users}] {{ alert client }}  last[client] = user }}
        }}"
    );
    let rules = rule_set(&text, &["r.enabled=false"]).with_long_lists_apart();
    Program::compile(&RuleSet { settings: Vec::new(), ..rules }).unwrap();
}

#[test]
fn a_table_that_an_empty_list_leaves_unused_has_no_counts_to_lose() {
    let emptied = |rest: &str| {
        let text = format!(
            "rule r {{
                table listed[addr]: counter within window
                table tries[addr]: counter within window
                on contact_missed {{
                    if client in @feed {{ listed[server].add()  if listed[server].count >= 5 {{ alert server }} }}
                    {rest} {{ tries[client].add()  if tries[client].count >= 100 {{ alert client }} }}
                }}
            }}"
        );
        let stored = |rules| Program::compile(&RuleSet { layout_follows_data: true, ..rules });
        let [none, loaded, _] = variants(&text).map(|rules| stored(rules).unwrap());
        [loaded.rule_that_lists_empty(&none), none.rule_that_lists_empty(&loaded)]
            .map(|rule| rule.is_some())
    };
    assert_eq!(emptied("if client in @feed"), [false; 2]);
    assert_eq!(emptied("if proto == TCP"), [true; 2]);
}
