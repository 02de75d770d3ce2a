//! A cursor over tokens, for `items` and `expressions` to parse with.

use super::ast::Name;
use super::lexer::{self, Kind, Token};
use crate::constant::Constant;
use crate::diagnostics::{Checked, Error, Span};

/// How deep blocks, types and expressions can nest.
pub const MAX_NESTING: usize = 64;

const KEYWORDS: [&str; 16] = [
    "alert", "and", "const", "else", "if", "in", "let", "not", "on", "or", "param", "return",
    "rule", "table", "with", "within",
];

pub struct Parser<'a> {
    tokens: Vec<Token<'a>>,
    at: usize,
    depth: usize,
    /// Those declared so far, each with the position of its opening brace.
    pub templates: Vec<(Name, usize)>,
}

impl<'a> Parser<'a> {
    /// `span` is where `text` lies in its file.
    pub fn new(text: &'a str, span: Span) -> Checked<Self> {
        Ok(Self {
            tokens: lexer::folded_tokens(text, span)?,
            at: 0,
            depth: 0,
            templates: Vec::new(),
        })
    }

    pub fn position(&self) -> usize {
        self.at
    }

    /// Parses at another position, and comes back.
    pub fn detour<T>(
        &mut self,
        to: usize,
        parse: impl FnOnce(&mut Self) -> Checked<T>,
    ) -> Checked<T> {
        let back = std::mem::replace(&mut self.at, to);
        let parsed = self.nested(parse);
        self.at = back;
        parsed
    }

    pub fn peek(&self) -> &Token<'a> {
        &self.tokens[self.at]
    }

    /// Moves on, but never past the end, and returns the span that it passed.
    pub fn advance(&mut self) -> Span {
        let span = self.peek().span;
        self.at = (self.at + 1).min(self.tokens.len() - 1);
        span
    }

    /// From `start` to the last token passed.
    pub fn since(&self, start: Span) -> Span {
        start.to(self.tokens[self.at.saturating_sub(1)].span)
    }

    pub fn eat(&mut self, text: &str) -> bool {
        let found = self.peek().text == text;
        if found {
            self.advance();
        }
        found
    }

    pub fn expect(&mut self, text: &str) -> Checked<()> {
        if self.eat(text) { Ok(()) } else { Err(self.expected(&format!("`{text}`"))) }
    }

    pub fn expected(&self, what: &str) -> Error {
        let Token { kind, text, span } = self.peek();
        let found = if *kind == Kind::End { "the end of the file" } else { &format!("`{text}`") };
        Error::new(*span, format!("expected {what}, found {found}"))
    }

    /// The error for a token that is none of `words`.
    pub fn none_of(&self, what: &str, words: &[&str]) -> Error {
        match self.peek() {
            Token { kind: Kind::Word, text, span } => {
                Error::unknown(*span, what, text, words.iter().copied())
            }
            _ => self.expected(&format!("one of `{}`", words.join("`, `"))),
        }
    }

    pub fn name(&mut self, what: &str) -> Checked<Name> {
        let Token { kind, text, .. } = self.peek();
        if *kind != Kind::Word || KEYWORDS.contains(text) {
            return Err(self.expected(what));
        }
        Ok(Name { text: (*text).to_owned(), span: self.advance() })
    }

    pub fn text(&mut self, what: &str) -> Checked<String> {
        let Kind::Literal(Constant::Text(text)) = &self.peek().kind else {
            return Err(self.expected(what));
        };
        let text = String::from_utf8_lossy(text).into_owned();
        self.advance();
        Ok(text)
    }

    pub fn braced<T>(&mut self, parse: impl FnOnce(&mut Self) -> Checked<T>) -> Checked<T> {
        self.expect("{")?;
        let parsed = parse(self)?;
        self.expect("}").map(|()| parsed)
    }

    /// Items between commas, up to and including `close`.
    pub fn list<T>(
        &mut self,
        close: &str,
        mut item: impl FnMut(&mut Self) -> Checked<T>,
    ) -> Checked<Vec<T>> {
        let mut items = Vec::new();
        while !self.eat(close) {
            items.push(item(self)?);
            if !self.eat(",") && self.peek().text != close {
                return Err(self.expected(&format!("`,` or `{close}`")));
            }
        }
        Ok(items)
    }

    pub fn nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Checked<T>) -> Checked<T> {
        if self.depth == MAX_NESTING {
            return Err(too_deep(self.peek().span));
        }
        self.depth += 1;
        let parsed = parse(self);
        self.depth -= 1;
        parsed
    }
}

pub fn too_deep(span: Span) -> Error {
    Error::new(span, format!("this nests more than {MAX_NESTING} levels deep"))
        .help("name a part with `let`, or test a list with `in`")
}
