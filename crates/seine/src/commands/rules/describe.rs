//! Prints what the compiler makes of the rules.

use std::io::{self, Write};

use seine_rules::{Placement, Price, Program, RuleSet};

use crate::exit::usage;

pub fn check(program: &Program, out: &mut impl Write) -> io::Result<()> {
    let (rules, states) = (program.rules(), program.explain());
    let enabled = rules.iter().filter(|rule| rule.enabled).count();
    let local = states.iter().filter(|state| state.placement == Placement::Worker).count();
    warn_of_funnels(program, |_| true);
    writeln!(out, "No errors. Rules enabled: {enabled} of {}.", rules.len())?;
    writeln!(out, "Tables on workers: {local}. In the store: {}.", states.len() - local)
}

pub fn warn_of_funnels(program: &Program, is_meant: impl Fn(&String) -> bool) {
    let funnels = program.funnels().into_iter().filter(|it| is_meant(&it.rule));
    funnels.for_each(|funnel| eprintln!("warning: {funnel}"));
}

/// Says whether a rule is among `names`, which is every rule if there are none.
fn selection(program: &Program, names: &[String]) -> anyhow::Result<impl Fn(&String) -> bool> {
    let rules = program.rules();
    match names.iter().find(|name| rules.iter().all(|rule| rule.name != **name)) {
        Some(name) => {
            Err(usage(format!("no rule is named `{name}`; `seine rules show` lists them")))
        }
        None => Ok(|rule: &String| names.is_empty() || names.contains(rule)),
    }
}

pub fn explain(
    program: &Program,
    names: &[String],
    json: bool,
    out: &mut impl Write,
) -> anyhow::Result<()> {
    let selected = selection(program, names)?;
    let mut states = program.explain();
    states.retain(|state| selected(&state.rule));
    if json {
        warn_of_funnels(program, &selected);
        return Ok(writeln!(out, "{}", serde_json::to_string_pretty(&states)?)?);
    }
    for table in &states {
        let seine_rules::Explanation { rule, state, scope, placement, tier, reason, .. } = table;
        writeln!(out, "{rule}.{state}: scope {scope}, placement {placement} ({tier})\n  {reason}")?;
        if let Some(values) = table.keeps {
            writeln!(out, "  Each key keeps its newest {values} values.")?;
        }
        for line in &table.lines {
            writeln!(out, "    {}:{}: {}", line.file, line.line, line.text.trim())?;
            writeln!(out, "      ^ {}", line.note)?;
        }
        writeln!(out)?;
    }
    let prices = Vec::from_iter(program.prices().into_iter().filter(|it| selected(&it.rule)));
    if !prices.is_empty() {
        writeln!(
            out,
            "The most that one event costs. Rules with equal keys share their look-ups."
        )?;
    }
    for Price { rule, trigger, worker, store } in prices {
        let store = store.map_or("nothing".into(), |work| format!("an update, {work}"));
        writeln!(out, "  {rule} on {trigger}\n    worker: {worker}\n    store: {store}")?;
    }
    for funnel in program.funnels().iter().filter(|it| selected(&it.rule)) {
        writeln!(out, "\nwarning: {funnel}")?;
    }
    Ok(())
}

pub fn source(
    rules: &RuleSet,
    program: &Program,
    names: &[String],
    out: &mut impl Write,
) -> anyhow::Result<()> {
    let (selected, all) = (selection(program, names)?, program.rules());
    for (file, text) in &rules.files {
        let lines: Vec<_> = text.lines().collect();
        let of_file = all.iter().filter(|rule| rule.file == *file);
        for at in seine_rules::excerpt(&lines, of_file, |rule| selected(&rule.name)) {
            writeln!(out, "{}", lines[at])?;
        }
    }
    Ok(())
}

pub fn list(program: &Program, out: &mut impl Write) -> io::Result<()> {
    for rule in program.rules() {
        let disabled = if rule.enabled { "" } else { ", disabled" };
        writeln!(out, "{}: {} (id {}{disabled})", rule.name, rule.title, rule.signature_id)?;
        for setting in &rule.settings {
            writeln!(out, "  {}.{}={}", rule.name, setting.name, setting.value)?;
        }
    }
    writeln!(out, "flow: timeouts and limits of every flow")?;
    let limits = program.needs().limits.settings();
    limits.iter().try_for_each(|(name, value)| writeln!(out, "  flow.{name}={value}"))
}
