//! `once_a_second`, which lets workers combine a busy key's events exactly.
//!
//! An event that is not the first in its shard is not the first of all. So the shard drops it, and the
//! store chooses among the rest, of which each shard sends one a second.

use super::Table;
use super::statements::Body;
use super::values::scalar;
use crate::diagnostics::{Checked, Error, Span};
use crate::graph::{Access, Entry, Typed, Value};
use crate::operators::Binary;
use crate::syntax::ast::Expr;
use crate::table::Kind;
use crate::types::Type;
use crate::wire::Repr;

/// The name of its two tables, which no declared one can have.
pub const ONCE_A_SECOND: &str = "once a second";

impl Body<'_> {
    pub fn once_a_second(&mut self, span: Span, key: &[Expr]) -> Checked<Typed> {
        let key = self.tuple(key, span)?;
        if key.words.is_empty() || key.ty.holds(&Type::Samples) {
            return Err(Error::new(span, "`once_a_second` takes the parts of a key"));
        }
        let claim = |body: &mut Self, kind| {
            body.claim((ONCE_A_SECOND, kind), &key, seine_model::SECOND, span)
        };
        let here = claim(self, Kind::Fired);
        let anywhere = self.given(here, true, |body| claim(body, Kind::Value));
        Ok(scalar(Type::Bool, self.graph.binary(Binary::And, here, anywhere)))
    }

    /// Whether this is the key's first claim in a fixed window, in a table of its own.
    pub fn claim(
        &mut self,
        (name, kind): (&str, Kind),
        key: &Typed,
        window_ns: u64,
        span: Span,
    ) -> Value {
        let own = Table {
            name: name.into(),
            span,
            kind,
            key: vec![key.ty.clone()],
            item: Type::Bool,
            window_ns,
            keep: None,
            forget: None,
        };
        // One use has the same keys for all events of its handler.
        let is_same_use = |it: &Table| {
            it.name == ONCE_A_SECOND
                && (it.span, it.kind, &it.key) == (own.span, own.kind, &own.key)
        };
        let table = match self.shared_tables.iter().position(|&at| is_same_use(&self.tables[at])) {
            Some(place) => self.shared_tables.remove(place),
            None => {
                self.tables.push(own);
                self.tables.len() - 1
            }
        };
        let trail = self.trail.clone();
        let key = key.words.iter().copied().chain(self.key_suffix).collect();
        self.access(
            Entry { table, key, span, trail },
            Access::Claim,
            Vec::new(),
            &[Repr::Int],
            span,
        )[0]
    }
}
