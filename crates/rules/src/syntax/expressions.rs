//! The grammar of expressions.

use super::ast::{Expr, ExprKind, Operator};
use super::lexer::Kind;
use super::parser::{MAX_NESTING, Parser, too_deep};
use crate::diagnostics::{Checked, Span};

/// How tightly the operand of `not` binds: looser than a comparison, tighter than `and`.
const NOT_OPERAND: u8 = 3;
const NEGATIVE_OPERAND: u8 = 8;

/// Each operator, and how tightly it binds.
const OPERATORS: [(&str, Operator, u8); 16] = [
    ("or", Operator::Or, 1),
    ("and", Operator::And, 2),
    ("==", Operator::Equal, 3),
    ("!=", Operator::NotEqual, 3),
    ("<", Operator::Less, 3),
    ("<=", Operator::AtMost, 3),
    (">", Operator::Greater, 3),
    (">=", Operator::AtLeast, 3),
    ("in", Operator::In, 3),
    ("|", Operator::BitOr, 4),
    ("&", Operator::BitAnd, 5),
    ("+", Operator::Add, 6),
    ("-", Operator::Subtract, 6),
    ("*", Operator::Multiply, 7),
    ("/", Operator::Divide, 7),
    ("%", Operator::Remainder, 7),
];

impl Parser<'_> {
    pub fn expression(&mut self) -> Checked<Expr> {
        self.operand(0)
    }

    pub fn condition(&mut self) -> Checked<Expr> {
        let condition = self.expression()?;
        match self.peek().text {
            "=" => Err(self.expected("`{`").help("compare with `==`")),
            _ => Ok(condition),
        }
    }

    /// An expression whose operators bind at least this tightly.
    fn operand(&mut self, tightness: u8) -> Checked<Expr> {
        let start = self.peek().span;
        let mut left = self.nested(Self::prefixed)?;
        loop {
            let negated = tightness <= NOT_OPERAND && self.eat("not");
            if negated && self.peek().text != "in" {
                return Err(self.expected("`in`"));
            }
            let next = OPERATORS.iter().find(|o| o.0 == self.peek().text && o.2 >= tightness);
            let Some(&(_, operator, binds)) = next else { return Ok(left) };
            self.advance();
            let right = self.operand(binds + 1)?;
            left = self.node(start, ExprKind::Binary(operator, Box::new([left, right])))?;
            if negated {
                left = self.node(start, ExprKind::Not(Box::new(left)))?;
            }
        }
    }

    fn prefixed(&mut self) -> Checked<Expr> {
        let start = self.peek().span;
        let kind = if self.eat("not") {
            ExprKind::Not(Box::new(self.operand(NOT_OPERAND)?))
        } else if self.eat("-") {
            ExprKind::Negative(Box::new(self.operand(NEGATIVE_OPERAND)?))
        } else {
            self.atom()?
        };
        let mut receiver = self.node(start, kind)?;
        while self.eat(".") {
            let name = self.name("a member's name")?;
            let arguments = if self.eat("(") { self.list(")", Self::expression)? } else { vec![] };
            receiver = self.node(start, ExprKind::Member(Box::new(receiver), name, arguments))?;
        }
        Ok(receiver)
    }

    fn atom(&mut self) -> Checked<ExprKind> {
        if let Kind::Literal(literal) = &self.peek().kind {
            let literal = ExprKind::Literal(literal.clone());
            self.advance();
            return Ok(literal);
        }
        if self.eat("[") {
            return self.list("]", Self::expression).map(ExprKind::List);
        }
        if self.eat("(") {
            if self.peek().text == ")" {
                return Err(self.expected("a value"));
            }
            let mut parts = self.list(")", Self::expression)?;
            return Ok(if parts.len() == 1 {
                parts.remove(0).kind
            } else {
                ExprKind::Tuple(parts)
            });
        }
        if self.eat("if") {
            let (condition, then) = (self.condition()?, self.braced(Self::expression)?);
            self.expect("else")?;
            let chained = self.peek().text == "if";
            let otherwise =
                if chained { self.nested(Self::prefixed)? } else { self.braced(Self::expression)? };
            return Ok(ExprKind::If(Box::new([condition, then, otherwise])));
        }
        let name = self.name("a value")?;
        Ok(if self.eat("[") {
            ExprKind::Entry(name, self.list("]", Self::expression)?)
        } else if self.eat("(") {
            ExprKind::Call(name, self.list(")", Self::expression)?)
        } else {
            ExprKind::Name(name)
        })
    }

    fn node(&self, start: Span, kind: ExprKind) -> Checked<Expr> {
        let tallest = |children: &[Expr]| children.iter().map(|c| c.height).max().unwrap_or(0);
        let height = 1 + match &kind {
            ExprKind::Literal(_) | ExprKind::Name(_) => 0,
            ExprKind::List(parts) | ExprKind::Tuple(parts) => tallest(parts),
            ExprKind::Entry(_, arguments) | ExprKind::Call(_, arguments) => tallest(arguments),
            ExprKind::Member(receiver, _, arguments) => receiver.height.max(tallest(arguments)),
            ExprKind::Not(operand) | ExprKind::Negative(operand) => operand.height,
            ExprKind::Binary(_, operands) => tallest(&operands[..]),
            ExprKind::If(parts) => tallest(&parts[..]),
        };
        let span = self.since(start);
        if height > MAX_NESTING { Err(too_deep(span)) } else { Ok(Expr { kind, span, height }) }
    }
}
