//! The manual's rules compile, and its tables are true.

mod common;

use common::compile;
use seine_model::{EventKind, Field, FieldType};
use seine_protocols::Service;

fn page(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../docs/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[test]
fn every_example_compiles() {
    for name in ["rules.md", "built-in-rules.md", "lists.md"] {
        let page = page(name);
        let blocks: Vec<_> =
            page.split("```seine\n").skip(1).filter_map(|rest| rest.split("```").next()).collect();
        assert!(!blocks.is_empty(), "{name} has no examples");
        blocks.into_iter().for_each(|block| _ = compile(block, &[]));
    }
}

#[test]
fn the_table_of_events_is_as_they_are_declared() {
    let row = |kind: &EventKind| {
        let readable = kind.fields().iter().filter(|field| field.ty != FieldType::Pattern);
        let fields = readable.map(|Field { name, note, .. }| match *note {
            "" => format!("`{name}`"),
            note => format!("`{name}` ({note})"),
        });
        format!("| `{}` | {} | {} |\n", kind.name(), kind.when(), Vec::from_iter(fields).join(", "))
    };
    let table = format!("|---|\n{}| `alert`", String::from_iter(EventKind::ALL.iter().map(row)));
    assert!(page("rules.md").contains(&table), "the table must read:\n{table}");
}

#[test]
fn every_service_is_listed() {
    let page = page("protocols.md");
    for name in Service::ALL.iter().map(|service| service.name()) {
        assert!(page.contains(&format!("| `{name}` |")), "{name} is not listed");
    }
}

#[test]
fn every_built_in_rule_is_listed_with_its_defaults() {
    let page = page("built-in-rules.md");
    for rule in compile("", &[]).rules() {
        let row = page.lines().find(|line| line.starts_with(&format!("| `{}` |", rule.name)));
        let row = row.unwrap_or_else(|| panic!("{} is not listed", rule.name));
        let [threshold, window, others @ ..] = &rule.settings[..] else { panic!() };
        assert!(row.contains(&format!("| {} | {} |", threshold.value, window.value)), "{row}");
        assert!(row.contains(&rule.technique), "{row}");
        let price = rule.description.split_once("To stay unnamed").map(|(_, price)| price);
        let price = price.unwrap_or_else(|| panic!("{} states no price", rule.name));
        assert!(row.contains(price.trim_start_matches([',', ' '])), "{row}\nlacks{price}");
        for setting in others {
            assert!(
                page.contains(&format!("`{}`", setting.name)),
                "{} is not listed",
                setting.name
            );
        }
    }
}
