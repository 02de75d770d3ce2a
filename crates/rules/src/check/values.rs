//! Types expressions, and adds them to the handler's graph.

use std::sync::Arc;

use seine_model::Addr;

use super::events::{self, Field};
use super::statements::{Body, MAX_WORDS, Variable};
use crate::constant::Constant;
use crate::diagnostics::{Checked, Error, Span};
use crate::graph::{Node, TRUE, Typed, Value};
use crate::lookup::{Lookup, Search};
use crate::operators::{Binary, Unary};
use crate::syntax::ast::{Expr, ExprKind, Name, Operator};
use crate::table::Kind;
use crate::types::Type;
use crate::wire::{Repr, word};

pub fn scalar(ty: Type, word: Value) -> Typed {
    Typed { ty, words: vec![word] }
}

fn mismatch(span: Span, expected: &Type, found: &Type) -> Error {
    let error = Error::new(span, format!("expected `{expected}`, found `{found}`"));
    match (expected, found) {
        (Type::Prefix, Type::Addr) => error.help("take its prefix with `.prefix(24, 64)`"),
        (Type::Duration, Type::Int) => error.help("give it a unit, as in `60s`"),
        _ => error,
    }
}

impl Body<'_> {
    pub fn expect(&mut self, expr: &Expr, ty: &Type) -> Checked<Vec<Value>> {
        let value = self.value(expr)?;
        if value.ty == *ty { Ok(value.words) } else { Err(mismatch(expr.span, ty, &value.ty)) }
    }

    pub fn value(&mut self, expr: &Expr) -> Checked<Typed> {
        let span = expr.span;
        match &expr.kind {
            _ if self.definition(expr).is_some() => self.expand_value(expr, Self::value),
            ExprKind::Literal(literal) => self.constant(literal, span),
            ExprKind::List(_) => self.constant(&Constant::List([].into()), span),
            ExprKind::Name(name) if self.table_of(expr).is_none() => self.name(name),
            ExprKind::Name(_) | ExprKind::Entry(..) => self.stored_value(expr),
            ExprKind::Tuple(parts) => self.tuple(parts, span),
            ExprKind::Call(name, arguments) => self.function(name, arguments),
            ExprKind::Member(receiver, name, arguments) => self.member(receiver, name, arguments),
            ExprKind::Not(operand) => {
                let operand = self.expect(operand, &Type::Bool)?[0];
                Ok(scalar(Type::Bool, self.graph.not(operand)))
            }
            ExprKind::Negative(operand) => {
                let (zero, operand) = (self.int(0), self.expect(operand, &Type::Int)?[0]);
                Ok(scalar(Type::Int, self.graph.binary(Binary::Subtract, zero, operand)))
            }
            ExprKind::Binary(operator, operands) => self.binary(*operator, operands, span),
            ExprKind::If(parts) => {
                let condition = self.expect(&parts[0], &Type::Bool)?[0];
                let then = self.given(condition, true, |body| body.value(&parts[1]))?;
                let other =
                    self.given(condition, false, |body| body.expect(&parts[2], &then.ty))?;
                let pairs = then.words.iter().zip(other);
                let words = pairs.map(|(&a, b)| self.graph.select(condition, a, b)).collect();
                Ok(Typed { ty: then.ty, words })
            }
        }
    }

    pub fn tuple(&mut self, parts: &[Expr], span: Span) -> Checked<Typed> {
        let (mut types, mut words) = (Vec::new(), Vec::new());
        for part in parts {
            let part = self.value(part)?;
            types.push(part.ty);
            words.extend(part.words);
        }
        if words.len() > MAX_WORDS {
            return Err(Error::new(span, "this has too many parts"));
        }
        Ok(Typed { ty: if types.len() == 1 { types.remove(0) } else { Type::Tuple(types) }, words })
    }

    pub fn int(&mut self, int: i64) -> Value {
        self.graph.add(Node::Constant(word(int)), Repr::Int)
    }

    fn constant(&mut self, constant: &Constant, span: Span) -> Checked<Typed> {
        let ty = constant.ty().ok_or_else(|| Error::new(span, "a list can only follow `in`"))?;
        let words = match constant {
            Constant::Int(int) | Constant::Duration(int) => vec![self.int(*int)],
            Constant::Bool(bool) => vec![self.int((*bool).into())],
            Constant::Addr(addr) => vec![self.graph.add(Node::Constant(addr.0), Repr::Addr)],
            Constant::Prefix(prefix) => vec![
                self.graph.add(Node::Constant(Addr::from(prefix.addr()).0), Repr::Addr),
                self.int(prefix.prefix_len().into()),
            ],
            Constant::Text(text) => vec![self.graph.add(Node::Text(text[..].into()), Repr::Text)],
            Constant::List(_) | Constant::Named(_) => Vec::new(),
        };
        Ok(Typed { ty, words })
    }

    pub fn variable(&self, name: &Name) -> Option<&Variable> {
        self.variable_index(name).map(|at| &self.variables[at].1)
    }

    pub fn variable_index(&self, name: &Name) -> Option<usize> {
        let innermost = self.variables.iter().rposition(|known| known.0.text == name.text);
        innermost.filter(|&at| at >= self.scope.first_variable)
    }

    fn name(&mut self, name: &Name) -> Checked<Typed> {
        let Name { text, span } = name;
        if let Some(Variable::Value(value, trail)) = self.variable(name).cloned() {
            self.trail.extend(trail);
            return Ok(value);
        }
        if let Some((_, lookup, address)) = self.by_prefix.iter().find(|param| param.0 == text) {
            return Ok(scalar(Type::Int, self.graph.look_up(lookup, *address)));
        }
        if let Some(constant) = self.settings.constants.get(text) {
            return self.constant(constant, *span);
        }
        match self.fields.iter().find(|field| field.name == text).cloned() {
            Some(Field { ty, words, is_service: true, .. }) => Ok(scalar(
                ty,
                self.graph.add(Node::Unary(Unary::ServiceName, words[0]), Repr::Text),
            )),
            Some(Field { ty: Type::Flow, .. }) if !self.keys_follow_events => Ok(self.flow()),
            Some(Field { ty, words, .. }) => Ok(Typed { ty, words }),
            None => self.network_field(text).ok_or_else(|| self.unknown_name(name)),
        }
    }

    fn unknown_name(&self, Name { text, span }: &Name) -> Error {
        let having = events::having(text);
        if !having.is_empty() {
            return Error::new(*span, format!("this event has no `{text}`"))
                .help(format!("it is a field of `{}`", having.join("`, `")));
        }
        let variables = self.variables[self.scope.first_variable..]
            .iter()
            .map(|variable| variable.0.text.as_str());
        let tables = self.tables.iter().filter(|table| table.kind != Kind::Fired);
        let known = variables
            .chain(self.fields.iter().map(|field| field.name))
            .chain(tables.map(|table| table.name.as_str()))
            .chain(self.scope.names())
            .chain(self.settings.constants.names());
        Error::unknown(*span, "name", text, known)
    }

    fn function(&mut self, name: &Name, arguments: &[Expr]) -> Checked<Typed> {
        const FUNCTIONS: [&str; 3] = ["min", "max", "once_a_second"];
        if !FUNCTIONS.contains(&name.text.as_str()) {
            let known = self.scope.names().chain(FUNCTIONS);
            return Err(Error::unknown(name.span, "function", &name.text, known));
        }
        if name.text == "once_a_second" {
            return self.once_a_second(name.span, arguments);
        }
        let [first, second] = arguments else {
            return Err(Error::new(name.span, format!("`{}` takes two values", name.text)));
        };
        let a = self.value(first)?;
        let b = self.expect(second, &a.ty)?[0];
        let (less, ty, a) = (less_than(&a.ty, first.span)?, a.ty, a.words[0]);
        let (low, high) = (a.min(b), a.max(b));
        // The operands' order is fixed, so that `min(a, b)` and `max(b, a)` share a condition.
        let hosts = [low, high].map(|value| self.host(value));
        let ascending = self.graph.binary(less, hosts[0], hosts[1]);
        let (then, otherwise) = if name.text == "min" { (low, high) } else { (high, low) };
        Ok(scalar(ty, self.graph.select(ascending, then, otherwise)))
    }

    fn binary(&mut self, operator: Operator, operands: &[Expr; 2], span: Span) -> Checked<Typed> {
        let [left, right] = operands;
        let (truth, negated) = match operator {
            Operator::And | Operator::Or => {
                let is_and = operator == Operator::And;
                let a = self.expect(left, &Type::Bool)?[0];
                let b = self.given(a, is_and, |body| body.expect(right, &Type::Bool))?[0];
                (self.graph.binary(if is_and { Binary::And } else { Binary::Or }, a, b), false)
            }
            Operator::In => (self.is_in(left, right)?, false),
            Operator::Equal => (self.equal(left, right)?, false),
            Operator::NotEqual => (self.equal(left, right)?, true),
            Operator::Less => (self.less(left, right, false)?, false),
            Operator::AtLeast => (self.less(left, right, false)?, true),
            Operator::Greater => (self.less(left, right, true)?, false),
            Operator::AtMost => (self.less(left, right, true)?, true),
            Operator::BitOr => return self.arithmetic(Binary::BitOr, operands, span),
            Operator::BitAnd => return self.arithmetic(Binary::BitAnd, operands, span),
            Operator::Add => return self.arithmetic(Binary::Add, operands, span),
            Operator::Subtract => return self.arithmetic(Binary::Subtract, operands, span),
            Operator::Multiply => return self.arithmetic(Binary::Multiply, operands, span),
            Operator::Divide => return self.arithmetic(Binary::Divide, operands, span),
            Operator::Remainder => return self.arithmetic(Binary::Remainder, operands, span),
        };
        Ok(scalar(Type::Bool, if negated { self.graph.not(truth) } else { truth }))
    }

    fn equal(&mut self, left: &Expr, right: &Expr) -> Checked<Value> {
        let left = self.value(left)?;
        if left.ty.holds(&Type::Samples) {
            return Err(Error::new(right.span, "samples can only be evidence"));
        }
        let mut all = TRUE;
        for (&a, b) in left.words.iter().zip(self.expect(right, &left.ty)?) {
            // A subscriber equals its own address, but not its neighbours.
            let hosts = [a, b].map(|value| self.host(value));
            let [a, b] = if hosts[0] == a || hosts[1] == b { hosts } else { [a, b] };
            let is_text = self.graph.repr(a) == Repr::Text;
            let equal =
                self.graph.binary(if is_text { Binary::TextEqual } else { Binary::Equal }, a, b);
            all = self.graph.binary(Binary::And, all, equal);
        }
        Ok(all)
    }

    fn less(&mut self, left: &Expr, right: &Expr, swapped: bool) -> Checked<Value> {
        let a = self.value(left)?;
        let (less, b) = (less_than(&a.ty, left.span)?, self.expect(right, &a.ty)?[0]);
        let [a, b] = [a.words[0], b].map(|value| self.host(value));
        let (low, high) = if swapped { (b, a) } else { (a, b) };
        Ok(self.graph.binary(less, low, high))
    }

    fn is_in(&mut self, member: &Expr, list: &Expr) -> Checked<Value> {
        if self.names_a_collection(list) {
            return Err(Error::new(list.span, "`in` takes a constant list or a prefix")
                .help("ask a set with `.contains(...)`"));
        }
        let value = self.value(member)?;
        let ty = match value.ty {
            Type::Addr => Type::Prefix,
            Type::Int | Type::Duration | Type::Text => value.ty,
            ty => return Err(Error::new(member.span, format!("`in` cannot search for `{ty}`"))),
        };
        let members = self.settings.constants.evaluate(list)?;
        let convert = |member: &Constant| {
            let wrong =
                || Error::new(list.span, format!("expected a list of `{ty}`, found `{member}`"));
            member.to(&ty).ok_or_else(wrong)
        };
        let (written, mut members) = (members.members(), Vec::new());
        members.reserve_exact(written.len());
        written.iter().try_for_each(|member| convert(member).map(|it| members.push(it)))?;
        if members.is_empty() {
            return Ok(self.int(0));
        }
        let member = self.host(value.words[0]);
        let (names, constants) = Constant::part_named(members);
        let mut found = match constants.is_empty() {
            true => self.int(0),
            false => self.graph.look_up(&Arc::new(Lookup::any_of(&constants)), member),
        };
        for name in names {
            let search = match ty {
                Type::Prefix => Search::HasPrefix,
                _ if crate::is_from_rules(&name) => Search::HasText,
                _ => Search::HasDomain,
            };
            let is_listed = self.search_list(&name, search, member);
            found = self.graph.binary(Binary::Or, found, is_listed);
        }
        Ok(found)
    }

    fn arithmetic(&mut self, operator: Binary, operands: &[Expr; 2], span: Span) -> Checked<Typed> {
        use Binary::{Add, Divide, Multiply, Subtract};
        use Type::{Duration, Int, Time};
        let (a, b) = (self.value(&operands[0])?, self.value(&operands[1])?);
        let ty = match (&a.ty, operator, &b.ty) {
            (Int, _, Int) | (Duration, Divide, Duration) => Int,
            (Time, Add | Subtract, Duration) => Time,
            (Time, Subtract, Time) | (Duration, Add | Subtract, Duration) => Duration,
            (Duration, Multiply | Divide, Int) | (Int, Multiply, Duration) => Duration,
            (a, _, b) => {
                return Err(Error::new(span, format!("this operator cannot join `{a}` and `{b}`")));
            }
        };
        Ok(scalar(ty, self.graph.binary(operator, a.words[0], b.words[0])))
    }
}

fn less_than(ty: &Type, span: Span) -> Checked<Binary> {
    match ty {
        Type::Int | Type::Duration | Type::Time => Ok(Binary::Less),
        Type::Addr => Ok(Binary::AddrLess),
        _ => Err(Error::new(span, format!("values of `{ty}` have no order"))),
    }
}
