//! The grammar of what follows `saying`: text with values in braces, or a choice of such texts.

use super::ast::Sentence;
use super::lexer::Kind;
use super::parser::Parser;
use crate::diagnostics::{Checked, Error, Span};

impl Parser<'_> {
    pub(super) fn sentence(&mut self) -> Checked<Sentence> {
        if !self.eat("if") {
            return self.phrases();
        }
        let nested = |parser: &mut Self| parser.nested(Self::sentence);
        let (condition, then) = (self.condition()?, self.braced(nested)?);
        self.expect("else")?;
        let chained = self.peek().text == "if";
        let otherwise = if chained { nested(self)? } else { self.braced(nested)? };
        Ok(Sentence::If(condition, Box::new([then, otherwise])))
    }

    fn phrases(&mut self) -> Checked<Sentence> {
        let (quoted, span) = (self.peek().text, self.peek().span);
        self.text("a sentence in double quotes")?;
        let (opening, mut rest) = quoted.split_at(quoted.find('"').map_or(0, |at| at + 1));
        let unescaped = |literal: &str| {
            let quoted = format!("{opening}{literal}");
            let text = Parser::new(&quoted, span).and_then(|mut parser| parser.text("text"));
            text.or(Err(Error::new(span, "a backslash cannot stand before a brace")))
        };
        let mut phrases = Vec::new();
        while let Some((literal, inner)) = rest.split_once('{') {
            let unclosed = || Error::new(span, "a `{` is not closed").help(r"write `\x7b` for it");
            let (value, after) = inner.split_once('}').ok_or_else(unclosed)?;
            let start = span.end - inner.len();
            let mut parser = Parser::new(value, Span { start, end: start + value.len(), ..span })?;
            phrases.push((unescaped(&format!("{literal}\""))?, parser.expression()?));
            if parser.peek().kind != Kind::End {
                return Err(parser.expected("`}`"));
            }
            rest = after;
        }
        Ok(Sentence::Phrases(phrases, unescaped(rest)?))
    }
}
