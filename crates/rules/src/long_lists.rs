//! Takes long constant lists out of the rules' text, so that a cluster treats them as data.

use seine_lists::{Entries, List, ListVersion, is_plain_name};

use crate::constant::Constant;
use crate::diagnostics::Sources;
use crate::syntax::lexer::{Kind, Token, folded_tokens};
use crate::types::Type;
use crate::{Program, RuleSet};

/// A shorter one compiles within a millisecond or two.
const LEAST_MEMBERS: usize = 1_000;
/// No user's list has such a name.
const MARK: char = '_';
const NAME_DIGITS: usize = 16;

/// Whether the list of this name was written in the rules.
pub fn is_from_rules(name: &str) -> bool {
    name.starts_with(MARK)
}

impl RuleSet {
    /// Rules that raise the same alerts, and name their long lists. One that they need as a
    /// constant, or in the store, stays.
    pub fn with_long_lists_apart(mut self) -> Self {
        let mut found = Vec::new();
        for (file, (_, text)) in self.files.iter().enumerate() {
            found.extend(long_lists(text).into_iter().map(|(written, list)| (file, written, list)));
        }
        let with = |rules: &Self, found: &[(usize, String, ListVersion)]| {
            let mut rules = rules.clone();
            for (file, written, list) in found {
                let name = format!("{MARK}{}", &list.hash[..NAME_DIGITS]);
                let text = &mut rules.files[*file].1;
                *text = text.replacen(written, &format!("(@{name})"), 1);
                rules.lists.insert(name, list.clone());
            }
            // A rule that is disabled now may need it in the store too.
            let mut enabled = rules.clone();
            enabled.settings.push(("all.enabled".into(), "true".into()));
            (rules.check_list_sizes().is_ok() && Program::compile(&enabled).is_ok())
                .then_some(rules)
        };
        match found.first().and_then(|_| with(&self, &found)) {
            Some(rules) => self = rules,
            None => found.chunks(1).for_each(|one| self = with(&self, one).unwrap_or(self.clone())),
        }
        let is_named = |name: &str| self.files.iter().any(|(_, text)| text.contains(name));
        self.lists.retain(|name, _| !is_from_rules(name) || is_named(name));
        self
    }
}

/// Each as it is written, brackets included.
fn long_lists(text: &str) -> Vec<(String, ListVersion)> {
    let mut sources = Sources::default();
    let whole = sources.add("", text);
    let tokens = folded_tokens(sources.text(whole), whole).unwrap_or_default();
    let lists = tokens.split_inclusive(|token| token.text == "]").filter_map(|tokens| {
        let first = tokens.iter().rposition(|token| token.text == "[")?;
        let [open, members @ .., close] = &tokens[first..] else { return None };
        let list = List::new(entries(members)?);
        Some((sources.text(open.span.to(close.span)).to_owned(), list.into()))
    });
    lists.collect()
}

fn entries(tokens: &[Token]) -> Option<Entries> {
    let runs = tokens.iter().filter(|token| token.text != ",").map(|token| match &token.kind {
        Kind::Literal(run) => Some(run.members()),
        _ => None,
    });
    let (runs, mut entries) = (runs.collect::<Option<Vec<_>>>()?, Entries::default());
    (runs.iter().map(|run| run.len()).sum::<usize>() >= LEAST_MEMBERS).then_some(())?;
    for member in runs.into_iter().flatten() {
        match member.to(&Type::Prefix).as_ref().unwrap_or(member) {
            Constant::Prefix(prefix) => entries.prefixes.push(*prefix),
            Constant::Text(text) => entries
                .domains
                .push(str::from_utf8(text).ok().filter(|it| is_plain_name(it))?.into()),
            _ => return None,
        }
    }
    Some(entries)
}
