//! From rule files and settings to typed rules whose handlers are data-flow graphs.

mod alerts;
mod change;
mod constants;
mod definitions;
mod events;
mod lists;
mod members;
mod networks;
mod once;
mod rule;
mod settings;
mod statements;
mod values;

use std::collections::{HashMap, HashSet};

use seine_model::Limits;

use self::change::{Change, EVERY_RULE, FLOW_LIMITS};
use self::constants::Constants;
use self::lists::Lists;
pub use self::once::ONCE_A_SECOND;
pub use self::rule::{Facts, Handler, Rule, Table, Trigger};
pub use self::settings::InForce;
use self::settings::Settings;
use crate::RuleSet;
use crate::diagnostics::{Checked, Error, FLAG, Sources};
use crate::networks::{Builder, Networks};
use crate::rule_set::GIVES_WAY;
use crate::syntax::{self, ast};

/// Checks every rule, the disabled ones too. Each text goes into `sources`.
pub fn check(
    rule_set: &RuleSet,
    sources: &mut Sources,
) -> Result<(Vec<Rule>, Limits, Networks), Vec<Error>> {
    let files = all(rule_set.files.iter().map(|(name, text)| {
        let whole = sources.add(name, text);
        let file = syntax::parse(sources, whole)?;
        let constants = Constants::default().with(&file.constants)?;
        definitions::check_names(&file.definitions, &constants)?;
        Ok((file, constants))
    }))?;
    let mut declared: Vec<(&ast::Rule, &(ast::File, Constants))> = Vec::new();
    for (at, file) in files.iter().enumerate() {
        let later = || files[at + 1..].iter().flat_map(|file| &file.0.rules);
        let gives_way = |rule: &ast::Rule| {
            rule_set.files[at].0 == GIVES_WAY && later().any(|own| own.name.text == rule.name.text)
        };
        declared.extend(file.0.rules.iter().filter(|it| !gives_way(it)).map(|rule| (rule, file)));
    }
    let names: Vec<&ast::Name> = declared.iter().map(|(rule, _)| &rule.name).collect();
    check_names(&names)?;

    let mut settings =
        all(declared.iter().map(|(rule, (_, outer))| Settings::declared(rule, outer)))?;
    let in_files = files
        .iter()
        .flat_map(|(file, constants)| file.sets.iter().map(|set| Change::of_file(set, constants)));
    let networks = check_networks(rule_set, sources)?;
    let of_flags = rule_set.settings.iter().filter(|(key, _)| !Networks::is_setting(key));
    let of_flags = of_flags.map(|(key, value)| Change::of_flag(key, value, sources));
    let mut limits = Limits::default();
    all(in_files.chain(of_flags).map(|change| {
        let change = if rule_set.literal_settings {
            change?.literal()
        } else {
            change?.without_wildcards()?
        };
        change.apply(&names, &mut settings, &mut limits)
    }))?;
    if !rule_set.literal_settings {
        all(declared.iter().zip(&mut settings).map(|((rule, _), it)| it.follow_params(rule)))?;
    }

    let (zoned, keys_follow_events) = (!rule_set.zoneless_keys, rule_set.keys_follow_events);
    let lists = &Lists::new(&rule_set.lists, &networks.nat64, rule_set.layout_follows_data);
    let handlers = declared.iter().flat_map(|(rule, _)| &rule.items.handlers);
    let handled = handlers.flat_map(|it| &it.triggers).filter_map(|(trigger, _)| match trigger {
        ast::Trigger::Alert(rule) => Some(&rule.text),
        _ => None,
    });
    let handled: HashSet<_> = handled.collect();
    let check_rule = |at: usize, lists: &Lists| {
        let (rule, (file, _)) = declared[at];
        let is_handled = handled.contains(&rule.name.text);
        let addressing =
            Addressing { zoned, keys_follow_events, networks: &networks, lists, is_handled };
        Rule::check(rule, &settings[at], &file.definitions, &names, addressing)
    };
    let check_rules = || all((0..declared.len()).map(|at| check_rule(at, lists)));
    let mut rules = check_rules()?;
    // Only now is it known what each firing must carry.
    if lists.are_asked_of_alerts() {
        rules = check_rules()?;
    }
    // A rule is laid out whatever its lists hold. They decide only which handlers can be spared.
    let folded = &Lists::new(&rule_set.lists, &networks.nat64, true);
    for (at, rule) in rules.iter_mut().enumerate() {
        if rule.handlers.iter().any(|handler| handler.list_use.has_idle_search) {
            let as_loaded = check_rule(at, folded).into_iter().flat_map(|rule| rule.handlers);
            for (handler, as_loaded) in rule.handlers.iter_mut().zip(as_loaded) {
                handler.list_use.is_idle = crate::analysis::awaits_list(&as_loaded);
            }
        }
    }
    check_ids(&rules)?;
    Ok((rules, limits, networks))
}

/// What tells hosts apart.
#[derive(Clone, Copy)]
struct Addressing<'a> {
    zoned: bool,
    /// As [`RuleSet::keys_follow_events`].
    keys_follow_events: bool,
    networks: &'a Networks,
    lists: &'a Lists<'a>,
    /// Whether any rule handles this one's alerts.
    is_handled: bool,
}

fn check_networks(rule_set: &RuleSet, sources: &mut Sources) -> Result<Networks, Vec<Error>> {
    let mut networks = Builder::default();
    let settings = rule_set.settings.iter().filter(|(key, _)| Networks::is_setting(key));
    all(settings.map(|(key, value)| {
        let placed = |why| Error::new(sources.add(FLAG, &format!("{key}={value}")), why);
        networks.add(key, value).map_err(placed)
    }))?;
    Ok(networks.finish())
}

/// Every value, or every error.
pub fn all<T>(results: impl Iterator<Item = Checked<T>>) -> Result<Vec<T>, Vec<Error>> {
    let mut errors = Vec::new();
    let values = results.filter_map(|result| result.map_err(|e| errors.push(e)).ok()).collect();
    if errors.is_empty() { Ok(values) } else { Err(errors) }
}

fn check_names(names: &[&ast::Name]) -> Result<Vec<()>, Vec<Error>> {
    let mut seen = HashMap::new();
    all(names.iter().map(|ast::Name { text, span }| match seen.insert(text, *span) {
        Some(first) => Err(Error::twice("the rule", text, first, *span)),
        None if [EVERY_RULE, FLOW_LIMITS].contains(&text.as_str()) => {
            Err(Error::new(*span, format!("`{text}` is kept for settings and cannot name a rule")))
        }
        None => Ok(()),
    }))
}

fn check_ids(rules: &[Rule]) -> Result<Vec<()>, Vec<Error>> {
    let mut seen = HashMap::new();
    let given = rules.iter().filter_map(|rule| Some((rule.facts.id, rule.id_span?)));
    all(given.map(|(id, span)| match seen.insert(id, span) {
        Some(first) => Err(Error::twice("the id", &id.to_string(), first, span)),
        None => Ok(()),
    }))
}
