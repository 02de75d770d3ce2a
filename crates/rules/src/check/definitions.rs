//! Definitions, which are checked anew wherever they are used. So the analysis never meets one.

use super::constants::Constants;
use super::events;
use super::statements::Body;
use crate::diagnostics::{Checked, Error};
use crate::graph::{MAX_VALUES, Value};
use crate::syntax::ast::{Definition, Expr, ExprKind, Meaning, Name};

/// How many definitions can be in use within each other.
const MAX_DEPTH: usize = 8;

/// What the code that is being checked can name.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    /// A definition knows only those before it, so none leads back to itself.
    definitions: &'a [Definition],
    /// Earlier variables are its user's.
    pub first_variable: usize,
    depth: usize,
}

impl<'a> Scope<'a> {
    pub fn of_handler(definitions: &'a [Definition]) -> Self {
        Self { definitions, first_variable: 0, depth: 0 }
    }

    pub fn names(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        self.definitions.iter().map(|definition| definition.name.text.as_str())
    }
}

pub fn check_names(definitions: &[Definition], constants: &Constants) -> Checked<()> {
    for (at, Definition { name, .. }) in definitions.iter().enumerate() {
        let Name { text, span } = name;
        constants.check_unused(name)?;
        if let Some(first) = definitions[..at].iter().find(|first| first.name.text == *text) {
            return Err(Error::twice("the definition", text, first.name.span, *span));
        }
        if events::NAMES_IN_0_3.contains(&text.as_str()) {
            return Err(Error::new(*span, format!("`{text}` is a field of an event")));
        }
    }
    Ok(())
}

impl<'a> Body<'a> {
    /// The place of the definition that `expr` uses, and its arguments. Whatever the rule itself
    /// declares hides a definition.
    pub fn definition<'e>(&self, expr: &'e Expr) -> Option<(usize, &'e [Expr])> {
        let is_hidden = |name: &Name| {
            self.variable(name).is_some()
                || self.settings.constants.get(&name.text).is_some()
                || self.tables.iter().any(|table| table.name == name.text && table.key.is_empty())
        };
        let (name, arguments) = match &expr.kind {
            ExprKind::Call(name, arguments) => (name, &arguments[..]),
            ExprKind::Name(name) if !is_hidden(name) => (name, &[][..]),
            _ => return None,
        };
        Some((self.scope.names().position(|known| known == name.text)?, arguments))
    }

    /// The `table[key]` that `expr` is defined as, if it is.
    pub fn defined_entry(&self, expr: &Expr) -> Option<&'a Expr> {
        match &self.scope.definitions[self.definition(expr)?.0].meaning {
            Meaning::Value(entry @ Expr { kind: ExprKind::Entry(..), .. }) => Some(entry),
            _ => None,
        }
    }

    pub fn expand_value<T>(
        &mut self,
        used: &Expr,
        check: fn(&mut Self, &Expr) -> Checked<T>,
    ) -> Checked<T> {
        self.expand(used, |body, definition| match &definition.meaning {
            Meaning::Value(value) => check(body, value),
            Meaning::Block(_) => {
                Err(Error::new(definition.name.span, "this holds statements, and gives no value"))
            }
        })
    }

    /// Returns whether the next statement runs.
    pub fn expand_block(&mut self, used: &Expr) -> Checked<Value> {
        self.expand(used, |body, definition| match &definition.meaning {
            Meaning::Block(statements) => body.block(statements),
            Meaning::Value(value) => Err(Error::new(value.span, "this value is not used")),
        })
    }

    fn expand<T>(
        &mut self,
        used: &Expr,
        check: impl FnOnce(&mut Self, &Definition) -> Checked<T>,
    ) -> Checked<T> {
        let Some((at, arguments)) = self.definition(used) else {
            return Err(Error::new(used.span, "expected a definition"));
        };
        let outer = self.scope;
        let definition @ Definition { name, parameters, .. } = &outer.definitions[at];
        if parameters.len() != arguments.len() {
            let names = Vec::from_iter(parameters.iter().map(|name| name.text.as_str()));
            let message = format!("`{}` takes ({})", name.text, names.join(", "));
            return Err(Error::new(used.span, message).also(name.span, "defined here"));
        }
        self.expansions += 1;
        if outer.depth == MAX_DEPTH || self.expansions > MAX_VALUES {
            return Err(Error::new(used.span, "too many definitions are used here").help(format!(
                "they nest at most {MAX_DEPTH} deep, and a handler uses at most {MAX_VALUES}"
            )));
        }
        let bound = parameters.iter().zip(arguments);
        let bound = bound.map(|(name, value)| Ok((name.clone(), self.bind(name, value)?)));
        let bound = bound.collect::<Checked<Vec<_>>>()?;
        let first_variable = self.variables.len();
        self.variables.extend(bound);
        self.scope =
            Scope { definitions: &outer.definitions[..at], first_variable, depth: outer.depth + 1 };
        let checked = check(self, definition);
        self.scope = outer;
        self.variables.truncate(first_variable);
        checked.map_err(|error| error.also(used.span, "used here"))
    }
}
