//! How two rule sets differ, for a person.

use std::collections::BTreeMap;

use seine_rules::{Networks, Program, RuleInfo, RuleSet};

/// One line for each rule or setting that is added, removed or changed.
pub fn changes(old: &Program, new: &Program) -> Vec<String> {
    let (old_rules, new_rules) = (old.rules(), new.rules());
    let named = |rules: &[RuleInfo], name: &str| rules.iter().position(|rule| rule.name == name);
    let removed = old_rules.iter().filter(|rule| named(&new_rules, &rule.name).is_none());
    let mut lines: Vec<_> = removed.map(|rule| format!("removed  {}", rule.name)).collect();
    let mut rules_by_change = BTreeMap::<String, Vec<&str>>::new();
    for rule in &new_rules {
        let name = &rule.name;
        let Some(before) = named(&old_rules, name).map(|at| &old_rules[at]) else {
            lines.push(format!("added    {name}"));
            continue;
        };
        if !before.source.lines().eq(rule.source.lines()) {
            lines.push(format!("edited   {name}"));
        }
        for change in differences(&settings(before), &settings(rule)) {
            rules_by_change.entry(change).or_default().push(name);
        }
        if before.enabled && rule.enabled && !new.keeps_counts(old, name) {
            lines.push(format!("emptied  {name}: a table changed, so it counts afresh"));
        }
    }
    let limits = |program: &Program| {
        program.needs().limits.settings().map(|(name, value)| (name.to_owned(), value)).into()
    };
    for change in differences(&limits(old), &limits(new)) {
        rules_by_change.entry(change).or_default().push("flow");
    }
    for (change, mut rules) in rules_by_change {
        if rules.len() > 1 && rules.len() == new_rules.len() {
            rules = vec!["all"];
        }
        lines.extend(rules.iter().map(|rule| format!("set      {rule}.{change}")));
    }
    lines
}

/// One line for each part that rules share whose text is new. One that is only added changes no
/// rule, unless another has gone.
pub fn edited_parts(old: &RuleSet, new: &RuleSet) -> Vec<String> {
    if old.files == new.files {
        return Vec::new();
    }
    let (old, new) = (old.shared_parts(), new.shared_parts());
    let lacks = |parts: &[(String, String)], (heading, text): &(String, String)| {
        !parts.iter().any(|other| other.0 == *heading && other.1.lines().eq(text.lines()))
    };
    let has_lost_one = old.iter().any(|part| lacks(&new, part));
    let edited = new.iter().filter(|part| has_lost_one && lacks(&old, part));
    edited.map(|(heading, _)| format!("edited   {heading}")).collect()
}

pub fn changed_networks(old: &RuleSet, new: &RuleSet) -> impl Iterator<Item = String> {
    let [old, new] = [old, new].map(|rules| {
        let mut networks = Settings::new();
        for (key, value) in rules.settings.iter().filter(|(key, _)| Networks::is_setting(key)) {
            let entry = networks.entry(key.clone()).and_modify(|all| all.extend([",", value]));
            entry.or_insert_with(|| value.clone());
        }
        networks
    });
    differences(&old, &new).into_iter().map(|change| format!("set      {change}"))
}

type Settings = BTreeMap<String, String>;

fn settings(rule: &RuleInfo) -> Settings {
    let settings = rule.settings.iter().map(|s| (s.name.clone(), s.value.clone()));
    settings.chain([("enabled".into(), rule.enabled.to_string())]).collect()
}

fn differences(old: &Settings, new: &Settings) -> Vec<String> {
    let names = old.keys().chain(new.keys().filter(|name| !old.contains_key(*name)));
    let changed = names.filter(|name| old.get(*name) != new.get(*name)).map(|name| {
        let values = [old, new].map(|side| side.get(name).filter(|value| !value.is_empty()));
        let [from, to] = values.map(|value| value.map_or("none", String::as_str));
        format!("{name}: {from} -> {to}")
    });
    changed.collect()
}
