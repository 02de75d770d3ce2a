//! Turns a handler's statements into guarded effects.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::definitions::Scope;
use super::events::{self, Field};
use super::lists::{ListUse, Lists};
use super::settings::{IgnoreLists, Settings};
use super::{Addressing, Handler, Table, Trigger};
use crate::Networks;
use crate::diagnostics::{Checked, Error, Span};
use crate::graph::{
    Access, Action, Condition, Effect, Entry, FALSE, Graph, MAX_VALUES, Node, TRUE, Typed, Value,
    field,
};
use crate::lookup::Lookup;
use crate::operators::Binary;
use crate::syntax::ast::{Definition, Expr, ExprKind, Name, Statement};
use crate::types::Type;
use crate::wire::Repr;

/// The most words in one tuple, key or subject.
pub const MAX_WORDS: usize = 24;

/// A handler that is being checked.
pub struct Body<'a> {
    pub settings: &'a Settings,
    pub networks: &'a Networks,
    pub lists: &'a Lists<'a>,
    pub list_use: ListUse,
    pub handles_alert: bool,
    /// Whether any rule handles this one's alerts.
    pub is_handled: bool,
    pub by_prefix: Vec<(&'a str, Arc<Lookup>, Value)>,
    pub tables: &'a mut Vec<Table>,
    pub keys_follow_events: bool,
    /// The tables that these statements got for other events, and have yet to use for this one.
    pub shared_tables: Vec<usize>,
    /// What follows the parts of every key: the zone, or nothing.
    pub key_suffix: Option<Value>,
    pub fields: Vec<Field>,
    pub graph: Graph,
    pub effects: Vec<Effect>,
    /// What holds wherever the code that is being checked runs.
    pub guard: Vec<Condition>,
    /// Innermost last.
    pub variables: Vec<(Name, Variable)>,
    pub scope: Scope<'a>,
    /// How many uses of definitions have been expanded.
    pub expansions: usize,
    /// Gathers the trails of the variables that an expression reads.
    pub trail: BTreeSet<Span>,
}

#[derive(Clone)]
pub enum Variable {
    /// With the assignments and branches that it came through.
    Value(Typed, BTreeSet<Span>),
    /// Another name for one key's set or counter.
    Entry(Entry),
}

impl<'a> Body<'a> {
    pub(super) fn check(
        trigger: Trigger,
        span: Span,
        statements: &[Statement],
        settings: &'a Settings,
        definitions: &'a [Definition],
        (tables, first_shared): (&'a mut Vec<Table>, usize),
        Addressing { zoned, keys_follow_events, networks, lists, is_handled }: Addressing<'a>,
    ) -> Checked<Handler> {
        let mut fields = events::fields(&trigger);
        let is_bare_table =
            |name| tables.iter().any(|table| table.name == name && table.key.is_empty());
        fields.retain(|field| !(field.can_be_hidden && is_bare_table(field.name)));
        let mut body = Self {
            settings,
            lists,
            list_use: ListUse::default(),
            handles_alert: trigger.kind().is_none(),
            is_handled,
            networks,
            by_prefix: settings.by_prefix(),
            keys_follow_events,
            shared_tables: Vec::from_iter(
                (first_shared..tables.len()).filter(|_| !keys_follow_events),
            ),
            tables,
            key_suffix: zoned.then_some(field::ZONE),
            fields,
            graph: Graph::new(trigger.own_fields()),
            effects: Vec::new(),
            guard: Vec::new(),
            variables: Vec::new(),
            scope: Scope::of_handler(definitions),
            expansions: 0,
            trail: BTreeSet::new(),
        };
        let client = body.client();
        body.fields.iter_mut().filter(|it| it.name == "client").for_each(|it| it.words[0] = client);
        let ignored = body.is_ignored(&trigger, settings.ignore_lists());
        body.given(ignored, true, |body| body.effect(Action::CountIgnored, &[], span));
        body.given(ignored, false, |body| body.block(statements))?;
        let handler = Handler {
            trigger,
            span,
            graph: body.graph,
            effects: body.effects,
            list_use: body.list_use,
        };
        handler.check_size().map(|()| handler)
    }

    fn is_ignored(&mut self, trigger: &Trigger, lists: IgnoreLists) -> Value {
        let searches = [
            (lists.clients, Some(field::CLIENT)),
            (lists.servers, Some(field::SERVER)),
            (lists.users, trigger.register("user")),
            (lists.domains.clone(), trigger.register("domain")),
            (lists.domains, trigger.register("name")),
        ];
        let mut ignored = FALSE;
        for (list, field) in searches {
            let Some(field) = field else { continue };
            let listed = list.constants.map_or(FALSE, |it| self.graph.look_up(&it, field));
            ignored = self.graph.binary(Binary::Or, ignored, listed);
            for name in &list.named {
                let listed = self.search_list(name, list.search, field);
                ignored = self.graph.binary(Binary::Or, ignored, listed);
            }
        }
        ignored
    }

    /// Checks code that runs only when `condition` is `holds`.
    pub fn given<T>(
        &mut self,
        condition: Value,
        holds: bool,
        check: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outer = self.guard.len();
        self.graph.assume(condition, holds, &mut self.guard);
        let checked = check(self);
        self.guard.truncate(outer);
        checked
    }

    /// Returns the effect's results. One that can never run is left out.
    pub fn effect(&mut self, action: Action, results: &[Repr], span: Span) -> Vec<Value> {
        let never =
            self.guard.iter().any(|condition| self.graph.constant(condition.value).is_some());
        let node = if never { Node::Constant(0) } else { Node::Result(self.effects.len()) };
        let results: Vec<Value> =
            results.iter().map(|&r| self.graph.add(node.clone(), r)).collect();
        if !never {
            let guard = self.guard.clone();
            self.effects.push(Effect { guard, action, results: results.clone(), span });
        }
        results
    }

    /// Returns whether the block's end is reached, which `return` can make depend on values.
    pub fn block(&mut self, statements: &[Statement]) -> Checked<Value> {
        let (outer_guard, outer_variables) = (self.guard.len(), self.variables.len());
        let mut reached = TRUE;
        for statement in statements {
            if self.is_full() {
                break;
            }
            self.trail.clear();
            let goes_on = self.statement(statement)?;
            self.graph.assume(goes_on, true, &mut self.guard);
            reached = self.graph.binary(Binary::And, reached, goes_on);
        }
        self.guard.truncate(outer_guard);
        self.variables.truncate(outer_variables);
        Ok(reached)
    }

    fn is_full(&mut self) -> bool {
        self.graph.overflowed |= self.effects.len().max(self.variables.len()) > MAX_VALUES;
        self.graph.overflowed
    }

    /// Returns whether the next statement runs.
    fn statement(&mut self, statement: &Statement) -> Checked<Value> {
        match statement {
            Statement::Let(name, value) => self.declare(name, value)?,
            Statement::Assign(target, value) => self.assign(target, value)?,
            Statement::Call(call) if self.definition(call).is_some() => {
                return self.expand_block(call);
            }
            Statement::Call(call) => self.change_table(call)?,
            Statement::Alert { span, subject, saying, evidence } => {
                self.alert(*span, subject, saying.as_ref(), evidence)?;
            }
            Statement::If { condition, then, otherwise } => {
                return self.branch(condition, then, otherwise);
            }
            Statement::Return => return Ok(FALSE),
        }
        Ok(TRUE)
    }

    fn declare(&mut self, name: &Name, value: &Expr) -> Checked<()> {
        self.settings.constants.check_unused(name)?;
        if self.fields.iter().any(|field| field.name == name.text && !field.can_be_hidden) {
            return Err(Error::new(name.span, format!("`{}` is a field of the event", name.text)));
        }
        let variable = self.bind(name, value)?;
        self.variables.push((name.clone(), variable));
        Ok(())
    }

    pub fn bind(&mut self, name: &Name, value: &Expr) -> Checked<Variable> {
        Ok(if self.names_a_collection(value) {
            let mut entry = self.entry(value)?;
            entry.trail.insert(entry.span);
            Variable::Entry(entry)
        } else {
            let value = self.value(value)?;
            self.trail.insert(name.span);
            Variable::Value(value, self.trail.clone())
        })
    }

    fn assign(&mut self, target: &Expr, value: &Expr) -> Checked<()> {
        if self.names_a_collection(target) {
            return Err(Error::new(target.span, "a set, a counter or a score cannot be assigned")
                .help("change it with `.add(...)`, `.raise(...)` or `.clear()`"));
        }
        if self.table_of(target).is_some() {
            let entry = self.entry(target)?;
            let item = self.expect(value, &self.tables[entry.table].item.clone())?;
            self.access(entry, Access::Put, item, &[], target.span);
            return Ok(());
        }
        let ty = self.value(target)?.ty;
        let variable = match &target.kind {
            ExprKind::Name(name) => self.variable_index(name),
            _ => None,
        };
        let variable = variable.ok_or_else(|| {
            Error::new(target.span, "only a variable or a value in a table can be assigned")
        })?;
        self.trail = BTreeSet::from([target.span]);
        let words = self.expect(value, &ty)?;
        self.variables[variable].1 = Variable::Value(Typed { ty, words }, self.trail.clone());
        Ok(())
    }

    fn branch(
        &mut self,
        test: &Expr,
        then: &[Statement],
        otherwise: &[Statement],
    ) -> Checked<Value> {
        let condition = self.expect(test, &Type::Bool)?[0];
        self.trail.insert(test.span);
        let (deciding, before) = (self.trail.clone(), self.variables.clone());
        let then_goes_on = self.given(condition, true, |body| body.block(then))?;
        let after_then = std::mem::replace(&mut self.variables, before);
        let otherwise_goes_on = self.given(condition, false, |body| body.block(otherwise))?;

        let took_then = match (then_goes_on, otherwise_goes_on) {
            (FALSE, _) => FALSE,
            (_, FALSE) => TRUE,
            _ => condition,
        };
        for ((_, merged), (_, then)) in self.variables.iter_mut().zip(after_then) {
            if let (Variable::Value(merged, trail), Variable::Value(then, then_trail)) =
                (merged, then)
                && *merged != then
            {
                for (word, then) in merged.words.iter_mut().zip(then.words) {
                    *word = self.graph.select(took_then, then, *word);
                }
                trail.extend(then_trail.union(&deciding));
            }
        }
        Ok(self.graph.select(condition, then_goes_on, otherwise_goes_on))
    }
}
