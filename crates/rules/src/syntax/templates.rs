//! Templates: items that several rules share. Each `use` parses the template's tokens anew.

use super::ast::{Items, Name, Trigger};
use super::parser::Parser;
use crate::diagnostics::{Checked, Error};

impl Parser<'_> {
    pub(super) fn template(&mut self) -> Checked<()> {
        let name = self.name("a template's name")?;
        if let Some((first, _)) = self.templates.iter().find(|first| first.0.text == name.text) {
            return Err(Error::twice("the template", &name.text, first.span, name.span));
        }
        let start = self.position();
        self.items(&name, &mut Vec::new())?;
        self.templates.push((name, start));
        Ok(())
    }

    /// What follows `use` in a rule.
    pub(super) fn template_items(&mut self, used: &mut Vec<Name>) -> Checked<Items> {
        let name = self.name("a template's name")?;
        if let Some(first) = used.iter().find(|first| first.text == name.text) {
            return Err(Error::new(name.span, format!("`{}` is used twice", name.text))
                .also(first.span, "first here"));
        }
        let Some(&(_, start)) = self.templates.iter().find(|known| known.0.text == name.text)
        else {
            let known = self.templates.iter().map(|known| known.0.text.as_str());
            let error = Error::unknown(name.span, "template", &name.text, known);
            return Err(error.label("a template must come before its use, in the same file"));
        };
        used.push(name.clone());
        self.detour(start, |parser| parser.items(&name, used))
    }
}

impl Items {
    pub(super) fn extend(&mut self, more: Self) {
        self.facts.extend(more.facts);
        self.constants.extend(more.constants);
        self.params.extend(more.params);
        self.retired.extend(more.retired);
        self.tables.extend(more.tables);
        self.handlers.extend(more.handlers);
    }

    /// Each of `own` takes the place of the item with its name or its event, or else follows.
    pub(super) fn amended_by(mut self, own: Self) -> Self {
        amend(&mut self.facts, own.facts, |fact| &fact.0);
        amend(&mut self.constants, own.constants, |constant| &constant.0);
        amend(&mut self.params, own.params, |param| &param.name);
        amend(&mut self.retired, own.retired, |retired| &retired.0);
        amend(&mut self.tables, own.tables, |table| &table.name);
        for (handled, _) in own.handlers.iter().flat_map(|handler| &handler.triggers) {
            for inherited in &mut self.handlers {
                inherited.triggers.retain(|(trigger, _)| !is_same_event(trigger, handled));
            }
        }
        self.handlers.iter_mut().for_each(|inherited| inherited.depth += 1);
        self.handlers.extend(own.handlers);
        self
    }
}

fn amend<T>(items: &mut Vec<T>, own: Vec<T>, name: fn(&T) -> &Name) {
    // Each is replaced once, so that the checker still finds what a rule declares twice.
    let mut inherited = Vec::from_iter(0..items.len());
    for item in own {
        let namesake = |at: &mut usize| name(&items[*at]).text == name(&item).text;
        let replaced = inherited.extract_if(.., namesake).next();
        match replaced {
            Some(at) => items[at] = item,
            None => items.push(item),
        }
    }
}

/// Only the checker can tell which patterns are equal.
fn is_same_event(a: &Trigger, b: &Trigger) -> bool {
    match (a, b) {
        (Trigger::Event(a), Trigger::Event(b)) | (Trigger::Alert(a), Trigger::Alert(b)) => {
            a.text == b.text
        }
        _ => false,
    }
}
