//! Names whose values are known at compile time, and expressions made of them.

use std::ops::RangeInclusive;

use seine_model::{proto, tcp};

use crate::constant::Constant;
use crate::diagnostics::{Checked, Error, Span};
use crate::syntax::ast::{Expr, ExprKind, Name};
use crate::text::Text;
use crate::types::Type;

const PREDEFINED: [(&str, u8); 10] = [
    ("TCP", proto::TCP),
    ("UDP", proto::UDP),
    ("ICMP", proto::ICMP),
    ("ICMPV6", proto::ICMPV6),
    ("FIN", tcp::FIN),
    ("SYN", tcp::SYN),
    ("RST", tcp::RST),
    ("PSH", tcp::PSH),
    ("ACK", tcp::ACK),
    ("URG", tcp::URG),
];

#[derive(Clone)]
pub struct Constants {
    known: Vec<(String, Option<Span>, Constant)>,
    /// The params that have values for named prefixes, and so are no constants after all.
    pub varying: Vec<String>,
}

impl Default for Constants {
    fn default() -> Self {
        let known = PREDEFINED.map(|(name, int)| (name.into(), None, Constant::Int(int.into())));
        Self { known: known.into(), varying: Vec::new() }
    }
}

impl Constants {
    pub fn with(mut self, declarations: &[(Name, Expr)]) -> Checked<Self> {
        for (name, value) in declarations {
            self.declare(name, self.evaluate(value)?)?;
        }
        Ok(self)
    }

    pub fn declare(&mut self, name: &Name, value: Constant) -> Checked<()> {
        self.check_unused(name)?;
        self.known.push((name.text.clone(), Some(name.span), value));
        Ok(())
    }

    pub fn check_unused(&self, Name { text, span }: &Name) -> Checked<()> {
        match self.known.iter().find(|known| known.0 == *text) {
            Some((_, Some(first), _)) => Err(Error::twice("the name", text, *first, *span)),
            Some(_) => Err(Error::new(*span, format!("`{text}` is predefined"))),
            None => Ok(()),
        }
    }

    pub fn replace(&mut self, name: &str, value: Constant) {
        if let Some(known) = self.known.iter_mut().find(|known| known.0 == name) {
            known.2 = value;
        }
    }

    pub fn get(&self, name: &str) -> Option<&Constant> {
        self.known.iter().find(|known| known.0 == name).map(|known| &known.2)
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.known.iter().map(|known| known.0.as_str())
    }

    pub fn evaluate(&self, expr: &Expr) -> Checked<Constant> {
        match &expr.kind {
            ExprKind::Literal(literal) => Ok(literal.clone()),
            ExprKind::Name(Name { text, span }) if self.varying.contains(text) => {
                let message = format!("`{text}` is set for a prefix, but this takes one value");
                Err(Error::new(*span, message).help("set it for all addresses, or use two params"))
            }
            ExprKind::Name(Name { text, span }) => self
                .get(text)
                .cloned()
                .ok_or_else(|| Error::unknown(*span, "constant", text, self.names())),
            ExprKind::Negative(operand) => match self.evaluate(operand)? {
                Constant::Int(int) => Ok(Constant::Int(int.saturating_neg())),
                _ => Err(Error::new(operand.span, "expected a number")),
            },
            ExprKind::List(parts) => self.list(parts),
            _ => Err(Error::new(expr.span, "expected a constant")
                .help("write a literal, a list, or the name of a `const` or a `param`")),
        }
    }

    /// A list inside a list is spliced in.
    fn list(&self, parts: &[Expr]) -> Checked<Constant> {
        const MAX_MEMBERS: usize = 1 << 20;
        let (mut members, mut ty) = (Vec::new(), None);
        let written = |part: &Expr| match &part.kind {
            ExprKind::Literal(literal) => literal.members().len(),
            _ => 1,
        };
        members.reserve_exact(parts.iter().map(written).sum());
        for part in parts {
            let value = self.evaluate(part)?;
            ty = ty.or(value.member_type());
            let Some(ty) = &ty else {
                members.extend_from_slice(value.members());
                continue;
            };
            for member in value.members() {
                let mixed =
                    || Error::new(part.span, format!("expected {ty}, as in the list so far"));
                members.push(member.to(ty).ok_or_else(mixed)?);
            }
            if members.len() > MAX_MEMBERS {
                return Err(Error::new(part.span, format!("a list holds at most {MAX_MEMBERS}")));
            }
        }
        Ok(Constant::List(members.into()))
    }

    pub fn text(&self, expr: &Expr) -> Checked<String> {
        Ok(String::from_utf8_lossy(&self.bytes(expr)?).into_owned())
    }

    pub fn pattern(&self, expr: &Expr) -> Checked<String> {
        Ok(self.bytes(expr)?.to_pattern())
    }

    fn bytes(&self, expr: &Expr) -> Checked<Text> {
        match self.evaluate(expr)? {
            Constant::Text(text) => Ok(text),
            _ => Err(Error::new(expr.span, "expected text in double quotes")),
        }
    }

    pub fn int(&self, expr: &Expr, range: RangeInclusive<i64>) -> Checked<i64> {
        in_range(&self.evaluate(expr)?, range, expr.span)
    }

    /// In nanoseconds.
    pub fn duration(&self, expr: &Expr) -> Checked<u64> {
        match self.evaluate(expr)?.to(&Type::Duration) {
            Some(Constant::Duration(ns @ 1..)) => Ok(ns as u64),
            _ => Err(Error::new(expr.span, "expected a duration above zero, such as `60s`")),
        }
    }
}

pub fn in_range(value: &Constant, range: RangeInclusive<i64>, span: Span) -> Checked<i64> {
    match value {
        Constant::Int(int) if range.contains(int) => Ok(*int),
        _ => {
            let (first, last) = range.into_inner();
            Err(Error::new(span, format!("expected a number from {first} to {last}")))
        }
    }
}
