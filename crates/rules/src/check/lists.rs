//! Searches in the lists that rules name, such as `@threats`.
//!
//! Only workers hold a list's entries, so every search runs on the shard. What the handlers of an
//! alert ask about its client or server is found there too, and travels with the firing.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seine_lists::{ListVersion, Nat64};

use super::statements::Body;
use crate::constant::Constant;
use crate::diagnostics::{Checked, Error};
use crate::graph::{FALSE, Node, Value, field};
use crate::long_lists::is_from_rules;
use crate::lookup::{Lookup, Search};
use crate::operators::Binary;
use crate::syntax::ast::Expr;
use crate::types::Type;
use crate::wire::Repr;

pub struct Lists<'a> {
    loaded: &'a BTreeMap<String, ListVersion>,
    nat64: &'a Nat64,
    folds_empty: bool,
    no_prefixes: Arc<Lookup>,
    lookups: RefCell<BTreeMap<(String, Search), Arc<Lookup>>>,
    /// Each list and end that the handlers of alerts ask about, in the order of their bits.
    asked_of_alerts: RefCell<Vec<(String, Value)>>,
}

/// What one handler does with lists.
#[derive(Default)]
pub struct ListUse {
    pub names: BTreeSet<String>,
    /// Whether it searches a list that has nothing of that kind, or the networks while none is named.
    pub has_idle_search: bool,
    /// Whether it does nothing until such a list is loaded, so that its events need not be computed.
    pub is_idle: bool,
}

impl<'a> Lists<'a> {
    pub fn new(
        loaded: &'a BTreeMap<String, ListVersion>,
        nat64: &'a Nat64,
        folds_empty: bool,
    ) -> Self {
        Self {
            loaded,
            nat64,
            folds_empty,
            no_prefixes: Arc::new(Lookup::by_prefix(&[], 0)),
            lookups: RefCell::default(),
            asked_of_alerts: RefCell::default(),
        }
    }

    pub fn are_asked_of_alerts(&self) -> bool {
        !self.asked_of_alerts.borrow().is_empty()
    }

    /// A search among no prefixes, unless such a search is folded.
    pub fn stand_in(&self) -> Option<Arc<Lookup>> {
        (!self.folds_empty).then(|| self.no_prefixes.clone())
    }

    fn has_entries(&self, name: &str, search: Search) -> bool {
        let is_of_address = matches!(search, Search::HasPrefix | Search::Prefix);
        self.loaded
            .get(name)
            .is_some_and(|it| if is_of_address { it.prefixes > 0 } else { it.domains > 0 })
    }

    fn lookup(&self, name: &str, search: Search) -> Option<Arc<Lookup>> {
        (!self.folds_empty || self.has_entries(name, search)).then(|| {
            let entries = self.loaded.get(name).and_then(|list| list.entries.clone());
            // A long constant must match as a short one does.
            let nat64 = (!is_from_rules(name)).then(|| self.nat64.clone());
            let new = || Arc::new(Lookup::Listed(search, entries, nat64));
            self.lookups.borrow_mut().entry((name.into(), search)).or_insert_with(new).clone()
        })
    }
}

impl Body<'_> {
    pub fn search_list(&mut self, name: &str, search: Search, value: Value) -> Value {
        self.list_use.names.insert(name.into());
        self.list_use.has_idle_search |= !self.lists.has_entries(name, search);
        let Some(lookup) = self.lists.lookup(name, search) else {
            return match search.gives() {
                Repr::Text => self.graph.add(Node::Text([].into()), Repr::Text),
                _ => FALSE,
            };
        };
        let is_end = search == Search::HasPrefix && [field::CLIENT, field::SERVER].contains(&value);
        let carried = (self.handles_alert && is_end).then(|| self.ask_of_alert(name, value));
        carried.flatten().unwrap_or_else(|| self.graph.look_up(&lookup, value))
    }

    /// `LISTS.entry(VALUE)`. Of several lists, the first that has one gives it.
    pub fn entry_in(&mut self, lists: &Expr, member: &Expr) -> Checked<Value> {
        let members = self.settings.constants.evaluate(lists)?.members().to_vec();
        let (names, constants) = Constant::part_named(members);
        if names.is_empty() || !constants.is_empty() {
            return Err(Error::new(lists.span, "expected a named list, such as `@threats`"));
        }
        let value = self.value(member)?;
        let search = match value.ty {
            Type::Addr => Search::Prefix,
            Type::Text => Search::Domain,
            ty => return Err(Error::new(member.span, format!("a list holds no `{ty}`"))),
        };
        let host = self.host(value.words[0]);
        let none = self.graph.add(Node::Text([].into()), Repr::Text);
        let mut entry = self.search_list(&names[0], search, host);
        for name in &names[1..] {
            let next = self.search_list(name, search, host);
            let is_none = self.graph.binary(Binary::TextEqual, entry, none);
            entry = self.graph.select(is_none, next, entry);
        }
        Ok(entry)
    }

    fn ask_of_alert(&mut self, name: &str, end: Value) -> Option<Value> {
        let (mut asked, question) = (self.lists.asked_of_alerts.borrow_mut(), (name.into(), end));
        if !asked.contains(&question) && asked.len() < i64::BITS as usize {
            asked.push(question.clone());
        }
        let bit = self.int(1 << asked.iter().position(|it| *it == question)?);
        let found = self.graph.binary(Binary::BitAnd, field::LISTED_ENDS, bit);
        Some(self.graph.binary(Binary::Equal, found, bit))
    }

    /// The answers that go with a firing of this handler.
    pub fn listed_ends(&mut self) -> Option<Value> {
        if !self.is_handled || !self.lists.are_asked_of_alerts() {
            return None;
        } else if self.handles_alert {
            return Some(field::LISTED_ENDS);
        }
        let mut all = FALSE;
        for (nth, (name, end)) in self.lists.asked_of_alerts.borrow().iter().enumerate() {
            let is_listed = self.graph.look_up(&self.lists.lookup(name, Search::HasPrefix)?, *end);
            let bit = self.int(1 << nth);
            let bit = self.graph.select(is_listed, bit, FALSE);
            all = self.graph.binary(Binary::BitOr, all, bit);
        }
        Some(all)
    }
}
