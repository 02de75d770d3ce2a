//! How two rule sets differ, for a person.

use std::collections::BTreeMap;

use seine_rules::{Program, RuleInfo};

/// One line for each rule or setting that is added, removed or changed.
pub fn changes(old: &Program, new: &Program) -> Vec<String> {
    let (old_rules, new_rules) = (old.rules(), new.rules());
    let named = |rules: &[RuleInfo], name: &str| rules.iter().position(|rule| rule.name == name);
    let removed = old_rules.iter().filter(|rule| named(&new_rules, &rule.name).is_none());
    let mut lines: Vec<_> = removed.map(|rule| format!("removed  {}", rule.name)).collect();
    for rule in &new_rules {
        let name = &rule.name;
        let Some(before) = named(&old_rules, name).map(|at| &old_rules[at]) else {
            lines.push(format!("added    {name}"));
            continue;
        };
        if !before.source.lines().eq(rule.source.lines()) {
            lines.push(format!("edited   {name}"));
        }
        lines.extend(differences(name, &settings(before), &settings(rule)));
        if before.enabled && rule.enabled && !new.keeps_counts(old, name) {
            lines.push(format!("emptied  {name}: a window or a key changed, so it counts afresh"));
        }
    }
    let limits = |program: &Program| {
        program.needs().limits.settings().map(|(name, value)| (name.to_owned(), value)).into()
    };
    lines.extend(differences("flow", &limits(old), &limits(new)));
    lines
}

type Settings = BTreeMap<String, String>;

fn settings(rule: &RuleInfo) -> Settings {
    let settings = rule.settings.iter().map(|s| (s.name.clone(), s.value.clone()));
    settings.chain([("enabled".into(), rule.enabled.to_string())]).collect()
}

fn differences(rule: &str, old: &Settings, new: &Settings) -> Vec<String> {
    let names = old.keys().chain(new.keys().filter(|name| !old.contains_key(*name)));
    let changed = names.filter(|name| old.get(*name) != new.get(*name)).map(|name| {
        let [from, to] = [old, new].map(|side| side.get(name).map_or("none", String::as_str));
        format!("set      {rule}.{name}: {from} -> {to}")
    });
    changed.collect()
}
