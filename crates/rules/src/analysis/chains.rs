//! Rules that build on each other's alerts.

use crate::check::{Rule, Trigger};
use crate::diagnostics::{Checked, Error, Span};
use crate::graph::Action;

/// A handler that turns one rule's alerts into its own rule's.
#[derive(Clone, Copy)]
struct Link {
    source: usize,
    trigger: Span,
    alert: Span,
}

/// For each rule, whether it handles alerts or its own are handled.
pub fn chained(rules: &[Rule]) -> Vec<bool> {
    let mut chained = vec![false; rules.len()];
    for (index, rule) in rules.iter().enumerate() {
        for handler in &rule.handlers {
            if let Trigger::Alert(source) = handler.trigger {
                (chained[index], chained[source]) = (true, true);
            }
        }
    }
    chained
}

/// Refuses rules whose alerts can set each other off for ever.
pub fn check_cycles(rules: &[Rule]) -> Checked<()> {
    let mut links: Vec<Vec<Link>> = rules.iter().map(links_of).collect();
    // Rules that wait on no other are peeled off. What remains is a cycle, or follows one.
    let mut before = usize::MAX;
    while std::mem::replace(&mut before, links.iter().map(Vec::len).sum()) != before {
        for rule in 0..links.len() {
            links[rule] =
                links[rule].iter().filter(|link| !links[link.source].is_empty()).copied().collect();
        }
    }
    let Some(mut rule) = links.iter().position(|links| !links.is_empty()) else { return Ok(()) };
    let mut path = Vec::new();
    while !path.contains(&rule) {
        path.push(rule);
        rule = links[rule][0].source;
    }
    let name = |rule: usize| &rules[rule].facts.name;
    let message = format!("an alert of `{}` can lead to another of the same rule", name(rule));
    let mut error = Error::new(links[rule][0].trigger, message);
    for &member in path.iter().skip_while(|&&member| member != rule) {
        let Link { source, trigger, alert } = links[member][0];
        let handles = format!("`{}` handles the alerts of `{}`", name(member), name(source));
        error = if member == rule { error.label(handles) } else { error.also(trigger, handles) };
        error = error.also(alert, "and raises its own here");
    }
    Err(error.help("move one of these handlers into a new rule, whose alerts none of them handles"))
}

fn links_of(rule: &Rule) -> Vec<Link> {
    let links = rule.handlers.iter().filter_map(|handler| {
        let Trigger::Alert(source) = handler.trigger else { return None };
        let raise = handler.effects.iter().find(|e| matches!(e.action, Action::Raise { .. }))?;
        Some(Link { source, trigger: handler.span, alert: raise.span })
    });
    links.collect()
}
